"""How each simulated network server times a group frame, and what it reports about it."""

import json
from datetime import datetime
from statistics import fmean, stdev

import pytest
from msgspec.structs import replace

from cuesta.lorawan.events import Uplink
from cuesta.simulator.world.messages import Webhook
from tests.support.simulated_group import SCHEDULE, SimulatedGroup
from tests.support.world import EPOCH, create_driver

NO_GPS = "network_server.gateway_gps_fraction=0"
DERIVED_TIME = (NO_GPS, "network_server.derived_gps_time_fraction=1")


def list_group_messages(group):
    group.driver.advance_by(20)
    return [
        json.loads(webhook.body) for webhook in group.driver.select_outputs(Webhook) if not webhook.dev_eui
    ]


def list_outcomes(group):
    return [
        message["downlink_failed"]["error"]["name"] if "downlink_failed" in message else "sent"
        for message in list_group_messages(group)
    ]


def measure_timing_error(group):
    frame = group.build_frame(group.advance_to_windows()[0])
    group.cell.send_multicast_frame(frame)
    group.driver.advance_by(20)
    return EPOCH + group.cell.get_result().gateways[0].downlink_times_s[-1] - frame.transmit_at


def test_the_things_stack_refuses_a_short_lead_time_and_a_repeated_counter():
    group = SimulatedGroup()
    first_window, second_window = group.advance_to_windows(lead_time_s=2.4)
    frames = [group.build_frame(window) for window in (first_window, second_window, second_window)]
    assert list(map(group.cell.send_multicast_frame, frames)) == [False, True, False]


def test_the_things_stack_drops_a_frame_within_a_second_of_the_previous_one():
    group = SimulatedGroup(schedule=replace(SCHEDULE, window_spacing_ms=800))
    first_window, second_window = group.advance_to_windows()
    group.cell.send_multicast_frame(group.build_frame(first_window, member_bitmap=1))
    assert group.cell.send_multicast_frame(group.build_frame(second_window))
    assert list_outcomes(group) == ["sent", "downlink_expired"]


def test_events_of_a_group_frame_have_its_correlation_ids_and_no_dev_eui():
    group = SimulatedGroup("radio.max_downlinks_per_minute=1", "collar.idle_interval_s=60")
    frames = [group.build_frame(window) for window in group.advance_to_windows()]
    for index, frame in enumerate(frames, start=1):
        group.cell.send_multicast_frame(replace(frame, downlink_id=index, dev_eui=group.dev_euis[0]))
    sent, failed = list_group_messages(group)
    assert sent["downlink_sent"]["correlation_ids"][0] == "cuesta:downlink:1"
    assert failed["downlink_failed"]["downlink"]["correlation_ids"][0] == "cuesta:downlink:2"
    assert failed["downlink_failed"]["downlink"]["f_cnt"] == frames[1].frame_counter
    assert failed["downlink_failed"]["error"]["name"] == "absolute_time"
    assert failed["end_device_ids"].keys() == {"device_id", "application_ids", "dev_addr"}


def test_frame_for_a_disconnected_gateway_fails():
    group = SimulatedGroup()
    frame = group.build_frame(group.advance_to_windows()[0])
    group.cell.set_gateway_online(group.gateway_ids[0], False)
    assert group.cell.send_multicast_frame(frame)
    assert list_outcomes(group) == ["fixed_paths"]


def test_gateway_without_gps_needs_recent_downlinks():
    group = SimulatedGroup(NO_GPS)
    assert not group.driver.select_events(Uplink)[0].receptions[0].has_gps_time
    for _ in range(2):
        group.cell.send_multicast_frame(group.build_frame(group.advance_to_windows()[0]))
        group.driver.advance_by(1800)
    assert list_outcomes(group) == ["sent", "absolute_time"]


@pytest.mark.parametrize("delay_s", [0, 0.2])
def test_frame_without_gps_is_early_by_about_one_round_trip(delay_s):
    group = SimulatedGroup(
        NO_GPS, "network_server.basics_station=true", f"network_server.backhaul_delay_s={delay_s}"
    )
    errors_s = [measure_timing_error(group) for _ in range(100)]
    assert max(errors_s) < -2 * delay_s - 0.02  # The median is that of the last 20 round trips.
    assert fmean(errors_s) == pytest.approx(-2 * delay_s - 0.092, abs=0.015)
    assert stdev(errors_s) == pytest.approx(0.05, abs=0.02)


@pytest.mark.parametrize("dialect", ["tts", "chirpstack"])
def test_derived_gps_time_looks_like_gps_and_shifts_every_frame(dialect):
    group = SimulatedGroup(*DERIVED_TIME, f"network_server.dialect={dialect}")
    error_s = group.driver.layout.ranches[0].gateways[0].gps_time_error_s
    assert group.driver.select_events(Uplink)[0].receptions[0].has_gps_time
    assert abs(error_s) > 0.001
    assert [measure_timing_error(group) for _ in range(2)] == pytest.approx([-error_s] * 2, abs=1e-5)


def test_uplink_has_the_gateways_gps_time_and_the_servers_arrival_time():
    driver = create_driver(*DERIVED_TIME, "network_server.backhaul_delay_s=0.3")
    message = json.loads(driver.advance_to_uplink().body)["uplink_message"]
    offset = datetime.fromisoformat(message["rx_metadata"][0]["gps_time"]) - datetime.fromisoformat(
        message["received_at"]
    )
    error_s = driver.layout.ranches[0].gateways[0].gps_time_error_s
    assert offset.total_seconds() == pytest.approx(error_s - 0.3, abs=0.001)
