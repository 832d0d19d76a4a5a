from dataclasses import replace
from math import inf
from random import Random

import pytest
from msgspec import structs

from cuesta.lorawan.airtime import DataRate, compute_downlink_airtime_s
from cuesta.lorawan.events import DownlinkSent, Reception
from cuesta.lorawan.regions import Channel
from cuesta.lorawan.server_records import DownlinkCounters, FrameLog, LoggedDownlink
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.fence import Assignment, Fence
from cuesta.protocol.fragment import NO_HINT, PORT, PollHint, decode_fragment
from cuesta.reconciler.settings import DeliverySettings
from tests.reconciler.harness import START, STRONG, Ranch
from tests.support.fences import create_paddock

OLD = Assignment(1, create_paddock(1), assigned_at=START - 900)
NEW = Assignment(2, create_paddock(2), assigned_at=START)
URGENT = Assignment(3, create_paddock(3), urgent=True, assigned_at=START)
DISTANT = Reception("b", -117, -11)


def start_transfers(ranch, assignment, count, after_s=2, **options):
    """Let `count` new collars transmit in turn, and return whether each got a fragment."""
    collars = [ranch.add_collar(assignment) for _ in range(count)]
    return [bool(ranch.exchange_frames(collar, after_s=after_s, **options)) for collar in collars]


@pytest.mark.parametrize(("scheduler", "expected_count"), [("airtime", 6), ("window", 6), ("greedy", 9)])
def test_only_greedy_enqueues_beyond_a_gateways_limit(scheduler, expected_count):
    assert sum(start_transfers(Ranch(scheduler=scheduler), NEW, 9)) == expected_count


def test_window_limits_the_half_received_collars():
    assert sum(start_transfers(Ranch(scheduler="window", max_downlinks_per_minute=0), NEW, 20)) == 12


@pytest.mark.parametrize(
    ("fallback", "rx1_delay_s", "expected"),
    [(Reception("b", -105, 8), 5, (True, 0)), (DISTANT, 5, (True, 5)), (DISTANT, 0, (False, 0))],
)
def test_second_gateway_is_used_in_a_window_that_the_collar_can_hear(fallback, rx1_delay_s, expected):
    ranch = Ranch(rx1_delay_s=rx1_delay_s)
    start_transfers(ranch, NEW, 6)
    commands = ranch.handle_event(ranch.build_uplink(ranch.add_collar(NEW), 2, [fallback, STRONG]))
    assert (bool(commands.queue_update), round((commands.enqueue_at or ranch.now) - ranch.now)) == expected


def test_enqueues_are_rarely_delayed_once_delayed_items_stay_unsent():
    ranch = Ranch()
    delays = []
    for _ in range(100):
        collar = ranch.add_collar(NEW)
        delays.append(bool(ranch.handle_event(ranch.build_uplink(collar, 30, [DISTANT])).enqueue_at))
        if not delays[-1]:
            ranch.handle_event(DownlinkSent(collar.dev_eui, ranch.now + 1))
    assert delays[1]
    assert 1 <= sum(delays[10:]) <= 4


def test_unsent_items_do_not_use_capacity():
    ranch = Ranch()
    start_transfers(ranch, NEW, 1)
    assert all(ranch.request_payload(ranch.add_collar(NEW), after_s=4) for _ in range(12))


def test_under_overload_an_item_without_a_sent_event_uses_capacity():
    ranch = Ranch()
    start_transfers(ranch, NEW, 1)
    ranch.is_overloaded = True
    assert sum(bool(ranch.request_payload(ranch.add_collar(NEW), after_s=4)) for _ in range(12)) == 5


def run_neighbours(first_assignment, second_assignment):
    """Let two ranches report through one gateway for 15 minutes, and count each one's served collars."""
    first_ranch = Ranch()
    ranches = first_ranch, Ranch(gateways=first_ranch.gateways)
    triangle = Fence((first_assignment.fence.rings[0][:3],))  # It takes one fragment.
    herds = [
        [ranch.add_collar(replace(assignment, fence=triangle)) for _ in range(75)]
        for ranch, assignment in zip(ranches, (first_assignment, second_assignment), strict=True)
    ]
    for step in range(450):
        ranch = ranches[step % 2]
        ranch.now = START + 2 * step
        ranch.exchange_frames(herds[step % 2][step // 2 % 75], after_s=0)
    return [sum(collar.flash.active.version > 0 for collar in herd) for herd in herds]


def test_older_edit_precedes_a_neighbours_newer_one():
    new_count, old_count = run_neighbours(NEW, OLD)
    assert old_count > 1.4 * new_count
    assert old_count + new_count >= 80  # There are 90 slots.


def test_urgent_edit_precedes_a_neighbours_older_one():
    old_count, urgent_count = run_neighbours(OLD, URGENT)
    assert urgent_count > 3 * old_count


def test_slot_is_held_for_the_last_collar_of_an_older_edit():
    ranch = Ranch()
    start_transfers(ranch, NEW, 6)
    straggler = ranch.add_collar(OLD)
    assert not ranch.exchange_frames(straggler, after_s=20)
    start_transfers(ranch, NEW, 160)
    assert ranch.exchange_frames(straggler, after_s=9.5)


@pytest.mark.parametrize(("has_frame_log", "min_airtime_s"), [(True, 33), (False, 31)])
def test_backend_keeps_the_duty_cycle_where_the_network_does_not(has_frame_log, min_airtime_s):
    ranch = Ranch(network_server="chirpstack", max_downlinks_per_minute=0)
    downlinks = ranch.reconciler.other_downlinks
    payloads = []
    for _ in range(50):
        collar = ranch.add_collar(NEW)
        payloads.append(payload := ranch.exchange_frames(collar, after_s=4, spreading_factor=12))
        if payload and has_frame_log:  # The frame log shows that the frame had no MAC commands.
            frame = LoggedDownlink(
                ranch.now, "near", Channel(868_100_000, DataRate(12)), len(payload), 1, 0, PORT
            )
            read = downlinks.record_counters(collar.dev_eui, DownlinkCounters(1, 0), ranch.now + 7)
            downlinks.charge_frames(read, FrameLog(0, [], [frame]), ranch.now)
    airtime_s = sum(compute_downlink_airtime_s(len(payload), DataRate(12)) for payload in payloads if payload)
    assert min_airtime_s < airtime_s <= 36


@pytest.mark.parametrize("poll_hints", [True, False])
def test_last_fragment_asks_for_a_repeated_acknowledgement(poll_hints):
    ranch = Ranch(poll_hints=poll_hints)
    collar = ranch.add_collar(NEW)
    hints = [decode_fragment(ranch.exchange_frames(collar)).hint for _ in range(2)]
    assert hints == [NO_HINT, PollHint(None, 2) if poll_hints else NO_HINT]


def test_gateway_load_and_estimates_follow_the_backlog():
    ranch = Ranch()
    for assignment in [OLD] * 60 + [NEW] * 60 + [URGENT] * 60:
        collar = ranch.add_collar()
        ranch.exchange_frames(collar, after_s=1)
        ranch.update_record(collar, assignments=(assignment,))
    [load] = ranch.reconciler.get_gateway_loads(ranch.now)
    assert (load.pending_collar_count, load.pending_fragment_count) == (180, 360)
    estimator = ranch.reconciler.estimator
    old, new, urgent = (estimator.estimate_version(version, ranch.now).last_s for version in (1, 2, 3))
    assert 1200 < urgent < 2100 < old < new  # 120 fragments take 1,200 s at 6 a minute.
    assert estimator.estimate_version(4, ranch.now) is None
    assert estimator.estimate_version(1, ranch.now + 7200) is None  # Every collar is silent.


def test_there_is_no_limit_per_minute_until_items_stay_unsent():
    ranch = Ranch(max_downlinks_per_minute=DeliverySettings.max_downlinks_per_minute)
    sent_times = []
    for _ in range(60):
        collar = ranch.add_collar(NEW)
        if ranch.request_payload(collar, after_s=7) and sum(time > ranch.now - 60 for time in sent_times) < 4:
            sent_times.append(ranch.now)
            ranch.handle_event(DownlinkSent(collar.dev_eui, ranch.now + 1))
    assert all(start_transfers(ranch, NEW, 20, receptions=[Reception("b", -90, 9)]))
    loads = ranch.reconciler.get_gateway_loads(ranch.now)
    assert {load.gateway_id: load.downlink_limit_per_minute for load in loads} == {"near": 4, "b": None}


def test_limit_that_lost_events_imitated_is_dropped_within_minutes():
    ranch = Ranch(max_downlinks_per_minute=0)
    stream = Random(2)
    limits = []
    for index in range(300):
        collar = ranch.add_collar(NEW)
        is_reported = index == 0 or (index > 15 and stream.random() > 0.1)
        if ranch.request_payload(collar, after_s=3) and is_reported:
            ranch.handle_event(DownlinkSent(collar.dev_eui, ranch.now + 1))
        ranch.reconciler.remove_collar(collar.dev_eui)
        limits.append(ranch.gateways["near"].downlink_limit)
    assert (min(limits), set(limits[200:])) == (1, {inf})


def test_collars_are_told_to_report_promptly_only_while_their_gateway_has_free_slots():
    ranch = Ranch()
    collars = [ranch.add_collar(NEW, capabilities=REFERENCE_CAPABILITIES) for _ in range(6)]
    hints = [decode_fragment(ranch.exchange_frames(collar, after_s=3), True).hint for collar in collars]
    assert [hint.next_uplink_s for hint in hints] == [10, 10, 10, 10, None, None]


def test_collar_behind_a_gateway_with_a_slow_clock_gets_an_item_that_has_not_expired():
    ranch = Ranch(network_server="chirpstack")
    roaming = ranch.add_collar(NEW)
    uplink = structs.replace(ranch.build_uplink(roaming), received_at=ranch.now - 20, has_gateway_time=True)
    ranch.handle_event(uplink)
    uplink = structs.replace(ranch.build_uplink(roaming), received_at=ranch.now - 20, has_gateway_time=True)
    assert ranch.handle_event(uplink).queue_update.expires_at > ranch.now + 5


def test_a_single_missing_sent_event_does_not_free_its_slot():
    ranch = Ranch()
    start_transfers(ranch, NEW, 5)
    assert ranch.request_payload(ranch.add_collar(NEW), after_s=2)
    assert start_transfers(ranch, NEW, 1, after_s=20) == [False]


def test_progress_permits_rx2_although_the_sent_event_is_missing():
    ranch = Ranch()
    start_transfers(ranch, NEW, 1)
    collar = ranch.add_collar(NEW)
    collar.receive_downlink(ranch.request_payload(collar), ranch.now)
    assert ranch.handle_event(ranch.build_uplink(collar, 30, [DISTANT])).enqueue_at


@pytest.mark.parametrize(("waiting_count", "is_answered"), [(0, True), (10, False)])
def test_a_delayed_webhook_is_answered_only_if_its_gateway_has_no_backlog(waiting_count, is_answered):
    ranch = Ranch()
    start_transfers(ranch, NEW, waiting_count)
    collar = ranch.add_collar(NEW)
    uplink = ranch.build_uplink(collar)
    ranch.now += 100
    assert bool(ranch.request_payload(collar, uplink)) == is_answered


def test_a_redraw_keeps_the_queue_position_of_the_edit_that_it_supersedes():
    ranch = Ranch()
    start_transfers(ranch, NEW, 6)
    straggler = ranch.add_collar(OLD)
    ranch.update_record(straggler, assignments=(replace(NEW, version=4, assigned_at=START + 10),))
    assert not ranch.exchange_frames(straggler, after_s=20)
    start_transfers(ranch, NEW, 160)
    assert ranch.exchange_frames(straggler, after_s=9.5)


def test_an_immediate_enqueue_does_not_take_the_slot_of_a_delayed_one():
    ranch = Ranch()
    start_transfers(ranch, NEW, 5, receptions=[Reception("b", -90, 9)])
    ranch.now += 2
    for reception in (DISTANT, Reception("c", -117, -11)):
        assert ranch.handle_event(ranch.build_uplink(ranch.add_collar(NEW), 0.1, [reception])).enqueue_at
    # The server still has a slot on b. The backend could offer only RX1 on c, whose RX2 is reserved.
    receptions = [Reception("b", -90, 9), Reception("c", -95, 9)]
    assert not ranch.request_payload(ranch.add_collar(NEW), after_s=0.1, receptions=receptions)
