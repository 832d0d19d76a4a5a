from math import inf
from random import Random

import pytest

from cuesta.lorawan.duty_cycle import PRIORITY_CEILINGS, TransmitBudget
from cuesta.lorawan.regions import EU868, US915

RX1_HZ, OTHER_SUB_BAND_HZ = 868_100_000, 867_100_000


def transmit_burst(budget, frequency_hz=RX1_HZ, ceiling=1.0):
    """Attempt a one-second frame every second for 1000 s, and return the start times of those admitted."""
    start_times_s = []
    for start_s in range(1000):
        if budget.can_transmit(start_s, 1.0, frequency_hz, ceiling):
            budget.record_transmission(start_s, 1.0, frequency_hz)
            start_times_s.append(start_s)
    return start_times_s


def test_sliding_hour_admits_one_burst_per_sub_band():
    budget = TransmitBudget(EU868, "sliding_hour")
    assert transmit_burst(budget) == list(range(36))
    assert budget.get_earliest_start(40, 1.0, RX1_HZ) == 3601
    assert budget.get_earliest_start(40, 2.5, RX1_HZ) == 3603
    assert budget.get_earliest_start(40, 37.0, RX1_HZ) == inf
    assert budget.can_transmit(3610, 10.0, RX1_HZ)
    assert not budget.can_transmit(3610, 10.1, RX1_HZ)
    assert budget.can_transmit(40, 1.0, OTHER_SUB_BAND_HZ)


def test_off_time_admits_no_burst():
    assert transmit_burst(TransmitBudget(EU868, "off_time")) == list(range(0, 1000, 100))


@pytest.mark.parametrize(("priority", "expected_count"), [("LOWEST", 21), ("NORMAL", 32), ("HIGH", 36)])
def test_priority_limits_the_usable_allowance(priority, expected_count):
    budget = TransmitBudget(EU868, "sliding_hour")
    assert len(transmit_burst(budget, ceiling=PRIORITY_CEILINGS[priority])) == expected_count


def test_per_minute_limit_applies_without_a_duty_cycle():
    assert len(transmit_burst(TransmitBudget(US915, "off_time"), US915.rx2_frequency_hz)) == 1000
    budget = TransmitBudget(US915, "sliding_hour", max_per_minute=2)
    assert transmit_burst(budget, US915.rx2_frequency_hz)[:5] == [0, 1, 60, 61, 120]
    assert [budget.get_remaining_frame_count(time_s) for time_s in (1000, 1020, 1021)] == [0, 1, 2]


def test_frames_recorded_out_of_order_exceed_no_limit_and_use_the_allowance():
    stream = Random(1)
    budget = TransmitBudget(EU868, "sliding_hour", max_per_minute=6)
    frames = []
    for time_s in range(4 * 3600):
        start_s = time_s + stream.uniform(0, 6)
        airtime_s = stream.uniform(0.05, 0.4)
        if budget.can_transmit(start_s, airtime_s, RX1_HZ):
            budget.record_transmission(start_s, airtime_s, RX1_HZ)
            frames.append((start_s, airtime_s))
    for first_s, _ in frames:
        assert sum(first_s <= start_s < first_s + 60 for start_s, _ in frames) <= 6
        assert sum(airtime_s for start_s, airtime_s in frames if first_s <= start_s < first_s + 3600) <= 36
    assert sum(airtime_s for _, airtime_s in frames) > 0.98 * 4 * 36
