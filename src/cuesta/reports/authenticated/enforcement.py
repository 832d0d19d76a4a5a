"""Follows a collar's escape count, and selects the reports that its log needs."""

from msgspec import structs

from cuesta.domain.timestamps import MAX_WEBHOOK_DELAY_S, MAX_WEBHOOK_LATENCY_S, is_delayed_walk
from cuesta.lorawan.events import Uplink
from cuesta.protocol.fence import Point
from cuesta.protocol.records import Arrival, ContainmentReport
from cuesta.protocol.report import ActiveSection, Containment, Receipt
from cuesta.protocol.v3.report import ESCAPE_COUNT_MODULUS
from cuesta.reports.authenticated.order import CounterOrder
from cuesta.reports.reading import build_containment_report
from cuesta.reports.tracking import ObservedCollar


def build_entry(
    uplink: Uplink, active: ActiveSection, position: Point | None, number: int, escape_count: int, now: float
) -> ContainmentReport:
    """Return the log's entry for a report. An odd count shows an escape even without a valid fix."""
    return structs.replace(
        build_containment_report(uplink, active, position, Arrival.HIGHEST, now),
        digest=_compute_digest(number),
        containment=Containment.ESCAPED if escape_count % 2 else active.containment,
        report_number=number,
        escape_count=escape_count,
    )


def advance_enforcement(
    order: CounterOrder, number: int, active: ActiveSection, escape_count: int, timestamp: float, now: float
) -> None:
    """Make a report the latest that shows the escape count. Its time is its `timestamp` if that can be."""
    earliest_time = max(order.enforced_at, now - MAX_WEBHOOK_DELAY_S)
    is_plausible = earliest_time <= timestamp <= now + MAX_WEBHOOK_LATENCY_S
    order.enforced_at = min(timestamp, now) if is_plausible else now
    order.clock_offset_s = order.enforced_at - timestamp
    order.enforcement_number, order.escape_count = number, escape_count
    order.containment, order.active_version = active.containment, active.receipt.version


def log_latest_entry(
    collar: ObservedCollar, previous: CounterOrder, order: CounterOrder, entry: ContainmentReport
) -> None:
    """`previous` and `order` are from before and after `advance_enforcement` for `entry`."""
    entry = _set_time(entry, order.enforced_at)
    known_count = entry.escape_count if previous.escape_count is None else previous.escape_count
    change_count = (entry.escape_count - known_count) % ESCAPE_COUNT_MODULUS
    for change_lag in range(1 + entry.escape_count % 2, change_count, 2)[::-1]:
        unreported_escape = structs.replace(
            entry,
            digest=_compute_digest(order.enforcement_number, change_lag),
            containment=Containment.ESCAPED,
            version=previous.active_version or entry.version,
            position=None,
            change_lag=change_lag,
            previous_report_number=previous.enforcement_number,
            previous_reported_at=previous.enforced_at,
        )
        collar.observation.add_unsaved_report(unreported_escape)
    may_end_escape = collar.record.is_escaped or collar.observation.unsaved_reports
    if change_count or entry.is_escaped or may_end_escape or is_delayed_walk(entry):
        collar.observation.add_unsaved_report(entry)
        order.logged_number = order.enforcement_number


def log_earlier_entry(collar: ObservedCollar, order: CounterOrder, entry: ContainmentReport) -> None:
    """Log a delayed or repeated report if it shows an escape, or can be the first return from one."""
    time = entry.timestamp + order.clock_offset_s
    entry = _set_time(entry, min(time, order.enforced_at))
    is_escaping = entry.is_escaped or collar.record.is_escaped
    if is_escaping or (entry.report_number or 0) < order.logged_number or is_delayed_walk(entry):
        collar.observation.add_unsaved_report(entry)
    if is_escaping and entry.escape_count != order.escape_count:
        log_known_state(collar, order, entry.arrived_at)  # A restore can have lost the return.


def log_known_state(collar: ObservedCollar, order: CounterOrder, now: float) -> None:
    """Log the latest report that showed the escape count. The log ignores it if it has that already."""
    if order.escape_count is None or order.containment is None:
        return
    uplink = Uplink(collar.record.dev_eui, "", order.enforced_at, order.frame_counter, 0, b"", 0, 0, 0, [])
    active = ActiveSection(Receipt(order.active_version or 0), order.containment)
    entry = build_entry(uplink, active, None, order.enforcement_number, order.escape_count, now)
    collar.observation.add_unsaved_report(structs.replace(entry, is_time_estimated=True))
    order.logged_number = order.enforcement_number


def _set_time(entry: ContainmentReport, time: float) -> ContainmentReport:
    is_estimated = abs(time - entry.timestamp) > MAX_WEBHOOK_LATENCY_S
    return structs.replace(entry, reported_at=time, is_time_estimated=is_estimated)


def _compute_digest(report_number: int, change_lag: int = 0) -> int:
    """The digests of protocol 1 and 2 are not negative."""
    return -1 - (report_number * ESCAPE_COUNT_MODULUS + change_lag)
