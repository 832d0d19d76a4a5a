"""Proposals for boundaries with more corners than a collar holds.

A proposal stays inside the original, because what lies outside may be a road or a neighbour's crop.
"""

import shapely
from shapely import Polygon
from shapely.geometry.base import BaseGeometry

from cuesta.geometry.corner_reduction import reduce_corners
from cuesta.geometry.errors import InputError
from cuesta.geometry.polygons import build_fence_polygon, check_extent, snap_polygon
from cuesta.geometry.projection import LocalProjection
from cuesta.protocol.fence import MAX_CORNERS, Fence

# Snapping moves a corner by at most 0.79 m: half the diagonal of a grid cell at the equator.
SNAP_MARGIN_M = 0.8
# Corner reduction takes quadratic time, so Douglas-Peucker first thins the input to this size.
MAX_THINNED_POSITION_COUNT = 160
INITIAL_TOLERANCE_M = 0.05
TOLERANCE_GROWTH = 1.5
# With 4 corners each, more exclusion zones would leave too few for the outer ring.
MAX_HOLE_COUNT = 7


def simplify_inward(polygon: Polygon) -> Fence:
    """Return a fence that lies within the valid `polygon`, given in degrees, and loses little area."""
    check_extent(polygon)
    projection = LocalProjection(polygon)
    original = projection.project_geometry(polygon)
    thinned = _thin_inward(original) if len(polygon.interiors) <= MAX_HOLE_COUNT else None
    reduced = reduce_corners(thinned, MAX_CORNERS, "inward") if thinned else None
    if reduced:
        fence = snap_polygon(projection.unproject_geometry(reduced))
        if original.covers(projection.project_geometry(build_fence_polygon(fence))):
            return fence
    raise InputError(
        "cannot_simplify",
        f"the boundary cannot be reduced to {MAX_CORNERS} corners inside itself; "
        "divide the paddock or remove some of its exclusion zones",
    )


def select_largest_polygon(geometry: BaseGeometry) -> Polygon | None:
    polygons = [part for part in shapely.get_parts(geometry) if isinstance(part, Polygon) and part.area > 0]
    return max(polygons, key=lambda part: part.area, default=None)


def _thin_inward(polygon: Polygon) -> Polygon | None:
    """Thin a polygon in metres, then shrink it by as much as thinning and snapping can move an edge."""
    tolerance_m = INITIAL_TOLERANCE_M
    while True:
        thinned = polygon.simplify(tolerance_m)
        if shapely.get_num_coordinates(thinned) <= MAX_THINNED_POSITION_COUNT:
            break
        tolerance_m *= TOLERANCE_GROWTH
    # GEOS can exceed the tolerance where it drops a ring's first position, so measure the deviation.
    positions = shapely.points(shapely.get_coordinates(polygon))
    deviation_m = shapely.distance(positions, thinned.boundary).max()
    # Shrinking further and growing back removes necks and tips so thin that snapping would close them.
    core = select_largest_polygon(thinned.buffer(-deviation_m - 2 * SNAP_MARGIN_M, join_style="mitre"))
    return select_largest_polygon(core.buffer(SNAP_MARGIN_M, join_style="bevel")) if core else None
