"""Greedy one-sided corner reduction: the result lies wholly inside, or wholly around, the input.

Rings are oriented so that the boundary may only move to its left. Each step applies the cheapest move,
by area, that keeps the polygon valid. For consecutive corners A to E, a move removes one corner:

- a cut drops B, if B turns left;
- an extension replaces B and C with the intersection of lines AB and CD, if it lies to the left of BC;
- a tangent replaces B, C and D, which all turn right, with the ends of an edge through C that joins lines
  AB and DE. Only this move encloses a rectangle in a triangle.

Corners are complex numbers, whose arithmetic is several times faster than that of small arrays.
"""

import heapq
import itertools
from collections.abc import Iterable, Iterator
from typing import Any, Literal, NamedTuple, TypeAlias

import numpy as np
import shapely
from shapely import Polygon

from cuesta.geometry.polygons import ROUNDING_AREA_M2, extract_rings
from cuesta.protocol.fence import MIN_RING_CORNERS

_Corners: TypeAlias = list[complex]
_MOVE_SPAN = 5  # A move depends on at most this many corners.

_sequence_numbers = itertools.count()


class _Move(NamedTuple):
    doubled_area: float
    sequence_number: int  # This breaks ties, because complex numbers have no order.
    ring_index: int
    # The move keeps the first and last of `corners`, and puts `replacement` between them.
    corners: _Corners
    replacement: _Corners


def reduce_corners(
    polygon: Polygon, max_corner_count: int, direction: Literal["inward", "outward"]
) -> Polygon | None:
    """Return `polygon` with at most `max_corner_count` corners, or None if no valid move remains.

    Outward reduction changes only the outer ring, because it must not shrink an exclusion zone.
    """
    oriented = shapely.orient_polygons(polygon, exterior_cw=direction == "outward")
    if direction == "outward":
        return _apply_moves(_Reduction(oriented), 1, max_corner_count)
    ring_count = 1 + len(polygon.interiors)
    # Validation is half of a move's cost, and the first moves are small, so they are validated together.
    draft = _apply_moves(_UncheckedReduction(oriented), ring_count, 2 * max_corner_count)
    if draft and draft.is_valid and (draft - oriented).area < ROUNDING_AREA_M2:
        oriented = shapely.orient_polygons(draft)
    return _apply_moves(_Reduction(oriented), ring_count, max_corner_count)


def _apply_moves(
    reduction: "_UncheckedReduction", movable_count: int, max_corner_count: int
) -> Polygon | None:
    # A refused move can become valid after others, so the heap is rebuilt for as long as that helps.
    while (initial_count := reduction.corner_count) > max_corner_count:
        heap = sorted(
            move
            for ring_index, ring in enumerate(reduction.rings[:movable_count])
            for move in _list_moves(ring_index, ring, range(len(ring)))
        )
        while heap and reduction.corner_count > max_corner_count:
            move = heapq.heappop(heap)
            if reduction.apply_move(move):
                starts = range(2 - _MOVE_SPAN, len(move.replacement) + 1)
                for new_move in _list_moves(move.ring_index, reduction.rings[move.ring_index], starts):
                    heapq.heappush(heap, new_move)
        if reduction.corner_count == initial_count:
            return None
    return reduction.build_polygon()


class _UncheckedReduction:
    def __init__(self, polygon: Polygon) -> None:
        self.rings: list[_Corners] = [(ring @ [1, 1j]).tolist() for ring in extract_rings(polygon)]

    @property
    def corner_count(self) -> int:
        return sum(map(len, self.rings))

    def apply_move(self, move: _Move) -> bool:
        """Apply `move` unless it is outdated or invalid. Its ring then starts at the move's first corner."""
        ring = self.rings[move.ring_index]
        if len(ring) == MIN_RING_CORNERS or move.corners[0] not in ring:
            return False
        start = ring.index(move.corners[0])
        ring = ring[start:] + ring[: start + 1]
        if ring[: len(move.corners)] != move.corners:
            return False
        ring[1 : len(move.corners) - 1] = move.replacement
        if not self._accept_ring(move.ring_index, ring):
            return False
        self.rings[move.ring_index] = ring[:-1]
        return True

    def build_polygon(self) -> Polygon:
        shell, *holes = map(_create_outline, self.rings)
        return Polygon(shell, holes)

    def _accept_ring(self, ring_index: int, ring: _Corners) -> bool:
        return True


class _Reduction(_UncheckedReduction):
    """Refuses a move that would make the polygon invalid."""

    def __init__(self, polygon: Polygon) -> None:
        super().__init__(polygon)
        self._outlines: list[Any] = list(shapely.get_rings(polygon))
        self._windings = [outline.is_ccw for outline in self._outlines]

    def _accept_ring(self, ring_index: int, ring: _Corners) -> bool:
        outlines = self._outlines.copy()
        outlines[ring_index] = _create_outline(ring)
        # This function skips the argument conversions of the class, which cost more than the validation.
        polygon = shapely.polygons(outlines[0], outlines[1:] or None)
        if outlines[ring_index].is_ccw != self._windings[ring_index] or not polygon.is_valid:
            return False
        self._outlines = outlines
        return True


def _create_outline(ring: _Corners) -> Any:
    return shapely.linearrings(np.array(ring, complex).view(float).reshape(-1, 2))


def _compute_cross_product(left: complex, right: complex) -> float:
    return (left.conjugate() * right).imag


def _list_moves(ring_index: int, ring: _Corners, starts: Iterable[int]) -> Iterator[_Move]:
    repeated = ring + 2 * ring[:_MOVE_SPAN]
    for start in starts:
        start %= len(ring)
        a, b, c, d, e = repeated[start : start + _MOVE_SPAN]
        ab, bc, cd, de = b - a, c - b, d - c, e - d
        turn_b, turn_c, turn_d = map(_compute_cross_product, (ab, bc, cd), (bc, cd, de))
        if turn_b >= 0:
            yield _Move(turn_b, next(_sequence_numbers), ring_index, [a, b, c], [])
        if determinant := _compute_cross_product(ab, cd):
            # The intersection is B + along_ab * AB = C + along_cd * CD.
            along_ab, along_cd = turn_c / determinant, -turn_b / determinant
            if along_ab * turn_b < 0 and along_ab > -1 and along_cd < 1:
                yield _Move(
                    -along_ab * turn_b, next(_sequence_numbers), ring_index, [a, b, c, d], [b + along_ab * ab]
                )
        if max(turn_b, turn_c, turn_d) < 0 and (determinant := _compute_cross_product(ab, de)):
            # The cheapest tangent has C as its midpoint.
            past_b = _compute_cross_product(bc - cd, de) / determinant
            before_d = _compute_cross_product(bc - cd, ab) / determinant
            if past_b > 0 and before_d > 0:
                ends = [b + past_b * ab, d - before_d * de]
                yield _Move(
                    -past_b * turn_b - before_d * turn_d,
                    next(_sequence_numbers),
                    ring_index,
                    [a, b, c, d, e],
                    ends,
                )
