"""Both parsers, on bodies that the real servers sent and on variations of them."""

import contextlib
import copy
import json
from pathlib import Path

import pytest
from chirpstack_api import integration
from google.protobuf.json_format import ParseDict
from hypothesis import given, settings
from hypothesis import strategies as st

from cuesta.domain.network_ids import DEFAULT_NETWORK_ID, split_qualified_id
from cuesta.integrations.chirpstack.webhook import parse_webhook as parse_chirpstack_body
from cuesta.integrations.dialect import Dialect, load_adapter
from cuesta.integrations.errors import WebhookError
from cuesta.integrations.tts.webhook import parse_webhook as parse_tts_body
from cuesta.lorawan.events import DownlinkFailed, DownlinkSent, FailureKind, Join, PathRank, Reception, Uplink
from cuesta.protocol.v3.report import REPORT_PORT

CAPTURED = json.loads(Path(__file__).with_name("captured_webhooks.json").read_text())
TTS, CHIRPSTACK = CAPTURED["tts"], CAPTURED["chirpstack"]
TTS_EUI, CHIRPSTACK_EUI = "02C0000100000000", "02C0004F00000000"
JSON, PROTOBUF = b"application/json", b"application/octet-stream"
MESSAGE_TYPES = {
    "up": integration.UplinkEvent,
    "txack": integration.TxAckEvent,
    "log": integration.LogEvent,
    "join": integration.JoinEvent,
}


def change_field(message, path, value):
    """Return a copy of `message` in which the dotted `path` is `value`, or is absent if that is None."""
    parent = changed = copy.deepcopy(message)
    *keys, last_key = (int(key) if key.isdigit() else key for key in path.split("."))
    for key in keys:
        parent = parent[key]
    if value is None:
        del parent[last_key]
    else:
        parent[last_key] = value
    return changed


def parse_tts(message):
    return parse_tts_body(json.dumps(message).encode(), JSON, b"")


def encode_chirpstack(event_type, message, content_type):
    if content_type == JSON:
        return json.dumps(message).encode()
    return ParseDict(message, MESSAGE_TYPES[event_type]()).SerializeToString()


@pytest.fixture(params=[JSON, PROTOBUF])
def parse_chirpstack(request):
    def parse_message(event_type, message):
        body = encode_chirpstack(event_type, message, request.param)
        return parse_chirpstack_body(body, request.param, f"event={event_type}".encode())

    return parse_message


def test_tts_uplink_has_network_server_time_and_defaults_omitted_snr():
    reception = Reception("cuesta-sim-f0a771d5-026805ca06ad71ce", -100, 0)
    address = "cuesta-sim-f0a771d5/eui-02c0000100000000"
    assert parse_tts(TTS["uplink_message"]) == Uplink(
        TTS_EUI,
        address,
        1799377026.939837,
        3,
        10,
        b"report",
        867_500_000,
        9,
        125_000,
        [reception],
        TTS["uplink_message"]["end_device_ids"]["dev_addr"],
    )


def test_tts_report_of_protocol_3_has_the_servers_estimate_of_the_gateway_time():
    message = change_field(TTS["uplink_message"], "uplink_message.f_port", REPORT_PORT)
    (metadata,) = message["uplink_message"]["rx_metadata"]
    metadata["received_at"] = "2027-01-08T02:57:06.892162742Z"  # The token has 06.932 s.
    (reception,) = parse_tts(message).receptions
    assert reception.context == metadata["timestamp"].to_bytes(4)
    assert (reception.round_trip_s, reception.gateway_time) == pytest.approx((0.08, 1799377026.972), abs=1e-3)


@pytest.mark.parametrize("token", ["", "not base64", "/////w==", 7])
def test_tts_token_of_an_unknown_form_gives_no_timing(token):
    message = change_field(TTS["uplink_message"], "uplink_message.f_port", REPORT_PORT)
    message["uplink_message"]["rx_metadata"][0]["uplink_token"] = token
    (reception,) = parse_tts(message).receptions
    assert (reception.context, reception.gateway_time) == (b"", 0)


def test_tts_uplink_without_counter_port_or_payload():
    uplink = parse_tts(TTS["empty_uplink"])
    assert (uplink.frame_counter, uplink.port, uplink.payload) == (0, 0, b"")


def test_tts_downlink_and_join_events():
    assert parse_tts(TTS["downlink_sent"]) == DownlinkSent(TTS_EUI, 1799377031.139613, port=10)
    assert parse_tts(TTS["downlink_failed"]) == DownlinkFailed(
        TTS_EUI, 1799377034.413749, "transmission", FailureKind.GATEWAY
    )
    assert parse_tts(TTS["join_accept"]) == Join(TTS_EUI)


def test_tts_ignores_unknown_message_types_and_devices_without_an_eui():
    assert parse_tts(change_field(TTS["join_accept"], "join_accept", None) | {"service_data": {}}) is None
    assert parse_tts(change_field(TTS["uplink_message"], "end_device_ids.dev_eui", None)) is None


@pytest.mark.parametrize("path", ["application_ids.application_id", "device_id"])
def test_tts_identifiers_cannot_select_the_queue_of_another_network(path):
    uplink = parse_tts(change_field(TTS["uplink_message"], f"end_device_ids.{path}", "north:herd"))
    assert split_qualified_id(uplink.queue_address)[0] == DEFAULT_NETWORK_ID


def test_tts_fsk_uplink_keeps_its_payload():
    uplink = parse_tts(
        change_field(TTS["uplink_message"], "uplink_message.settings.data_rate", {"fsk": {"bit_rate": 50000}})
    )
    assert (uplink.payload, uplink.spreading_factor) == (b"report", 12)


@pytest.mark.parametrize(
    ("path", "value"),
    [
        ("end_device_ids", None),
        ("end_device_ids.dev_eui", TTS_EUI + "\n"),
        ("uplink_message.f_cnt", -1),
        ("uplink_message.frm_payload", "not base64"),
        ("uplink_message.received_at", "2027-01-08T02:57:06"),
        ("uplink_message.rx_metadata.0.snr", "nan"),
        ("uplink_message.rx_metadata.0.gateway_ids.gateway_id", "north\0"),
        ("uplink_message.settings.data_rate.lora.bandwidth", 0),
    ],
)
def test_tts_error_names_the_invalid_field(path, value):
    with pytest.raises(WebhookError, match=path.rpartition(".")[2]):
        parse_tts(change_field(TTS["uplink_message"], path, value))


def test_chirpstack_uplink_ignores_the_gateway_clock(parse_chirpstack):
    message = change_field(CHIRPSTACK["up"], "time", "2040-01-01T00:00:00Z")
    eui = CHIRPSTACK_EUI
    receptions = [Reception("0280aaf01ba616c2", -100, 0)]
    assert parse_chirpstack("up", message) == Uplink(
        eui,
        eui.lower(),
        1799377508.787492,
        1,
        10,
        b"report",
        867_500_000,
        9,
        125_000,
        receptions,
        message["devAddr"],
    )


def test_chirpstack_roaming_uplink_has_the_event_time(parse_chirpstack):
    message = CHIRPSTACK["up"] | {"time": "2027-01-08T00:00:00Z", "rxInfo": [{"rssi": -100}]}
    uplink = parse_chirpstack("up", message)
    assert (uplink.received_at, uplink.payload) == (1799366400, b"report")
    assert [reception.gateway_id for reception in uplink.receptions] == ["roaming"]


def test_events_of_another_service_are_recognised(parse_chirpstack):
    foreign_id = "7b0c1f52-3a44-4c1e-9d10-000000000001"
    for event in [
        parse_tts(change_field(TTS["downlink_sent"], "downlink_sent.f_port", 99)),
        parse_tts(change_field(TTS["downlink_failed"], "downlink_failed.downlink", {"f_port": 99})),
        parse_chirpstack("txack", CHIRPSTACK["txack"] | {"queueItemId": foreign_id}),
        parse_chirpstack("log", CHIRPSTACK["log"] | {"context": {"queue_item_id": foreign_id}}),
    ]:
        assert not event.is_own(10)
    assert parse_tts(TTS["downlink_sent"]).is_own(10)


def test_chirpstack_uplink_without_payload_or_lora_modulation(parse_chirpstack):
    uplink = parse_chirpstack(
        "up", change_field(CHIRPSTACK["empty_up"], "txInfo.modulation", {"fsk": {"datarate": 50000}})
    )
    assert (uplink.frame_counter, uplink.port, uplink.payload, uplink.spreading_factor) == (0, 0, b"", 12)


def test_chirpstack_downlink_and_join_events(parse_chirpstack):
    sent = DownlinkSent(CHIRPSTACK_EUI, 1799377509.185383, "0280aaf01ba616c2", 867_500_000, 9, 125_000, 0)
    assert parse_chirpstack("txack", CHIRPSTACK["txack"]) == sent
    assert parse_chirpstack("join", CHIRPSTACK["join"]) == Join(CHIRPSTACK_EUI)


@pytest.mark.parametrize("code", ["DOWNLINK_GATEWAY", "DOWNLINK_PAYLOAD_SIZE"])
def test_chirpstack_downlink_failures(parse_chirpstack, code):
    failure = parse_chirpstack("log", change_field(CHIRPSTACK["log"], "code", code))
    assert (failure.dev_eui, failure.reason) == (CHIRPSTACK_EUI, code)


@pytest.mark.parametrize("code", ["UPLINK_F_CNT_RESET", None])
def test_chirpstack_ignores_other_log_codes(parse_chirpstack, code):
    assert parse_chirpstack("log", change_field(CHIRPSTACK["log"], "code", code)) is None


def test_chirpstack_event_parameter_selects_the_type():
    body = encode_chirpstack("up", CHIRPSTACK["up"], JSON)
    assert parse_chirpstack_body(body, JSON, b"last_event=join&event=up").payload == b"report"
    assert parse_chirpstack_body(body, JSON, b"event=upgrade") is None
    with pytest.raises(WebhookError, match="`event` is missing"):
        parse_chirpstack_body(body, JSON, b"")


@pytest.mark.parametrize("parse_body", [parse_tts_body, parse_chirpstack_body])
@pytest.mark.parametrize("body", [b"", b"[]", b"{}", b"\xff", b'{"a":' + b"[" * 100_000], ids=len)
def test_malformed_body_is_refused(parse_body, body):
    with pytest.raises(WebhookError):
        parse_body(body, JSON, b"event=up")


@pytest.mark.parametrize(
    ("parse_body", "content_type", "body"),
    [
        (parse_tts_body, JSON, json.dumps(TTS["uplink_message"]).encode()),
        (parse_chirpstack_body, JSON, encode_chirpstack("up", CHIRPSTACK["up"], JSON)),
        (parse_chirpstack_body, PROTOBUF, encode_chirpstack("up", CHIRPSTACK["up"], PROTOBUF)),
    ],
    ids=["tts", "chirpstack-json", "chirpstack-protobuf"],
)
@settings(derandomize=True, deadline=None, max_examples=300)
@given(offset=st.integers(0, 1000), value=st.integers(0, 255))
def test_corrupted_body_raises_no_other_error(parse_body, content_type, body, offset, value):
    corrupted = bytearray(body)
    corrupted[offset % len(body)] = value
    with contextlib.suppress(WebhookError):
        parse_body(bytes(corrupted), content_type, b"event=up")


@pytest.mark.parametrize(
    ("metadata", "expected"),
    [
        (
            {
                "packet_broker": {
                    "forwarder_net_id": "000013",
                    "forwarder_tenant_id": "ttn",
                    "forwarder_gateway_id": "a/b=",
                }
            },
            ("a_b_@ttn.000013", PathRank.FORWARDED),
        ),
        ({"relay": {"device_id": "barn"}}, ("barn@relay", PathRank.FORWARDED)),
        ({"downlink_path_constraint": "DOWNLINK_PATH_CONSTRAINT_NEVER"}, ("hill", PathRank.NEVER)),
    ],
)
def test_tts_reception_names_its_transmitter_and_rank(metadata, expected):
    message = next(item for item in TTS.values() if "uplink_message" in item)
    receptions = [{"gateway_ids": {"gateway_id": "hill"}, **metadata}]
    [reception] = parse_tts(change_field(message, "uplink_message.rx_metadata", receptions)).receptions
    assert (reception.gateway_id, reception.rank) == expected


@pytest.mark.parametrize(
    ("location", "expected"),
    [({"longitude": -4.5, "latitude": 40.2}, (-4.5, 40.2)), ({}, None), ({"latitude": 400}, None)],
)
def test_gateway_location_is_read_only_if_it_is_possible(parse_chirpstack, location, expected):
    uplink = parse_chirpstack("up", change_field(CHIRPSTACK["empty_up"], "rxInfo.0.location", location))
    assert uplink.receptions[0].location == expected


def test_tts_events_return_the_id_of_the_downlink():
    item = {"f_port": 10, "correlation_ids": ["as:downlink:01JA", "cuesta:downlink:x", "cuesta:downlink:17"]}
    assert parse_tts(TTS["downlink_sent"] | {"downlink_sent": item}).downlink_id == 17
    assert parse_tts(TTS["downlink_failed"] | {"downlink_failed": {"downlink": item}}).downlink_id == 17


def list_captured_requests():
    for message in TTS.values():
        yield Dialect.TTS, (json.dumps(message).encode(), JSON, b"")
    for name, message in CHIRPSTACK.items():
        event_type = name.removeprefix("empty_")
        for content_type in (JSON, PROTOBUF):
            body = encode_chirpstack(event_type, message, content_type)
            yield Dialect.CHIRPSTACK, (body, content_type, f"event={event_type}".encode())


def test_a_preview_has_the_parsed_fields_of_an_uplink_and_of_no_other_event():
    for dialect, (body, *arguments) in list_captured_requests():
        adapter = load_adapter(dialect)
        event = adapter.parse_webhook(body, *arguments)
        expected = (event.dev_eui, event.port, event.payload) if isinstance(event, Uplink) else None
        assert adapter.preview_uplink(body, *arguments) == expected
        assert adapter.preview_uplink(b"\xff" + body[:40], *arguments) is None
