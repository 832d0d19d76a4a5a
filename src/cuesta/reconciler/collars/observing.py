"""Decides what a report may change in a collar's observation.

Uplink order selects only what is shown. A report of an escape is saved whenever it arrives, and the database
recognises a duplicate. docs/time.md states the rules.
"""

from zlib import crc32

from cuesta.lorawan.events import Uplink
from cuesta.protocol.fence import Point, add_points
from cuesta.protocol.records import ContainmentReport
from cuesta.protocol.report import Containment, Report
from cuesta.reconciler.collars.observations import compute_digest
from cuesta.reconciler.collars.state import CollarState
from cuesta.reconciler.collars.uplink_order import MAX_WEBHOOK_DELAY_S, MAX_WEBHOOK_LATENCY_S


def observe_latest_report(collar: CollarState, uplink: Uplink, report: Report, now: float) -> None:
    """Apply the report of an uplink that `collar.order` has just accepted."""
    observation, order, active = collar.observation, collar.order, report.active
    position = _resolve_position(collar, report)
    is_plausible = position is None or observation.is_plausible(position, _find_fence_corner(collar))
    # The timestamps of a wrong clock all have the same delay. An old duplicate has its own.
    delay_s = max(now - uplink.received_at, 0.0)
    has_wrong_clock = delay_s > MAX_WEBHOOK_DELAY_S
    has_steady_delay = abs(delay_s - observation.delay_s) <= MAX_WEBHOOK_LATENCY_S
    timestamp = min(uplink.received_at, now)
    observation.delay_s = delay_s
    observation.reported_at = max(observation.reported_at, now if has_wrong_clock else timestamp)
    observation.clock_offset_s = observation.reported_at - uplink.received_at

    may_be_replay = order.may_be_replay
    if not may_be_replay or _accept_after_reset(collar, report, now):
        earliest_time = now if has_wrong_clock and has_steady_delay else timestamp
        if may_be_replay and active and active.receipt.version < collar.record.confirmed_version:
            earliest_time = 0.0  # It can be from before the receipt, and then contradicts nothing.
        observation.apply_report(report, is_plausible, earliest_time)
        if position:
            observation.count_fix(position, is_plausible)
            if is_plausible:
                observation.position, observation.position_at = position, collar.last_seen_at

    if (
        active
        and active.receipt.version
        and is_plausible
        and active.containment is not Containment.NOT_ENTERED
    ):
        latest = ContainmentReport(
            digest=compute_digest(uplink),
            session=order.session,
            frame_counter=uplink.frame_counter,
            may_be_replay=may_be_replay,
            reported_at=observation.reported_at,
            version=active.receipt.version,
            containment=active.containment,
            position=position,
        )
        is_escaped = latest.is_escaped
        if is_escaped or collar.record.is_escaped or observation.unsaved_reports:
            observation.add_unsaved_report(latest)
        if not is_escaped:
            observation.set_last_inside(latest)


def observe_earlier_report(collar: CollarState, uplink: Uplink, report: Report, now: float) -> None:
    """Keep the escape in an uplink that `collar.order` has not accepted."""
    if not (report.active and has_unsaved_escape(collar, uplink, report)):
        return
    observation, position = collar.observation, _resolve_position(collar, report)
    if position and not observation.is_plausible(position, _find_fence_corner(collar)):
        return
    session = crc32(uplink.session_id.encode())
    reported_at = uplink.received_at + observation.clock_offset_s
    observation.add_unsaved_report(
        ContainmentReport(
            digest=compute_digest(uplink),
            session=session,
            frame_counter=uplink.frame_counter,
            may_be_replay=True,
            reported_at=min(reported_at, now),
            version=report.active.receipt.version,
            containment=Containment.ESCAPED,
            position=position,
            return_counter=observation.find_return_counter(session, uplink.frame_counter),
        )
    )


def has_unsaved_escape(collar: CollarState, uplink: Uplink, report: Report) -> bool:
    active = report.active
    is_escaped = (
        active is not None and active.containment is Containment.ESCAPED and active.receipt.version > 0
    )
    return is_escaped and compute_digest(uplink) != collar.observation.saved_digest


def _accept_after_reset(collar: CollarState, report: Report, now: float) -> bool:
    """Return whether to show a report that is from a counter reset or from a replay."""
    record, order, active = collar.record, collar.order, report.active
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
