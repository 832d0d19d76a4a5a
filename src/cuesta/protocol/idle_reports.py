"""Decodes the usual report of protocol 2 in half the time of `decode_report`, which defines the result."""

from cuesta.protocol.bits import SMALL_VERSION_BITS
from cuesta.protocol.capabilities import CAPABILITY_BITS
from cuesta.protocol.fence import HALF_TURN, MAX_LATITUDE
from cuesta.protocol.report import (
    BATTERY_BITS,
    MAX_OFFSET_UNITS,
    NO_RECEIPT,
    NO_TRANSFER,
    ActiveSection,
    Containment,
    HandoverState,
    Receipt,
    Report,
    TelemetrySection,
    decode_status,
)

_SHORT, _TAGGED, _FULL = range(3)
_HEAD_BITS = 12 + SMALL_VERSION_BITS
_VERSION_MASK = 2**SMALL_VERSION_BITS - 1
_CAPABILITY_MASK = 2**CAPABILITY_BITS - 1
# The key is the first 12 bits: no sections, the status, the kind, the containment and no large version.
_FORMS = {
    (status_fields << 4 | kind << 2 | containment) << 1: (status_fields, kind, containment)
    for status_fields in (has_valid_time << 2 | state for has_valid_time in (0, 1) for state in HandoverState)
    for kind in (_SHORT, _TAGGED, _FULL)
    for containment in Containment
}


def decode_idle_report(payload: bytes) -> Report | None:
    """Return None unless the report is valid, has a position, and has no group, transfer or stored move."""
    bits = int.from_bytes(payload)
    remaining = 8 * len(payload) - _HEAD_BITS
    try:
        head = bits >> remaining
        if (form := _FORMS.get(head >> SMALL_VERSION_BITS)) is None:
            return None
        status_fields, kind, containment = form
        if not (version := head & _VERSION_MASK):
            receipt = NO_RECEIPT
        elif kind:
            remaining -= 32
            receipt = Receipt(version, (bits >> remaining & 0xFFFF_FFFF).to_bytes(4))
        else:
            receipt = Receipt(version, b"")
        # The transfer state and the flag of a stored move precede the flags of a position and of an offset.
        flags = bits >> remaining - 5 & 0x1F
        position = offset = battery_percent = capability_field = None
        if flags == 1:
            remaining -= 5 + 24
            field = bits >> remaining
            offset = (field >> 12 & 0xFFF) - MAX_OFFSET_UNITS, (field & 0xFFF) - MAX_OFFSET_UNITS
        elif flags >> 1 == 1:
            remaining -= 4 + 51
            field = bits >> remaining
            position = (field >> 25 & 0x3FF_FFFF) - HALF_TURN, (field & 0x1FF_FFFF) - MAX_LATITUDE
            if position[0] >= HALF_TURN or position[1] > MAX_LATITUDE:
                return None
        else:
            return None
        if kind == _FULL:
            remaining -= BATTERY_BITS + CAPABILITY_BITS
            field = bits >> remaining
            battery_percent, capability_field = field >> CAPABILITY_BITS & 0x7F, field & _CAPABILITY_MASK
            if battery_percent > 100:
                return None
        status = decode_status(status_fields, None, capability_field)
    except ValueError:  # A negative shift means that the payload is truncated.
        return None
    if remaining >= 8 or bits & (1 << remaining) - 1:
        return None
    telemetry = TelemetrySection(position, battery_percent, offset)
    return Report(ActiveSection(receipt, containment), NO_TRANSFER, NO_RECEIPT, telemetry, status)
