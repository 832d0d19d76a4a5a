import pytest

from cuesta.lorawan.events import DownlinkSent, Join, QueueUpdate, Reception
from cuesta.protocol.fence import NO_FENCE, Assignment
from cuesta.protocol.fragment import PORT, decode_fragment
from cuesta.protocol.records import Condition
from cuesta.reconciler.ranch import RanchReconciler
from cuesta.reconciler.settings import DeliverySettings, EncodingName, SchedulerName
from tests.reconciler.harness import START, Ranch
from tests.support.fences import advance_strip, create_paddock

FIRST, SECOND = Assignment(1, create_paddock(1)), Assignment(2, create_paddock(2))


@pytest.mark.parametrize("scheduler", SchedulerName)
@pytest.mark.parametrize(
    ("encoding", "expected_counts"), [("raw", [5, 5]), ("compact", [2, 2]), ("delta", [2, 1])]
)
def test_new_fence_and_strip_take_the_expected_downlinks(scheduler, encoding, expected_counts):
    ranch = Ranch(scheduler=scheduler, encoding=EncodingName(encoding))
    collar = ranch.add_collar(FIRST)
    counts = [ranch.run_transfer(collar)]
    strip = Assignment(2, advance_strip(FIRST.fence))
    ranch.update_record(collar, assignments=(strip,), held_fences=(FIRST.fence,))
    assert [*counts, ranch.run_transfer(collar)] == expected_counts
    assert (collar.flash.active, ranch.reconciler.pending_count) == (strip, 0)


def test_collar_without_the_base_gets_the_full_fence_also_after_a_takeover():
    ranch = Ranch()
    collar = ranch.add_collar()
    ranch.update_record(collar, assignments=(FIRST,), held_fences=(FIRST.fence,))
    counts = [decode_fragment(ranch.exchange_frames(collar)).transfer.fragment_count for _ in range(2)]
    ranch.reconciler = RanchReconciler(DeliverySettings())
    ranch.update_record(collar)
    assert (counts, ranch.run_transfer(collar), collar.flash.active) == ([1, 2], 1, FIRST)


def test_redraw_flushes_a_queued_fragment_at_once():
    ranch = Ranch(network_server="chirpstack")
    collar = ranch.add_collar(FIRST)
    ranch.request_payload(collar)
    assert ranch.update_record(collar, assignments=(SECOND,)) == QueueUpdate(collar.dev_eui, PORT, None)
    assert decode_fragment(ranch.request_payload(collar)).transfer.version == 2


@pytest.mark.parametrize("is_queued", [True, False])
def test_new_owner_removes_the_fragment_that_an_edit_has_superseded(is_queued):
    ranch = Ranch(network_server="chirpstack")
    collar = ranch.add_collar(FIRST)
    (ranch.request_payload if is_queued else ranch.run_transfer)(collar)
    [contact] = ranch.reconciler.drain_contacts()
    ranch.reconciler = RanchReconciler(DeliverySettings("chirpstack"))
    removal = ranch.update_record(
        collar, assignments=(SECOND,), last_seen_at=contact.seen_at, uplink_order=contact.uplink_order
    )
    assert removal == (QueueUpdate(collar.dev_eui, PORT, None) if is_queued else None)


def test_scheduled_moves_are_delivered_in_order_without_displacing_an_earlier_one():
    moves = [Assignment(version, create_paddock(version), int(START) + 600 * version) for version in (2, 3)]
    ranch = Ranch()
    collar = ranch.add_collar(FIRST, *moves)
    assert (ranch.run_transfer(collar), collar.flash.active, collar.flash.stored) == (4, FIRST, moves[0])
    ranch.now = moves[0].activate_at
    assert (ranch.run_transfer(collar), collar.flash.active, collar.flash.stored) == (2, *moves)


def test_timestamp_in_the_future_does_not_skip_the_fence_before_a_move():
    ranch = Ranch()
    collar = ranch.add_collar(FIRST, Assignment(2, create_paddock(2), int(START) + 600))
    uplink = ranch.build_uplink(collar, after_s=800)
    ranch.now = START
    commands = ranch.handle_event(uplink)
    assert decode_fragment(commands.queue_update.payload).transfer.version == FIRST.version


def test_small_reports_that_repeat_one_failed_checksum_show_no_key_mismatch():
    ranch = Ranch()
    ranch.max_report_bytes = 11
    collar = ranch.add_collar(Assignment(1, NO_FENCE))
    payload = ranch.exchange_frames(collar, is_lost=True)
    collar.receive_downlink(payload[:-1] + bytes([payload[-1] ^ 1]), ranch.now)
    for _ in range(6):
        ranch.exchange_frames(collar, is_lost=True)
        assert [contact.condition for contact in ranch.reconciler.drain_contacts()] == [None]
    ranch.run_transfer(collar)
    assert collar.flash.active.version == 1


def test_collar_that_missed_several_moves_gets_only_the_newest_due_one():
    moves = [Assignment(version, create_paddock(version), int(START) - 10 + version) for version in (1, 2)]
    ranch = Ranch()
    collar = ranch.add_collar(*moves)
    assert (ranch.run_transfer(collar), collar.flash.active) == (2, moves[1])


@pytest.mark.parametrize(
    ("key", "is_lost", "expected_condition"),
    [(bytes(16), False, Condition.KEY_MISMATCH), (bytes(range(16)), True, Condition.NOT_RECEIVING)],
)
@pytest.mark.parametrize("assignment", [FIRST, Assignment(1, NO_FENCE)])
def test_collar_without_progress_is_flagged_and_gets_few_downlinks(
    key, is_lost, expected_condition, assignment
):
    ranch = Ranch()
    collar = ranch.add_collar(assignment, key=key)
    answers = [bool(ranch.exchange_frames(collar, is_lost, after_s=300)) for _ in range(288)]
    assert 1 <= sum(answers[-24:]) <= 4
    assert ranch.reconciler.drain_contacts()[0].condition is expected_condition


@pytest.mark.parametrize(("assignment", "fragment_count"), [(FIRST, 2), (Assignment(1, NO_FENCE), 1)])
def test_one_failed_checksum_followed_by_lost_downlinks_is_no_key_mismatch(assignment, fragment_count):
    ranch = Ranch()
    collar = ranch.add_collar(assignment)
    for _ in range(fragment_count):
        collar.receive_downlink(ranch.exchange_frames(collar, is_lost=True)[:-1], ranch.now)
    assert all(ranch.exchange_frames(collar, is_lost=True) for _ in range(5))
    assert ranch.reconciler.drain_contacts()[0].condition is None
    assert (ranch.run_transfer(collar), collar.flash.active) == (fragment_count, assignment)


def test_weak_collar_gets_more_attempts_than_a_deaf_one_and_recovers():
    ranch = Ranch(rx1_delay_s=0)
    deaf, weak = ranch.add_collar(FIRST), ranch.add_collar(FIRST)
    weak_count = ranch.run_transfer(weak, is_lost=True, receptions=[Reception("far", -117.0, -8.0)])
    assert weak_count > 2 * ranch.run_transfer(deaf, is_lost=True)
    assert (ranch.run_transfer(weak), weak.flash.active) == (2, FIRST)


def test_late_enqueues_do_not_double_the_downlinks():
    ranch = Ranch(encoding=EncodingName.RAW)
    ranch.run_transfer(ranch.add_collar(FIRST))
    collar = ranch.add_collar(FIRST)
    queued = None
    downlink_count = 0
    for _ in range(20):
        update = ranch.handle_event(ranch.build_uplink(collar)).queue_update
        if queued:
            downlink_count += 1
            collar.receive_downlink(queued, ranch.now)
            ranch.handle_event(DownlinkSent(collar.dev_eui, ranch.now + 0.2))
        queued = update and update.payload
    assert (downlink_count, collar.flash.active) == (5, FIRST)


@pytest.mark.parametrize(("has_rejoined", "expected"), [(False, [False, True]), (True, [True, False])])
def test_item_lost_by_the_network_server_is_enqueued_again(has_rejoined, expected):
    ranch = Ranch()
    collar = ranch.add_collar(FIRST)
    ranch.exchange_frames(collar)
    ranch.request_payload(collar)
    if has_rejoined:
        ranch.handle_event(Join(collar.dev_eui))
    assert [bool(ranch.request_payload(collar)) for _ in range(2)] == expected


def test_large_fragments_shrink_when_the_data_rate_drops():
    ranch = Ranch(large_fragments=True, encoding=EncodingName.RAW)
    collar = ranch.add_collar(FIRST)
    assert 51 < len(ranch.exchange_frames(collar, spreading_factor=9)) <= 115
    assert (ranch.run_transfer(collar, spreading_factor=10), collar.flash.active) == (5, FIRST)


def test_fragment_that_is_never_sent_shrinks_and_then_flags_the_collar():
    ranch = Ranch(network_server="chirpstack", network_enforces_duty_cycle=True, encoding=EncodingName.RAW)
    collar = ranch.add_collar(FIRST)
    ranch.exchange_frames(collar, spreading_factor=12)
    payloads = list(filter(None, (ranch.request_payload(collar, spreading_factor=12) for _ in range(720))))
    assert len(payloads[0]) > 36 >= max(map(len, payloads[2:]))
    assert len(payloads) < 60
    assert ranch.reconciler.drain_contacts()[0].condition is Condition.NOT_RECEIVING


def test_collar_in_a_long_loss_burst_is_flagged_but_misses_no_attempt():
    ranch = Ranch()
    collar = ranch.add_collar(FIRST)
    assert all(ranch.exchange_frames(collar, is_lost=True, after_s=300) for _ in range(22))
    assert ranch.reconciler.drain_contacts()[0].condition is Condition.NOT_RECEIVING
