"""Random payloads that decode as reports, as a network server with a wrong session key delivers them."""

from random import Random

import pytest
from msgspec import structs

from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.fence import Assignment
from cuesta.protocol.records import Condition
from cuesta.protocol.report import Report, TelemetrySection, encode_report
from tests.reconciler.harness import Ranch
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations, mark_open_bug
from tests.support.fences import CENTER, create_paddock


def create_fenced_collar():
    ranch = Ranch()
    collar = ranch.add_collar(Assignment(1, create_paddock(1)), capabilities=REFERENCE_CAPABILITIES)
    ranch.run_transfer(collar)
    return ranch, collar


def send_uplink(ranch, collar, **fields):
    return ranch.handle_event(structs.replace(ranch.build_uplink(collar), **fields))


@pytest.mark.parametrize("payload_bytes", [5, 7, 8, 11, 12, 16, 20])
@pytest.mark.parametrize("uplinks_per_session", [1, 2000])
def test_random_payloads_change_only_the_flag_and_the_last_contact(payload_bytes, uplinks_per_session):
    ranch, collar = create_fenced_collar()
    [expected] = ranch.reconciler.drain_contacts()
    generator = Random(payload_bytes)
    for index in range(2000):
        session_id, payload = str(index // uplinks_per_session), generator.randbytes(payload_bytes)
        commands = send_uplink(ranch, collar, session_id=session_id, payload=payload)
        assert (commands.escape_contact, commands.storage_loss, commands.queue_update) == (None, None, None)
    [contact] = ranch.reconciler.drain_contacts()
    changes = {name: getattr(contact, name) for name in ("seen_at", "uplink_order", "uplink_fingerprint")}
    changes |= {"reported_stored_version": None, "stored_reported_at": None}  # The stored values remain.
    assert contact == structs.replace(expected, condition=Condition.MALFORMED_REPORT, **changes)


def test_an_escape_counts_at_once_after_malformed_payloads():
    ranch, collar = create_fenced_collar()
    for _ in range(5):
        send_uplink(ranch, collar, payload=b"\xff")
    ranch.positions[collar.dev_eui] = (CENTER[0] + 5000, CENTER[1])
    assert send_uplink(ranch, collar).escape_contact


def test_every_small_report_of_a_new_session_gets_a_fragment():
    ranch, collar = create_fenced_collar()
    ranch.max_report_bytes = 11
    ranch.update_record(collar, assignments=(Assignment(2, create_paddock(2)),))
    for index in range(3):
        uplink = structs.replace(ranch.build_uplink(collar), session_id=str(index))
        assert ranch.exchange_frames(collar, is_lost=True, uplink=uplink)


@pytest.mark.parametrize("has_wrong_key", [False, True])
def test_a_low_battery_counts_before_any_payload_has_shown_a_wrong_key(has_wrong_key):
    """The first payload is random, or is the small report of a collar with a low battery and a wrong fix."""
    ranch, collar = create_fenced_collar()
    payload = encode_report(Report(telemetry=TelemetrySection((123, 456789), 5)))
    send_uplink(ranch, collar, payload=payload)
    [contact] = ranch.reconciler.drain_contacts()
    assert (contact.battery_percent, contact.position) == (5, CENTER)
    send_uplink(ranch, collar, payload=b"\xff" if has_wrong_key else payload)
    [contact] = ranch.reconciler.drain_contacts()
    expected = Condition.MALFORMED_REPORT if has_wrong_key else Condition.IMPLAUSIBLE_POSITION
    assert contact.condition == expected


@mark_open_bug()
def test_the_first_random_payload_sets_no_battery_level():
    random_generator = Random(1)
    violations = []
    for _ in range(500):
        ranch, collar = create_fenced_collar()
        [expected] = ranch.reconciler.drain_contacts()
        payload = b"\xff" if IS_CONTROL else random_generator.randbytes(random_generator.choice([7, 8, 11]))
        send_uplink(ranch, collar, payload=payload)
        [contact] = ranch.reconciler.drain_contacts()
        if contact.battery_percent != expected.battery_percent:
            violations.append(f"payload {payload.hex()} set battery_percent {contact.battery_percent}")
    assert_no_violations(violations)
