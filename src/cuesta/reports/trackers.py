"""Selects a collar's tracker, and changes it when the firmware is upgraded or rolled back."""

from typing import NamedTuple

import msgspec
from msgspec import structs

from cuesta.domain.clock_leads import ClockLead
from cuesta.domain.collar_keys import Keyring
from cuesta.lorawan.events import Uplink
from cuesta.protocol.fragment import PORT
from cuesta.protocol.records import CollarRecord, ContainmentReport
from cuesta.protocol.report import Report
from cuesta.protocol.retirement_records import Retirement
from cuesta.protocol.stimulus_records import StimulusReading
from cuesta.protocol.v3.report import REPORT_PORT
from cuesta.reports.authenticated.order import CounterOrder
from cuesta.reports.authenticated.tracker import AuthenticatedTracker, is_overdue
from cuesta.reports.legacy.retired import observe_retired_report
from cuesta.reports.legacy.tracker import LegacyTracker
from cuesta.reports.legacy.uplink_order import UplinkOrder
from cuesta.reports.reading import read_report
from cuesta.reports.tracking import ObservedCollar, Reading, ReportTracker

encode_order = msgspec.msgpack.Encoder().encode
_decode_legacy_order = msgspec.msgpack.Decoder(UplinkOrder).decode
_decode_counter_order = msgspec.msgpack.Decoder(CounterOrder).decode
_COUNTER_ORDER_TAG = encode_order("counters")
_MAX_ARRAY_HEADER_BYTES = 3


def _decode_order(encoded_order: bytes) -> UplinkOrder | CounterOrder:
    if _COUNTER_ORDER_TAG in encoded_order[: _MAX_ARRAY_HEADER_BYTES + len(_COUNTER_ORDER_TAG)]:
        return _decode_counter_order(encoded_order)
    return _decode_legacy_order(encoded_order)


def load_tracker(record: CollarRecord) -> ReportTracker:
    order = _decode_order(record.uplink_order) if record.uplink_order else None
    if isinstance(order, CounterOrder):
        return AuthenticatedTracker(order)
    return LegacyTracker(order if order and record.last_seen_at else UplinkOrder(record.last_seen_at))


def read_uplink(collar: ObservedCollar, uplink: Uplink, now: float) -> Reading:
    tracker = collar.tracker
    if uplink.port == REPORT_PORT and isinstance(tracker, LegacyTracker):
        return _read_possible_upgrade(collar, tracker.order, uplink, now)
    is_rolled_back = isinstance(tracker, AuthenticatedTracker) and tracker.has_rollback_evidence
    if is_rolled_back and uplink.port == PORT and is_overdue(collar, now):
        collar.tracker = _create_legacy_tracker(collar)
    return collar.tracker.read_uplink(collar, uplink, now)


def get_authenticated_tracker(collar: ObservedCollar) -> AuthenticatedTracker | None:
    """Return the tracker of the collar's uplinks on `REPORT_PORT`, even if none was authentic yet."""
    tracker = collar.upgrade_tracker or collar.tracker
    return tracker if isinstance(tracker, AuthenticatedTracker) else None


def get_counter_order(collar: ObservedCollar) -> CounterOrder | None:
    """Return the collar's order if it is known to run protocol 3."""
    order = collar.tracker.order
    return order if isinstance(order, CounterOrder) else None


def _read_possible_upgrade(collar: ObservedCollar, order: UplinkOrder, uplink: Uplink, now: float) -> Reading:
    if (tracker := get_authenticated_tracker(collar)) is None:
        counters = _decode_counter_order(order.counter_order) if order.counter_order else CounterOrder()
        counters.session, counters.frame_counter = order.session, order.frame_counter
        collar.upgrade_tracker = tracker = AuthenticatedTracker(counters)
        tracker.update_record(collar)
    reading = tracker.read_uplink(collar, uplink, now)
    if source := reading.source:
        record = collar.record
        versions = record.last_version, record.stored_version, source.active_version, source.stored_version
        tracker.order.upgrade_version = max(filter(None, versions), default=0)
        collar.tracker, collar.upgrade_tracker = tracker, None
    else:
        reading.credible_report = None  # No fence is sent before a first contact.
    return reading


def _create_legacy_tracker(collar: ObservedCollar) -> LegacyTracker:
    """The counters are kept, so that no replay of an earlier report undoes the rollback."""
    counters = get_counter_order(collar)
    assert counters
    unknown_state = structs.replace(counters, public_key_id=None, command_counter=None)
    order = UplinkOrder(collar.contact_at)
    order.report_number, order.counter_order = counters.report_number, encode_order(unknown_state)
    return LegacyTracker(order)


class RetiredReading(NamedTuple):
    report: Report | None  # Its receipts count.
    entries: list[ContainmentReport]  # Added to the retired collar's log.
    stimuli: tuple[StimulusReading, ...] = ()


def read_retired_uplink(
    retirement: Retirement, keyring: Keyring, uplink: Uplink, now: float
) -> RetiredReading:
    # Another late report can start an escape, so every report is logged as it is during one.
    record = structs.replace(retirement.record, is_escaped=True)
    tracker = load_tracker(record)
    collar = ObservedCollar(record, retirement.retired_at, tracker, keyring, record.last_seen_at)
    collar.contact_at, collar.observation.position = record.last_seen_at, retirement.position
    tracker.update_record(collar)
    if uplink.port == REPORT_PORT:
        return _read_retired_report(collar, retirement, uplink, now)
    report = read_report(uplink)
    if report and isinstance(tracker, LegacyTracker):
        return RetiredReading(
            report, observe_retired_report(collar, tracker, retirement, uplink, report, now)
        )
    return RetiredReading(report, [])


def _read_retired_report(
    collar: ObservedCollar, retirement: Retirement, uplink: Uplink, now: float
) -> RetiredReading:
    """No counter shows whether a report precedes the retirement. After it, the collar is carried away."""
    order, timestamp = get_counter_order(collar), uplink.received_at
    # The age of the last contact's timestamp is a delay or a wrong clock.
    age_s = collar.contact_at - order.enforced_at + order.clock_offset_s if order else 0
    reading = read_uplink(collar, uplink, now)
    if reading.source:
        collar.tracker.observe_report(collar, uplink, reading, min(now, retirement.retired_at))
    earliest_time, latest_time = sorted((timestamp, timestamp + age_s))
    entries = list(collar.observation.unsaved_reports)
    if earliest_time > retirement.retired_at:
        entries = []
    elif latest_time > retirement.retired_at:
        entries = [structs.replace(entry, is_time_estimated=True) for entry in entries]
    return RetiredReading(reading.report, entries, reading.stimuli)


def correct_order_times(encoded_order: bytes, lead: ClockLead, now: float) -> bytes:
    """Return `encoded_order` without the future times that a clock with `lead` has given it."""
    order = _decode_order(encoded_order)
    order.correct_times(lead, now)
    return encode_order(order)
