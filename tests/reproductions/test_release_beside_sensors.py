"""P7, PLAN14: beside another tenant's sensors, a release stays within the duty cycle, and still arrives.

The gateway has statistics and a frame log of two hours. CONTROL=1 lets the API key read the sensors.
"""

import itertools
import threading
import time

from tests.reproductions.support.chirpstack_mock import append_log_entry, build_mac_payload, build_tx_info
from tests.reproductions.support.chirpstack_records import RecordingChirpStackMock
from tests.reproductions.support.chirpstack_site import Site
from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.ranches import Animal
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations, mark_long_running
from tests.reproductions.test_assumed_airtime import deliver_fence

pytestmark = mark_long_running


def create_fenced_site(cluster, collar_count):
    """The collars get their fence at SF7, and then change to SF12."""
    site = Site(cluster, collar_count, spreading_factor=7)
    device = site.add_device(Animal())
    payload = build_mac_payload(device, 0, 1, b"x", 0)
    append_log_entry(device, "UnconfirmedDataUp", payload, build_tx_info(868_100_000, 12))
    device.log[0].time.seconds -= 7200
    site.ranch.save_edit(build_paddock(0))
    for _ in range(4):
        site.send_round(spacing_s=0.5, min_duration_s=12)
    assert all(each.animal.is_enforcing(build_paddock(0)) for each in site.devices)
    for each in site.devices:
        each.spreading_factor = 12
    return site


def add_sensors(site, sensor_count, is_of_other_tenant=not IS_CONTROL):
    sensors = [site.add_device(Animal()) for _ in range(sensor_count)]
    for sensor in sensors:
        sensor.is_of_other_tenant = is_of_other_tenant
    return sensors


def send_answered_round(site, sensors):
    """Each answer takes 1.5 s."""
    for sensor in sensors:
        sensor.pending_mac_bytes = 15
    site.send_round(sensors, spacing_s=1.8, min_duration_s=0)


def test_a_release_counts_a_burst_of_answers_to_sensors_that_had_none_before():
    with start_cluster(mock_class=RecordingChirpStackMock) as cluster:
        site = create_fenced_site(cluster, 2)
        send_answered_round(site, add_sensors(site, 17, is_of_other_tenant=False))
        sensors = add_sensors(site, 7)
        for _ in range(3):
            site.send_round(sensors, spacing_s=0.5, min_duration_s=12)
        time.sleep(100)
        send_answered_round(site, sensors)
        site.ranch.call_api("POST", "/release", {})
        time.sleep(1)
        site.send_round(spacing_s=1.9, min_duration_s=10)
        assert_no_violations(site.find_violations())


def test_a_half_used_gateway_sends_a_release_beside_60_unanswered_sensors():
    with start_cluster(mock_class=RecordingChirpStackMock) as cluster:
        site, stop_event = create_fenced_site(cluster, 2), threading.Event()

        def send_sensor_uplinks():
            for sensor in itertools.cycle(add_sensors(site, 60)):
                site.send_uplink(sensor)
                if stop_event.wait(5):
                    return

        thread = threading.Thread(target=send_sensor_uplinks)
        thread.start()
        try:
            send_answered_round(site, add_sensors(site, 12, is_of_other_tenant=False))
            time.sleep(100)
            site.ranch.call_api("POST", "/release", {})
            is_released = deliver_fence(site, None, max_round_count=3)
        finally:
            stop_event.set()
            thread.join()
        assert_no_violations(site.find_violations() if is_released else ["the release did not arrive"])
