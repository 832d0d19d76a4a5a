from unittest.mock import AsyncMock, Mock

from cuesta.protocol.fence import NO_FENCE, Assignment
from cuesta.protocol.records import CollarRecord
from cuesta.reconciler.settings import DeliverySettings
from cuesta.server.membership.ownership import Ownership
from cuesta.server.ranches.registry import Ranches
from tests.support.fences import KEY


async def test_a_ranch_that_moves_to_another_node_leaves_no_backlog_on_its_gateways():
    database = Mock(fetch=AsyncMock(return_value=[]))
    ranches = Ranches(
        Mock(delivery=DeliverySettings()), database, Ownership("node:1"), Mock(), Mock(), Mock()
    )
    record = CollarRecord("0" * 16, KEY, assignments=(Assignment(1, NO_FENCE),), gateway_id="shared")
    ranches.activate("north").reconciler.update_collar(record)
    assert ranches.gateway_table["shared"].pending_fragment_count == 1
    await ranches.poll_store()
    assert ranches.list_all() == []
    assert ranches.gateway_table["shared"].pending_fragment_count == 0
