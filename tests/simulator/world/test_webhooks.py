"""What the simulated network servers send to a backend, and when."""

import json
from math import inf

import pytest
from chirpstack_api import integration
from google.protobuf.json_format import Parse

from cuesta.lorawan.events import Uplink
from cuesta.simulator.world.messages import Webhook
from tests.support.world import create_driver

RARE_UPLINKS = ("fleet.collar_count=1", "collar.idle_interval_s=20000")
all_formats = pytest.mark.parametrize(
    "server",
    [
        'network_server={dialect="tts"}',
        'network_server={dialect="chirpstack"}',
        'network_server={dialect="chirpstack", webhook_format="protobuf"}',
    ],
)


def test_tts_omits_zero_values():
    driver = create_driver(
        "collar.empty_uplink_probability=1", "radio.path_loss_exponent=0", "radio.path_loss_1km_db=138"
    )
    driver.advance_by(9000)
    messages = [json.loads(webhook.body)["uplink_message"] for webhook in driver.outputs]
    assert not {"f_cnt", "f_port", "frm_payload"} & messages[0].keys()
    assert isinstance(messages[0]["settings"]["frequency"], str)
    snr_values = [message["rx_metadata"][0].get("snr") for message in messages]
    assert None in snr_values and 0 not in snr_values


def test_chirpstack_json_and_protobuf_are_the_same_official_message():
    json_webhook, protobuf_webhook = (
        create_driver(f'network_server={{dialect="chirpstack", webhook_format="{name}"}}').advance_to_uplink()
        for name in ("json", "protobuf")
    )
    assert json_webhook.query == protobuf_webhook.query == "event=up"
    assert json.loads(json_webhook.body)["fCnt"] == 0
    assert Parse(json_webhook.body, integration.UplinkEvent()) == integration.UplinkEvent.FromString(
        protobuf_webhook.body
    )


@all_formats
def test_foreign_traffic_reaches_the_backend(server):
    driver = create_driver(
        server,
        "network_server.unknown_event_probability=0.5",
        "collar.empty_uplink_probability=0.2",
        "collar.other_port_probability=0.2",
        "fleet.unregistered_devices_per_ranch=2",
    )
    driver.run_rollout()
    uplinks = driver.select_events(Uplink)
    assert driver.cell.is_converged()
    assert {uplink.port for uplink in uplinks} == {0, 10, 202}
    assert len({uplink.dev_eui for uplink in uplinks}) == 12
    assert (
        driver.events.count(None)
        == sum(webhook.event_type == "unknown" for webhook in driver.select_outputs(Webhook))
        > 0
    )


@pytest.mark.parametrize(("deduplicate", "reception_counts"), [("true", [3]), ("false", [1, 1, 1])])
def test_deduplication_merges_the_copies_of_an_uplink(deduplicate, reception_counts):
    driver = create_driver("fleet.gateway_count=3", f"network_server.deduplicate={deduplicate}")
    driver.advance_to_uplink()
    assert [len(uplink.receptions) for uplink in driver.events] == reception_counts
    assert len({(uplink.received_at, uplink.frame_counter, uplink.payload) for uplink in driver.events}) == 1


@pytest.mark.parametrize(("delays_s", "expected_offsets_s"), [([1, 5, 3600], [1, 6, 3606]), ([], [])])
def test_failed_webhook_is_retried_unchanged(delays_s, expected_offsets_s):
    driver = create_driver(*RARE_UPLINKS, f"network_server.retry_delays_s={delays_s}")
    first = driver.advance_to_uplink()
    driver.cell.complete_webhook(first, succeeded=False)
    driver.advance_by(10_000, succeeded=False)
    assert [retry.time_s - first.time_s for retry in driver.outputs[1:]] == pytest.approx(expected_offsets_s)
    assert {webhook.body for webhook in driver.outputs} == {first.body}


def test_successful_webhook_is_duplicated_once():
    driver = create_driver(*RARE_UPLINKS, "network_server.duplicate_probability=1")
    driver.cell.complete_webhook(driver.advance_to_uplink(), succeeded=True)
    driver.advance_by(10_000)
    first, duplicate = driver.outputs
    assert duplicate.body == first.body
    assert 0 < duplicate.time_s - first.time_s <= 600


def test_reordering_delivers_frame_counters_out_of_order():
    driver = create_driver(
        "fleet.collar_count=1", "collar.idle_interval_s=30", "network_server.reorder_probability=0.5"
    )
    driver.advance_by(1000)
    driver.cell.stop_collars()
    driver.advance_by(601)
    counters = [uplink.frame_counter for uplink in driver.events]
    assert counters != sorted(counters) == list(range(len(counters)))


def test_consecutive_failures_disable_the_webhook_for_an_interval():
    driver = create_driver(
        "network_server.retry_delays_s=[]",
        "network_server.disable_after_failures=3",
        "network_server.disabled_interval_s=1000",
    )
    driver.advance_by(1000, succeeded=False)
    assert len(driver.outputs) == 3
    driver.advance_by(1000)
    assert driver.outputs[3].time_s >= driver.outputs[2].time_s + 1000
    assert len(driver.outputs) > 20


def test_killed_server_loses_its_retries():
    driver = create_driver(*RARE_UPLINKS)
    driver.cell.complete_webhook(driver.advance_to_uplink(), succeeded=False)
    driver.cell.set_network_server_online(False)
    driver.cell.set_network_server_online(True)
    driver.advance_by(1000)
    assert len(driver.outputs) == 1


def test_confirmation_counts_only_when_its_webhook_succeeds():
    driver = create_driver("fleet.collar_count=1", "edits.activate_at_s=2001", "max_duration_s=2000")
    driver.run_rollout()
    driver.advance_by(1000, succeeded=False)
    assert driver.cell.get_result().edits[0].assignments[0].confirmed_at_s == inf
    webhook = driver.advance_to_uplink()
    driver.advance_by(0.5)
    driver.cell.complete_webhook(webhook, succeeded=True)
    assert driver.cell.get_result().edits[0].assignments[0].confirmed_at_s == webhook.time_s + 0.5
