"""Authenticates a brief report in a fifth of the time of `authenticate_report`, which defines the result."""

import hmac

from msgspec import Struct

from cuesta.protocol.encoding import encode_point
from cuesta.protocol.fence import Point
from cuesta.protocol.report import MAX_OFFSET_UNITS, Containment
from cuesta.protocol.tags import TAG_BYTES, compute_report_tag
from cuesta.protocol.v3.report import WIDE_BRIEF_BYTES, Format
from cuesta.protocol.v3.report_codec import complete_counter, complete_position

_BRIEF_BYTES = 11
_CONTAINED, _WIDE_BRIEF = int(Containment.CONTAINED), int(Format.WIDE_BRIEF)


class BriefReport(Struct, frozen=True, gc=False):
    counter: int
    status_digest: int
    containment: int
    position: Point | None
    offset: Point | None


def authenticate_brief_report(
    payload: bytes, key: bytes, dev_eui: str, known_counter: int, nearby_point: Point | None
) -> BriefReport | None:
    """Return None for another format, and for a wrong tag."""
    content = payload[:-TAG_BYTES]
    bits = int.from_bytes(content)
    position = offset = None
    if len(payload) == _BRIEF_BYTES and bits >> 55:
        head, containment = bits >> 24, _CONTAINED
        offset = (bits >> 12 & 0xFFF) - MAX_OFFSET_UNITS, (bits & 0xFFF) - MAX_OFFSET_UNITS
    elif len(payload) == WIDE_BRIEF_BYTES and bits >> 65 == _WIDE_BRIEF and nearby_point:
        head, containment = bits >> 34, bits >> 32 & 3
        position = complete_position(bits >> 16 & 0xFFFF, bits & 0xFFFF, nearby_point)
        content += encode_point(position)
    else:
        return None
    counter = complete_counter(head >> 15 & 0xFFFF, known_counter)
    if not hmac.compare_digest(compute_report_tag(key, dev_eui, counter, content), payload[-TAG_BYTES:]):
        return None
    return BriefReport(counter, head & 0x7FFF, containment, position, offset)
