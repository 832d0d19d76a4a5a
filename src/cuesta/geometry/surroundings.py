"""Selects the part of a ranch's map that surrounds some points, in a bounded number of corners."""

from collections.abc import Collection, Sequence
from typing import Any, Literal, NamedTuple

import shapely
from shapely.geometry import shape
from shapely.geometry.base import BaseGeometry

from cuesta.protocol.fence import GRID_UNITS_PER_DEGREE, Point, convert_to_degrees

_MAX_CORNER_COUNT = 20_000
_MIN_MARGIN_DEGREES = 0.005
# These range from about 1 to 35 m.
_TOLERANCES_DEGREES = [2**exponent / GRID_UNITS_PER_DEGREE for exponent in range(6)]


class MapPart(NamedTuple):
    geometry_index: int
    shape: Literal["point", "line", "polygon"]
    rings: list[list[Point]]  # A point or a line has one.


def select_surroundings(geometries: Sequence[dict[str, Any]], points: Collection[Point]) -> list[MapPart]:
    """Return the parts of GeoJSON `geometries` within a margin around `points` that equals their extent."""
    if not geometries or not points:
        return []
    west, south, east, north = shapely.MultiPoint(list(map(convert_to_degrees, points))).bounds
    margin = max(east - west, north - south, _MIN_MARGIN_DEGREES)
    area = shapely.box(west - margin, south - margin, east + margin, north + margin)
    clipped = [clip_to_box(shape(geometry), area) for geometry in geometries]
    for tolerance in _TOLERANCES_DEGREES:
        simplified = shapely.simplify(clipped, tolerance)
        if shapely.count_coordinates(simplified) <= _MAX_CORNER_COUNT:
            break
    parts, indexes = shapely.get_parts(simplified, return_index=True)
    return [_convert_part(int(index), part) for part, index in zip(parts, indexes, strict=True) if part]


def clip_to_box(geometry: BaseGeometry, box: BaseGeometry) -> BaseGeometry:
    if isinstance(geometry, shapely.LineString):  # An intersection would split it at each self-crossing.
        return shapely.clip_by_rect(geometry, *box.bounds)
    return shapely.make_valid(geometry) & box


def _convert_part(geometry_index: int, part: shapely.Geometry) -> MapPart:
    if isinstance(part, shapely.Polygon):
        return MapPart(geometry_index, "polygon", list(map(_list_points, shapely.get_rings(part))))
    return MapPart(
        geometry_index, "point" if isinstance(part, shapely.Point) else "line", [_list_points(part)]
    )


def _list_points(part: shapely.Geometry) -> list[Point]:
    return [(round(x), round(y)) for x, y in (shapely.get_coordinates(part) * GRID_UNITS_PER_DEGREE).tolist()]
