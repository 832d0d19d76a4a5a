"""Polygon validity, and conversion between polygons in degrees and fences on the grid.

Nothing here repairs a polygon. Snapping keeps the order of rings and corners and moves each
coordinate by at most half a grid unit.
"""

import re
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache
from itertools import chain
from typing import Any

import numpy as np
import shapely
from numpy.typing import NDArray
from shapely import LineString, Polygon
from shapely.geometry.base import BaseGeometry

from cuesta.geometry.coordinates import get_ring_name
from cuesta.geometry.errors import InputError, prefix_errors
from cuesta.geometry.projection import (
    SQUARE_METRES_PER_HECTARE,
    Coordinates,
    LocalProjection,
    format_position,
)
from cuesta.protocol.fence import (
    GRID_UNITS_PER_DEGREE,
    HALF_TURN,
    MAX_CORNERS,
    MIN_RING_CORNERS,
    Fence,
    Point,
    Ring,
    snap_point,
)

# Larger than any cattle station, so a larger extent means a mistyped corner.
MAX_EXTENT_KM = 500
# The protocol needs less than 180 degrees after snapping. Only a fence beside a pole comes close.
MAX_LONGITUDE_SPAN_DEG = 179
# The area divided by the perimeter, in grid units, of a sliver triangle that is half a grid unit
# high.
MIN_RING_THICKNESS = 0.125
# An overlap or gap below this area is floating-point error along a shared edge.
ROUNDING_AREA_M2 = 1e-3

_MIN_ARRAY_POINT_COUNT = 16  # Fewer points are tested faster than a polygon is built.
_GEOS_REASON = re.compile(r"(?P<reason>.+)\[(?P<x>\S+) (?P<y>\S+)\]")
_SELF_INTERSECTION = ("self_intersection", "the boundary has a self-intersection")
_CAUSES_BY_GEOS_REASON = {
    "Hole lies outside shell": ("misplaced_hole", "an exclusion zone lies outside the outer ring"),
    "Holes are nested": ("misplaced_hole", "an exclusion zone lies inside another"),
    "Interior is disconnected": ("misplaced_hole", "exclusion zones divide the paddock into separate parts"),
}


def extract_rings(polygon: BaseGeometry) -> list[Coordinates]:
    """Return the open rings of `polygon`, the outer ring first."""
    return [shapely.get_coordinates(ring)[:-1] for ring in shapely.get_rings(polygon)]


def list_polygons(geometry: BaseGeometry) -> list[Polygon]:
    """Return the polygons in the result of an overlay or a repair, which may nest a MultiPolygon."""
    parts = shapely.get_parts(shapely.get_parts(geometry))
    return [part for part in parts if isinstance(part, Polygon) and part.area > 0]


def select_largest_polygon(geometry: BaseGeometry) -> Polygon | None:
    return max(list_polygons(geometry), key=lambda part: part.area, default=None)


def measure_polygon_area_ha(polygon: BaseGeometry) -> float:
    return LocalProjection(polygon).project_geometry(polygon).area / SQUARE_METRES_PER_HECTARE


def build_polygon(rings: Sequence[Coordinates], units_per_degree: int = 1) -> Polygon:
    """Return the polygon with these open rings, or raise an InputError that says why it is invalid."""
    for ring_index, ring in enumerate(rings):
        if _has_zero_area(ring * (GRID_UNITS_PER_DEGREE / units_per_degree)):
            raise InputError(
                "zero_area", f"{get_ring_name(ring_index)} has zero area: its corners lie on one line"
            )
    polygon = Polygon(rings[0], rings[1:])
    problem = _GEOS_REASON.fullmatch(shapely.is_valid_reason(polygon))
    if problem:
        code, cause = _CAUSES_BY_GEOS_REASON.get(problem["reason"], _SELF_INTERSECTION)
        position = (float(problem["x"]) / units_per_degree, float(problem["y"]) / units_per_degree)
        raise InputError(code, f"{cause} at {format_position(position)}", locations=[position])
    return polygon


def _has_zero_area(grid_ring: Coordinates) -> bool:
    if len(grid_ring) < MIN_RING_CORNERS:
        return True
    # This uses the hull, because a symmetric bow tie has a signed area of zero but a different cause.
    hull = LineString(grid_ring).convex_hull
    return hull.area <= MIN_RING_THICKNESS * hull.length


def check_extent(polygon: Polygon) -> None:
    west, south, east, north = LocalProjection(polygon).project_geometry(polygon).bounds
    extent_km = max(east - west, north - south) / 1000
    if extent_km > MAX_EXTENT_KM:
        raise InputError(
            "too_wide",
            f"the boundary is {extent_km:,.0f} km across and the limit is {MAX_EXTENT_KM} km; "
            "check for a mistyped coordinate",
        )
    if polygon.bounds[2] - polygon.bounds[0] > MAX_LONGITUDE_SPAN_DEG:
        raise InputError("too_wide", f"the boundary spans over {MAX_LONGITUDE_SPAN_DEG} degrees of longitude")


def snap_rings(polygon: Polygon) -> tuple[Ring, ...]:
    """Snap every corner to the grid, merging neighbours that reach the same grid point."""
    rings = []
    for ring in extract_rings(polygon):
        points = [snap_point(longitude, latitude) for longitude, latitude in ring.tolist()]
        pairs = zip(points, points[1:] + points[:1], strict=True)
        rings.append(tuple(point for point, following in pairs if point != following) or (points[0],))
    return tuple(rings)


def snap_polygon(polygon: Polygon) -> Fence:
    """Return the fence for a valid polygon in degrees, if it is still valid on the grid."""
    check_extent(polygon)
    rings = snap_rings(polygon)
    corner_count = sum(map(len, rings))
    if corner_count > MAX_CORNERS:
        raise InputError(
            "too_many_corners",
            f"too many corners: the fence has {corner_count}, and a collar holds {MAX_CORNERS} "
            "including those of exclusion zones",
            limit=MAX_CORNERS,
        )
    with prefix_errors("after snapping to the grid of 0.00001 degrees (about 1 m)"):
        # Grid units are exact in floating point, so this checks what a collar will compute with.
        build_polygon(_unwrap_rings(rings), GRID_UNITS_PER_DEGREE)
    return Fence(rings)


def build_fence_polygon(fence: Fence) -> Polygon:
    """Return a fence other than NO_FENCE as a polygon in degrees with continuous longitudes."""
    shell, *holes = (ring / GRID_UNITS_PER_DEGREE for ring in _unwrap_rings(fence.rings))
    return Polygon(shell, holes)


def group_by_containment(
    fences: Sequence[Fence], positions: Mapping[str, Point], keys: Iterable[str]
) -> dict[tuple[bool, ...], list[str]]:
    """Group those of `keys` that have a position by the result of `Fence.contains` for each of `fences`."""
    located = list(filter(positions.__contains__, keys))
    points = np.fromiter(chain.from_iterable(map(positions.__getitem__, located)), np.int64).reshape(-1, 2)
    columns = [_list_containments(fence, points) for fence in fences]
    groups: defaultdict[tuple[bool, ...], list[str]] = defaultdict(list)
    for key, containments in zip(located, zip(*columns, strict=True), strict=True):
        groups[containments].append(key)
    return groups


def _list_containments(fence: Fence, points: NDArray[np.int64]) -> list[bool]:
    if not fence.rings:
        return [False] * len(points)
    if len(points) < _MIN_ARRAY_POINT_COUNT:
        return [fence.contains((longitude, latitude)) for longitude, latitude in points.tolist()]
    shell, *holes = _unwrap_rings(fence.rings)
    polygon = Polygon(shell, holes)
    longitudes = unwrap_grid_longitudes(points[:, 0], shell[0, 0])
    is_inside = np.ravel(shapely.contains_xy(polygon, longitudes, points[:, 1]))
    # A collar assigns each point of the boundary to one side.
    for index in np.flatnonzero(shapely.intersects_xy(polygon, longitudes, points[:, 1]) != is_inside):
        is_inside[index] = fence.contains(tuple(points[index].tolist()))
    containments: list[bool] = is_inside.tolist()
    return containments


@lru_cache(4096)
def is_covered(inner: Fence, outer: Fence, margin_m: float = 0) -> bool:
    """Return whether all of `inner` lies in `outer`, or within `margin_m` of it."""
    polygons = build_fence_polygon(inner), build_fence_polygon(outer)
    projection = LocalProjection(polygons[1])
    first, second = (projection.project_geometry(polygon) for polygon in polygons)
    return (first.buffer(0) - second.buffer(margin_m)).area < ROUNDING_AREA_M2


def _unwrap_rings(rings: Sequence[Ring]) -> list[Coordinates]:
    arrays = [np.array(ring, float) for ring in rings]
    for array in arrays:
        array[:, 0] = unwrap_grid_longitudes(array[:, 0], rings[0][0][0])
    return arrays


def unwrap_grid_longitudes(longitudes: NDArray[Any], origin: float) -> NDArray[Any]:
    """Return the equivalent grid longitudes that are nearest to `origin`."""
    return np.asarray((longitudes - (origin - HALF_TURN)) % (2 * HALF_TURN) + (origin - HALF_TURN))
