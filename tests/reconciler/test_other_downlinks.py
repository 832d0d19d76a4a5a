"""The airtime of the frames that ChirpStack sends besides the fragments."""

import random

import pytest
from msgspec import structs

from cuesta.domain.airtime import AirtimeGrant
from cuesta.lorawan.airtime import DataRate, compute_downlink_airtime_s
from cuesta.lorawan.events import DownlinkSent, Join, Reception
from cuesta.lorawan.regions import EU868, Channel
from cuesta.lorawan.server_records import DownlinkCounters, FrameLog, LoggedDownlink
from cuesta.protocol.fence import NO_FENCE, Assignment
from cuesta.protocol.records import CollarRecord
from cuesta.reconciler.airtime import other_downlinks
from cuesta.reconciler.airtime.assumptions import Measurement
from cuesta.reconciler.airtime.gateways import GatewayTable
from cuesta.reconciler.settings import DeliverySettings
from tests.reconciler.harness import Ranch
from tests.support.fences import KEY, create_paddock

FREQUENCY_HZ = 868_100_000
MAC_FRAME_S = 2.793472  # The airtime of 51 bytes of MAC commands at SF12.


class Driver(Ranch):
    def __init__(self, *assignments, network_server="chirpstack"):
        super().__init__(
            network_server=network_server, max_downlinks_per_minute=0, network_enforces_duty_cycle=False
        )
        self.collar = self.add_collar(*assignments)
        self.downlinks = self.reconciler.other_downlinks
        self.account = self.gateways["near"].get_account(EU868.get_sub_band(FREQUENCY_HZ))

    def send_uplink(self, **options):
        return self.request_payload(self.collar, after_s=300, spreading_factor=12, **options)

    def start_session(self, session_id):
        uplink = self.build_uplink(self.collar, spreading_factor=12)
        self.downlinks.record_uplink(
            structs.replace(uplink, session_id=session_id, frame_counter=0), self.now
        )

    def read_counters(self, network, application=0, after_s=7, log=None):
        self.now += after_s
        counters = DownlinkCounters(network, application)
        if read := self.downlinks.record_counters(self.collar.dev_eui, counters, self.now):
            self.downlinks.charge_frames(read, log or FrameLog(), self.now)

    def read_overdue_device(self, counters, log):
        for dev_eui, timestamp in self.downlinks.overdue.pop_due_devices(self.now).items():
            if self.downlinks.has_unheard_frames(dev_eui, counters):
                self.downlinks.charge_unheard_frames(dev_eui, counters, log, timestamp, self.now)

    def build_logged_frame(self, gateway_id, payload_bytes, uplink_counter=-1):
        return LoggedDownlink(
            self.now, gateway_id, Channel(FREQUENCY_HZ, DataRate(12)), payload_bytes, uplink_counter
        )

    def report_sent(self, counter, **fields):
        event = DownlinkSent(self.collar.dev_eui, self.now + 1, "near", FREQUENCY_HZ, 12, 125_000, counter)
        self.handle_event(structs.replace(event, **fields))

    def count_charged_frames(self):
        return round(self.account.get_used_s(self.now) / MAC_FRAME_S, 2)


@pytest.fixture
def driver():
    driver = Driver()
    driver.send_uplink(frame_gap=0)
    return driver


@pytest.mark.parametrize("frame_count", [0, 1])
def test_uplink_counts_as_answered_until_the_counter_is_read(driver, frame_count):
    assert driver.count_charged_frames() == 1
    assert driver.downlinks.pop_due_reads(driver.now + 7) == [driver.collar.dev_eui]
    driver.read_counters(frame_count)
    assert driver.count_charged_frames() == frame_count


def test_charge_that_no_lease_has_paid_is_due_for_a_report_until_one_succeeds(driver):
    account = driver.account
    earlier_report = account.build_report(driver.now, is_in_use=True)
    driver.read_counters(1)
    account.apply_grant(earlier_report, AirtimeGrant(0, []))
    assert account.needs_report(driver.now, used_at=driver.now)
    account.apply_grant(account.build_report(driver.now, is_in_use=True), AirtimeGrant(0, []))
    assert not account.needs_report(driver.now, used_at=driver.now)


def test_next_read_covers_a_failed_read_and_lost_webhooks(driver):
    driver.send_uplink(frame_gap=3)
    assert driver.count_charged_frames() == 2
    driver.read_counters(4)
    assert driver.count_charged_frames() == 4


@pytest.mark.parametrize("counters", [(2, 0), (1, 1)], ids=["LoRaWAN 1.0", "LoRaWAN 1.1"])
def test_reported_frame_needs_no_read_and_is_not_charged_again(driver, counters):
    driver.report_sent(0, has_foreign_id=True)
    assert (driver.downlinks.pop_due_reads(driver.now + 7), driver.count_charged_frames()) == ([], 1)
    driver.send_uplink()
    driver.read_counters(*counters)
    assert driver.count_charged_frames() == 2


def test_new_owner_measures_the_answer_to_its_first_uplink():
    driver = Driver()
    driver.send_uplink(frame_gap=1000)
    assert driver.downlinks.new_dev_euis == [driver.collar.dev_eui]
    driver.read_counters(1000, after_s=0)
    assert driver.count_charged_frames() == 13  # The hour that no node saw was answered like the session.
    driver.read_counters(1000)
    assert driver.count_charged_frames() == 12


def test_answer_that_precedes_a_new_owners_first_read_is_charged():
    driver = Driver()
    driver.downlinks.record_uplink(driver.build_uplink(driver.collar, spreading_factor=12), driver.now)
    log = FrameLog(0, [], [driver.build_logged_frame("near", 51, uplink_counter=1)])
    driver.read_counters(1, after_s=1, log=log)
    driver.read_counters(1, log=log)
    assert driver.count_charged_frames() == 1


def test_join_accepts_that_the_log_lacks_are_charged_at_their_worst(driver):
    driver.read_counters(0)
    for _ in range(3):
        driver.handle_event(Join(driver.collar.dev_eui))
    assert driver.collar.dev_eui in driver.downlinks.pop_due_reads(driver.now + 7)
    driver.read_counters(0, log=FrameLog(0, [driver.build_logged_frame("other", 20)]))
    assert driver.count_charged_frames() == 2


@pytest.mark.parametrize("is_logged", [False, True])
def test_long_mac_frames_through_one_preferred_gateway_are_charged_in_full(driver, is_logged):
    driver.read_counters(0)
    for counter in range(1, 11):
        driver.send_uplink(receptions=[Reception(name, -90, 9) for name in ("near", "b", "c", "d")])
        log = FrameLog(0, [], [driver.build_logged_frame("near", 51, counter)])
        driver.read_counters(counter, log=log if is_logged else None)
    assert driver.count_charged_frames() == 10
    other_s = driver.gateways["b"].get_account(driver.account.sub_band).get_used_s(driver.now)
    assert other_s == pytest.approx(0 if is_logged else 10 * MAC_FRAME_S, abs=1e-6)


def test_missed_answers_are_charged_to_the_gateway_that_sent_them():
    driver = Driver()
    driver.send_uplink(frame_gap=4)
    answers = [driver.build_logged_frame("depot", 5, counter) for counter in range(2)]
    driver.read_counters(2, after_s=0, log=FrameLog(0, [], answers))
    driver.read_counters(2)
    assert driver.count_charged_frames() == 0
    assert driver.gateways["depot"].get_account(driver.account.sub_band).get_used_s(driver.now) > 2


def test_one_full_sub_band_does_not_stop_delivery_after_missed_windows():
    driver = Driver(Assignment(1, create_paddock(1)))
    full_account = driver.gateways["near"].get_account(EU868.get_sub_band(867_100_000))
    full_account.others.add_charge(driver.now + 86_400, 36)
    payloads = []
    for _ in range(72):
        payloads.append(driver.send_uplink())
        driver.read_counters(0)
    assert 1 <= sum(map(bool, payloads[-24:])) <= 2


def test_contact_shows_that_a_collar_waits_for_airtime():
    driver = Driver(Assignment(1, create_paddock(1)))
    driver.account.others.add_charge(driver.now + 3600, 36)
    assert driver.send_uplink() is None
    assert driver.reconciler.drain_contacts()[0].fragment_count == 2
    assert driver.reconciler.build_trace(driver.collar.dev_eui).waiting_reason == "no_airtime"


def test_new_owner_recovers_from_missed_windows_before_collars_report_twice():
    ranch = Ranch(network_server="chirpstack", max_downlinks_per_minute=0)
    payloads = []
    for index in range(60):
        collar = ranch.add_collar(Assignment(1, create_paddock(1)))
        payloads.append((ranch.request_payload if index < 12 else ranch.exchange_frames)(collar, after_s=1))
    assert all(payloads[40:])


def test_a_jump_of_the_frame_counter_covers_at_most_an_hour_of_uplinks(driver):
    driver.send_uplink(frame_gap=10**9)
    read = driver.downlinks.record_counters(driver.collar.dev_eui, DownlinkCounters(1, 0), driver.now + 7)
    assert len(read.uplink_counters) <= 3600
    driver.downlinks.charge_frames(read, FrameLog(), driver.now)
    assert driver.count_charged_frames() == 2


@pytest.mark.parametrize(
    ("fence", "is_release"), [(create_paddock(1), False), (NO_FENCE, False), (NO_FENCE, True)]
)
def test_a_device_that_the_key_cannot_read_leaves_airtime_only_for_a_release(fence, is_release):
    driver = Driver(Assignment(1, fence, urgent=True, is_release=is_release))
    sensor = driver.add_collar()
    for _ in range(14):
        driver.downlinks.record_uplink(driver.build_uplink(sensor, spreading_factor=12), driver.now)
        driver.downlinks.record_failed_read(sensor.dev_eui, driver.now + 7)
    driver.account.assumptions.measurements["statistics"] = Measurement()
    assert bool(driver.send_uplink()) == is_release


@pytest.mark.parametrize(
    ("later_moves", "fence", "is_sent"),
    [
        ((), NO_FENCE, True),
        ((), create_paddock(1), False),
        ((Assignment(2, create_paddock(1)),), NO_FENCE, False),
        ((Assignment(2, create_paddock(1), activate_at=2**31),), NO_FENCE, True),
    ],
)
def test_only_a_removal_takes_the_role_of_a_release_that_it_supersedes(later_moves, fence, is_sent):
    driver = Driver()
    superseded = Assignment(1, NO_FENCE, urgent=True, is_release=True), *later_moves
    driver.update_record(
        driver.collar, assignments=(Assignment(3, fence, urgent=True),), superseded=superseded
    )
    driver.account.charge_other_frames(driver.now, 100, is_assumed=True)
    driver.account.assumptions.measurements["statistics"] = Measurement()
    assert bool(driver.send_uplink()) == is_sent


@pytest.mark.parametrize(("antenna_snr_db", "is_sent"), [(-3, True), (-24, False)])
def test_a_full_gateway_stops_no_fragment_that_a_known_sender_must_take(antenna_snr_db, is_sent):
    driver = Driver(Assignment(1, create_paddock(1)))
    driver.report_sent(0, has_foreign_id=True)
    driver.gateways["far"].get_account(driver.account.sub_band).others.add_charge(driver.now + 3600, 36)
    receptions = [
        Reception("near", -114, -2),
        Reception("near", -115, antenna_snr_db),
        Reception("far", -124, -12),
    ]
    assert bool(driver.send_uplink(receptions=receptions)) == is_sent


def test_a_full_gateway_stops_a_fragment_although_the_server_should_prefer_another():
    driver = Driver(Assignment(1, create_paddock(1)))
    driver.account.others.add_charge(driver.now + 3600, 36)
    assert (
        driver.send_uplink(receptions=[Reception("private", -114, -2), Reception("near", -125, -13)]) is None
    )


@pytest.mark.parametrize("first_counter", [65_534, 70_000])
def test_logged_counters_have_16_bits(first_counter):
    driver = Driver()
    driver.send_uplink(frame_gap=first_counter + 4)
    answers = [driver.build_logged_frame("near", 51, (first_counter + index) % 2**16) for index in range(4)]
    driver.read_counters(4, log=FrameLog((first_counter - 20) % 2**16, [], answers))
    assert driver.count_charged_frames() == 4


def test_a_fragment_is_charged_with_the_mac_commands_that_fit_its_frame():
    driver = Driver(Assignment(1, NO_FENCE))
    payload = driver.send_uplink(frame_gap=0)
    driver.report_sent(0)
    expected_s = compute_downlink_airtime_s(len(payload) + 15, DataRate(12))
    assert driver.account.get_used_s(driver.now) == pytest.approx(expected_s)
    frame = structs.replace(driver.build_logged_frame("near", len(payload) + 6, 0), port=10)
    driver.read_counters(1, log=FrameLog(0, [], [frame]))
    expected_s = compute_downlink_airtime_s(frame.payload_bytes, DataRate(12))
    assert driver.account.get_used_s(driver.now) == pytest.approx(expected_s)


def test_a_sent_event_does_not_cancel_the_read_for_missed_uplinks(driver):
    driver.read_counters(0)
    driver.send_uplink(frame_gap=3)
    driver.report_sent(2, has_foreign_id=True)
    assert driver.collar.dev_eui in driver.downlinks.pop_due_reads(driver.now + 7)


def test_join_accepts_are_charged_before_any_uplink():
    driver = Driver()
    driver.handle_event(Join(driver.collar.dev_eui))
    driver.read_counters(0, log=FrameLog(0, [driver.build_logged_frame("near", 51)]))
    assert driver.count_charged_frames() == 1


def test_an_unread_answer_survives_a_change_of_owner(driver):
    [(_, airtime_s)] = driver.account.build_report(driver.now, is_in_use=False).assumed_charges
    assert airtime_s == pytest.approx(MAC_FRAME_S)
    [contact] = driver.reconciler.drain_contacts()
    successor = Driver()
    successor.now = successor.reconciler.owned_since = driver.now + 3
    successor.update_record(successor.collar, last_seen_at=contact.seen_at, uplink_order=contact.uplink_order)
    log = FrameLog(0, [], [successor.build_logged_frame("near", 51, uplink_counter=0)])
    successor.send_uplink()
    successor.read_counters(1, after_s=0, log=log)
    successor.read_counters(1, log=log)
    assert successor.count_charged_frames() == 1


def test_the_lease_for_a_new_edit_covers_a_slow_fragment():
    settings = DeliverySettings("chirpstack")
    ranch = Ranch(GatewayTable(settings, is_shared=True), network_server="chirpstack")
    collar = ranch.add_collar()
    ranch.request_payload(collar, spreading_factor=12)
    ranch.update_record(collar, assignments=(Assignment(1, create_paddock(1)),))
    account = ranch.gateways["near"].get_account(EU868.get_sub_band(FREQUENCY_HZ))
    assert account.build_report(ranch.now, is_in_use=True).requested_lease_s >= MAC_FRAME_S


def test_a_metric_read_with_a_wrong_clock_expires_no_charge(driver):
    driver.reconciler.get_gateway_loads(driver.now + 7200)
    assert driver.count_charged_frames() == 1


def test_the_answer_to_an_uplink_whose_read_fails_is_durable_until_a_read_succeeds(driver):
    account = driver.account
    driver.downlinks.record_failed_read(driver.collar.dev_eui, driver.now + 7)
    report = account.build_report(driver.now, is_in_use=True)
    assert [airtime_s for _, airtime_s in report.assumed_charges] == [pytest.approx(MAC_FRAME_S)]
    account.apply_grant(report, AirtimeGrant(0, []))
    driver.read_counters(0)
    assert account.needs_report(driver.now, used_at=driver.now)
    assert driver.count_charged_frames() == 0


def test_a_full_neighbour_stops_a_release_only_once_the_server_has_skipped_the_better_gateway():
    driver = Driver(Assignment(1, NO_FENCE, urgent=True, is_release=True))
    driver.account.others.add_charge(driver.now + 3600, 36)
    receptions = [Reception("better", -114, -2), Reception("near", -125, -19)]
    assert driver.send_uplink(receptions=receptions)
    driver.report_sent(0)
    assert driver.send_uplink(receptions=receptions) is None


def test_the_frame_log_locates_a_fragment_whose_sent_event_is_lost():
    driver = Driver(Assignment(1, create_paddock(1)))
    assert driver.send_uplink(frame_gap=0, receptions=[Reception(name, -90, 9) for name in ("b", "near")])
    other_account = driver.gateways["b"].get_account(driver.account.sub_band)
    assert other_account.get_used_s(driver.now) > 2
    frame = structs.replace(driver.build_logged_frame("near", 51, 0), port=10)
    driver.read_counters(1, log=FrameLog(0, [], [frame]))
    assert driver.count_charged_frames() == 1
    assert other_account.get_used_s(driver.now) == pytest.approx(0)


@pytest.mark.parametrize("is_release", [False, True])
@pytest.mark.parametrize("is_join", [False, True])
def test_reported_frames_of_the_things_stack_leave_airtime_only_for_a_release(is_join, is_release):
    driver = Driver(network_server="tts")
    driver.send_uplink()
    dev_eui = driver.collar.dev_eui
    for _ in range(13):
        driver.handle_event(Join(dev_eui) if is_join else DownlinkSent(dev_eui, driver.now, port=2))
    fence = NO_FENCE if is_release else create_paddock(1)
    driver.update_record(
        driver.collar, assignments=(Assignment(1, fence, urgent=True, is_release=is_release),)
    )
    assert bool(driver.send_uplink()) == is_release


def test_answers_to_uplinks_without_webhooks_are_charged_before_the_next_webhook_and_only_once(driver):
    driver.send_uplink()
    driver.read_counters(0)
    dev_eui, counters = driver.collar.dev_eui, DownlinkCounters(1, 0)
    driver.now += 300
    assert not driver.downlinks.overdue.pop_due_devices(driver.now)
    log = FrameLog(0, [], [driver.build_logged_frame("near", 51, uplink_counter=2)])
    driver.now += 40
    timestamp = driver.downlinks.overdue.pop_due_devices(driver.now)[dev_eui]
    assert driver.downlinks.has_unheard_frames(dev_eui, counters)
    driver.downlinks.charge_unheard_frames(dev_eui, counters, log, timestamp, driver.now)
    assert driver.count_charged_frames() == 1
    assert not driver.downlinks.has_unheard_frames(dev_eui, counters)
    driver.send_uplink(frame_gap=2)
    driver.read_counters(1, log=log)
    assert driver.count_charged_frames() == 1


def test_a_device_whose_interval_is_unknown_is_overdue_after_the_shortest_one(driver):
    driver.read_counters(0, after_s=41)
    driver.read_overdue_device(
        DownlinkCounters(1, 0), FrameLog(0, [], [driver.build_logged_frame("near", 51, 1)])
    )
    assert driver.count_charged_frames() == 1


def test_an_overdue_devices_new_session_shows_its_join_accept_which_is_charged_once(driver):
    driver.read_counters(0, after_s=340)
    log = FrameLog(0, [driver.build_logged_frame("near", 51)])
    driver.read_overdue_device(DownlinkCounters(0, 0, "b"), log)
    assert driver.count_charged_frames() == 1
    driver.start_session("b")
    driver.read_counters(0, log=log)
    assert driver.count_charged_frames() == 1


def test_the_answer_to_an_uplink_without_a_webhook_is_charged_although_the_device_has_rejoined(driver):
    driver.read_counters(0, after_s=10)
    log = FrameLog(0, [], [driver.build_logged_frame("other", 51, uplink_counter=1)])
    driver.start_session("b")
    driver.read_overdue_device(DownlinkCounters(0, 0, "b"), log)
    assert driver.gateways["other"].get_account(driver.account.sub_band).get_used_s(driver.now) > 2


def test_a_new_owner_reads_the_answer_to_the_last_uplink_of_a_crashed_owner_at_once():
    driver = Driver()
    driver.reconciler.owned_since = driver.now
    for dev_eui, age_s in ("A" * 16, 3), ("1" * 16, 100):
        driver.reconciler.update_collar(CollarRecord(dev_eui, KEY, last_seen_at=driver.now - age_s))
    assert list(driver.downlinks.overdue.pop_due_devices(driver.now + 5)) == ["A" * 16]


def test_a_new_session_shows_a_join_accept_whose_event_is_lost(driver):
    driver.read_counters(0)
    driver.start_session("b")
    driver.read_counters(0)
    assert driver.count_charged_frames() == 1


@pytest.mark.parametrize("is_logged", [False, True])
def test_fast_answer_that_precedes_a_new_owners_first_read_is_charged(is_logged):
    driver = Driver()
    driver.downlinks.record_uplink(driver.build_uplink(driver.collar, spreading_factor=9), driver.now)
    driver.downlinks.record_counters(driver.collar.dev_eui, DownlinkCounters(1, 0), driver.now, latency_s=4.5)
    frame = LoggedDownlink(driver.now, "near", Channel(FREQUENCY_HZ, DataRate(9)), 51, 1)
    driver.read_counters(1, log=FrameLog(0, [], [frame]) if is_logged else None)
    assert driver.account.get_used_s(driver.now) == pytest.approx(compute_downlink_airtime_s(51, DataRate(9)))


def test_a_join_accept_counts_from_its_event_until_the_log_is_read(driver):
    driver.read_counters(0)
    driver.handle_event(Join(driver.collar.dev_eui))
    assert driver.count_charged_frames() == 1
    driver.read_counters(0, log=FrameLog(0, [driver.build_logged_frame("other", 20)]))
    assert driver.count_charged_frames() == 0


def test_a_slow_fragment_leaves_room_for_one_join_accept_that_no_event_has_shown():
    driver = Driver(Assignment(1, create_paddock(1)))
    driver.account.charge_other_frames(driver.now, 36 - 1.7 - MAC_FRAME_S)
    assert driver.request_payload(driver.collar, spreading_factor=12) is None


def test_a_release_discounts_recent_uplinks_of_devices_that_the_records_show_to_be_unanswered():
    driver = Driver()
    for _ in range(60):
        driver.downlinks.record_uplink(
            driver.build_uplink(driver.collar, after_s=5, spreading_factor=12), driver.now
        )
        driver.downlinks.record_failed_read(driver.collar.dev_eui, driver.now)
    driver.account.assumptions.measurements["statistics"] = Measurement(driver.now, [], [], is_complete=True)
    assert driver.account.get_free_s(driver.now) < MAC_FRAME_S
    assert driver.account.get_free_s(driver.now, is_release=True) > 34


def run_random_reads(seed):
    """Return the airtime and the device's state after each of a random sequence of events."""
    generator = random.Random(seed)
    driver = Driver(*[Assignment(1, create_paddock(1))][: seed % 2])
    driver.send_uplink(frame_gap=0)
    counter = 0
    states = []
    for action in generator.choices(
        ["uplink", "gap", "read", "frame", "sent", "join", "failure"], [8, 1, 10, 1, 1, 0.5, 0.5], k=150
    ):
        if action in ("uplink", "gap"):
            driver.send_uplink(frame_gap=1 + (action == "gap"))
        elif action == "read":
            driver.read_counters(counter, after_s=generator.choice([1, 7, 7, 7]))
        elif action == "sent":
            driver.report_sent(counter)
        elif action == "join":
            driver.handle_event(Join(driver.collar.dev_eui))
        elif action == "failure":
            driver.downlinks.record_failed_read(driver.collar.dev_eui, driver.now + 7)
        counter += action in ("frame", "sent")
        device = driver.downlinks._devices[driver.collar.dev_eui]
        values = [
            len(each) if isinstance(each, tuple) else each
            for each in structs.astuple(structs.replace(device, latest_uplink=None))
        ]
        states.append((driver.account.get_used_s(driver.now), values))
    return states


@pytest.mark.parametrize("seed", range(20))
def test_the_fast_path_for_unchanged_counters_equals_the_full_one(seed, monkeypatch):
    results = []
    shows_no_answer = other_downlinks._shows_no_answer
    monkeypatch.setattr(
        other_downlinks,
        "_shows_no_answer",
        lambda *arguments: results.append(shows_no_answer(*arguments)) or results[-1],
    )
    states = run_random_reads(seed)
    assert any(results)
    monkeypatch.setattr(other_downlinks, "_shows_no_answer", lambda *_: False)
    assert states == run_random_reads(seed)


def test_overdue_devices_are_read_in_the_order_of_their_due_times():
    overdue = other_downlinks.OverdueUplinks()
    for index in range(40):
        overdue.inherit_device(str(index), heard_at=900 - index, owned_since=1000, is_polling=False)
    overdue.remove_device("39", has_gap=False)
    overdue.watch_device("38", heard_at=1300, timestamp=1300, interval_s=300)
    assert not overdue.pop_due_devices(1001)
    batches = [list(map(int, overdue.pop_due_devices(1300))) for _ in range(4)]
    assert batches == [list(range(37, 21, -1)), list(range(21, 5, -1)), list(range(5, -1, -1)), []]
