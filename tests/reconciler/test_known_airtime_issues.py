"""Open issues of airtime and queues. `CONTROL=1` omits each trigger."""

from cuesta.domain.airtime import grant_lease
from cuesta.integrations.chirpstack.stream_lag import StreamLag
from cuesta.lorawan.events import Reception
from cuesta.lorawan.regions import EU868
from cuesta.lorawan.server_records import DownlinkCounters
from cuesta.protocol.fence import NO_FENCE, Assignment
from cuesta.reconciler.airtime.assumptions import Measurement
from cuesta.reconciler.airtime.ledger import AirtimeAccount
from cuesta.reconciler.airtime.reservation import Reservation
from cuesta.reconciler.downlinks.machine import Signal
from tests.reconciler.harness import Ranch
from tests.reconciler.test_other_downlinks import FREQUENCY_HZ, MAC_FRAME_S, Driver
from tests.reproductions.support.violations import IS_CONTROL, ViolationError, mark_open_bug
from tests.support.fences import create_paddock

pytestmark = mark_open_bug()
RELEASE = Assignment(1, NO_FENCE, urgent=True, is_release=True)


def test_a_release_waits_for_answers_that_are_too_recent_for_the_statistics():
    """P7: another tenant's sensors have just got the longest MAC commands."""
    driver = Driver(RELEASE)
    sensor, answer_count = driver.add_collar(), 0 if IS_CONTROL else 13
    for _ in range(answer_count):
        driver.downlinks.record_uplink(
            driver.build_uplink(sensor, after_s=3, spreading_factor=12), driver.now
        )
        driver.downlinks.record_failed_read(sensor.dev_eui, driver.now + 7)
    driver.account.assumptions.measurements["statistics"] = Measurement(driver.now, [], [], is_complete=True)
    is_sent = driver.request_payload(driver.collar, after_s=10, spreading_factor=12)
    if is_sent and answer_count * MAC_FRAME_S > driver.account.allowance_s:
        raise ViolationError(f"the release followed {answer_count * MAC_FRAME_S:.1f} s of answers")


def test_a_fence_waits_for_answers_to_uplinks_whose_webhooks_have_just_been_lost():
    """P7: none of the sensors is overdue yet."""
    driver = Driver(Assignment(1, create_paddock(1)))
    sensors = [driver.add_collar() for _ in range(13)]
    for has_webhooks in (True, True, IS_CONTROL):
        driver.now += 300 - 3 * len(sensors)
        for sensor in sensors:
            driver.downlinks.record_counters(sensor.dev_eui, DownlinkCounters(0, 0), driver.now)
            uplink = driver.build_uplink(sensor, after_s=3, spreading_factor=12)
            if has_webhooks:
                driver.downlinks.record_uplink(uplink, driver.now)
    assert not driver.downlinks.overdue.pop_due_devices(driver.now)
    if driver.request_payload(driver.collar, after_s=0, spreading_factor=12):
        raise ViolationError(
            f"the fragment followed {len(sensors) * MAC_FRAME_S:.1f} s of answers to the last round"
        )


def test_a_fence_waits_for_the_mac_commands_of_a_things_stack_that_enforces_no_duty_cycle():
    """P7: no statistics of a shared gateway have them yet. In the control, ChirpStack has counters."""
    driver = Driver(Assignment(1, create_paddock(1)), network_server="chirpstack" if IS_CONTROL else "tts")
    answer_count = 13
    for _ in range(answer_count):
        uplink = driver.build_uplink(driver.add_collar(), after_s=3, spreading_factor=12)
        driver.downlinks.record_uplink(uplink, driver.now)
    if driver.request_payload(driver.collar, after_s=10, spreading_factor=12):
        raise ViolationError(f"the fragment followed {answer_count * MAC_FRAME_S:.1f} s of MAC commands")


def test_an_idle_gateway_without_a_log_sends_a_fence_beside_many_sensors_of_another_tenant():
    """P4: the sensors' uplinks are too recent for the statistics. In the control, the key can read them."""
    driver = Driver(Assignment(1, create_paddock(1)))
    for _ in range(60):
        sensor = driver.add_collar()
        driver.downlinks.record_uplink(
            driver.build_uplink(sensor, after_s=3, spreading_factor=12), driver.now
        )
        if IS_CONTROL:
            driver.downlinks.record_counters(sensor.dev_eui, DownlinkCounters(0, 0), driver.now + 7)
        else:
            driver.downlinks.record_failed_read(sensor.dev_eui, driver.now + 7)
    driver.account.assumptions.measurements["statistics"] = Measurement(driver.now, [], [], is_complete=True)
    if not driver.request_payload(driver.collar, after_s=0, spreading_factor=12):
        raise ViolationError("the fence was not enqueued")


def test_an_idle_gateway_sends_a_release_although_a_full_one_hears_the_collar_as_well():
    """PLAN14: ChirpStack draws either gateway."""
    driver = Driver(RELEASE)
    driver.account.others.add_charge(driver.now + 3600, 36)
    receptions = [Reception("idle", -90, 9), Reception("near", -95, -19 if IS_CONTROL else 5)]
    if not driver.send_uplink(receptions=receptions):
        raise ViolationError("the release was not enqueued")


def test_each_slow_collar_gets_a_fragment_during_a_failover_of_the_database():
    """NET5: five collars report at SF12 before the next grant."""
    account = AirtimeAccount("near", EU868.get_sub_band(FREQUENCY_HZ), is_enforced=False, is_leased=True)
    account.fragment_airtime_s, account.pending_count = MAC_FRAME_S, 3 if IS_CONTROL else 5
    report = account.build_report(0, is_in_use=True)
    account.apply_grant(report, grant_lease(report, [])[0])
    for index in range(account.pending_count):
        if not Reservation([], {account: MAC_FRAME_S}, 3620).pay_airtime(now=3 * index):
            raise ViolationError(f"the lease paid for only {index} fragments")


def test_a_delayed_push_of_a_former_owner_queues_no_second_fragment():
    """NET4: The Things Stack appends a push whenever it arrives."""
    queued_payloads, delayed_payloads = [], []
    for is_delayed in (not IS_CONTROL, False):
        owner = Ranch()
        collar = owner.add_collar()
        owner.update_record(collar, last_seen_at=owner.now, assignments=(Assignment(1, create_paddock(1)),))
        owner.reconciler.handle_event(owner.build_uplink(collar), owner.now)
        tracker = owner.reconciler.downlinks
        while write := tracker.get_next_write(collar.dev_eui, owner.now):
            tracker.record_write(write, Signal.WRITE_STARTED, owner.now)
            if payload := write.request.payload:
                (delayed_payloads if is_delayed else queued_payloads).append(payload)
            is_occupied = queued_payloads and not payload
            tracker.record_write(
                write, Signal.QUEUE_OCCUPIED if is_occupied else Signal.WRITE_ACCEPTED, owner.now
            )
    assert queued_payloads
    if (queue_length := len(queued_payloads + delayed_payloads)) > 1:
        raise ViolationError(f"{queue_length} fragments are queued")


def test_an_idle_gateway_sends_a_release_at_once_after_a_burst_of_unanswered_sensors():
    """PLAN14: the log's stream has been silent since the burst. In the control, it has a later entry."""
    driver = Driver(RELEASE)
    burst_at = driver.now - 30
    for _ in range(15):
        driver.account.charge_other_frames(burst_at, MAC_FRAME_S, is_assumed=True)
    read_at = burst_at + 20 * IS_CONTROL
    log = Measurement(read_at, [], [], is_complete=True, unlisted_since=read_at - 10)
    driver.account.assumptions.record_log(log)
    if not driver.request_payload(driver.collar, after_s=1, spreading_factor=12):
        raise ViolationError("the release was not enqueued")


def test_a_log_stream_with_a_constant_delay_does_not_count_as_current():
    """P7: a stream without a delay has the same entries and arrival times if the server's clock is behind."""
    lag, delay_s = StreamLag(5), 0.5 if IS_CONTROL else 30
    age_s = [lag.record_entry(now - delay_s, now) for now in range(60)][-1]
    if age_s is not None and age_s < delay_s:
        raise ViolationError(f"an entry of age {delay_s} s counted as one of age {age_s} s")
