from types import SimpleNamespace

import pytest

from cuesta.server.api.dawn import find_delay_cause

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
