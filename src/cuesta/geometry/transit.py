"""Transit fences: one fence that covers a herd's paddock, its next paddock and a way between them."""

from collections.abc import Sequence

import shapely
from shapely import Polygon
from shapely.geometry.base import BaseGeometry

from cuesta.geometry.corner_reduction import reduce_corners
from cuesta.geometry.errors import InputError
from cuesta.geometry.hazards import HazardIndex
from cuesta.geometry.polygons import (
    ROUNDING_AREA_M2,
    build_fence_polygon,
    select_largest_polygon,
    snap_polygon,
)
from cuesta.geometry.projection import LocalProjection
from cuesta.geometry.simplification import SNAP_MARGIN_M
from cuesta.geometry.warnings import MIN_CORRIDOR_WIDTH_M
from cuesta.protocol.fence import MAX_CORNERS, Fence

CORRIDOR_WIDTH_M = 2 * MIN_CORRIDOR_WIDTH_M


def build_transit_fence(origin: Fence, destination: Fence) -> Fence:
    """Return a fence that covers both fences and, where they do not join widely, a straight corridor.

    An exclusion zone stays excluded, except where the other fence covers it.
    """
    if not origin.rings or not destination.rings:
        raise InputError("no_transit_fence", "a transit fence needs a current fence and a destination fence")
    polygons = [build_fence_polygon(origin), build_fence_polygon(destination)]
    projection = LocalProjection(polygons[0])
    first, second = (projection.project_geometry(polygon) for polygon in polygons)
    padded = _add_snap_margin(_join_paddocks(first, second), _list_holes(first) + _list_holes(second))
    reduced = reduce_corners(padded, MAX_CORNERS, "outward") if padded else None
    if reduced:
        fence = snap_polygon(projection.unproject_geometry(reduced))
        uncovered = (first | second) - projection.project_geometry(build_fence_polygon(fence))
        if uncovered.area < ROUNDING_AREA_M2:
            return fence
    raise InputError(
        "no_transit_fence",
        f"no fence of {MAX_CORNERS} corners was found that joins both paddocks and keeps their "
        "exclusion zones; draw the transit fence instead",
    )


def check_transit_hazards(transit: Fence, paddocks: Sequence[Fence], hazards: HazardIndex) -> None:
    """Refuse a transit fence that opens a part of a hazard which lies in none of `paddocks`."""
    degrees = build_fence_polygon(transit)
    projection = LocalProjection(degrees)
    added_land = projection.project_geometry(degrees) - shapely.union_all(
        [projection.project_geometry(build_fence_polygon(paddock)) for paddock in paddocks]
    )
    if names := [hit.name for hit in hazards.find_in_area(added_land, projection)]:
        message = f"the transit fence would cross {', '.join(names)}; that requires confirm_hazard_crossing"
        raise InputError("transit_crosses_hazard", message, names=names)


def _list_holes(polygon: Polygon) -> list[Polygon]:
    return [Polygon(ring) for ring in polygon.interiors]


def _join_paddocks(first: Polygon, second: Polygon) -> BaseGeometry:
    """Return the union of two polygons in metres, with a corridor unless they already join widely."""
    half_width_m = CORRIDOR_WIDTH_M / 2
    union = first | second
    # The corridor ends where each paddock is as wide as itself, not at the tip of a sharp corner.
    first_core, second_core = (
        select_largest_polygon(paddock.buffer(-half_width_m)) or paddock for paddock in (first, second)
    )
    wide_parts = shapely.get_parts(union.buffer(SNAP_MARGIN_M).buffer(-half_width_m))
    if any(part.intersects(first_core) and part.intersects(second_core) for part in wide_parts):
        return union
    corridor = shapely.shortest_line(first_core, second_core).buffer(half_width_m, cap_style="square")
    return union | (corridor - shapely.union_all(_list_holes(first) + _list_holes(second)))


def _add_snap_margin(area: BaseGeometry, exclusion_zones: list[Polygon]) -> Polygon | None:
    """Grow `area` so that snapping uncovers none of it. Intact exclusion zones are already on the grid."""
    # Growing further and shrinking back fills gaps so thin that snapping would make their sides cross.
    closed = area.buffer(3 * SNAP_MARGIN_M, join_style="mitre").buffer(-SNAP_MARGIN_M, join_style="mitre")
    # The mitre limit blunts needle-like tips, which shrinking then uncovers.
    grown = closed | area.buffer(1.5 * SNAP_MARGIN_M, join_style="mitre")
    intact_zones = [zone for zone in exclusion_zones if (zone & area).area < ROUNDING_AREA_M2]
    return select_largest_polygon(grown - shapely.union_all(intact_zones))
