"""Transit fences: one fence that covers a herd's paddock, its next paddock and a way between them."""

import shapely
from shapely import Polygon

from cuesta.geometry.corner_reduction import reduce_corners
from cuesta.geometry.errors import InputError
from cuesta.geometry.polygons import build_fence_polygon, snap_polygon
from cuesta.geometry.projection import LocalProjection
from cuesta.geometry.simplification import SNAP_MARGIN_M
from cuesta.protocol.fence import MAX_CORNERS, Fence

# Twice the default width below which a corridor gets a warning.
CORRIDOR_WIDTH_M = 50


def build_transit_fence(origin: Fence, destination: Fence) -> Fence:
    """Return a fence that covers both fences and, where they do not join widely, a straight corridor.

    An exclusion zone stays excluded, except where the other fence covers it.
    """
    if not origin.rings or not destination.rings:
        raise InputError("no_transit_fence", "a transit fence needs a current fence and a destination fence")
    polygons = [build_fence_polygon(origin), build_fence_polygon(destination)]
    projection = LocalProjection(polygons[0])
    first, second = (projection.project_geometry(polygon) for polygon in polygons)
    joined = _join_paddocks(first, second)
    reduced = reduce_corners(joined, MAX_CORNERS, "outward") if joined else None
    if reduced:
        fence = snap_polygon(projection.unproject_geometry(reduced))
        if projection.project_geometry(build_fence_polygon(fence)).covers(first | second):
            return fence
    raise InputError(
        "no_transit_fence",
        f"no fence of {MAX_CORNERS} corners was found that joins both paddocks and keeps their "
        "exclusion zones; draw the transit fence instead",
    )


def _join_paddocks(first: Polygon, second: Polygon) -> Polygon | None:
    """Return one polygon that covers both, with a margin for snapping. All are in metres."""
    half_width_m = CORRIDOR_WIDTH_M / 2
    area = first | second
    # The corridor ends where each paddock is as wide as itself, not at the tip of a sharp corner.
    first_core, second_core = (paddock.buffer(-half_width_m) or paddock for paddock in (first, second))
    wide_parts = shapely.get_parts(area.buffer(SNAP_MARGIN_M).buffer(-half_width_m))
    if not any(part.intersects(first_core) and part.intersects(second_core) for part in wide_parts):
        corridor = shapely.shortest_line(first_core, second_core).buffer(half_width_m, cap_style="square")
        exclusion_zones = shapely.union_all([Polygon(ring) for ring in (*first.interiors, *second.interiors)])
        area |= corridor - exclusion_zones
    # Growing further and shrinking back fills gaps so thin that snapping would make their sides cross.
    joined = area.buffer(3 * SNAP_MARGIN_M, join_style="mitre").buffer(-SNAP_MARGIN_M, join_style="mitre")
    return joined if joined.geom_type == "Polygon" else None
