"""Reassembly of a polygon that was cut in two at the antimeridian, as RFC 7946 section 3.1.9 asks."""

from collections.abc import Sequence

import numpy as np
import shapely
from shapely import LineString, Point, Polygon
from shapely.affinity import translate

from cuesta.geometry.polygons import extract_rings
from cuesta.geometry.projection import Coordinates

# Writers round the positions that they insert at the cut; 6 decimals is the coarsest common choice.
CUT_TOLERANCE_DEG = 2e-6


def join_cut_polygons(parts: Sequence[Polygon]) -> list[Polygon]:
    """Join valid `parts` if they are the pieces of one cut polygon; otherwise return them unchanged."""
    eastern = [part for part in parts if part.bounds[2] == 180]
    western = [translate(part, xoff=360) for part in parts if part.bounds[0] == -180]
    if not eastern or not western or len(eastern) + len(western) != len(parts):
        return list(parts)
    joined = shapely.union_all([*eastern, *western])
    if not isinstance(joined, Polygon):
        return list(parts)
    shell, *holes = (_drop_cut_positions(ring) for ring in extract_rings(joined))
    return [Polygon(shell, holes)]


def _drop_cut_positions(ring: Coordinates) -> Coordinates:
    neighbours = zip(np.roll(ring, 1, axis=0), ring, np.roll(ring, -1, axis=0), strict=True)
    is_corner = [
        position[0] != 180 or LineString([previous, following]).distance(Point(position)) > CUT_TOLERANCE_DEG
        for previous, position, following in neighbours
    ]
    return ring[is_corner] if sum(is_corner) >= 3 else ring
