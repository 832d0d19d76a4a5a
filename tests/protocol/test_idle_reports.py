"""The short decoders of protocol 2 must agree with `decode_report`, also on damaged payloads."""

import itertools
from random import Random

from cuesta.protocol.bits import DecodeError
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.fence import HALF_TURN, MAX_LATITUDE
from cuesta.protocol.idle_reports import decode_idle_report
from cuesta.protocol.report import (
    NO_RECEIPT,
    NO_TRANSFER,
    ActiveSection,
    Containment,
    HandoverState,
    Receipt,
    Report,
    StatusSection,
    TelemetrySection,
    decode_report,
    encode_report,
    peek_short_report,
)
from cuesta.reports.reading import list_receipts

FIXES = [
    ((-450_000, 4_020_000), None),
    ((HALF_TURN - 1, MAX_LATITUDE), None),
    ((-HALF_TURN, -MAX_LATITUDE), None),
    (None, (-2048, 2047)),
    (None, (3, -7)),
]


def list_idle_payloads(group_label=0):
    payloads = []
    for containment, handover, version, kind, (position, offset) in itertools.product(
        Containment, HandoverState, (0, 1, 8191), ("short", "tagged", "full"), FIXES
    ):
        is_full = kind == "full"
        report = Report(
            ActiveSection(Receipt(version, b"" if kind == "short" else b"\x00abc"), containment),
            NO_TRANSFER,
            NO_RECEIPT,
            TelemetrySection(position, 100 if is_full else None, offset),
            StatusSection(bool(version), handover, REFERENCE_CAPABILITIES if is_full else None, group_label),
        )
        payloads.append(encode_report(report))
    return payloads


def iterate_damaged_payloads(payloads):
    for payload in payloads:
        yield from (payload[:length] for length in range(len(payload)))
        yield payload + b"\x00"
        for bit in range(8 * len(payload)):
            yield (int.from_bytes(payload) ^ 1 << bit).to_bytes(len(payload))
    random_generator = Random(1)
    yield from (b"\x08" + random_generator.randbytes(length % 20) for length in range(20_000))


def decode_valid_report(payload):
    try:
        return decode_report(payload)
    except DecodeError:
        return None


def test_every_idle_report_takes_the_short_decoder():
    for payload in list_idle_payloads():
        assert decode_idle_report(payload) == decode_report(payload)


def test_the_short_decoder_declines_a_damaged_payload_or_agrees():
    for payload in iterate_damaged_payloads(list_idle_payloads()):
        assert decode_idle_report(payload) in (None, decode_valid_report(payload)), payload


def test_peeking_hides_no_receipt_and_no_escape():
    peeked_full_count = 0
    for payload in iterate_damaged_payloads(list_idle_payloads() + list_idle_payloads(group_label=127)):
        if (states := peek_short_report(payload)) and (report := decode_valid_report(payload)):
            assert states == (report.active.containment, report.progress.state)
            assert not list_receipts(report)
            peeked_full_count += report.status.capabilities is not None
    assert peeked_full_count
