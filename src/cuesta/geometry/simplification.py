"""Proposals for boundaries with more corners than a collar holds.

A proposal stays inside the original, because what lies outside may be a road or a neighbour's crop.
"""

from collections.abc import Iterator

import shapely
from shapely import Polygon
from shapely.geometry.base import BaseGeometry

from cuesta.geometry.corner_reduction import reduce_corners
from cuesta.geometry.errors import InputError
from cuesta.geometry.grid_expansion import expand_fence
from cuesta.geometry.hole_merging import merge_holes
from cuesta.geometry.polygons import build_fence_polygon, check_extent, select_largest_polygon, snap_polygon
from cuesta.geometry.projection import LocalProjection
from cuesta.protocol.fence import MAX_CORNERS, MIN_RING_CORNERS, Fence

# Snapping moves a corner by at most 0.79 m: half the diagonal of a grid cell at the equator.
SNAP_MARGIN_M = 0.8
# Corner reduction takes quadratic time, so Douglas-Peucker first thins the input to this size.
MAX_THINNED_POSITION_COUNT = 160
INITIAL_TOLERANCE_M = 0.05
TOLERANCE_GROWTH = 1.5
MAX_HOLE_COUNT = MAX_CORNERS // MIN_RING_CORNERS - 1


def simplify_inward(polygon: Polygon) -> Fence:
    """Return a fence that lies within the valid `polygon`, given in degrees, and loses little area."""
    check_extent(polygon)
    projection = LocalProjection(polygon)
    original = projection.project_geometry(polygon)

    def fit_fence(candidate: Polygon) -> tuple[Fence | None, float]:
        if fence := _reduce_to_fence(candidate, projection):
            fenced = projection.project_geometry(build_fence_polygon(fence))
            if original.covers(fenced):
                return fence, fenced.area
        return None, 0.0

    # A polygon with more holes than a fence can have is best served by few. That search starts with none,
    # and ends at the first candidate that brings no gain.
    has_excess_holes = len(original.interiors) > MAX_HOLE_COUNT
    candidates = _iterate_hole_mergers(original)
    best_fence = None
    best_area = 0.0
    for candidate in reversed(list(candidates)) if has_excess_holes else candidates:
        if candidate.area <= best_area:
            break
        fence, area = fit_fence(candidate)
        if area > best_area:
            best_fence, best_area = fence, area
        elif best_fence and has_excess_holes:
            break
    if best_fence is None:
        raise InputError(
            "cannot_simplify",
            f"no fence fits inside this boundary of {original.area:,.0f} square metres: it is too narrow",
        )
    return expand_fence(best_fence, polygon)


def _iterate_hole_mergers(original: Polygon) -> Iterator[Polygon]:
    """Yield ever smaller polygons with fewer holes, which leave more corners for the other rings."""
    polygon: Polygon | None = original
    while polygon:
        excess_count = len(polygon.interiors) - MAX_HOLE_COUNT
        if excess_count <= 0:
            yield polygon
        # Merging in batches keeps the number of rounds logarithmic.
        polygon = merge_holes(polygon, max(1, excess_count // 4)) if polygon.interiors else None


def _reduce_to_fence(polygon: Polygon, projection: LocalProjection) -> Fence | None:
    # Reduction can leave a neck that snapping closes. Thinning its result removes that neck.
    for _ in range(2):
        thinned = _thin_inward(polygon)
        reduced = reduce_corners(thinned, MAX_CORNERS, "inward") if thinned else None
        if reduced is None:
            break
        try:
            return snap_polygon(projection.unproject_geometry(reduced))
        except InputError:
            polygon = reduced
    return None


def _thin_inward(polygon: Polygon) -> Polygon | None:
    """Thin a polygon in metres, then shrink it by as much as thinning and snapping can move an edge."""
    thinned, deviation_m = thin_geometry(polygon, MAX_THINNED_POSITION_COUNT)
    # Shrinking further and growing back removes necks and tips so thin that snapping would close them.
    core = select_largest_polygon(thinned.buffer(-deviation_m - 2 * SNAP_MARGIN_M, join_style="mitre"))
    return select_largest_polygon(core.buffer(SNAP_MARGIN_M, join_style="bevel")) if core else None


def thin_geometry(geometry: BaseGeometry, max_position_count: int) -> tuple[BaseGeometry, float]:
    """Thin a line or polygon in metres. Return it with the distance by which its outline moved."""
    tolerance_m = INITIAL_TOLERANCE_M
    while shapely.get_num_coordinates(thinned := geometry.simplify(tolerance_m)) > max_position_count:
        if tolerance_m > geometry.length:
            raise InputError("too_many_corners", f"it cannot be thinned to {max_position_count} positions")
        tolerance_m *= TOLERANCE_GROWTH
    # GEOS can exceed the tolerance where it drops a ring's first position, so measure the deviation.
    positions = shapely.points(shapely.get_coordinates(geometry))
    return thinned, float(shapely.distance(positions, thinned.boundary if thinned.area else thinned).max())
