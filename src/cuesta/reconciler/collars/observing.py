"""Decides what a report may change in a collar's observation.

Uplink order selects only what is shown. A report of an escape is saved whenever it arrives, and the database
recognises a duplicate. docs/reference/time.md states the rules.
"""

import math
from zlib import crc32

from cuesta.lorawan.events import Uplink
from cuesta.protocol.fence import Point, add_points, subtract_points
from cuesta.protocol.records import ContainmentReport
from cuesta.protocol.report import Containment, Report
from cuesta.reconciler.collars.liveness import has_answered_challenge, may_precede_restore
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.collars.uplink_order import MAX_WEBHOOK_DELAY_S, MAX_WEBHOOK_LATENCY_S

# Distances are in grid units, of at most 1.1 m each.
_MAX_FIX_DISTANCE = 450_000  # This is 4.5 degrees, which is beyond the range of any gateway.
_NULL_FIX_RADIUS = 1000  # A receiver without a solution can report 0,0, where there is no land.


def observe_latest_report(collar: CollarState, uplink: Uplink, report: Report, now: float) -> None:
    """Apply the report of an uplink that `collar.order` has just accepted."""
    observation = collar.observation
    order = collar.order
    active = report.active
    position = _resolve_position(collar, report)
    is_plausible = position is None or _is_plausible(collar, position)
    earliest_time = reported_at = uplink.received_at if uplink.received_at < now else now
    delay_s = now - reported_at
    if delay_s > MAX_WEBHOOK_DELAY_S:
        reported_at = now
        # The timestamps of a wrong clock all have the same delay. An old duplicate has its own.
        if abs(delay_s - observation.delay_s) <= MAX_WEBHOOK_LATENCY_S:
            earliest_time = now
    observation.delay_s = delay_s
    observation.reported_at = max(observation.reported_at, reported_at)
    observation.clock_offset_s = observation.reported_at - uplink.received_at
    observation.first_arrived_at = observation.first_arrived_at or now

    may_be_replay = order.may_be_replay
    answers_challenge = may_be_replay and has_answered_challenge(collar)
    if not may_be_replay or answers_challenge or _accept_after_reset(collar, report, now):
        if may_be_replay and active and active.receipt.version < collar.record.confirmed_version:
            earliest_time = 0.0  # It can be from before the receipt, and then contradicts nothing.
        elif may_precede_restore(collar, now):
            earliest_time = 0.0
        observation.apply_report(report, is_plausible, earliest_time)
        if position:
            observation.count_fix(position, is_plausible)
            if is_plausible:
                observation.position = position
                observation.position_at = collar.last_seen_at

    if (
        active
        and active.receipt.version
        and is_plausible
        and active.containment is not Containment.NOT_ENTERED
    ):
        latest = ContainmentReport(
            digest=_compute_digest(uplink, order.session),
            session=order.session,
            frame_counter=uplink.frame_counter,
            may_be_replay=may_be_replay,
            reported_at=observation.reported_at,
            version=active.receipt.version,
            containment=active.containment,
            position=position,
            answers_challenge=answers_challenge,
        )
        is_escaped = latest.is_escaped
        if is_escaped or collar.record.is_escaped or observation.unsaved_reports:
            observation.add_unsaved_report(latest)
        if is_escaped:
            order.escape_timestamp = uplink.received_at
        else:
            order.expire_possible_returns(now)
            if not observation.is_next_inside(latest):
                order.add_possible_return(latest)
            observation.set_last_inside(latest)


def observe_earlier_report(collar: CollarState, uplink: Uplink, report: Report, now: float) -> None:
    """Keep a report that `collar.order` has not accepted, if it shows an escape or can separate two."""
    active = report.active
    order = collar.order
    if not (active and active.containment is not Containment.NOT_ENTERED and active.receipt.version):
        return
    observation = collar.observation
    position = _resolve_position(collar, report)
    if position and not _is_plausible(collar, position):
        return
    session = crc32(uplink.session_id.encode())
    is_escaped = active.containment is Containment.ESCAPED
    reported_at = min(uplink.received_at + observation.clock_offset_s, now)
    may_be_live = order.is_new_session(session) and active.receipt.version >= collar.active_version
    if is_escaped and may_be_live and now - reported_at > MAX_WEBHOOK_DELAY_S:
        reported_at = now  # The collar can have rejoined after the network server's clock stepped back.
    late_report = ContainmentReport(
        digest=_compute_digest(uplink, session),
        session=session,
        frame_counter=uplink.frame_counter,
        # A return in the live session follows every report of the earlier sessions.
        may_be_replay=is_escaped or order.may_be_replay or session != order.session,
        reported_at=reported_at,
        version=active.receipt.version,
        containment=active.containment,
        position=position,
        return_counter=observation.find_return_counter(session, uplink.frame_counter),
        is_late=True,
    )
    if is_escaped:
        order.escape_timestamp = max(order.escape_timestamp, uplink.received_at)
        for each in order.possible_returns:
            may_follow = each.reported_at >= late_report.reported_at and each.version >= late_report.version
            if may_follow and late_report.digest != observation.saved_digest:
                observation.add_unsaved_report(each)
    elif not observation.record_late_inside(session, uplink.frame_counter):
        return
    elif uplink.received_at > order.escape_timestamp + MAX_WEBHOOK_DELAY_S:
        # Without a `return_counter`, the report is outside the bitmap, and so it can be a duplicate.
        if late_report.return_counter is not None:
            order.add_possible_return(late_report)
        return
    observation.add_unsaved_report(late_report)


def _compute_digest(uplink: Uplink, session: int) -> int:
    """Return a 63-bit integer that is equal for all copies and replays of `uplink`."""
    return crc32(uplink.payload, session) << 31 ^ uplink.frame_counter


def _is_plausible(collar: CollarState, position: Point) -> bool:
    """Return whether `position` is near the previous one or near the collar's fence.

    Without a fence, the previous position can be the wrong one, so two fixes that agree replace it.
    """
    if math.hypot(*position) < _NULL_FIX_RADIUS:
        return False
    previous = collar.observation.position
    if previous and math.dist(position, previous) < _MAX_FIX_DISTANCE:
        return True
    reference = _find_fence_corner(collar) or (previous and collar.observation.discarded_position) or previous
    return reference is None or math.hypot(*subtract_points(position, reference)) < _MAX_FIX_DISTANCE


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


def _find_fence_corner(collar: CollarState) -> Point | None:
    """Return a corner of the collar's next fence or, if there is none, of its confirmed one."""
    for assignment in collar.record.assignments:
        if assignment.fence.rings:
            return assignment.fence.rings[0][0]
    fence = collar.record.confirmed_fence
    return fence.rings[0][0] if fence and fence.rings else None
