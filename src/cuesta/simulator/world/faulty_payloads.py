"""Uplink payloads that are not genuine reports. A backend must change no status because of them."""

from random import Random

from cuesta.lorawan.regions import MIN_PAYLOAD_LIMIT_BYTES
from cuesta.protocol.bits import DecodeError
from cuesta.protocol.fragment import PORT
from cuesta.protocol.report import (
    ActiveSection,
    Containment,
    Receipt,
    Report,
    decode_report,
    encode_report,
)
from cuesta.protocol.tags import KEY_BYTES, TAG_BYTES
from cuesta.protocol.v3 import report_codec
from cuesta.protocol.v3.report import ESCAPE_COUNT_MODULUS, REPORT_PORT, Format, Protocol3Report
from cuesta.simulator.scenario import CollarSettings
from cuesta.simulator.world.mac import ApplicationPayload
from cuesta.simulator.world.randomness import draw_event

OTHER_PORT = 202  # The port of LoRaWAN clock synchronization.


def draw_faulty_payload(
    settings: CollarSettings, report_port: int, unconfirmed_version: int, stream: Random
) -> ApplicationPayload | None:
    """Return the payload that replaces the next report, or None if that report is genuine."""
    if draw_event(stream, settings.malformed_report_probability):
        return ApplicationPayload(report_port, _draw_malformed_report(report_port, stream))
    if draw_event(stream, settings.forged_report_probability):
        # A collar of protocol 3 is also impersonated in the older format, which has no tag of its own.
        if report_port == REPORT_PORT and draw_event(stream, 0.5):
            return ApplicationPayload(REPORT_PORT, _forge_protocol_3_report(unconfirmed_version, stream))
        return ApplicationPayload(PORT, _forge_report(unconfirmed_version, stream))
    if draw_event(stream, settings.other_port_probability):
        return ApplicationPayload(OTHER_PORT, _forge_report(unconfirmed_version, stream))
    return None


def _draw_malformed_report(port: int, stream: Random) -> bytes:
    decode_payload = report_codec.decode_report if port == REPORT_PORT else decode_report
    while True:
        payload = stream.randbytes(stream.randint(1, MIN_PAYLOAD_LIMIT_BYTES))
        try:
            decode_payload(payload)
        except DecodeError:
            return payload


def _forge_protocol_3_report(version: int, stream: Random) -> bytes:
    """Return an acknowledgement of `version` or a report of an escape, under a random key."""
    report = Protocol3Report(
        format=stream.choice((Format.ACTIVE_RECEIPT, Format.ENFORCEMENT)),
        counter=stream.getrandbits(16),
        containment=Containment.ESCAPED,
        escape_count=stream.randrange(1, ESCAPE_COUNT_MODULUS, 2),
        active_version=version,
        active_receipt=Receipt(version, stream.randbytes(TAG_BYTES)),
    )
    return report_codec.seal_report(report, stream.randbytes(KEY_BYTES), stream.randbytes(8).hex())


def _forge_report(version: int, stream: Random) -> bytes:
    """Return a well-formed acknowledgement of `version` with a random tag."""
    return encode_report(
        Report(ActiveSection(Receipt(version, stream.randbytes(TAG_BYTES)), Containment.CONTAINED))
    )
