"""Resolves a report's position, and recognises the fixes of a faulty receiver."""

import math

from cuesta.protocol.fence import Point, add_points, subtract_points
from cuesta.protocol.report import ActiveSection, Containment, Report
from cuesta.reports.tracking import ObservedCollar

# Distances are in grid units, of at most 1.1 m each.
_MAX_FIX_DISTANCE = 450_000  # 4.5 degrees, which is beyond the range of any gateway.
_NULL_FIX = (0.0, 0.0)
_NULL_FIX_RADIUS = 1000  # A receiver without a solution can report 0,0, where there is no land.


def resolve_position(collar: ObservedCollar, report: Report) -> Point | None:
    telemetry = report.telemetry
    if telemetry is None or telemetry.offset is None:
        return telemetry.position if telemetry else None
    fence = collar.find_fence(report.active.receipt.version) if report.active else None
    return add_points(fence.rings[0][0], telemetry.offset) if fence and fence.rings else None


def find_routine_position(
    collar: ObservedCollar, position: Point | None, offset: Point | None
) -> Point | None:
    """Return the position of a report with the confirmed version, if it is near the previous one."""
    if offset and (fence := collar.record.confirmed_fence) and fence.rings:
        position = add_points(fence.rings[0][0], offset)
    if position and (previous := collar.observation.position):
        is_near = math.dist(position, previous) < _MAX_FIX_DISTANCE
        return position if is_near and math.dist(position, _NULL_FIX) >= _NULL_FIX_RADIUS else None
    return None


def is_plausible_fix(collar: ObservedCollar, position: Point, active: ActiveSection | None) -> bool:
    """Return whether `position` is near the previous one or near one of the collar's fences.

    Unless the collar enforces a known fence, all of those can be far away, so two fixes that agree suffice.
    """
    if math.dist(position, _NULL_FIX) < _NULL_FIX_RADIUS:
        return False
    previous, discarded = collar.observation.position, collar.observation.discarded_position
    if previous and math.dist(position, previous) < _MAX_FIX_DISTANCE:
        return True
    record = collar.record
    fences = record.confirmed_fence, *(move.fence for move in record.assignments + record.superseded)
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
    return any(math.hypot(*subtract_points(position, point)) < _MAX_FIX_DISTANCE for point in references)
