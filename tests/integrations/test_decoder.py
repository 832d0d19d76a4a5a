"""The JavaScript decoder agrees with the protocol's vectors and with the reference decoder."""

import random

import dukpy
import pytest
from msgspec import structs

from cuesta.conformance.message_cases import check_credit
from cuesta.conformance.random_case import check_random_traffic
from cuesta.conformance.report_cases import check_small_reports, check_wide_briefs
from cuesta.conformance.script import Script
from cuesta.integrations.application import read_decoder_script
from cuesta.protocol.bits import DecodeError
from cuesta.protocol.capabilities import PROTOCOL_3_CAPABILITIES, REFERENCE_CAPABILITIES, Capabilities
from cuesta.protocol.fragment import PORT
from cuesta.protocol.report import decode_report
from cuesta.protocol.v3 import report_codec
from cuesta.protocol.v3.report import REPORT_PORT, Format
from tests.support.vectors import VECTORS_BY_PROTOCOL

STEPS = [step for vectors in VECTORS_BY_PROTOCOL.values() for step in vectors["steps"]]


@pytest.fixture(scope="module")
def decode_uplink():
    interpreter = dukpy.JSInterpreter()
    interpreter.evaljs(read_decoder_script())
    return lambda payload, port=PORT: interpreter.evaljs(
        "decodeUplink(dukpy.input)", input={"bytes": list(payload), "fPort": port}
    )


def convert_to_degrees(point):
    return point and {"longitude": point[0] / 100_000, "latitude": point[1] / 100_000}


@pytest.mark.parametrize("step", STEPS, ids=lambda step: step["description"])
def test_protocol_vector(decode_uplink, step):
    expected = dict(step["expected_report"])
    if telemetry := expected.get("telemetry"):
        expected["telemetry"] = telemetry | {"position": convert_to_degrees(telemetry["position"])}
    assert decode_uplink(bytes.fromhex(step["expected_uplink"])) == {"data": expected}


@pytest.mark.parametrize("capabilities", [None, REFERENCE_CAPABILITIES])
def test_genuine_and_corrupted_reports_give_the_result_of_the_reference_decoder(decode_uplink, capabilities):
    stream = random.Random(1)
    check_random_traffic(script := Script(capabilities, stream))
    for payload in (
        bytearray.fromhex(reply) for line, reply in script.exchanges if line.startswith("report")
    ):
        if stream.random() < 0.7:
            payload[stream.randrange(len(payload))] = stream.randrange(256)
        result = decode_uplink(payload)
        try:
            report = decode_report(bytes(payload))
        except DecodeError as error:
            assert result == {"errors": [str(error)]}
            continue
        if report.active:
            assert result["data"]["active"]["version"] == report.active.receipt.version
            assert result["data"]["active"]["tag"] == report.active.receipt.tag.hex()
        if report.telemetry:
            assert result["data"]["telemetry"]["position"] == convert_to_degrees(report.telemetry.position)
            offset = result["data"]["telemetry"].get("offset", {})
            assert list(offset.values()) == [value / 100_000 for value in report.telemetry.offset or ()]
        if report.status:
            capabilities = result["data"]["status"].get("capabilities")
            assert (capabilities and Capabilities(**capabilities)) == report.status.capabilities
            assert result["data"]["status"].get("group_label", 0) == report.status.group_label
            assert result["data"]["status"]["handover"] == report.status.handover.name.lower()
            assert result["data"].get("earlier_stored", []) == [
                {"version": receipt.version, "tag": receipt.tag.hex()} for receipt in report.earlier_stored
            ]


def test_protocol_3_reports_give_the_result_of_the_reference_decoder(decode_uplink):
    generator, formats = random.Random(1), set()
    script = Script(PROTOCOL_3_CAPABILITIES, generator)
    for case in (check_small_reports, check_wide_briefs, check_credit, check_random_traffic):
        case(script)
    for payload in (
        bytearray.fromhex(reply) for line, reply in script.exchanges if line.startswith("report")
    ):
        if generator.random() < 0.5:
            payload[generator.randrange(len(payload))] = generator.randrange(256)
        result = decode_uplink(payload, REPORT_PORT)
        try:
            report = report_codec.decode_report(bytes(payload))
        except DecodeError as error:
            assert result == {"errors": [str(error)]}
            continue
        formats.add(report.format)
        data = result["data"]
        assert data["kind"] == report.format.name.lower()
        for name in (
            "counter",
            "status_digest",
            "escape_count",
            "battery_percent",
            "command_counter",
            "public_key_id",
        ):
            assert data.get(name) == getattr(report, name)
        for name in ("stimuli", "group_progress"):
            assert data.get(name) == ((value := getattr(report, name)) and structs.asdict(value))
        assert data.get("firmware_version") == (report.firmware_version and str(report.firmware_version))
        assert data.get("area") == convert_to_degrees(report.area)
        if report.condition:
            expected_status = structs.asdict(report.condition)
            assert data["status"] == expected_status | {"handover": report.condition.handover.name.lower()}
        if report.format is Format.WHOLE:
            assert data["containment"] == report.containment.name.lower()
            assert data["active"]["version"] == report.active_version
            assert data["stored"]["version"] == report.stored_version
            assert data["telemetry"]["position"] == convert_to_degrees(report.position)
    assert formats == set(Format)


def test_other_port_and_empty_payload_are_errors(decode_uplink):
    payload = bytes.fromhex(STEPS[0]["expected_uplink"])
    assert decode_uplink(payload, 2) == {"errors": ["fPort 2 is neither 10 nor 11"]}
    assert decode_uplink(b"") == {"errors": ["payload is truncated"]}
