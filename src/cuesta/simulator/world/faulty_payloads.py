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
from cuesta.protocol.tags import TAG_BYTES
from cuesta.simulator.scenario import CollarSettings
from cuesta.simulator.world.mac import ApplicationPayload
from cuesta.simulator.world.randomness import draw_event

OTHER_PORT = 202  # This is the port of LoRaWAN clock synchronization.


def draw_faulty_payload(
    settings: CollarSettings, unconfirmed_version: int, stream: Random
) -> ApplicationPayload | None:
    """Return the payload that replaces the next report, or None if that report is genuine."""
    if draw_event(stream, settings.malformed_report_probability):
        return ApplicationPayload(PORT, _draw_malformed_report(stream))
    if draw_event(stream, settings.forged_report_probability):
        return ApplicationPayload(PORT, _forge_report(unconfirmed_version, stream))
    if draw_event(stream, settings.other_port_probability):
        return ApplicationPayload(OTHER_PORT, _forge_report(unconfirmed_version, stream))
    return None


def _draw_malformed_report(stream: Random) -> bytes:
    while True:
        payload = stream.randbytes(stream.randint(1, MIN_PAYLOAD_LIMIT_BYTES))
        try:
            decode_report(payload)
        except DecodeError:
            return payload


def _forge_report(version: int, stream: Random) -> bytes:
    """Return a well-formed acknowledgement of `version` with a random tag."""
    return encode_report(
        Report(ActiveSection(Receipt(version, stream.randbytes(TAG_BYTES)), Containment.CONTAINED))
    )
