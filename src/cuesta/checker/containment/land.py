"""Geometric relations between fences, hazards and animals, in metres.

Each threshold is more lenient than the manual's, so that rounding never causes a violation.
"""

from math import cos, radians
from typing import Any

import shapely

from cuesta.checker.containment.observations import Position
from cuesta.checker.model.answers import Geometry
from cuesta.checker.polygons import cache_by_value

MAX_TOLERANCE_M = 31.0  # During a handover, a fence can act this far beyond its outer boundary.

_METRES_PER_DEGREE = 111_195
_MIN_OPENING_WIDTH_M = 30.0
_MIN_ENTRY_DEPTH_M = 30.0
_MAX_GAP_M = 1.0
_MIN_REDRAW_OVERLAP_RATIO = 0.6


@cache_by_value
def compute_distance_m(position: Position, geometry: Geometry) -> float:
    """Return 0 for a `position` inside `geometry`."""
    return _project_polygon(geometry, position).distance(shapely.Point(0, 0))


@cache_by_value
def has_wide_opening(origin: Geometry, destination: Geometry) -> bool:
    """Return whether an animal can walk from `origin` far enough into `destination` to end a handover."""
    first, second = _project_polygons(origin, destination)
    entry_area = second - (first - second).buffer(_MIN_ENTRY_DEPTH_M)
    passable_area = (first | second).buffer(_MAX_GAP_M / 2).buffer(-_MIN_OPENING_WIDTH_M / 2)
    return any(
        part.intersects(first) and part.intersects(entry_area) for part in shapely.get_parts(passable_area)
    )


def is_redraw(original: Geometry, replacement: Geometry) -> bool:
    """Return whether two fences have most of their land in common."""
    first, second = _project_polygons(original, replacement)
    return (first & second).area >= _MIN_REDRAW_OVERLAP_RATIO * max(first.area, second.area)


def is_between(hazard: Geometry, origin: Geometry, destination: Geometry) -> bool:
    """Return whether every direct route from `origin` to `destination` crosses `hazard`."""
    barrier, first, second = _project_polygons(hazard, origin, destination)
    sides = shapely.get_parts((first | second).convex_hull - barrier)
    return not any(side.intersects(first) and side.intersects(second) for side in sides)


def _project_polygons(*geometries: Geometry) -> list[shapely.Polygon | shapely.MultiPolygon]:
    origin = _get_rings(geometries[0])[0][0]
    return [_project_polygon(geometry, origin) for geometry in geometries]


def _project_polygon(geometry: Geometry, origin: Position) -> shapely.Polygon | shapely.MultiPolygon:
    east_scale = _METRES_PER_DEGREE * cos(radians(origin[1]))
    shell, *holes = (
        [
            (
                ((longitude - origin[0] + 180) % 360 - 180) * east_scale,
                (latitude - origin[1]) * _METRES_PER_DEGREE,
            )
            for longitude, latitude in ring
        ]
        for ring in _get_rings(geometry)
    )
    return shapely.Polygon(shell, holes).buffer(0)


def _get_rings(geometry: Geometry) -> Any:
    assert geometry is not None
    return geometry["coordinates"]
