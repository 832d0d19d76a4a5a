"""How two fences lie to each other: whether they join, and whether one is a redrawing of the other."""

import math
from functools import lru_cache

import shapely

from cuesta.protocol.fence import Fence, Point, add_points, convert_to_degrees, subtract_points

MIN_OPENING_WIDTH_M = 20.0  # With 5 m of GPS error, an animal in the middle has 2 sigma on each side.
MAX_GAP_M = 2.0  # Collars bridge a gap of this width between two drawings of one boundary.
ENTRY_DEPTH_M = 20.0  # Just beyond a collar's farthest probe.

_METRES_PER_UNIT = 1.112
_MAX_GAP_UNITS = 20  # At least MAX_GAP_M, up to 84 degrees of latitude.


@lru_cache(4096)
def has_walkable_opening(previous: Fence, following: Fence) -> bool:
    """Return whether a wide passage leads from `previous` far enough into `following` for it to close."""
    if not _are_bounds_near(previous, following) or previous == following:
        return False
    # Such a centre meets the conditions of `_has_passage`, as in most redrawn fences.
    center = _find_deep_center(following)
    return (center is not None and previous.contains(center)) or _has_passage(previous, following)


@lru_cache(4096)
def is_redrawing(previous: Fence, following: Fence) -> bool:
    """Return whether the fences differ, and share more than half of the smaller one's land."""
    if not _are_bounds_near(previous, following) or previous == following:
        return False
    first, second = (_project_fence(fence, previous.rings[0][0]) for fence in (previous, following))
    return (first & second).area > min(first.area, second.area) / 2


def _are_bounds_near(first: Fence, second: Fence) -> bool:
    """Rule out most pairs of a plan's fences without building their polygons."""
    if not (first.rings and second.rings):
        return False
    x, y = subtract_points(second.rings[0][0], first.rings[0][0])
    west, south, east, north = _compute_bounds(first)
    other_west, other_south, other_east, other_north = _compute_bounds(second)
    gaps = x + other_west - east, west - x - other_east, y + other_south - north, south - y - other_north
    return max(gaps) <= _MAX_GAP_UNITS


@lru_cache(4096)
def _compute_bounds(fence: Fence) -> tuple[int, int, int, int]:
    """Return the west, south, east and north bound of `fence`, in units from its first corner."""
    eastings, northings = zip(
        *(subtract_points(corner, fence.rings[0][0]) for corner in fence.rings[0]), strict=True
    )
    return min(eastings), min(northings), max(eastings), max(northings)


@lru_cache(4096)
def _find_deep_center(fence: Fence) -> Point | None:
    """Return the centroid of `fence` if it lies well over ENTRY_DEPTH_M inside."""
    origin = fence.rings[0][0]
    polygon = _project_fence(fence, origin)
    center = polygon.centroid
    # The margin covers the rounding to the grid.
    if not (
        polygon.contains(center) and polygon.boundary.distance(center) > ENTRY_DEPTH_M + _METRES_PER_UNIT
    ):
        return None
    return add_points(origin, (round(center.x / _get_east_scale(origin)), round(center.y / _METRES_PER_UNIT)))


def _has_passage(previous: Fence, following: Fence) -> bool:
    first, second = (_project_fence(fence, previous.rings[0][0]) for fence in (previous, following))
    if not first.dwithin(second, MAX_GAP_M):
        return False
    entry_area = second - (first - second).buffer(ENTRY_DEPTH_M)
    passable_area = (first | second).buffer(MAX_GAP_M / 2).buffer(-(MAX_GAP_M + MIN_OPENING_WIDTH_M) / 2)
    return any(
        part.intersects(first) and part.intersects(entry_area) for part in shapely.get_parts(passable_area)
    )


def _project_fence(fence: Fence, origin: Point) -> shapely.Polygon | shapely.MultiPolygon:
    """Return the fence in metres from `origin`."""
    east_scale = _get_east_scale(origin)
    offsets = ([subtract_points(corner, origin) for corner in ring] for ring in fence.rings)
    shell, *holes = ([(x * east_scale, y * _METRES_PER_UNIT) for x, y in ring] for ring in offsets)
    # Scaling can push a corner across an edge that it touches.
    return shapely.Polygon(shell, holes).buffer(0)


def _get_east_scale(origin: Point) -> float:
    """Return the metres per unit of longitude at `origin`."""
    return _METRES_PER_UNIT * math.cos(math.radians(convert_to_degrees(origin)[1]))
