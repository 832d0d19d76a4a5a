"""Greedy one-sided corner reduction: the result lies wholly inside, or wholly around, the input.

Rings are oriented so that the boundary may only move to its left. Each step applies the cheapest move,
by area, that keeps the polygon valid. For consecutive corners A, B, C, D a move replaces B and C with
one corner:

- C itself, which cuts off B, if B turns left;
- the intersection of lines AB and CD, if it lies to the left of BC. This extends an edge past a corner
  that turns right, where cutting would move the boundary the wrong way.
"""

from collections.abc import Iterator
from typing import Literal, NamedTuple

import numpy as np
import shapely
from shapely import LinearRing, Polygon

from cuesta.geometry.measurements import compute_cross_products
from cuesta.geometry.polygons import extract_rings
from cuesta.geometry.projection import Coordinates
from cuesta.protocol.fence import MIN_RING_CORNERS


class _Move(NamedTuple):
    area: float
    ring_index: int
    corner_index: int
    replacement: list[float]


def reduce_corners(
    polygon: Polygon, max_corner_count: int, direction: Literal["inward", "outward"]
) -> Polygon | None:
    """Return `polygon` with at most `max_corner_count` corners, or None if no valid move remains.

    Outward reduction changes only the outer ring, because it must not shrink an exclusion zone.
    """
    rings = extract_rings(shapely.orient_polygons(polygon, exterior_cw=direction == "outward"))
    while sum(map(len, rings)) > max_corner_count:
        movable = rings if direction == "inward" else rings[:1]
        moves = sorted(move for index, ring in enumerate(movable) for move in _list_moves(index, ring))
        candidates = (_apply_move(rings, move) for move in moves)
        reduced = next((candidate for candidate in candidates if candidate is not None), None)
        if reduced is None:
            return None
        rings = reduced
    return Polygon(rings[0], rings[1:])


def _list_moves(ring_index: int, ring: Coordinates) -> Iterator[_Move]:
    if len(ring) == MIN_RING_CORNERS:
        return
    following = np.roll(ring, -1, axis=0)
    edge_bc = following - ring
    edge_ab, edge_cd = np.roll(edge_bc, 1, axis=0), np.roll(edge_bc, -1, axis=0)
    turns = compute_cross_products(edge_ab, edge_bc)
    for index in np.flatnonzero(turns >= 0).tolist():
        yield _Move(turns.item(index) / 2, ring_index, index, following[index].tolist())

    # The intersection is B + along_ab * AB = C + along_cd * CD. Parallel edges give NaN and no move.
    determinants = compute_cross_products(edge_ab, edge_cd)
    determinants[determinants == 0] = np.nan
    along_ab = compute_cross_products(edge_bc, edge_cd) / determinants
    along_cd = -turns / determinants
    areas = -along_ab * turns / 2
    intersections = ring + along_ab[:, None] * edge_ab
    for index in np.flatnonzero((areas > 0) & (along_ab > -1) & (along_cd < 1)).tolist():
        yield _Move(areas.item(index), ring_index, index, intersections[index].tolist())


def _apply_move(rings: list[Coordinates], move: _Move) -> list[Coordinates] | None:
    """Return the rings after `move`, or None if it makes the polygon invalid or reverses a ring."""
    original = rings[move.ring_index]
    ring = original.copy()
    ring[(move.corner_index + 1) % len(ring)] = move.replacement
    ring = np.delete(ring, move.corner_index, axis=0)
    result = [*rings[: move.ring_index], ring, *rings[move.ring_index + 1 :]]
    keeps_winding = LinearRing(ring).is_ccw == LinearRing(original).is_ccw
    return result if keeps_winding and Polygon(result[0], result[1:]).is_valid else None
