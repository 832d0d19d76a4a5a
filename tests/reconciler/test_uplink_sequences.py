"""Rejoins, counter resets, replays, storage losses and wrong collar clocks."""

import random

import pytest
from msgspec import structs

from cuesta.protocol.fence import Assignment
from cuesta.protocol.records import ClaimResult, Condition
from cuesta.protocol.report import Containment, Report, decode_report, encode_report
from cuesta.reports.legacy.uplink_order import RESTART_UPLINK_COUNT
from tests.reconciler.harness import NO_COMMANDS, START, Ranch
from tests.support.fences import CENTER, create_paddock

DAY_S = 86400
FIRST = Assignment(1, create_paddock(1))
MOVES = tuple(Assignment(day + 1, create_paddock(day + 1), int(START) + day * DAY_S) for day in (1, 2))


@pytest.fixture
def ranch():
    return Ranch()


@pytest.mark.parametrize(
    ("session_id", "timestamp_error_s", "expected_count"),
    [
        ("rejoined", 0, 1),
        ("rejoined", DAY_S, 1),
        ("rejoined", -DAY_S, RESTART_UPLINK_COUNT),
        *(("", error_s, RESTART_UPLINK_COUNT) for error_s in (0, DAY_S, -DAY_S)),
    ],
)
def test_uplinks_are_accepted_again_after_the_counter_restarts(
    ranch, session_id, timestamp_error_s, expected_count
):
    collar = ranch.add_collar()
    old_uplinks = [ranch.build_uplink(collar, frame_gap=20)]
    ranch.handle_event(old_uplinks[0])
    ranch.reconciler.drain_contacts()
    contact_counts = []
    for frame_counter in range(6):
        uplink = ranch.build_uplink(collar, after_s=300)
        changes = {"session_id": session_id, "received_at": ranch.now + timestamp_error_s}
        old_uplinks.append(structs.replace(uplink, frame_counter=frame_counter, **changes))
        ranch.handle_event(old_uplinks[-1])
        contact_counts.append(len(ranch.reconciler.drain_contacts()))
    assert contact_counts == [0] * (expected_count - 1) + [1] * (7 - expected_count)
    for uplink in old_uplinks:
        ranch.now += 30
        ranch.handle_event(structs.replace(uplink, received_at=ranch.now))
    assert ranch.reconciler.drain_contacts() == []


def test_webhooks_that_are_retried_after_equal_delays_are_no_restart(ranch):
    collar = ranch.add_collar()
    *failed_uplinks, latest = [ranch.build_uplink(collar) for _ in range(10)]
    ranch.handle_event(latest)
    ranch.reconciler.drain_contacts()
    for uplink in failed_uplinks:
        ranch.now = uplink.received_at + 276
        ranch.handle_event(uplink)
    assert ranch.reconciler.drain_contacts() == []


@pytest.mark.parametrize("latest_session_id", ["", "rejoined"])
def test_replay_that_looks_like_a_counter_reset_changes_no_position_or_containment(ranch, latest_session_id):
    collar = ranch.add_collar(FIRST)
    ranch.run_transfer(collar)
    outside = collar.build_report((CENTER[0] + 5000, CENTER[1]), 90)
    old_uplinks = [structs.replace(ranch.build_uplink(collar), payload=outside) for _ in range(6)]
    for uplink in old_uplinks:
        ranch.handle_event(uplink)
    for _ in range(20):
        ranch.handle_event(structs.replace(ranch.build_uplink(collar), session_id=latest_session_id))
    expected = CENTER, ranch.now, Containment.CONTAINED
    for uplink in old_uplinks:
        ranch.now += 30
        commands = ranch.handle_event(structs.replace(uplink, received_at=ranch.now))
        assert vars(commands) | {"escape_contact": None} == vars(NO_COMMANDS)
    [contact] = ranch.reconciler.drain_contacts()
    assert len({each.digest for each in contact.containment_reports if each.is_escaped}) == len(old_uplinks)
    assert (contact.position, contact.position_at, contact.containment) == expected


@pytest.mark.parametrize("seed", range(20))
def test_no_order_of_a_healthy_collars_reports_is_a_storage_loss(ranch, seed, monkeypatch):
    stream = random.Random(seed)
    uplinks = []
    handle_event = ranch.handle_event
    monkeypatch.setattr(ranch, "handle_event", lambda event: uplinks.append(event) or handle_event(event))
    collar = ranch.add_collar(FIRST, *MOVES)
    for _ in range(stream.randint(1, 3)):
        ranch.run_transfer(collar)
        ranch.now += DAY_S
    for old in stream.choices([each for each in uplinks if hasattr(each, "receptions")], k=100):
        changes = {"session_id": str(stream.randrange(9)), "frame_counter": stream.randrange(50)}
        for uplink in (structs.replace(old, received_at=ranch.now, **changes), ranch.build_uplink(collar)):
            commands = handle_event(uplink)
            assert commands.storage_loss is None
            if commands.queue_update and commands.queue_update.payload:
                collar.receive_downlink(commands.queue_update.payload, ranch.now)


def select_section(uplink, name):
    report = Report(**{name: getattr(decode_report(uplink.payload), name)})
    return structs.replace(uplink, payload=encode_report(report))


def test_late_receipt_between_short_reports_is_no_storage_loss(ranch):
    collar = ranch.add_collar(FIRST, MOVES[0])
    while collar.flash.active != FIRST:
        ranch.exchange_frames(collar)
    late_receipt = ranch.build_uplink(collar)
    ranch.handle_event(select_section(ranch.build_uplink(collar), "telemetry"))
    ranch.reconciler.resolve_claim(*ranch.handle_event(late_receipt).claims, ClaimResult.RECORDED)
    for name in ["progress"] * 8 + ["stored"]:
        commands = ranch.handle_event(select_section(ranch.build_uplink(collar), name))
        assert commands.storage_loss is None
        if commands.queue_update and commands.queue_update.payload:
            collar.receive_downlink(commands.queue_update.payload, ranch.now)
    assert [claim.version for claim in commands.claims] == [MOVES[0].version]


def test_unanswered_challenge_backs_off_and_flags_the_collar(ranch):
    collar = ranch.add_collar(FIRST)
    ranch.run_transfer(collar)
    collar.erase_storage()
    challenge_count = sum(bool(ranch.exchange_frames(collar, is_lost=True, after_s=300)) for _ in range(288))
    assert 7 < challenge_count < 80
    assert ranch.reconciler.drain_contacts()[0].condition is Condition.NOT_RECEIVING


def test_collar_that_activated_a_move_early_is_not_sent_the_next(ranch):
    collar = ranch.add_collar(FIRST, *MOVES)
    ranch.run_transfer(collar)
    collar.advance_time(ranch.now + 4 * DAY_S)
    assert ranch.request_payload(collar) is None


def test_collar_with_a_wrong_clock_gets_each_move_when_it_is_due(ranch):
    collar = ranch.add_collar(FIRST, *MOVES)
    ranch.update_record(collar, has_wrong_clock=True)
    for assignment in (FIRST, *MOVES):
        ranch.run_transfer(collar)
        collar.advance_time(ranch.now + 4 * DAY_S)
        assert collar.flash.active == assignment
        ranch.now += DAY_S


def test_only_repeated_reports_of_the_old_fence_measure_a_late_activation(ranch):
    def measure_lateness(uplink):
        ranch.handle_event(uplink)
        return ranch.reconciler.drain_contacts()[0].late_activation_s

    collar = ranch.add_collar(FIRST, MOVES[0])
    ranch.run_transfer(collar)
    collar.clock_offset_s = -DAY_S
    delayed_uplinks = [ranch.build_uplink(collar, after_s=300) for _ in range(3)]
    ranch.now = MOVES[0].activate_at + 3600
    assert list(map(measure_lateness, delayed_uplinks)) == [0, 0, 0]
    assert measure_lateness(select_section(ranch.build_uplink(collar, after_s=300), "telemetry")) == 0
    assert measure_lateness(ranch.build_uplink(collar, after_s=300)) == 600


def test_position_keeps_its_time_while_the_collar_has_no_fix(ranch):
    collar = ranch.add_collar()
    ranch.handle_event(ranch.build_uplink(collar))
    ranch.handle_event(structs.replace(ranch.build_uplink(collar), payload=collar.build_report(None, 80)))
    [contact] = ranch.reconciler.drain_contacts()
    assert (contact.position, contact.position_at, contact.seen_at) == (CENTER, ranch.now - 30, ranch.now)


def test_every_copy_of_an_escape_needs_a_commit_until_it_is_resolved(ranch):
    collar = ranch.add_collar(FIRST)
    ranch.run_transfer(collar)
    uplink = structs.replace(
        ranch.build_uplink(collar), payload=collar.build_report((CENTER[0] + 5000, CENTER[1]), 80)
    )
    contact = ranch.handle_event(uplink).escape_contact
    assert contact.containment is Containment.ESCAPED
    assert ranch.handle_event(uplink).escape_contact == contact
    ranch.reconciler.resolve_escape(contact, is_escaped=True)
    assert ranch.handle_event(uplink) == NO_COMMANDS
