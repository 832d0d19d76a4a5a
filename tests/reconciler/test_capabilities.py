"""Delivery to protocol 2 collars."""

from itertools import pairwise

import pytest
from msgspec import structs

from cuesta.lorawan.events import DownlinkSent
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.collar import Collar
from cuesta.protocol.fence import Assignment
from cuesta.protocol.report import decode_report
from tests.reconciler.harness import START, Ranch
from tests.support.fences import CENTER, KEY, advance_strip, build_payloads, create_paddock

PADDOCKS = [create_paddock(seed) for seed in range(64)]
DAY_S = 86_400


@pytest.fixture
def ranch():
    return Ranch()


@pytest.fixture
def collar(ranch):
    """Provide a collar that has confirmed each of PADDOCKS."""
    collar = ranch.add_collar(capabilities=REFERENCE_CAPABILITIES)
    for version, fence in enumerate(PADDOCKS, 1):
        ranch.update_record(collar, assignments=(Assignment(version, fence),))
        ranch.run_transfer(collar)
    ranch.update_record(collar, assignments=(), held_fences=tuple(reversed(PADDOCKS)))
    return collar


def create_plan(move_count):
    return tuple(
        Assignment(100 + day, new, int(START) + day * DAY_S, previous_fingerprint=old.fingerprint)
        for day, (old, new) in enumerate(pairwise([PADDOCKS[-1], *PADDOCKS[:move_count]]), 1)
    )


@pytest.mark.parametrize("fence", [PADDOCKS[0], advance_strip(PADDOCKS[0])])
def test_oldest_of_64_paddocks_or_a_cut_of_it_takes_one_downlink(ranch, collar, fence):
    move = Assignment(100, fence, previous_fingerprint=PADDOCKS[-1].fingerprint)
    ranch.update_record(collar, assignments=(move,))
    assert (ranch.run_transfer(collar), collar.flash.active) == (1, move)


def test_week_of_moves_takes_one_downlink_and_has_a_receipt_for_each(ranch, collar):
    ranch.update_record(collar, assignments=(plan := create_plan(7)))
    ranch.exchange_frames(collar)
    claims = [claim for _ in range(2) for claim in ranch.handle_event(ranch.build_uplink(collar)).claims]
    assert {claim.version for claim in claims} == {move.version for move in plan}
    for move in plan:
        collar.advance_time(move.activate_at)
        assert collar.flash.active == move


def test_long_plan_is_topped_up_in_batches_and_keeps_14_moves_stored(ranch, collar):
    ranch.update_record(collar, assignments=create_plan(64))
    downlink_count = 0
    for _ in range(40):
        downlink_count += ranch.run_transfer(collar)
        assert len(collar.flash.stored_moves) >= 14
        ranch.now += DAY_S
    assert downlink_count <= 7


def test_collar_without_valid_time_gets_each_move_when_it_is_due(ranch, collar):
    first, second = plan = create_plan(2)
    ranch.update_record(collar, assignments=(first,))
    ranch.run_transfer(collar)
    collar.clock_offset_s = None
    ranch.update_record(collar, assignments=plan)
    for move in (first, second):
        ranch.now = move.activate_at - 31
        assert ranch.run_transfer(collar) == 0
        assert (ranch.run_transfer(collar), collar.flash.active) == (1, move)


def test_new_owner_that_hears_only_small_reports_sends_a_due_notice(ranch, collar):
    ranch.update_record(collar, assignments=(plan := create_plan(1)))
    ranch.run_transfer(collar)
    collar.clock_offset_s = None
    ranch.now = plan[0].activate_at + 100
    ranch.build_uplink(collar)  # Only the former owner gets this full report.
    ranch.reconciler = Ranch().reconciler
    ranch.max_report_bytes = 11
    ranch.update_record(collar, capabilities=REFERENCE_CAPABILITIES, stored_version=plan[0].version)
    for _ in range(4):
        ranch.exchange_frames(collar)
    assert collar.flash.active == plan[0]


def test_due_notices_pause_until_a_small_report_has_room_for_the_receipt(ranch, collar):
    ranch.update_record(collar, assignments=(plan := create_plan(2)))
    ranch.run_transfer(collar)
    collar.clock_offset_s = -DAY_S
    ranch.max_report_bytes = 11
    ranch.now = plan[0].activate_at + 100
    for _ in range(15):
        ranch.exchange_frames(collar)
    assert ranch.reconciler.drain_contacts()[0].reported_version == plan[0].version


def test_plan_after_a_restore_replaces_an_earlier_move_that_the_backup_lacks(ranch, collar):
    lost, *plan = create_plan(4)
    for payload in build_payloads(lost, dev_eui=collar.dev_eui):
        collar.receive_downlink(payload, ranch.now)
    ranch.update_record(collar, assignments=tuple(plan), may_be_ahead_of_backup=True)
    ranch.run_transfer(collar)
    assert [move.version for move in collar.flash.stored_moves] == [move.version for move in plan]


@pytest.mark.parametrize("due_count", [0, 1])
@pytest.mark.parametrize("report_count", range(4))
def test_plan_after_a_restore_replaces_a_lost_move_whichever_small_report_comes_first(
    ranch, report_count, due_count
):
    collar = ranch.add_collar(capabilities=REFERENCE_CAPABILITIES)
    due_moves = [Assignment(100, PADDOCKS[0], int(ranch.now) - DAY_S)] * due_count
    lost_plan = [Assignment(200, PADDOCKS[1]), Assignment(201, PADDOCKS[2], int(ranch.now) + DAY_S)]
    plan = [Assignment(300 + index, PADDOCKS[index], int(ranch.now) + index * DAY_S) for index in (2, 3)]
    for lost in lost_plan:
        for payload in build_payloads(lost, dev_eui=collar.dev_eui):
            collar.receive_downlink(payload, ranch.now)
    ranch.max_report_bytes = 11
    for _ in range(report_count):
        ranch.build_uplink(collar)
    ranch.update_record(
        collar,
        assignments=(*due_moves, *plan),
        may_be_ahead_of_backup=True,
        capabilities=REFERENCE_CAPABILITIES,
    )
    for _ in range(30):  # No receipt is resolved, because the database knows neither lost version.
        if update := ranch.handle_event(ranch.build_uplink(collar)).queue_update:
            ranch.handle_event(DownlinkSent(collar.dev_eui, ranch.now + 1))
            collar.receive_downlink(update.payload, ranch.now)
    assert [move.version for move in collar.flash.stored_moves] == [move.version for move in plan]


def test_move_that_replaces_a_lost_one_keeps_its_handover(ranch, collar):
    [lost] = create_plan(1)
    for payload in build_payloads(lost, dev_eui=collar.dev_eui):
        collar.receive_downlink(payload, ranch.now)
    move = Assignment(
        9000, PADDOCKS[5], lost.activate_at + DAY_S, previous_fingerprint=PADDOCKS[-1].fingerprint
    )
    ranch.update_record(collar, assignments=(move,), may_be_ahead_of_backup=True)
    for _ in range(2):  # No receipt is resolved, because the database knows neither earlier version.
        collar.receive_downlink(
            ranch.handle_event(ranch.build_uplink(collar)).queue_update.payload, ranch.now
        )
    assert collar.flash.stored_moves == (move,)


def test_delayed_report_with_a_stored_plan_is_no_storage_loss(ranch, collar):
    ranch.update_record(collar, assignments=(plan := create_plan(3)))
    ranch.run_transfer(collar)
    delayed_uplink = ranch.build_uplink(collar)
    ranch.now = plan[0].activate_at
    ranch.run_transfer(collar)
    assert ranch.handle_event(delayed_uplink).storage_loss is None


def test_delayed_report_from_before_the_first_fence_is_no_storage_loss(ranch):
    collar = ranch.add_collar(capabilities=REFERENCE_CAPABILITIES)
    first, second = plan = create_plan(2)
    ranch.update_record(collar, assignments=plan)
    while len(collar.flash.stored_moves) < len(plan):
        ranch.exchange_frames(collar)
    delayed_uplink = ranch.build_uplink(collar)  # The only report of the second move.
    ranch.now = first.activate_at + 1
    ranch.update_record(
        collar, confirmed_version=first.version, confirmed_at=ranch.now, assignments=(second,)
    )
    assert ranch.handle_event(delayed_uplink).storage_loss is None


def test_handover_from_a_fence_that_the_collar_missed_is_not_sent(ranch, collar):
    move = Assignment(
        100, create_paddock(99, radius=800), previous_fingerprint=create_paddock(98).fingerprint
    )
    ranch.update_record(collar, assignments=(move,))
    assert (ranch.run_transfer(collar), collar.flash.active) == (2, move.remove_handover())


def test_short_report_gives_the_position_and_confirms_nothing(ranch, collar):
    ranch.update_record(collar, assignments=(Assignment(100, PADDOCKS[0]),))
    ranch.exchange_frames(collar)
    while decode_report((uplink := ranch.build_uplink(collar)).payload).active.receipt.tag:
        pass
    commands = ranch.handle_event(uplink)
    [contact] = ranch.reconciler.drain_contacts()
    assert (len(uplink.payload), commands.claims) == (7, [])
    assert (contact.position, contact.position_at) == (CENTER, ranch.now)
    collar.receive_downlink(commands.queue_update.payload, ranch.now)
    assert [claim.version for claim in ranch.handle_event(ranch.build_uplink(collar)).claims] == [100]


@pytest.mark.parametrize(
    ("max_bytes", "spreading_factor", "expected_count"), [(242, 7, 1), (242, 10, 2), (51, 7, 2)]
)
def test_fragments_fit_both_the_announced_size_and_the_data_rate(max_bytes, spreading_factor, expected_count):
    ranch = Ranch(large_fragments=True)
    capabilities = structs.replace(REFERENCE_CAPABILITIES, max_downlink_bytes=max_bytes)
    collar = ranch.add_collar(Assignment(1, PADDOCKS[0]), capabilities=capabilities)
    assert ranch.run_transfer(collar, spreading_factor=spreading_factor) == expected_count


def test_collar_that_is_rolled_back_to_protocol_1_gets_fence_bodies(ranch):
    ranch.exchange_frames(collar := ranch.add_collar(capabilities=REFERENCE_CAPABILITIES))
    ranch.update_record(collar, assignments=(plan := create_plan(3)))
    collar = Collar(collar.dev_eui, KEY)
    assert (ranch.run_transfer(collar), collar.flash.stored_moves) == (2, (plan[0].remove_handover(),))


def test_collar_that_is_rolled_back_during_small_reports_gets_its_fence(ranch, collar):
    rolled_back = Collar(collar.dev_eui, KEY)
    rolled_back.flash = collar.flash
    ranch.max_report_bytes = 11
    move = Assignment(100, PADDOCKS[0], previous_fingerprint=PADDOCKS[-1].fingerprint)
    ranch.update_record(collar, assignments=(move,))
    for _ in range(60):
        ranch.exchange_frames(rolled_back, after_s=300)
    assert rolled_back.flash.active == move.remove_handover()


def test_pending_move_waits_for_the_capabilities_if_the_first_announcements_are_lost(ranch):
    ranch.max_report_bytes = 11
    plan = create_plan(1)
    collar = ranch.add_collar(Assignment(1, PADDOCKS[-1]), *plan, capabilities=REFERENCE_CAPABILITIES)
    for _ in range(3):
        ranch.build_uplink(collar)
    for _ in range(20):
        ranch.exchange_frames(collar, after_s=100)
    assert collar.flash.stored_moves == plan


def test_mistyped_key_does_not_cost_a_collar_with_small_reports_its_handover(ranch, collar):
    ranch.max_report_bytes = 11
    move = Assignment(100, PADDOCKS[0], previous_fingerprint=PADDOCKS[-1].fingerprint)
    for key in (KEY[::-1], KEY):
        ranch.update_record(collar, assignments=(move,), key=key)
        for _ in range(8):
            ranch.exchange_frames(collar)
    assert collar.flash.active == move


def test_stored_move_names_the_latest_joining_fence_of_a_straggler(ranch, collar):
    first, second = create_plan(2)
    predecessor_set = PADDOCKS[30].fingerprint, first.fence.fingerprint
    third = Assignment(103, PADDOCKS[2], second.activate_at + DAY_S, predecessor_set=predecessor_set)
    ranch.update_record(collar, assignments=(first, second, third))
    ranch.run_transfer(collar)
    collar.advance_time(third.activate_at)
    assert [each.fence for each in collar.flash.open_fences] == [second.fence, first.fence, PADDOCKS[-1]]


def test_due_notice_never_activates_another_databases_move_of_the_same_version(ranch, collar):
    [lost] = create_plan(1)
    for payload in build_payloads(lost, dev_eui=collar.dev_eui):
        collar.receive_downlink(payload, ranch.now)
    ranch.update_record(collar, assignments=(Assignment(lost.version, PADDOCKS[9]),))
    assert ranch.handle_event(ranch.build_uplink(collar)).queue_update is None


def test_activation_does_not_interrupt_the_transfer_of_the_next_move(ranch):
    collar = ranch.add_collar(capabilities=REFERENCE_CAPABILITIES)
    for version in range(1, 5):
        ranch.update_record(collar, assignments=(Assignment(version, PADDOCKS[version]),))
        ranch.run_transfer(collar)
    first, second = (
        Assignment(100 + index, PADDOCKS[10 + index], int(ranch.now) + 300 + 600 * index) for index in (0, 1)
    )
    ranch.update_record(collar, assignments=(first,))
    ranch.run_transfer(collar)
    ranch.update_record(collar, assignments=(first, second))
    ranch.exchange_frames(collar)
    assert collar.flash.stored == first
    ranch.now = first.activate_at
    ranch.exchange_frames(collar)
    assert (collar.flash.active, collar.flash.stored) == (first, second)
