"""Decides what a report may change in a collar's observation, and whether its log needs the report.

Uplink order selects only what is shown. The log gets every escaped report, and every other report that can
end an escape. `cuesta.domain.escapes` derives the escapes from it. docs/reference/time.md states the rules.
"""

import math
from zlib import crc32

from msgspec import structs

from cuesta.domain.report_order import (
    MAX_WEBHOOK_DELAY_S,
    MAX_WEBHOOK_LATENCY_S,
    MIN_RESTART_DURATION_S,
    is_delayed_walk,
)
from cuesta.lorawan.events import Uplink
from cuesta.protocol.fence import Point, add_points, subtract_points
from cuesta.protocol.records import MAX_FRAME_GAP, Arrival
from cuesta.protocol.report import ActiveSection, Containment, Receipt, Report
from cuesta.reconciler.collars.challenges import has_proven_liveness, may_precede_restore
from cuesta.reconciler.collars.reports import build_containment_report
from cuesta.reconciler.collars.state import CollarState

# Distances are in grid units, of at most 1.1 m each.
_MAX_FIX_DISTANCE = 450_000  # This is 4.5 degrees, which is beyond the range of any gateway.
_NULL_FIX_RADIUS = 1000  # A receiver without a solution can report 0,0, where there is no land.
_MAX_POSSIBLE_RETURN_COUNT = 8
_MIN_REPORT_INTERVAL_S = 25.0


def observe_latest_report(
    collar: CollarState, uplink: Uplink, report: Report, now: float, frame_gap: int
) -> None:
    """Apply the report of an uplink that `collar.order` has just accepted, with the result `frame_gap`."""
    observation, order, active = collar.observation, collar.order, report.active
    timestamp = uplink.received_at
    # The collar can have reset its counter since this uplink. If a crash lost that evidence, a replay of the
    # uplink would have the highest counter again, and could end an escape.
    may_precede_reset = frame_gap > 1 and order.precedes_latest(timestamp + MAX_WEBHOOK_LATENCY_S)
    order.reported_at = order.choose_next_time(timestamp, now)
    order.clock_offset_s = order.reported_at - timestamp
    if not observation.first_arrived_at:
        # Without any stored order, a later owner could not even see a reset.
        may_precede_reset |= bool(collar.record.confirmed_version) and not (
            collar.record.uplink_order or collar.record.order_lost_at
        )
        observation.first_arrived_at = now
        observation.first_frame_counter = uplink.frame_counter
        # Only an uplink that continues the stored order is above all that the previous owner has not saved.
        if not frame_gap and collar.record.uplink_order and collar.record.confirmed_version:
            order.max_unsaved_frame_counter = order.max_frame_counter + MAX_FRAME_GAP
    counter, counters = uplink.frame_counter, observation.consecutive_counters
    is_consecutive = frame_gap == 1 and counter == counters.stop
    observation.consecutive_counters = range(counters.start if is_consecutive else counter, counter + 1)
    if order.lost_frame_count and observation.live_since == math.inf and has_proven_liveness(collar):
        observation.live_since = order.reported_at
    earliest_time = timestamp if timestamp < now else now
    delay_s = now - earliest_time
    # The timestamps of a wrong clock all have the same delay. An old duplicate has its own.
    # A backlog looks the same for an hour, which must not hide a lost fence.
    if abs(delay_s - observation.delay_s) <= MAX_WEBHOOK_LATENCY_S and (
        delay_s > MAX_WEBHOOK_DELAY_S or (active and active.receipt.version < collar.record.confirmed_version)
    ):
        earliest_time = now
    observation.delay_s = delay_s
    detect_slow_clock(collar, report, timestamp, now)

    position = _resolve_position(collar, report)
    is_plausible = position is None or _is_plausible(collar, position, active)
    arrival = Arrival.HIGHEST
    if order.may_be_replay:
        arrival = Arrival.LATEST
        if active and active.receipt.version < collar.record.confirmed_version:
            earliest_time = 0.0  # It can be from before the receipt, and then contradicts nothing.
    if arrival is Arrival.HIGHEST or has_proven_liveness(collar) or _accept_after_reset(collar, report, now):
        observation.apply_report(
            report, is_plausible, 0.0 if may_precede_restore(collar, now) else earliest_time
        )
        if position:
            observation.apply_fix(position, is_plausible, collar.last_seen_at, order.reported_at)

    if active and is_plausible:
        is_escaping = active.containment is Containment.ESCAPED or collar.record.is_escaped
        is_late_walk = delay_s > MAX_WEBHOOK_LATENCY_S and active.containment is Containment.NOT_ENTERED
        if is_escaping or is_late_walk or observation.unsaved_reports or now >= order.next_return_at:
            _log_report(collar, uplink, active, report.stored, position, arrival, order.reported_at, now)
        if may_precede_reset and order.possible_returns:
            observation.add_unsaved_report(order.possible_returns[-1])


def detect_slow_clock(collar: CollarState, report: Report, timestamp: float, now: float) -> None:
    """A backlog also has old timestamps, but none from before the reported version was assigned."""
    order, age_s = collar.order, now - timestamp
    if age_s < order.slow_clock_s - MAX_WEBHOOK_LATENCY_S:
        order.slow_clock_s = 0.0
    if age_s <= MAX_WEBHOOK_LATENCY_S:
        return
    versions = (
        report.active and report.active.receipt.version,
        report.stored and report.stored.version,
        report.progress and report.progress.transfer and report.progress.transfer.version,
    )
    if any(
        each.version in versions and timestamp + MAX_WEBHOOK_LATENCY_S < each.assigned_at <= now
        for each in collar.record.assignments + collar.record.superseded
    ):
        order.slow_clock_s = age_s


def observe_earlier_report(collar: CollarState, uplink: Uplink, report: Report, now: float) -> None:
    """Log a report that `collar.order` has not accepted. It is old only if there is evidence for that."""
    position = _resolve_position(collar, report)
    if not report.active or (position and not _is_plausible(collar, position, report.active)):
        return
    order, timestamp = collar.order, uplink.received_at
    session = crc32(uplink.session_id.encode())
    is_duplicate = order.is_duplicate(uplink, session)
    # Without `escaped_at`, release 0.2.0 accepted the escaped report. It raised the event, but had no log.
    if is_duplicate and not (report.active.containment is Containment.ESCAPED and order.escaped_at):
        return
    # A counter that was reset after the latest uplink cannot have risen above this one.
    max_reset_counter = MAX_FRAME_GAP + max(now - order.reported_at, 0) / _MIN_REPORT_INTERVAL_S
    is_old = (
        is_duplicate
        or uplink.frame_counter > max_reset_counter
        or report.active.receipt.version < collar.record.confirmed_version
    )
    if (is_old or order.precedes_latest(timestamp)) and not order.is_new_session(session):
        arrival = Arrival.OLD if is_old and not order.may_be_replay else Arrival.LATE
        reported_at = min(timestamp + order.clock_offset_s, order.reported_at)
    else:
        arrival = Arrival.UNORDERED
        reported_at = order.choose_next_time(timestamp, now)
        if reported_at != timestamp:
            order.reported_at = reported_at  # The next report must follow it, whatever its timestamp.
    _log_report(collar, uplink, report.active, report.stored, position, arrival, reported_at, now)


def _log_report(
    collar: CollarState,
    uplink: Uplink,
    active: ActiveSection,
    stored: Receipt | None,
    position: Point | None,
    arrival: Arrival,
    reported_at: float,
    now: float,
) -> None:
    """Make the report durable if an escape can depend on it, and else keep it as a possible return."""
    order, observation = collar.order, collar.observation
    is_escaping = collar.record.is_escaped or observation.unsaved_reports
    if not (active.receipt.version or (is_escaping and active.containment is Containment.NO_FENCE)):
        return
    timestamp = uplink.received_at + (order.clock_offset_s if arrival in (Arrival.OLD, Arrival.LATE) else 0)
    has_other_time = abs(reported_at - timestamp) > MAX_WEBHOOK_LATENCY_S
    fence = collar.find_fence(active.receipt.version)
    max_version = max(active.receipt.version, stored.version if stored else 0)
    may_be_lost_report = order.may_be_lost_uplink and max_version <= collar.record.version_floor
    # An escaped report is committed before its webhook succeeds, so a previous owner has saved it.
    may_be_unsaved_report = order.may_be_unsaved_uplink and active.containment is not Containment.ESCAPED
    report = structs.replace(
        build_containment_report(uplink, active, position, arrival, now),
        is_time_estimated=has_other_time and arrival is not Arrival.HIGHEST,
        reported_at=reported_at,
        may_precede_lost_return=may_be_lost_report and _may_be_lost_replay(collar, reported_at, now),
        returns_known_since=_find_known_returns_start(collar, uplink, now),
        is_answer=arrival in (Arrival.HIGHEST, Arrival.LATEST) and has_proven_liveness(collar),
        may_be_lost_report=may_be_lost_report or may_be_unsaved_report,
        fence_fingerprint=fence.fingerprint if fence else None,
        has_slow_clock=order.has_slow_clock(now - uplink.received_at),
        preceding_report_count=len(observation.consecutive_counters) - 1 if arrival is Arrival.HIGHEST else 0,
    )
    is_near_escape = arrival is not Arrival.HIGHEST and reported_at <= order.escaped_at + MAX_WEBHOOK_DELAY_S
    if report.is_escaped:
        order.escaped_at = max(order.escaped_at, now)
        order.next_return_at = 0
    if report.is_escaped or is_near_escape or is_escaping:
        observation.add_unsaved_report(report)
        return
    if not report.is_inside:  # Only the first report of a version can separate two escapes.
        is_first = report.version != observation.unenforced_version
        if is_delayed_walk(report) and (is_first or arrival in (Arrival.OLD, Arrival.LATE)):
            observation.add_unsaved_report(report)
        if not is_first:
            return
        observation.unenforced_version = report.version
    else:
        is_latest = arrival in (Arrival.HIGHEST, Arrival.LATEST)
        if not (is_latest and order.next_return_at):  # Another node can have handled the report before it.
            observation.unchecked_return = report.digest
        if is_latest:
            order.next_return_at = int(now + MAX_WEBHOOK_DELAY_S)
    reports = {each.digest: each for each in (report, *order.possible_returns)}.values()
    recent_reports = [each for each in reports if each.reported_at > now - MAX_WEBHOOK_DELAY_S]
    recent_reports.sort(key=lambda each: each.reported_at)
    order.possible_returns = tuple(recent_reports[-_MAX_POSSIBLE_RETURN_COUNT:])


def _find_known_returns_start(collar: CollarState, uplink: Uplink, now: float) -> float:
    """A possible return is lost if it expires, if others displace it, or if its node crashes."""
    returns, observation = collar.order.possible_returns, collar.observation
    times = [now - MAX_WEBHOOK_DELAY_S, collar.record.order_lost_at - _MIN_REPORT_INTERVAL_S]
    if len(returns) == _MAX_POSSIBLE_RETURN_COUNT:
        times.append(returns[0].reported_at)
    if uplink.frame_counter + 1 != observation.first_frame_counter:
        times.append(min(collar.owned_since, observation.first_arrived_at or now) - _MIN_REPORT_INTERVAL_S)
    return max(times)


def _may_be_lost_replay(collar: CollarState, reported_at: float, now: float) -> bool:
    """Return whether no live uplink is known to have arrived since a restore. One would expose a replay."""
    return (
        collar.record.order_lost_at > 0
        and reported_at < collar.observation.live_since
        and now - collar.observation.first_arrived_at < MIN_RESTART_DURATION_S
    )


def _is_plausible(collar: CollarState, position: Point, active: ActiveSection | None) -> bool:
    """Return whether `position` is near the previous one or near one of the collar's fences.

    Unless the collar enforces a known fence, all of those can be far away, so two fixes that agree suffice.
    """
    if math.hypot(*position) < _NULL_FIX_RADIUS:
        return False
    previous, discarded = collar.observation.position, collar.observation.discarded_position
    if previous and math.dist(position, previous) < _MAX_FIX_DISTANCE:
        return True
    record = collar.record
    fences = record.confirmed_fence, *(each.fence for each in record.assignments + record.superseded)
    references = [fence.rings[0][0] for fence in fences if fence and fence.rings]
    if not (previous or references):
        return True
    active = active or collar.active
    is_enforcing = (
        active
        and active.containment in (Containment.CONTAINED, Containment.ESCAPED)
        and collar.find_fence(active.receipt.version)
    )
    references += filter(None, (previous, None if is_enforcing else discarded))
    return any(math.hypot(*subtract_points(position, each)) < _MAX_FIX_DISTANCE for each in references)


def _accept_after_reset(collar: CollarState, report: Report, now: float) -> bool:
    """Return whether to show a report that is from a counter reset or from a replay."""
    record = collar.record
    order = collar.order
    active = report.active
    shown_version = collar.observation.version or record.reported_version
    if active and active.receipt.version >= max(shown_version + 1, record.confirmed_version):
        order.provisional_until = min(order.provisional_until, int(now))  # No replay has a new version.
        return True
    if record.is_escaped and not (active and active.containment is Containment.ESCAPED):
        return False
    return now >= order.provisional_until


def _resolve_position(collar: CollarState, report: Report) -> Point | None:
    telemetry = report.telemetry
    if telemetry is None or telemetry.offset is None:
        return telemetry.position if telemetry else None
    fence = collar.find_fence(report.active.receipt.version) if report.active else None
    return add_points(fence.rings[0][0], telemetry.offset) if fence and fence.rings else None
