from itertools import accumulate

import pytest

from cuesta.checker.events import RadioLog, ReceivedFragment, UplinkFlag
from cuesta.checker.promises import find_violations
from tests.support.histories import HistoryBuilder

IDLE = UplinkFlag.REPORT | UplinkFlag.IN_BURST
HALF_RECEIVED = IDLE | UplinkFlag.HALF_RECEIVED


def list_messages(intervals_s, flags=IDLE, listen_delay_ms=16_000, fragments=()):
    start_times_ms = [round(1000 * time_s) for time_s in accumulate(intervals_s, initial=0)]
    count = len(start_times_ms)
    history = HistoryBuilder()
    history.add(
        RadioLog, "A", 51, start_times_ms, [listen_delay_ms] * count, [flags] * count, list(fragments)
    )
    return [each.message for each in find_violations(history.finish()) if each.promise == "radio"]


def test_idle_collar_may_not_poll():
    assert list_messages([300] * 10 + [270]) == []
    assert list_messages([300] * 10 + [240]) == ["collar A sent uplink 11 after only 240 s while idle"]


def test_fragment_permits_a_bounded_count_of_early_reports():
    fragments = [ReceivedFragment(10, 51, is_multicast=True)]
    assert list_messages([300] * 10 + [30] * 9, fragments=fragments) == []
    assert list_messages([300] * 10 + [30] * 10, fragments=fragments) != []


def test_half_received_collar_reports_every_30_s():
    assert list_messages([27] * 30, HALF_RECEIVED) == []
    assert list_messages([26], HALF_RECEIVED) == ["collar A sent uplink 1 after only 26 s during a transfer"]


def test_late_window_is_a_violation():
    assert list_messages([], listen_delay_ms=16_001) == [
        "collar A listened 16.001 s after the end of uplink 0"
    ]


@pytest.mark.parametrize(
    ("fragments", "message"),
    [
        ([ReceivedFragment(0, 20, False), ReceivedFragment(0, 20, True)], "took 2 fragments"),
        ([ReceivedFragment(0, 52, True)], "took a fragment of 52 bytes"),
        ([ReceivedFragment(0, 52, False)], "took a fragment of 52 bytes"),
    ],
)
def test_collar_takes_one_fragment_of_51_bytes_per_uplink(fragments, message):
    assert list_messages([], fragments=fragments) == [f"collar A {message} after uplink 0"]
