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
    return structs.replace(
        build_containment_report(uplink, active, position, Arrival.HIGHEST, now),
        digest=-1 - number * ESCAPE_COUNT_MODULUS,  # Those of protocol 1 and 2 are not negative.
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
    if escape_count != order.escape_count:
        order.escape_bound = None
    order.enforcement_number, order.escape_count = number, escape_count
    order.containment, order.active_version = active.containment, active.receipt.version


def log_latest_entry(
    collar: ObservedCollar, previous: CounterOrder, order: CounterOrder, entry: ContainmentReport
) -> None:
    """`previous` and `order` are from before and after `advance_enforcement` for `entry`."""
    entry = _set_time(entry, order.enforced_at)
    known_count = entry.escape_count if previous.escape_count is None else previous.escape_count
    change_count = (entry.escape_count - known_count) % ESCAPE_COUNT_MODULUS
    bound = previous.enforcement_number, previous.enforced_at
    for change_lag in reversed(range(1 + entry.escape_count % 2, change_count, 2)):
        _log_unreported_escape(
            collar,
            structs.replace(entry, version=previous.active_version or entry.version),
            change_lag,
            bound,
        )
    if change_count and entry.escape_count % 2:
        order.escape_bound = bound
    elif entry.is_escaped:
        order.escape_bound = order.escape_bound or (order.enforcement_number, order.enforced_at)
    is_escaping = order.escape_bound or collar.record.is_escaped or collar.observation.unsaved_reports
    if change_count or is_escaping or is_delayed_walk(entry):
        _log_current_entry(collar, order, entry)


def _log_current_entry(collar: ObservedCollar, order: CounterOrder, entry: ContainmentReport) -> None:
    """Without a valid fix, or with a new fence, only the count shows even the escape in progress."""
    if order.escape_bound and not entry.is_escaped:
        _log_unreported_escape(collar, entry, 0, order.escape_bound)
    else:
        collar.observation.add_unsaved_report(entry)
    order.logged_number = order.enforcement_number


def _log_unreported_escape(
    collar: ObservedCollar, entry: ContainmentReport, change_lag: int, bound: tuple[int, float]
) -> None:
    """`bound` is the number and the time of the last report that is known to precede the escape."""
    placeholder = structs.replace(
        entry,
        digest=entry.digest - change_lag,
        containment=Containment.ESCAPED,
        position=None,
        is_unreported=True,
        change_lag=change_lag,
        previous_report_number=bound[0],
        previous_reported_at=bound[1],
    )
    collar.observation.add_unsaved_report(placeholder)


def log_earlier_entry(collar: ObservedCollar, order: CounterOrder, entry: ContainmentReport) -> None:
    """Log a delayed or repeated report if it shows an escape, or can be the first return from one."""
    time = entry.timestamp + order.clock_offset_s
    entry = _set_time(entry, min(time, order.enforced_at))
    is_escaping = entry.is_escaped or collar.record.is_escaped
    may_be_return = entry.escape_count % 2 == 0 and (
        is_escaping or (entry.report_number or 0) < order.logged_number
    )
    is_new_walk = is_delayed_walk(entry) and entry.report_number != order.enforcement_number
    if entry.is_escaped or may_be_return or is_new_walk:
        collar.observation.add_unsaved_report(entry)
    if order.escape_bound or (is_escaping and entry.escape_count != order.escape_count):
        log_known_state(collar, order, entry.arrived_at)  # A restore can have lost it.


def log_known_state(collar: ObservedCollar, order: CounterOrder, now: float) -> None:
    """Log the latest report that showed the escape count. The log ignores it if it has that already."""
    if order.escape_count is None or order.containment is None:
        return
    uplink = Uplink(collar.record.dev_eui, "", order.enforced_at, order.frame_counter, 0, b"", 0, 0, 0, [])
    active = ActiveSection(Receipt(order.active_version or 0), order.containment)
    entry = build_entry(uplink, active, None, order.enforcement_number, order.escape_count, now)
    _log_current_entry(collar, order, structs.replace(entry, is_time_estimated=True))


def _set_time(entry: ContainmentReport, time: float) -> ContainmentReport:
    is_estimated = abs(time - entry.timestamp) > MAX_WEBHOOK_LATENCY_S
    return structs.replace(entry, reported_at=time, is_time_estimated=is_estimated)
