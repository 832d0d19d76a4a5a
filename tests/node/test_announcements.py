"""A change reaches the owner and the standby of its ranch without their polls."""

from dataclasses import replace
from unittest.mock import Mock

import pytest

from cuesta.node.node import Node
from cuesta.service.connections.messages import decode_request
from cuesta.service.connections.outbound import OutboundConnection
from cuesta.service.membership.placement import CellPlacement, Placement
from cuesta.service.runtime.clock import SystemClock
from tests.model.virtual_node import _SETTINGS

ADDRESSES = [f"127.0.0.1:{port}" for port in range(1, 5)]


@pytest.mark.parametrize("writer_index", [0, 1, 3])
async def test_only_the_two_holders_are_told_of_a_change(writer_index):
    nodes = {
        address: Node(
            replace(_SETTINGS, node_address=address, database_url="postgresql://127.0.0.1:1"), SystemClock()
        )
        for address in ADDRESSES
    }
    for node in nodes.values():
        node.is_serving = True
        node.ranches.start_load = Mock()
    for node in nodes.values():
        for peer in nodes.values():
            if peer is not node:
                connection = OutboundConnection(peer.settings.node_address, None, node.peers, Mock())
                connection._websocket = Mock(
                    send_message=lambda data, peer=peer: peer._record_news(decode_request(data))
                )
                connection.status = peer.get_status()
                node.peers.connections[connection.address] = connection
                node.peers.handle_status(connection)
    for node in nodes.values():
        node.peers.adopt_placement(Placement(1, {"ranch": CellPlacement("ranch", tuple(ADDRESSES[:2]))}))
    nodes[ADDRESSES[writer_index]].announce_change("ranch")
    assert [node.ranches.start_load.call_count for node in nodes.values()] == [1, 1, 0, 0]
    for node in nodes.values():
        await node.aclose()
