"""GeoJSON shapes on a grid of paddocks."""

import math
import random

WEST, SOUTH, SIDE = -552000, 4030000, 300  # In 1e-5 degrees. A paddock is about 255 by 333 m.


def build_rectangle(west, south, east, north):
    """The arguments are offsets from (WEST, SOUTH), in 1e-5 degrees."""
    corners = [(west, south), (east, south), (east, north), (west, north), (west, south)]
    return {"type": "Polygon", "coordinates": [[convert_offset(*corner) for corner in corners]]}


def convert_offset(x, y):
    return [(WEST + x) / 1e5, (SOUTH + y) / 1e5]


def build_paddock(column, row=0):
    return build_rectangle(column * SIDE, row * SIDE, (column + 1) * SIDE, (row + 1) * SIDE)


def build_line(*offsets):
    return {"type": "LineString", "coordinates": [convert_offset(*offset) for offset in offsets]}


def get_center(column, row=0):
    return column * SIDE + SIDE // 2, row * SIDE + SIDE // 2


def convert_geometry(geometry):
    """Return a GeoJSON polygon, or None, in the form of Fence.rings."""
    rings = geometry["coordinates"] if geometry else []
    return tuple(tuple((round(x * 1e5), round(y * 1e5)) for x, y in ring[:-1]) for ring in rings)


def convert_rings(rings):
    return tuple(tuple(map(tuple, ring)) for ring in rings)


def build_polygon(corner_count=32):
    """An irregular fence around the collars, which takes several fragments."""
    generator, (x, y) = random.Random(1), get_center(0)
    corners = []
    for index in range(corner_count):
        radius, angle = generator.uniform(900, 1500), 2 * math.pi * index / corner_count
        corners.append(
            convert_offset(round(x + radius * math.cos(angle)), round(y + radius * math.sin(angle)))
        )
    return {"type": "Polygon", "coordinates": [corners + corners[:1]]}
