from itertools import pairwise

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec import structs

from cuesta.lorawan.airtime import DataRate, compute_uplink_airtime_s
from cuesta.protocol.fence import Assignment
from cuesta.protocol.fragment import plan_transfer
from cuesta.protocol.v3.bursts import (
    BURST_SLOT_DURATIONS_MS,
    COMPACT_SLOT_DURATIONS_MS,
    LOW_PRIORITY_DELAY_MS,
    MIN_REPORT_GAP_MS,
)
from cuesta.protocol.v3.group_frames import divide_message
from cuesta.protocol.v3.group_messages import build_signed_message
from cuesta.protocol.v3.membership import Membership
from tests.protocol.strategies import SEEDED
from tests.support.protocol_3 import (
    GROUP,
    INSIDE,
    OUTSIDE,
    SIGNING_KEY,
    SQUARE,
    create_member,
    read_report,
    send_transfer,
    settle_collar,
)

NOW_MS = 1_800_000_000_000
COMPACT_GROUP = structs.replace(GROUP, schedule=structs.replace(GROUP.schedule, is_compact=True))


@SEEDED
@given(st.integers(0, 2**20 - 1), st.integers(0, 2999), st.integers(7, 12), st.booleans())
def test_members_report_every_300_s_or_every_30_s(seed, phase, spreading_factor, is_compact):
    schedule = structs.replace(
        GROUP.schedule,
        seed=seed,
        phase_ms=100 * phase,
        slot_spreading_factor=spreading_factor,
        is_compact=is_compact,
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


@pytest.mark.parametrize("spreading_factor", COMPACT_SLOT_DURATIONS_MS)
def test_every_report_of_a_compact_member_fits_a_slot(spreading_factor):
    collar = create_member(group=COMPACT_GROUP)
    sizes = {len(collar.build_report(INSIDE, 80)) for _ in range(80)}
    send_transfer(collar, plan_transfer(Assignment(2**27, SQUARE)))
    send_transfer(collar, plan_transfer(Assignment(2**27 + 1, SQUARE, 5000)))
    sizes |= {len(collar.build_report(INSIDE, 80)) for _ in range(40)}
    airtime_s = compute_uplink_airtime_s(max(sizes), DataRate(spreading_factor))
    assert 1000 * airtime_s < COMPACT_SLOT_DURATIONS_MS[spreading_factor]


def test_compact_member_reports_an_escape_with_its_position():
    collar = create_member(group=COMPACT_GROUP)
    send_transfer(collar, plan_transfer(Assignment(1, SQUARE)))
    read_report(collar)
    report = read_report(collar, OUTSIDE)
    assert (report.escape_count, report.position, collar.is_low_power) == (1, OUTSIDE, False)


def test_compact_member_sends_its_progress_at_low_priority_and_then_three_receipts():
    collar = create_member(group=COMPACT_GROUP)
    message = divide_message(
        build_signed_message(SIGNING_KEY, GROUP, 1, plan_transfer(Assignment(1, SQUARE)))
    )
    uplink_at_ms = collar.membership.plan_burst(NOW_MS, 1).uplink_at_ms
    collar.receive_group_frame(message.build_payload(0), 0)
    assert collar.plan_burst(NOW_MS).uplink_at_ms == uplink_at_ms + LOW_PRIORITY_DELAY_MS
    assert read_report(collar).group_progress
    assert collar.is_low_power
    collar.receive_group_frame(message.build_payload(1), 0)
    assert collar.plan_burst(NOW_MS).uplink_at_ms == uplink_at_ms
    assert [bool(read_report(collar).active_receipt) for _ in range(4)] == [True, True, True, False]
    assert not collar.is_low_power
