import random

import pytest
from msgspec import structs

from cuesta.lorawan.events import Reception
from cuesta.protocol.fence import NO_FENCE, Assignment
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
    ranch.update_record(collar)  # This record was read before the receipt.
    collar.erase_storage()
    assert len(ranch.exchange_frames(collar)) == 10  # This downlink is the challenge.
    commands = ranch.handle_event(ranch.build_uplink(collar))
    assert commands.storage_loss == StorageLoss(collar.dev_eui, 1, ranch.now, spent_version=1)
    assert commands.queue_update is None
    ranch.reconciler.resolve_storage_loss(commands.storage_loss)
    assert ranch.handle_event(ranch.build_uplink(collar)) == NO_COMMANDS


@pytest.mark.parametrize("error_s", [-1e8, 1e4, 1e8])
def test_uplink_with_a_wrong_timestamp_is_answered(ranch, error_s):
    collar = ranch.add_collar(FIRST)
    ranch.exchange_frames(collar)
    wrong = structs.replace(ranch.build_uplink(collar), received_at=ranch.now + error_s)
    collar.receive_downlink(ranch.handle_event(wrong).queue_update.payload, ranch.now)
    assert ranch.handle_event(wrong) == NO_COMMANDS
    assert (ranch.run_transfer(collar), collar.flash.active) == (0, FIRST)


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


@pytest.mark.parametrize("network_server", ["tts", "chirpstack"])
@pytest.mark.parametrize("spreading_factor", [5, 6])
def test_receipt_counts_at_a_data_rate_that_the_region_lacks(network_server, spreading_factor):
    ranch = Ranch(network_server=network_server)
    collar = ranch.add_collar(Assignment(1, NO_FENCE))
    assert ranch.exchange_frames(collar)
    commands = ranch.handle_event(ranch.build_uplink(collar, spreading_factor=spreading_factor))
    assert [claim.version for claim in commands.claims] == [1]
