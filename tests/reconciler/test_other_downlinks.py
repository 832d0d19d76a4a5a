"""The airtime of the frames that ChirpStack sends besides the fragments."""

import pytest
from msgspec import structs

from cuesta.lorawan.events import DownlinkCounters, DownlinkSent, Join
from cuesta.lorawan.regions import EU868
from cuesta.protocol.fence import Assignment
from tests.reconciler.harness import Ranch
from tests.support.fences import create_paddock

FREQUENCY_HZ = 868_100_000
MAC_FRAME_S = 1.482752  # 27 bytes at SF12.


class Driver(Ranch):
    def __init__(self, *assignments):
        super().__init__(network_server="chirpstack", max_downlinks_per_minute=0)
        self.collar = self.add_collar(*assignments)
        self.downlinks = self.reconciler.other_downlinks
        self.account = self.gateways["near"].get_account(EU868.get_sub_band(FREQUENCY_HZ))

    def send_uplink(self, **options):
        return self.request_payload(self.collar, after_s=300, spreading_factor=12, **options)

    def read_counters(self, network, application=0, after_s=7):
        self.now += after_s
        self.downlinks.record_counters(self.collar.dev_eui, DownlinkCounters(network, application), self.now)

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


def test_next_read_covers_a_failed_read_and_lost_webhooks(driver):
    driver.send_uplink(frame_gap=3)
    assert driver.count_charged_frames() == 2
    driver.read_counters(4)
    assert driver.count_charged_frames() == 4


@pytest.mark.parametrize("counters", [(2, 0), (1, 1)], ids=["LoRaWAN 1.0", "LoRaWAN 1.1"])
def test_reported_frame_needs_no_read_and_is_not_charged_again(driver, counters):
    driver.report_sent(0, has_foreign_id=True)
    assert (driver.downlinks.pop_due_reads(driver.now + 7), driver.count_charged_frames()) == ([], 1.88)
    driver.send_uplink()
    driver.read_counters(*counters)
    assert driver.count_charged_frames() == 2.88


def test_new_owner_measures_the_answer_to_its_first_uplink():
    driver = Driver()
    driver.send_uplink(frame_gap=1000)
    assert driver.downlinks.new_dev_euis == [driver.collar.dev_eui]
    driver.read_counters(1000, after_s=0)
    assert driver.count_charged_frames() == 13  # The hour that no node saw was answered like the session.
    driver.read_counters(1000)
    assert driver.count_charged_frames() == 12


def test_each_join_accept_is_charged_at_once(driver):
    driver.read_counters(0)
    for _ in range(3):
        driver.handle_event(Join(driver.collar.dev_eui))
    assert driver.count_charged_frames() == 3.66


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


def test_new_owner_recovers_from_missed_windows_before_collars_report_twice():
    ranch, payloads = Ranch(network_server="chirpstack", max_downlinks_per_minute=0), []
    for index in range(60):
        collar = ranch.add_collar(Assignment(1, create_paddock(1)))
        payloads.append((ranch.request_payload if index < 12 else ranch.exchange_frames)(collar, after_s=1))
    assert all(payloads[40:])
