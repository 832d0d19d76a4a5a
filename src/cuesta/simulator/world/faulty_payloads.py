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
    settings: CollarSettings, report_port: int, unconfirmed_version: int, random_generator: Random
) -> ApplicationPayload | None:
    """Return the payload that replaces the next report, or None if that report is genuine."""
    if draw_event(random_generator, settings.malformed_report_probability):
        return ApplicationPayload(report_port, _draw_malformed_report(report_port, random_generator))
    if draw_event(random_generator, settings.forged_report_probability):
        # A collar of protocol 3 is also impersonated in the older format, which has no tag of its own.
        if report_port == REPORT_PORT and draw_event(random_generator, 0.5):
            return ApplicationPayload(
                REPORT_PORT, _forge_protocol_3_report(unconfirmed_version, random_generator)
            )
        return ApplicationPayload(PORT, _forge_report(unconfirmed_version, random_generator))
    if draw_event(random_generator, settings.other_port_probability):
        return ApplicationPayload(OTHER_PORT, _forge_report(unconfirmed_version, random_generator))
    return None


def _draw_malformed_report(port: int, random_generator: Random) -> bytes:
    decode_payload = report_codec.decode_report if port == REPORT_PORT else decode_report
    while True:
        payload = random_generator.randbytes(random_generator.randint(1, MIN_PAYLOAD_LIMIT_BYTES))
        try:
            decode_payload(payload)
        except DecodeError:
            return payload


def _forge_protocol_3_report(version: int, random_generator: Random) -> bytes:
    """Return an acknowledgement of `version` or a report of an escape, under a random key."""
    report = Protocol3Report(
        format=random_generator.choice((Format.ACTIVE_RECEIPT, Format.ENFORCEMENT)),
        counter=random_generator.getrandbits(16),
        containment=Containment.ESCAPED,
        escape_count=random_generator.randrange(1, ESCAPE_COUNT_MODULUS, 2),
        active_version=version,
        active_receipt=Receipt(version, random_generator.randbytes(TAG_BYTES)),
    )
    return report_codec.seal_report(
        report, random_generator.randbytes(KEY_BYTES), random_generator.randbytes(8).hex()
    )


def _forge_report(version: int, random_generator: Random) -> bytes:
    """Return a well-formed acknowledgement of `version` with a random tag."""
    return encode_report(
        Report(ActiveSection(Receipt(version, random_generator.randbytes(TAG_BYTES)), Containment.CONTAINED))
    )
