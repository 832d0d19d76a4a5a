"""Selects the tracker for a collar's stored order."""

import msgspec

from cuesta.domain.clock_leads import ClockLead
from cuesta.lorawan.events import Uplink
from cuesta.protocol.records import CollarRecord, ContainmentReport
from cuesta.protocol.report import Report
from cuesta.protocol.retirement_records import Retirement
from cuesta.reports.legacy import retired
from cuesta.reports.legacy.tracker import LegacyTracker
from cuesta.reports.legacy.uplink_order import UplinkOrder

encode_order = msgspec.msgpack.Encoder().encode
_decode_order = msgspec.msgpack.Decoder(UplinkOrder).decode


def load_tracker(record: CollarRecord) -> LegacyTracker:
    if record.uplink_order and record.last_seen_at:
        return LegacyTracker(_decode_order(record.uplink_order))
    return LegacyTracker(UplinkOrder(record.last_seen_at))


def observe_retired_report(
    retirement: Retirement, uplink: Uplink, report: Report, now: float
) -> list[ContainmentReport]:
    """Return the entries that `report` adds to the log of a retired collar."""
    return retired.observe_report(load_tracker(retirement.record), retirement, uplink, report, now)


def correct_order_times(encoded_order: bytes, lead: ClockLead, now: float) -> bytes:
    """Return `encoded_order` without the future times that a clock with `lead` has given it."""
    order = _decode_order(encoded_order)
    order.correct_times(lead, now)
    return encode_order(order)
