"""How each simulated network server turns queue items into downlinks."""

import pytest
from chirpstack_api import api

from cuesta.lorawan.events import DownlinkFailed, DownlinkSent, Join, Uplink
from cuesta.simulator.world.mac import ApplicationPayload
from cuesta.simulator.world.messages import DownlinkTransmitted, QueueItem, QueueRequest
from cuesta.simulator.world.network_server.chirpstack_format import parse_enqueue_request
from cuesta.simulator.world.network_server.frames import DataFrame, SimulatedMac
from cuesta.simulator.world.network_server.tts_format import parse_queue_request
from tests.support.world import create_driver

DEV_EUI = "02C0000100000000"
CHIRPSTACK = "network_server.dialect=chirpstack"
TTS = "network_server.dialect=tts"
both_dialects = pytest.mark.parametrize("dialect", [TTS, CHIRPSTACK])


def create_single_collar(*overrides):
    return create_driver("fleet.collar_count=1", *overrides)


def enqueue_items(driver, *payloads, priority="HIGH", replace=True):
    items = [QueueItem(10, payload, priority) for payload in payloads]
    return driver.cell.update_queue(QueueRequest(DEV_EUI, items, replace))


def list_payloads(driver):
    return [downlink.payload for downlink in driver.select_outputs(DownlinkTransmitted)]


def complete_next_uplink(driver):
    driver.advance_to_uplink()
    driver.advance_by(4)


@pytest.mark.parametrize(
    ("overrides", "delay_s", "expected_windows"),
    [
        ([TTS], 4.46, ["rx1"]),
        ([TTS], 4.48, ["rx2"]),
        ([TTS], 5.46, ["rx2"]),
        ([TTS], 5.48, []),
        ([TTS, "network_server.rx1_delay_s=1"], 0.48, ["rx2"]),
        ([TTS, "network_server.mac_command_probability=1"], 0.19, ["rx1"]),
        ([TTS, "network_server.mac_command_probability=1"], 0.21, []),
        ([TTS, "network_server.backhaul_delay_s=0.5"], 3.46, ["rx1"]),
        ([TTS, "network_server.backhaul_delay_s=0.5"], 3.48, ["rx2"]),
        ([TTS, "network_server.downlink_task_s=1"], 3.48, ["rx2"]),
        ([CHIRPSTACK, "network_server.backhaul_delay_s=0.3"], 0.09, ["rx1"]),
        ([CHIRPSTACK, "network_server.backhaul_delay_s=0.4"], 0.09, ["rx2"]),
        ([CHIRPSTACK], 0.09, ["rx1"]),
        ([CHIRPSTACK], 0.11, []),
        ([CHIRPSTACK, "network_server.rx1_delay_s=5"], 4.09, ["rx1"]),
        ([CHIRPSTACK, "network_server.rx1_delay_s=5"], 4.11, []),
    ],
)
def test_item_after_the_enqueue_deadline_waits_for_the_next_uplink(overrides, delay_s, expected_windows):
    driver = create_single_collar(*overrides)
    driver.advance_to_uplink()
    driver.advance_by(delay_s)
    enqueue_items(driver, b"a")
    driver.advance_by(10)
    assert [downlink.window for downlink in driver.select_outputs(DownlinkTransmitted)] == expected_windows
    driver.advance_by(700)
    assert list_payloads(driver) == [b"a"]


@pytest.mark.parametrize(("earlier_task_count", "expected_payloads"), [(4, [b"a"]), (5, [])])
def test_single_downlink_consumer_works_off_other_devices_first(earlier_task_count, expected_payloads):
    driver = create_driver("network_server.downlink_task_s=1")
    dev_eui = driver.advance_to_uplink().dev_eui
    others = [
        device.dev_eui for device in driver.layout.ranches[0].list_devices() if device.dev_eui != dev_eui
    ]
    for target in (*others[:earlier_task_count], dev_eui):
        driver.cell.update_queue(QueueRequest(target, [QueueItem(10, b"a")], replace=False))
    driver.advance_by(7)
    downlinks = driver.select_outputs(DownlinkTransmitted)
    assert [downlink.payload for downlink in downlinks if downlink.dev_eui == dev_eui] == expected_payloads


@both_dialects
def test_queue_supports_replace_push_and_flush(dialect):
    driver = create_single_collar(dialect)
    enqueue_items(driver, b"replaced")
    enqueue_items(driver, b"a")
    enqueue_items(driver, b"b", replace=False)
    driver.advance_by(700)
    enqueue_items(driver, b"flushed")
    enqueue_items(driver)
    driver.advance_by(700)
    assert list_payloads(driver) == [b"a", b"b"]


@both_dialects
def test_second_item_sets_frame_pending_and_causes_an_empty_uplink(dialect):
    driver = create_single_collar(dialect)
    enqueue_items(driver, b"a", b"b")
    driver.advance_to_uplink()
    driver.advance_by(20)
    assert [bool(uplink.payload) for uplink in driver.select_events(Uplink)] == [True, False]


@both_dialects
@pytest.mark.parametrize(("size_bytes", "is_displaced"), [(46, False), (47, True), (51, True)])
def test_mac_command_displaces_an_item_that_no_longer_fits(dialect, size_bytes, is_displaced):
    driver = create_single_collar(
        dialect,
        "radio.min_spreading_factor=12",
        "radio.rx2_spreading_factor=12",
        "network_server.mac_command_probability=1",
    )
    enqueue_items(driver, bytes(size_bytes))
    complete_next_uplink(driver)
    assert len(driver.cell.get_result().gateways[0].downlink_times_s) == 1
    assert bool(list_payloads(driver)) is not is_displaced
    driver.advance_by(400)
    assert list_payloads(driver) == [bytes(size_bytes)]


@both_dialects
def test_data_rate_drop_discards_an_oversized_item_and_sends_the_next(dialect):
    driver = create_single_collar(dialect, "collar.data_rate_drop_probability=1")
    enqueue_items(driver, bytes(200), b"small")
    complete_next_uplink(driver)
    assert driver.select_events(Uplink)[0].spreading_factor == 12
    expected_reason = "DOWNLINK_PAYLOAD_SIZE" if dialect == CHIRPSTACK else "application_downlink_too_long"
    assert [failure.reason for failure in driver.select_events(DownlinkFailed)] == [expected_reason]
    assert list_payloads(driver) == [b"small"]


@pytest.mark.parametrize(("dialect", "expected_windows"), [(TTS, ["rx2"]), (CHIRPSTACK, [])])
def test_item_that_fits_only_rx2(dialect, expected_windows):
    driver = create_single_collar(dialect, "radio.min_spreading_factor=12")
    enqueue_items(driver, bytes(100))
    complete_next_uplink(driver)
    assert [downlink.window for downlink in driver.select_outputs(DownlinkTransmitted)] == expected_windows


@pytest.mark.parametrize(
    ("overrides", "is_kept"),
    [
        ([TTS], True),
        ([TTS, "network_server.flush_queue_on_join=true"], False),
        ([CHIRPSTACK], False),
        ([CHIRPSTACK, "network_server.flush_queue_on_join=false"], True),
    ],
)
def test_rejoin_flushes_or_keeps_the_queue(overrides, is_kept):
    driver = create_single_collar(*overrides, "collar.rejoins_per_day=500", "collar.idle_interval_s=20000")
    enqueue_items(driver, b"a")
    complete_next_uplink(driver)
    assert isinstance(driver.events[0], Join)
    assert bool(list_payloads(driver)) is is_kept


@pytest.mark.parametrize(
    ("dialect", "key", "transmission_count", "failure_reasons"),
    [
        (TTS, "tx_ack_loss_probability", 1, []),
        (TTS, "tx_failure_probability", 0, ["transmission"]),
        (CHIRPSTACK, "tx_ack_loss_probability", 2, []),
        (CHIRPSTACK, "tx_failure_probability", 0, ["DOWNLINK_GATEWAY"] * 2),
    ],
)
def test_only_chirpstack_keeps_an_item_without_a_positive_transmit_acknowledgement(
    dialect, key, transmission_count, failure_reasons
):
    driver = create_single_collar(dialect, f"network_server.{key}=1")
    enqueue_items(driver, b"a")
    complete_next_uplink(driver)
    complete_next_uplink(driver)
    assert len(list_payloads(driver)) == transmission_count
    assert [failure.reason for failure in driver.select_events(DownlinkFailed)] == failure_reasons
    assert driver.select_events(DownlinkSent) == []


def test_device_drops_a_reused_frame_counter_and_frames_of_another_session():
    mac = SimulatedMac(1, 9)
    payload = ApplicationPayload(10, b"a")
    frames = [
        DataFrame(0, 0, payload),
        DataFrame(0, 0, payload),
        DataFrame(1, 1, payload),
        DataFrame(0, 5, payload),
    ]
    assert [mac.receive_downlink(frame) for frame in frames] == [payload, None, None, payload]


def saturate_gateways(*overrides, priority="HIGH"):
    """Enqueue 51 bytes after every uplink of a collar that reports every 10 s, for almost an hour."""
    driver = create_single_collar("collar.idle_interval_s=10", "collar.enforce_duty_cycle=false", *overrides)
    while driver.cell.time_s < 3500:
        driver.advance_to_uplink()
        enqueue_items(driver, bytes(51), priority=priority)
    return driver


SLOW_RADIO = "radio={min_spreading_factor=12, rx2_spreading_factor=12, max_downlinks_per_minute=0}"


@pytest.mark.parametrize(
    ("dialect", "priority", "rx1_count", "rx2_count"),
    [(TTS, "HIGH", 24, 128), (TTS, "LOWEST", 14, 77), (CHIRPSTACK, "LOWEST", 24, 128)],
)
def test_duty_cycle_and_priority_ceiling_limit_each_window(dialect, priority, rx1_count, rx2_count):
    driver = saturate_gateways(dialect, SLOW_RADIO, priority=priority)
    windows = [downlink.window for downlink in driver.select_outputs(DownlinkTransmitted)]
    assert (windows.count("rx1"), windows.count("rx2")) == (rx1_count, rx2_count)
    assert bool(driver.select_events(DownlinkFailed)) == (dialect == CHIRPSTACK)
    assert driver.cell.get_result().gateways[0].duty_cycle_violation_count == 0


def test_unenforced_duty_cycle_counts_the_violations():
    driver = saturate_gateways(CHIRPSTACK, SLOW_RADIO, "network_server.enforce_duty_cycle=false")
    assert (
        driver.cell.get_result().gateways[0].duty_cycle_violation_count
        == len(list_payloads(driver)) - 24
        > 200
    )


@both_dialects
def test_per_minute_limit_applies_to_each_gateway(dialect):
    driver = saturate_gateways(dialect, "fleet.gateway_count=2", "radio.max_downlinks_per_minute=2")
    for gateway in driver.cell.get_result().gateways:
        times_s = gateway.downlink_times_s
        assert len(times_s) > 75
        assert all(later - earlier >= 60 for earlier, later in zip(times_s, times_s[2:], strict=False))


@pytest.mark.parametrize(
    ("override", "expected_status"),
    [
        ("queue_api_error_probability=1", 503),
        ("queue_api_rate_limit_probability=1", 429),
        ("queue_api_outage_s=[0, 100]", 503),
    ],
)
def test_refused_queue_request_has_no_effect(override, expected_status):
    driver = create_single_collar(f"network_server.{override}")
    assert enqueue_items(driver, b"a").status == expected_status
    driver.advance_by(700)
    assert list_payloads(driver) == []
    assert (enqueue_items(driver, b"a").status == 200) == ("outage" in override)


def test_slow_queue_api_misses_the_receive_windows():
    driver = create_single_collar("network_server.queue_api_delay_s=6")
    driver.advance_to_uplink()
    assert enqueue_items(driver, b"a").delay_s == 6
    driver.advance_by(20)
    assert list_payloads(driver) == []
    complete_next_uplink(driver)
    assert list_payloads(driver) == [b"a"]


def test_rate_limit_admits_a_burst_and_then_its_rate_for_each_method():
    driver = create_single_collar("network_server.queue_api_requests_per_minute=3")
    responses = [enqueue_items(driver, b"a") for _ in range(4)]
    assert [(each.status, each.retry_after_s) for each in responses] == [(200, 0)] * 3 + [(429, 20)]
    assert enqueue_items(driver, b"a", replace=False).status == 200
    driver.advance_by(20)
    assert [enqueue_items(driver, b"a").status for _ in range(2)] == [200, 429]


def test_item_ids_are_unique_and_select_the_item_to_delete():
    driver = create_single_collar(CHIRPSTACK)
    enqueue = QueueRequest(DEV_EUI, [QueueItem(10, b"a", item_id="own")], False)
    deletion = QueueRequest(DEV_EUI, [], False, "own")
    enqueue_items(driver, b"other")
    for request, expected_status in [(enqueue, 200), (enqueue, 409), (deletion, 200), (deletion, 404)]:
        assert driver.cell.update_queue(request).status == expected_status
        driver.advance_by(0.001)
    listing = driver.cell.update_queue(QueueRequest(DEV_EUI, [], False))
    assert [item.payload for item in listing.queue] == [b"other"]


@both_dialects
def test_another_service_has_its_downlinks_sent_and_reported(dialect):
    driver = create_single_collar(dialect, "network_server.other_downlink_probability=1")
    driver.advance_by(1000)
    assert {downlink.port for downlink in driver.select_outputs(DownlinkTransmitted)} == {99}
    assert {event.is_own(10) for event in driver.select_events(DownlinkSent)} == {False}


def test_roaming_uplink_has_no_server_time():
    driver = create_single_collar(CHIRPSTACK, "network_server.missing_ns_time_probability=1")
    assert b"nsTime" not in driver.advance_to_uplink().body


def test_unknown_device_gets_404():
    assert create_single_collar().cell.update_queue(QueueRequest("F" * 16, [], True)).status == 404


def test_killed_server_loses_its_queues():
    driver = create_single_collar()
    enqueue_items(driver, b"a")
    driver.advance_by(0.001)
    driver.cell.set_network_server_online(False)
    assert enqueue_items(driver, b"b").status == 503
    driver.advance_by(700)
    assert driver.outputs == []
    driver.cell.set_network_server_online(True)
    complete_next_uplink(driver)
    assert list_payloads(driver) == []


def test_queue_requests_are_parsed_from_both_wire_formats():
    body = b'{"downlinks": [{"f_port": 10, "frm_payload": "AQ=="}]}'
    assert parse_queue_request("eui-02c0000100000000", "push", body) == QueueRequest(
        DEV_EUI, [QueueItem(10, b"\x01", "LOWEST")], replace=False
    )
    assert parse_queue_request("eui-02c0000100000000", "replace", b"{}") == QueueRequest(
        DEV_EUI, [], replace=True
    )
    with pytest.raises(ValueError, match="f_port"):
        parse_queue_request("eui-02c0000100000000", "push", b'{"downlinks": [{"f_port": 0}]}')
    item = api.DeviceQueueItem(id="own-id", dev_eui=DEV_EUI.lower(), f_port=10, data=b"\x01")
    assert parse_enqueue_request(
        api.EnqueueDeviceQueueItemRequest(queue_item=item, flush_queue=True)
    ) == QueueRequest(DEV_EUI, [QueueItem(10, b"\x01", item_id="own-id")], replace=True)
