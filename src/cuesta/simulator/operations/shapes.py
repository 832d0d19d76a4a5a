"""The paddocks that random operations assign, and the roads that they record."""

from math import cos, sin, tau

from cuesta.checker.model.answers import Geometry
from cuesta.checker.model.operations import REDRAWN_SUFFIX
from cuesta.protocol.fence import Point, convert_to_degrees, wrap_longitude

PADDOCK_NAMES = "ABCDEF"
SQUARE_NAMES = PADDOCK_NAMES[:4]
SHAPE_NAMES = (*PADDOCK_NAMES, *(name + REDRAWN_SUFFIX for name in SQUARE_NAMES))
SHAPE_WIDTH_UNITS = 200

_RADIUS_UNITS = SHAPE_WIDTH_UNITS // 2
_REDRAWN_NORTH_EDGE_UNITS = 30
_STAR_CORNER_COUNT = 32
# This maps each road's name to its paddock, and to its west, south, east and north edges relative to the
# paddock's centre.
_ROAD_BOUNDS = {
    **{f"road-{name}": (name, (-50, 65, 50, 90)) for name in SQUARE_NAMES},  # A redraw excludes these roads.
    "verge": ("B", (-50, 109, 50, 119)),  # Only the tolerance of a handover reaches it.
    "lane": ("C", (-15, -600, 15, 600)),  # Every walk past C crosses it.
}
ROAD_NAMES = tuple(_ROAD_BOUNDS)


def get_center(origin: Point, name: str) -> Point:
    """Return the centre of a road, or that of the paddock from which a shape is drawn."""
    if name in _ROAD_BOUNDS:
        paddock_name, (_, south, _, north) = _ROAD_BOUNDS[name]
        return get_center(origin, paddock_name)[0], origin[1] + (south + north) // 2
    index = PADDOCK_NAMES.index(name.removesuffix(REDRAWN_SUFFIX))
    return wrap_longitude(origin[0] + SHAPE_WIDTH_UNITS * index), origin[1]


def build_shapes(origin: Point) -> dict[str, Geometry]:
    """Return a row of squares that share edges, and so allow handovers, and then of 32-corner polygons."""
    radius = _RADIUS_UNITS
    star = []
    for index in range(_STAR_CORNER_COUNT):
        angle, distance = tau * index / _STAR_CORNER_COUNT, radius * (0.7 + 0.2 * (index % 2))
        star.append((round(distance * cos(angle)), round(3 * distance * sin(angle))))
    outlines = dict.fromkeys(PADDOCK_NAMES, star)
    for name in SQUARE_NAMES:
        outlines[name] = _list_corners((-radius, -radius, radius, radius))
        outlines[name + REDRAWN_SUFFIX] = _list_corners((-radius, -radius, radius, _REDRAWN_NORTH_EDGE_UNITS))
    return {name: _build_polygon(get_center(origin, name), outline) for name, outline in outlines.items()}


def build_roads(origin: Point) -> dict[str, Geometry]:
    return {
        name: _build_polygon(get_center(origin, paddock_name), _list_corners(bounds))
        for name, (paddock_name, bounds) in _ROAD_BOUNDS.items()
    }


def _list_corners(bounds: tuple[int, int, int, int]) -> list[Point]:
    west, south, east, north = bounds
    return [(west, south), (east, south), (east, north), (west, north)]


def _build_polygon(center: Point, offsets: list[Point]) -> Geometry:
    ring = [list(convert_to_degrees((wrap_longitude(center[0] + x), center[1] + y))) for x, y in offsets]
    return {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}
