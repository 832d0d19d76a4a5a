"""The downlink state machine, with results that come late, twice or never."""

import pytest
from msgspec import structs

from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.events import DownlinkFailed, DownlinkSent, Reception
from cuesta.lorawan.multicast import MulticastFrame
from cuesta.lorawan.regions import Channel
from cuesta.protocol.fence import Assignment
from cuesta.protocol.records import Condition
from cuesta.reconciler.airtime.gateways import GatewayTable
from cuesta.reconciler.downlinks.machine import Signal
from cuesta.reconciler.links.windows import find_window
from cuesta.reconciler.settings import DeliverySettings, EncodingName
from tests.reconciler.harness import Ranch, accept_writes
from tests.support.fences import create_paddock

FIRST, SECOND = Assignment(1, create_paddock(1)), Assignment(2, create_paddock(2))
GROUP_WINDOW = find_window(DeliverySettings(), Channel(869_525_000, DataRate(9)))


def decide_write(ranch, collar, **options):
    """Send an uplink, and return the write that it causes without performing it."""
    ranch.reconciler.handle_event(ranch.build_uplink(collar, **options), ranch.now)
    ranch.reconciler.downlinks.drain_wakeups()
    return ranch.reconciler.downlinks.get_next_write(collar.dev_eui, ranch.now)


def sum_charges_s(ranch):
    return sum(account.own.get_total_s(ranch.now) for account in ranch.gateways["near"].accounts.values())


def list_states(ranch, collar):
    return [downlink.state for downlink in ranch.reconciler.build_trace(collar.dev_eui).downlinks]


def test_no_webhook_of_a_delayed_burst_gets_an_expired_item():
    ranch = Ranch(network_server="chirpstack", max_downlinks_per_minute=0)
    for collar in [ranch.add_collar(FIRST) for _ in range(200)]:
        uplink = ranch.build_uplink(collar, after_s=0.3)
        assert not ranch.request_payload(collar, structs.replace(uplink, received_at=ranch.now - 60))
    assert sum_charges_s(ranch) == 0
    assert ranch.reconciler.build_trace(collar.dev_eui).waiting_reason == "late_webhook"
    assert ranch.handle_event(ranch.build_uplink(collar)).queue_update.expires_at == ranch.now + 9


def test_fragment_that_is_superseded_while_it_waits_for_a_lease_is_not_written():
    ranch = Ranch(GatewayTable(DeliverySettings("chirpstack"), is_shared=True), network_server="chirpstack")
    collar = ranch.add_collar(FIRST)
    write = decide_write(ranch, collar)
    ranch.update_record(collar, assignments=(SECOND,))
    assert not write.unpaid_reservation.pay_airtime(ranch.now, reserve_fraction=0.01)
    assert ranch.reconciler.downlinks.get_next_write(collar.dev_eui, ranch.now) is None


def test_edit_requests_a_lease_of_each_sub_band_before_the_next_uplink():
    ranch = Ranch(GatewayTable(DeliverySettings("chirpstack"), is_shared=True), network_server="chirpstack")
    collar = ranch.add_collar()
    ranch.request_payload(collar)
    ranch.now += 100
    ranch.update_record(collar, assignments=(Assignment(1, FIRST.fence, assigned_at=ranch.now),))
    accounts = ranch.gateways["near"].accounts.values()
    assert [ranch.ranch_gateways.account_use_times.get(each) for each in accounts] == [ranch.now] * 3


def test_late_failure_of_a_write_leaves_the_next_downlink_charged():
    ranch = Ranch(network_server="chirpstack")
    collar = ranch.add_collar(FIRST)
    tracker = ranch.reconciler.downlinks
    write = decide_write(ranch, collar)
    tracker.record_write(write, Signal.WRITE_STARTED, ranch.now)
    collar.receive_downlink(write.request.payload, ranch.now)
    assert ranch.request_payload(collar, after_s=10)
    charged_s = sum_charges_s(ranch)
    tracker.record_write(write, Signal.WRITE_REFUSED, ranch.now + 0.2)
    tracker.expire_downlinks(ranch.now + 9)
    assert sum_charges_s(ranch) == charged_s > 0


@pytest.mark.parametrize(
    ("signal", "is_charged"), [(Signal.WRITE_REFUSED, False), (Signal.WRITE_UNANSWERED, True)]
)
def test_only_an_answered_failure_releases_airtime(signal, is_charged):
    ranch = Ranch(network_server="chirpstack")
    write = decide_write(ranch, ranch.add_collar(FIRST))
    tracker = ranch.reconciler.downlinks
    for each in (Signal.WRITE_STARTED, signal):
        tracker.record_write(write, each, ranch.now)
    tracker.expire_downlinks(ranch.now + 9)
    assert (sum_charges_s(ranch) > 0.01) == is_charged


def test_event_with_an_id_affects_only_its_downlink_and_only_once():
    ranch = Ranch()
    collar = ranch.add_collar(FIRST)
    update = ranch.handle_event(ranch.build_uplink(collar)).queue_update
    sent_at = ranch.now + 1
    collar.receive_downlink(update.payload, ranch.now)
    ranch.request_payload(collar)
    charged_s = sum_charges_s(ranch)
    for _ in range(2):
        ranch.handle_event(DownlinkSent(collar.dev_eui, sent_at, downlink_id=update.downlink_id))
    assert (list_states(ranch, collar), sum_charges_s(ranch)) == (
        ["queued", "sent"],
        pytest.approx(charged_s),
    )


@pytest.mark.parametrize("reason", ["unknown_session", "f_cnt_too_low"])
def test_collar_whose_items_the_server_discards_is_flagged_until_it_progresses(reason):
    ranch = Ranch()
    ranch.run_transfer(ranch.add_collar(FIRST))
    collar = ranch.add_collar(FIRST)
    for _ in range(3):
        assert ranch.request_payload(collar, after_s=300)
        ranch.handle_event(DownlinkFailed(collar.dev_eui, ranch.now + 0.3, reason))
    assert ranch.reconciler.build_trace(collar.dev_eui).downlinks[0].error == reason
    ranch.exchange_frames(collar)
    assert ranch.reconciler.drain_contacts()[-1].condition is Condition.NOT_RECEIVING
    ranch.exchange_frames(collar)
    assert ranch.reconciler.drain_contacts()[-1].condition is None


def test_deaf_collar_is_flagged_although_a_backlog_gives_it_few_attempts():
    ranch = Ranch(max_downlinks_per_minute=1)
    deaf = ranch.add_collar(FIRST)
    for index in range(9):
        ranch.now += 300
        if index % 3:
            ranch.exchange_frames(ranch.add_collar(FIRST), after_s=0)
        assert bool(ranch.exchange_frames(deaf, is_lost=True, after_s=2)) == (index % 3 == 0)
    assert ranch.reconciler.drain_contacts()[0].condition is Condition.NOT_RECEIVING


@pytest.mark.parametrize("node_lead_s", [-3, 0, 0.5, 1, 4])
def test_enqueue_for_rx2_is_never_early_enough_for_rx1(node_lead_s):
    ranch = Ranch()
    ranch.run_transfer(ranch.add_collar(FIRST))
    uplink = ranch.build_uplink(ranch.add_collar(FIRST), receptions=[Reception("far", -117, -11)])
    ranch.now += 0.2 + node_lead_s
    enqueue_at = ranch.handle_event(uplink).enqueue_at
    assert enqueue_at or node_lead_s >= 1
    assert enqueue_at is None or 4.67 < enqueue_at - node_lead_s - uplink.received_at < 5.67


def test_item_that_cannot_be_deleted_fits_beside_mac_commands():
    ranch = Ranch(rx2_spreading_factor=12, encoding=EncodingName.RAW)
    assert len(ranch.request_payload(ranch.add_collar(FIRST), spreading_factor=12)) <= 51 - 15


def reserve_group_frame(ranch, after_s):
    frames = ranch.reconciler.group_frames
    return frames.reserve_frame("group", ["near"], GROUP_WINDOW, ranch.now + after_s, 51, ranch.now)


def test_reserved_group_frames_precede_unicast_and_free_their_slots_if_unused():
    ranch = Ranch()
    frames = [reserve_group_frame(ranch, 20 + index) for index in range(7)]
    assert list(map(bool, frames)) == [True] * 6 + [False]
    assert not ranch.request_payload(ranch.add_collar(FIRST), after_s=1)
    assert ranch.request_payload(ranch.add_collar(FIRST), after_s=20)


def test_unicast_does_not_rely_on_the_server_to_skip_a_gateway_that_groups_have_reserved():
    ranch = Ranch()
    assert all(reserve_group_frame(ranch, 20 + index) for index in range(6))
    near, far = Reception("near", -90.0, 9.0), Reception("far", -100.0, 9.0)
    assert not ranch.request_payload(ranch.add_collar(FIRST), after_s=1, receptions=(near, far))
    assert ranch.request_payload(ranch.add_collar(FIRST), after_s=1, receptions=(far,))


def test_group_frame_takes_its_transmit_interval_and_stays_charged_without_an_event():
    ranch = Ranch(network_server="chirpstack")
    downlink = reserve_group_frame(ranch, 10)
    assert reserve_group_frame(ranch, 10.2) is None
    frame = MulticastFrame(None, 1, 10, bytes(51), ranch.now + 10, ("near",))
    with pytest.raises(ValueError, match="reserved"):
        ranch.reconciler.group_frames.submit_frame(downlink, structs.replace(frame, gateway_ids=("b",)))
    ranch.reconciler.group_frames.submit_frame(downlink, frame)
    assert accept_writes(ranch.reconciler.downlinks, ranch.now)[0] == frame
    ranch.reconciler.downlinks.expire_downlinks(ranch.now + 60)
    assert sum_charges_s(ranch) == pytest.approx(GROUP_WINDOW.compute_airtime_s(51))


def test_trace_is_bounded_and_shows_the_held_fragments():
    ranch = Ranch(max_downlinks_per_minute=1)
    collar = ranch.add_collar(FIRST)
    ranch.exchange_frames(collar)
    for _ in range(12):
        ranch.exchange_frames(collar, is_lost=True, after_s=70)
    assert ranch.reconciler.build_trace(collar.dev_eui).waiting_reason == "awaiting_report"
    ranch.exchange_frames(collar, after_s=10)
    trace = ranch.reconciler.build_trace(collar.dev_eui)
    assert (trace.waiting_reason, trace.held_fragment_indices, trace.fragment_count) == ("no_airtime", [0], 2)
    assert [uplink.frame_counter for uplink in trace.uplinks] == list(range(14, 6, -1))
    assert [(each.state, each.fragment_index) for each in trace.downlinks] == [("sent", 1)] * 8


def test_no_item_lasts_for_two_uplinks_however_many_acknowledgements_are_lost():
    ranch = Ranch(network_server="chirpstack")
    collar = ranch.add_collar(FIRST)
    delayed_count = 0
    for _ in range(10):
        commands = ranch.handle_event(ranch.build_uplink(collar, after_s=700))
        delayed_count += commands.enqueue_at is not None
        assert commands.queue_update.expires_at < (commands.enqueue_at or ranch.now) + 10
    assert delayed_count > 0


def test_new_edit_is_answered_at_once_although_one_collar_misses_its_windows():
    ranch = Ranch(network_server="chirpstack")
    faulty = ranch.add_collar(FIRST)
    for _ in range(3):
        ranch.request_payload(faulty, after_s=300)
    assert ranch.handle_event(ranch.build_uplink(faulty)).enqueue_at
    commands = ranch.handle_event(ranch.build_uplink(ranch.add_collar(SECOND)))
    assert (bool(commands.queue_update), commands.enqueue_at) == (True, None)


def test_events_that_an_overload_refuses_cause_no_advance_items():
    ranch = Ranch(network_server="chirpstack")
    ranch.is_overloaded = True
    uplinks = (ranch.build_uplink(ranch.add_collar(FIRST)) for _ in range(10))
    assert not any(ranch.handle_event(uplink).enqueue_at for uplink in uplinks)


@pytest.mark.parametrize(("frame_gap", "charged_count"), [(1, 0), (3, 2)])
def test_advance_items_stay_charged_only_for_missed_uplinks(frame_gap, charged_count):
    ranch = Ranch(network_server="chirpstack", max_downlinks_per_minute=0)
    for _ in range(3):
        ranch.request_payload(ranch.add_collar(FIRST))
    collar = ranch.add_collar(FIRST)
    assert ranch.handle_event(ranch.build_uplink(collar, after_s=10)).enqueue_at
    items = ranch.reconciler.downlinks.get_queue(collar.dev_eui).advance_items
    assert all(item.reservation.is_charged for item in items)
    ranch.reconciler.handle_event(ranch.build_uplink(collar, after_s=400, frame_gap=frame_gap), ranch.now)
    assert sum(item.reservation.is_charged for item in items) == charged_count


def test_advance_item_stays_charged_if_its_deletion_is_refused():
    ranch = Ranch(network_server="chirpstack")
    tracker = ranch.reconciler.downlinks
    for _ in range(3):
        ranch.request_payload(ranch.add_collar(FIRST))
    collar = ranch.add_collar(FIRST)
    ranch.reconciler.handle_event(ranch.build_uplink(collar, after_s=10), ranch.now)
    for wakeup, result in zip(
        tracker.drain_wakeups(), (Signal.WRITE_ACCEPTED, Signal.WRITE_REFUSED), strict=False
    ):
        ranch.now = wakeup.due_at
        tracker.record_due(wakeup)
        write = tracker.get_next_write(collar.dev_eui, ranch.now)
        for signal in (Signal.WRITE_STARTED, result):
            tracker.record_write(write, signal, ranch.now)
    first_item = tracker.get_queue(collar.dev_eui).advance_items[0]
    ranch.reconciler.handle_event(ranch.build_uplink(collar, after_s=1), ranch.now)
    assert first_item.reservation.is_charged


def test_superseded_item_is_not_deleted_while_its_acknowledgement_can_be_in_flight():
    ranch = Ranch(network_server="chirpstack")
    collar = ranch.add_collar(Assignment(1, create_paddock(1)))
    assert ranch.request_payload(collar)
    tracker = ranch.reconciler.downlinks
    tracker.supersede_queue(collar.dev_eui)
    writes = [tracker.get_next_write(collar.dev_eui, ranch.now + delay_s) for delay_s in (1, 4.5, 9)]
    assert list(map(bool, writes)) == [True, False, True]


@pytest.mark.parametrize("is_first_uplink", [False, True])
def test_new_owner_lists_the_queue_after_an_uplink_that_the_former_owner_may_have_answered(is_first_uplink):
    """The new owner loads the edit only after that uplink."""
    ranch = Ranch()
    collar = ranch.add_collar()
    if not is_first_uplink:
        ranch.request_payload(collar)
    ranch.update_record(collar, last_seen_at=ranch.now - 300)
    ranch.request_payload(collar, frame_gap=1 if is_first_uplink else 2)
    ranch.update_record(collar, assignments=(Assignment(1, create_paddock(1), assigned_at=ranch.now),))
    ranch.reconciler.handle_event(ranch.build_uplink(collar), ranch.now)
    assert ranch.reconciler.downlinks.get_next_write(collar.dev_eui, ranch.now).request.payload is None


@pytest.mark.parametrize(
    ("cause", "expected_listings"),
    [
        ("takeover", [True, True, True, True, False]),
        ("timeout", [False, True, True, True, False]),
        ("none", [False] * 5),
    ],
)
def test_each_push_follows_a_listing_until_no_late_push_can_arrive(cause, expected_listings):
    """The uplinks are 25 s apart, so the fourth is the first after `MAX_LATE_PUSH_DELAY_S`."""
    ranch = Ranch()
    collar = ranch.add_collar()
    ranch.update_record(
        collar,
        last_seen_at=ranch.now - 300 if cause == "takeover" else 0.0,
        assignments=(Assignment(1, create_paddock(1), assigned_at=ranch.now),),
    )
    tracker, listings = ranch.reconciler.downlinks, []
    for index in range(len(expected_listings)):
        ranch.reconciler.handle_event(ranch.build_uplink(collar, after_s=25), ranch.now)
        write = tracker.get_next_write(collar.dev_eui, ranch.now)
        listings.append(write.request.payload is None)
        if listings[-1]:
            tracker.record_write(write, Signal.WRITE_ACCEPTED, ranch.now)
            write = tracker.get_next_write(collar.dev_eui, ranch.now)
        tracker.record_write(write, Signal.WRITE_STARTED, ranch.now)
        if cause == "timeout" and not index:
            tracker.record_write(write, Signal.WRITE_UNANSWERED, ranch.now)
        else:
            tracker.record_write(write, Signal.WRITE_ACCEPTED, ranch.now)
            sent = DownlinkSent(collar.dev_eui, ranch.now + 1, downlink_id=write.downlink_id)
            ranch.reconciler.handle_event(sent, ranch.now + 1)
    assert listings == expected_listings
