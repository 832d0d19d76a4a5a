"""The polygons that random operations assign."""

from math import cos, sin, tau

from cuesta.checker.model.answers import Geometry
from cuesta.protocol.fence import Point, convert_to_degrees, wrap_longitude

SHAPE_NAMES = "ABCDEF"
SHAPE_WIDTH_UNITS = 200

_SQUARE_COUNT = 4
_STAR_CORNER_COUNT = 32


def get_shape_center(origin: Point, name: str) -> Point:
    return wrap_longitude(origin[0] + SHAPE_WIDTH_UNITS * SHAPE_NAMES.index(name)), origin[1]


def build_shapes(origin: Point) -> dict[str, Geometry]:
    """Return a row of squares that share edges, and so allow handovers, and then of 32-corner polygons."""
    radius = SHAPE_WIDTH_UNITS // 2
    square = [(-radius, -radius), (radius, -radius), (radius, radius), (-radius, radius)]
    star = []
    for index in range(_STAR_CORNER_COUNT):
        angle, distance = tau * index / _STAR_CORNER_COUNT, radius * (0.7 + 0.2 * (index % 2))
        star.append((round(distance * cos(angle)), round(3 * distance * sin(angle))))
    shapes: dict[str, Geometry] = {}
    for index, name in enumerate(SHAPE_NAMES):
        longitude, latitude = get_shape_center(origin, name)
        ring = [
            list(convert_to_degrees((wrap_longitude(longitude + x), latitude + y)))
            for x, y in (square if index < _SQUARE_COUNT else star)
        ]
        shapes[name] = {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}
    return shapes
