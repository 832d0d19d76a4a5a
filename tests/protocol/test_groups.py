"""The rules of docs/firmware/protocol-groups.md, on the reference collar."""

from itertools import pairwise

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec import structs

from cuesta.protocol.bursts import MIN_REPORT_GAP_MS, BurstSchedule
from cuesta.protocol.capabilities import GROUP_CAPABILITIES, REFERENCE_CAPABILITIES
from cuesta.protocol.collar import TRANSFER_TIMEOUT_S, Collar
from cuesta.protocol.fence import Assignment, Fence
from cuesta.protocol.fragment import MAX_FRAGMENT_BYTES, NO_HINT, plan_transfer
from cuesta.protocol.group import Group, Membership, build_setup_payload
from cuesta.protocol.group_fragment import TEST_FRAME_PAYLOAD, build_group_payload
from cuesta.protocol.report import TransferState, decode_report
from tests.protocol.strategies import SEEDED, draw_fence
from tests.protocol.test_collar_safety import STEP_COUNT, check_receipts, corrupt_payload, create_assignments
from tests.support.fences import DEV_EUI, KEY, build_payloads

NOW_MS = 1_800_000_000_000
SCHEDULE = BurstSchedule(77, 123_400, 9, 2, 9_500, 1_200, 2)
GROUP = Group(5, 0x01AB_CDEF, bytes(range(50, 66)), 4_000, 20, SCHEDULE, 869_525_000, 9, 20)
MEMBER_INDEX = 11
ALL_MEMBERS = (1 << GROUP.member_count) - 1
OTHER_MEMBERS = ALL_MEMBERS ^ 1 << MEMBER_INDEX
FENCE = Fence((tuple((index * 400, index * index * 7) for index in range(24)),))
MOVE = Assignment(7, FENCE)
PLAN = plan_transfer(MOVE, max_payload_bytes=49)


def create_member(group=GROUP, capabilities=GROUP_CAPABILITIES):
    collar = Collar(DEV_EUI, KEY, capabilities)
    collar.receive_downlink(build_setup_payload(KEY, DEV_EUI, Membership(group, MEMBER_INDEX)), 0)
    return collar


def read_report(collar):
    return decode_report(collar.build_report(None, 50))


def test_setup_fits_one_downlink_hides_the_key_and_shows_in_reports():
    payload = build_setup_payload(KEY, DEV_EUI, Membership(GROUP, MEMBER_INDEX))
    assert len(payload) <= MAX_FRAGMENT_BYTES
    assert GROUP.key not in payload
    collar = create_member()
    assert collar.flash.membership == Membership(GROUP, MEMBER_INDEX)
    assert read_report(collar).status.group_label == GROUP.label
    assert not read_report(collar).status.has_heard_group
    assert not collar.receive_group_frame(TEST_FRAME_PAYLOAD, 0)
    assert read_report(collar).status.has_heard_group
    collar.receive_downlink(build_setup_payload(KEY, DEV_EUI, None), 0)
    assert read_report(collar).status.group_label == 0
    assert collar.plan_burst(NOW_MS) is None


def test_setup_needs_the_collars_key_and_the_capability():
    assert create_member(capabilities=REFERENCE_CAPABILITIES).flash.membership is None
    collar = create_member()
    collar.receive_downlink(build_setup_payload(GROUP.key, DEV_EUI, None), 0)
    assert collar.flash.membership == Membership(GROUP, MEMBER_INDEX)


@pytest.mark.parametrize("group_indices", [{0}, {1}, {0, 1}])
@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_group_and_unicast_fragments_combine(group_indices, order):
    collar = create_member()
    for index in order:
        if index in group_indices:
            assert collar.receive_group_frame(
                build_group_payload(GROUP, ALL_MEMBERS, PLAN, index, NO_HINT), 0
            )
        else:
            collar.receive_downlink(PLAN.build_payload(KEY, DEV_EUI, index), 0)
    assert collar.flash.active == MOVE


def test_frame_for_other_members_does_not_displace_a_half_received_pen():
    collar = create_member()
    pen = Assignment(MOVE.version - 1, FENCE)
    first, last = build_payloads(pen)
    collar.receive_downlink(first, 0)
    assert not collar.receive_group_frame(build_group_payload(GROUP, OTHER_MEMBERS, PLAN, 0, NO_HINT), 0)
    collar.receive_downlink(last, 0)
    assert collar.flash.active == pen


def test_checksum_covers_the_named_members():
    collar = create_member()
    for index in range(2):
        header = build_group_payload(GROUP, ALL_MEMBERS, PLAN, index, NO_HINT)[:6]
        collar.receive_group_frame(
            header + build_group_payload(GROUP, OTHER_MEMBERS, PLAN, index, NO_HINT)[6:], 0
        )
    assert read_report(collar).progress.state is TransferState.CHECKSUM_FAILED
    assert collar.flash.active.version == 0


@SEEDED
@given(st.integers(0, 2**23 - 1), st.integers(0, 2999), st.integers(7, 12))
def test_members_report_every_300_s_or_every_30_s(seed, phase, spreading_factor):
    schedule = structs.replace(
        SCHEDULE, seed=seed, phase_ms=100 * phase, slot_spreading_factor=spreading_factor
    )
    membership = Membership(structs.replace(GROUP, schedule=schedule), MEMBER_INDEX)
    for round_step in (1, 10):
        times_ms = [NOW_MS]
        for _ in range(25):
            times_ms.append(membership.plan_burst(times_ms[-1] + MIN_REPORT_GAP_MS, round_step).uplink_at_ms)
        for earlier_ms, later_ms in pairwise(times_ms[1:]):
            assert 27_000 * round_step <= later_ms - earlier_ms <= 33_000 * round_step


def test_members_of_one_slot_use_different_channels_and_the_same_windows():
    start_ms = SCHEDULE.get_start_ms(60_000_000)
    bursts = [Membership(GROUP, index).plan_burst(start_ms, 1) for index in range(GROUP.member_count)]
    assert len({(burst.uplink_at_ms, burst.channel_number % 3) for burst in bursts}) == GROUP.member_count
    assert len({burst.windows for burst in bursts}) == 1


@SEEDED
@given(st.lists(draw_fence(), min_size=1, max_size=3), st.randoms(use_true_random=True))
def test_interleaved_group_and_unicast_fragments_keep_p2(fences, random):
    moves = create_assignments(fences, random)
    assigned = {version: move for version, move in moves.items() if random.random() < 0.7}
    group = structs.replace(GROUP, max_version=max(moves) + 100)
    replaced_group = structs.replace(group, key=bytes(16))
    collar = create_member(group, structs.replace(GROUP_CAPABILITIES, short_reports=False))
    highest_version = 0
    for now in range(STEP_COUNT):
        move = list(moves.values())[round(random.gauss(now / STEP_COUNT * len(moves), 0.4)) % len(moves)]
        plan = plan_transfer(move, max_payload_bytes=random.choice([49, 49, 49, 40]))
        index = random.randrange(plan.transfer.fragment_count)
        if move.version in assigned and random.random() < 0.4:
            collar.receive_downlink(plan.build_payload(KEY, DEV_EUI, index), now)
        elif random.random() < 0.1:
            collar.receive_group_frame(
                build_group_payload(replaced_group, ALL_MEMBERS, plan, index, NO_HINT), now
            )
        else:
            members = ALL_MEMBERS if move.version in assigned else OTHER_MEMBERS
            payload = build_group_payload(group, members, plan, index, NO_HINT)
            collar.receive_group_frame(
                corrupt_payload(payload, random) if random.random() < 0.1 else payload, now
            )
        if random.random() < 0.03:
            collar.reboot()
        check_receipts(collar, assigned)
        assert collar.flash.active.version >= highest_version
        highest_version = collar.flash.active.version

    latest = Assignment(max(moves) + 1, FENCE)
    plan = plan_transfer(latest, max_payload_bytes=49)
    for index in range(plan.transfer.fragment_count):
        payload = build_group_payload(group, ALL_MEMBERS, plan, index, NO_HINT)
        collar.receive_group_frame(payload, STEP_COUNT + TRANSFER_TIMEOUT_S)
    assert collar.flash.active == latest
