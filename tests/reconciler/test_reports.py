import random

import pytest
from msgspec import structs

from cuesta.lorawan.events import Reception
from cuesta.protocol.fence import Assignment
from cuesta.protocol.records import ClaimResult, Condition, StorageLoss
from tests.reconciler.harness import NO_COMMANDS, Ranch
from tests.support.fences import CENTER, KEY, create_paddock

FIRST = Assignment(1, create_paddock(1))


@pytest.fixture
def ranch():
    return Ranch()


@pytest.mark.parametrize("result", ClaimResult)
def test_every_copy_of_an_acknowledgement_is_a_claim_until_it_is_resolved(ranch, result):
    collar = ranch.add_collar(FIRST)
    ranch.exchange_frames(collar)
    ranch.exchange_frames(collar)
    uplink = ranch.build_uplink(collar)
    [claim] = ranch.handle_event(uplink).claims
    assert ranch.handle_event(uplink).claims == [claim]
    ranch.reconciler.resolve_claim(claim, result)
    assert ranch.handle_event(uplink) == NO_COMMANDS


def test_invalid_receipt_tag_is_a_key_mismatch_until_the_key_is_corrected(ranch):
    collar = ranch.add_collar(FIRST)
    ranch.exchange_frames(collar)
    ranch.exchange_frames(collar)
    ranch.update_record(collar, key=b"x" * 16)
    [claim] = ranch.handle_event(ranch.build_uplink(collar)).claims
    ranch.reconciler.resolve_claim(claim, ClaimResult.INVALID_TAG)
    ranch.handle_event(ranch.build_uplink(collar))
    assert ranch.reconciler.drain_contacts()[0].condition is Condition.KEY_MISMATCH
    ranch.update_record(collar, key=KEY)
    ranch.request_payload(collar)
    assert ranch.reconciler.drain_contacts()[0].condition is None


def test_second_gateway_copy_enqueues_nothing_and_updates_the_contact(ranch):
    uplink = ranch.build_uplink(ranch.add_collar(FIRST))
    assert ranch.handle_event(uplink).queue_update
    copy = structs.replace(
        uplink, received_at=ranch.now + 0.05, receptions=[Reception("nearest", -70.0, 9.0)]
    )
    assert ranch.handle_event(copy) == NO_COMMANDS
    [contact] = ranch.reconciler.drain_contacts()
    assert (contact.gateway_id, contact.position, contact.seen_at) == ("nearest", CENTER, ranch.now)


def test_shuffled_replay_changes_nothing(ranch):
    collar = ranch.add_collar(FIRST)
    uplinks = [ranch.build_uplink(collar) for _ in range(5)]
    ranch.run_transfer(collar)
    uplinks.append(ranch.build_uplink(collar))
    ranch.handle_event(uplinks[-1])
    ranch.reconciler.drain_contacts()
    random.Random(1).shuffle(uplinks)
    assert all(ranch.handle_event(uplink) == NO_COMMANDS for uplink in uplinks)
    assert ranch.reconciler.drain_contacts() == []


def test_lost_storage_is_reported_until_it_is_resolved(ranch):
    collar = ranch.add_collar(FIRST)
    ranch.run_transfer(collar)
    ranch.update_record(collar)  # A record that was read before the receipt.
    collar.erase_storage()
    commands = ranch.handle_event(ranch.build_uplink(collar))
    assert (commands.storage_loss, commands.queue_update) == (StorageLoss(collar.dev_eui, 1, ranch.now), None)
    ranch.reconciler.resolve_storage_loss(commands.storage_loss)
    assert ranch.handle_event(ranch.build_uplink(collar)) == NO_COMMANDS


@pytest.mark.parametrize("error_s", [-1e8, 1e4, 1e8])
def test_one_wrong_timestamp_does_not_stall_the_ranch(ranch, error_s):
    collar = ranch.add_collar(FIRST)
    ranch.exchange_frames(collar)
    wrong = structs.replace(ranch.build_uplink(collar), received_at=ranch.now + error_s)
    ranch.handle_event(wrong)
    ranch.handle_event(wrong)
    assert (ranch.run_transfer(collar), collar.flash.active) == (1, FIRST)
    assert ranch.reconciler.get_time(ranch.now) == ranch.now


def test_receipt_with_an_early_timestamp_does_not_turn_a_duplicate_into_a_storage_loss(ranch):
    collar = ranch.add_collar(FIRST)
    ranch.exchange_frames(collar)
    uplink = ranch.build_uplink(collar)
    collar.receive_downlink(ranch.handle_event(uplink).queue_update.payload, ranch.now)
    acknowledgement = structs.replace(ranch.build_uplink(collar), received_at=ranch.now - 1e5)
    [claim] = ranch.handle_event(acknowledgement).claims
    ranch.reconciler.resolve_claim(claim, ClaimResult.RECORDED)
    assert ranch.handle_event(uplink) == NO_COMMANDS


@pytest.mark.parametrize(
    ("errors_s", "expected"),
    [
        ([800, 0, 0, 0], True),
        ([1e7, 1e7, 0, -500, 0, 0], True),
        ([1e7, 0, 0, 0], False),  # The clock did not follow.
        ([1e7, 1e7, 0, 0, 500, 0, 0], False),  # A replay of a server whose clock is ahead.
        ([1e7, 1e7, -60, -60, -60], False),
    ],
)
def test_clock_needs_a_rewind_once_timestamps_match_the_node_again(ranch, errors_s, expected):
    collar = ranch.add_collar()
    for error_s in errors_s:
        uplink = structs.replace(ranch.build_uplink(collar), received_at=ranch.now + error_s)
        for _ in range(3):
            ranch.handle_event(uplink)
    assert ranch.reconciler.needs_clock_rewind is expected


@pytest.mark.parametrize(
    ("errors_s", "expected_lead_s"),
    [([0, 800], 0), ([0, 800, 0, 0], 0), ([0, 20, 0], 0), ([0, 800, 800], 800), ([0, 200, 400, 600], 400)],
)
def test_corroborated_time_needs_two_uplinks_and_ignores_copies(ranch, errors_s, expected_lead_s):
    collar = ranch.add_collar()
    for error_s in errors_s:
        uplink = ranch.build_uplink(collar)
        for copy_delay_s in (0, 0.1, 0.2):
            ranch.handle_event(structs.replace(uplink, received_at=ranch.now + error_s + copy_delay_s))
    lead_s = ranch.reconciler.get_corroborated_time(ranch.now) - ranch.now
    assert lead_s == pytest.approx(expected_lead_s, abs=0.5)


def test_stored_contact_does_not_corroborate_a_time(ranch):
    collar = ranch.add_collar()
    ranch.update_record(collar, last_seen_at=ranch.now + 800)
    ranch.handle_event(ranch.build_uplink(collar))
    assert ranch.reconciler.get_corroborated_time(ranch.now) is None


def test_clock_follows_a_step_that_two_uplinks_confirm(ranch):
    collar = ranch.add_collar()
    for _ in range(2):
        ranch.handle_event(structs.replace(ranch.build_uplink(collar), received_at=ranch.now + 1e5))
    assert ranch.reconciler.get_time(ranch.now) == ranch.now + 1e5


def test_clock_follows_a_step_although_uplinks_are_under_a_second_apart(ranch):
    collar = ranch.add_collar()
    start = ranch.now + 1e5
    for offset_s in (0, 0.5, 1, 1.5):
        ranch.handle_event(structs.replace(ranch.build_uplink(collar), received_at=start + offset_s))
    assert ranch.reconciler.get_time(ranch.now) == start + 1.5


@pytest.mark.parametrize(
    ("changes", "expected_condition"),
    [
        ({"payload": b"\xff"}, Condition.MALFORMED_REPORT),
        ({"port": 2}, None),
        ({"port": 0, "payload": b""}, None),
    ],
)
def test_uplink_without_a_report_is_only_a_contact(ranch, changes, expected_condition):
    uplink = structs.replace(ranch.build_uplink(ranch.add_collar(FIRST)), **changes)
    assert ranch.handle_event(uplink) == NO_COMMANDS
    assert ranch.reconciler.drain_contacts()[0].condition is expected_condition
