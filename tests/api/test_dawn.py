from types import SimpleNamespace

import pytest

from cuesta.api.dawn import find_delay_cause
from cuesta.client.api import CuestaClient
from tests.support.api import ADMIN_TOKEN

FAST = SimpleNamespace(is_silent=False, backlog_s=20, pending_collar_count=2)
BUSY = SimpleNamespace(is_silent=False, backlog_s=900, pending_collar_count=2)
DOWN = SimpleNamespace(is_silent=True, backlog_s=None, pending_collar_count=1)
DOWN_AND_UNUSED = SimpleNamespace(is_silent=True, backlog_s=None, pending_collar_count=0)


@pytest.mark.parametrize(
    ("queue_length", "unreachable_count", "gateways", "expected"),
    [
        (0, 0, [DOWN_AND_UNUSED], (None, None)),
        (2, 0, [FAST, DOWN_AND_UNUSED], ("awaiting_reports", None)),
        (4, 1, [FAST, BUSY], ("gateway_backlog", BUSY)),
        (3, 3, [BUSY, DOWN], ("gateway_silent", DOWN)),
        (2, 2, [BUSY], ("unreachable_collars", None)),
    ],
)
def test_cause_is_the_worst_obstacle_of_a_waiting_collar(queue_length, unreachable_count, gateways, expected):
    ranch = SimpleNamespace(queue_length=queue_length, unreachable_count=unreachable_count)
    assert find_delay_cause(ranch, gateways) == expected


async def test_dawn_lists_a_ranch_as_waiting_until_its_collars_confirm(ranch):
    async def get_cause():
        async with CuestaClient(ranch.server.url, ADMIN_TOKEN) as client:
            return next(each.cause for each in (await client.get_dawn()).ranches if each.id == ranch.id)

    edit = await ranch.move_herd()
    assert await get_cause() is not None
    await ranch.acknowledge_edit(edit)
    assert await get_cause() is None
