from itertools import pairwise

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec import structs

from cuesta.lorawan.airtime import DataRate, compute_uplink_airtime_s
from cuesta.protocol.fence import Assignment
from cuesta.protocol.fragment import plan_transfer
from cuesta.protocol.v3.bursts import BURST_SLOT_DURATIONS_MS, MIN_REPORT_GAP_MS
from cuesta.protocol.v3.membership import Membership
from tests.protocol.strategies import SEEDED
from tests.support.protocol_3 import GROUP, INSIDE, SQUARE, create_member, send_transfer, settle_collar

NOW_MS = 1_800_000_000_000


@SEEDED
@given(st.integers(0, 2**21 - 1), st.integers(0, 2999), st.integers(7, 12))
def test_members_report_every_300_s_or_every_30_s(seed, phase, spreading_factor):
    schedule = structs.replace(
        GROUP.schedule, seed=seed, phase_ms=100 * phase, slot_spreading_factor=spreading_factor
    )
    membership = Membership(structs.replace(GROUP, schedule=schedule), 11)
    for round_step in (1, 10):
        times_ms = [NOW_MS]
        for _ in range(25):
            times_ms.append(membership.plan_burst(times_ms[-1] + MIN_REPORT_GAP_MS, round_step).uplink_at_ms)
        for earlier_ms, later_ms in pairwise(times_ms[1:]):
            assert 27_000 * round_step <= later_ms - earlier_ms <= 33_000 * round_step


def test_members_of_one_slot_use_different_channels_and_the_same_windows():
    start_ms = GROUP.schedule.get_start_ms(60_000_000)
    bursts = [Membership(GROUP, index).plan_burst(start_ms, 1) for index in range(32)]
    assert len({(burst.uplink_at_ms, burst.channel_number % 3) for burst in bursts}) == 32
    assert len({burst.windows for burst in bursts}) == 1


@pytest.mark.parametrize("spreading_factor", BURST_SLOT_DURATIONS_MS)
def test_report_with_a_receipt_fits_a_slot(spreading_factor):
    collar = create_member()
    settle_collar(collar)
    send_transfer(collar, plan_transfer(Assignment(8000, SQUARE)))
    airtime_s = compute_uplink_airtime_s(len(collar.build_report(INSIDE, 80)), DataRate(spreading_factor))
    assert 1000 * airtime_s < BURST_SLOT_DURATIONS_MS[spreading_factor]
