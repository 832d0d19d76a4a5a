"""Moves a fence's corners on the grid to regain area, without leaving the boundary that contains it.

A pass offers each corner its eight neighbours at one step size. A ring's area is a sum over its edges, so
dynamic programming finds the best combination in which the boundary covers every edge.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
import shapely
from shapely import Polygon
from shapely.geometry.base import BaseGeometry

from cuesta.geometry.errors import InputError
from cuesta.geometry.measurements import compute_cross_products
from cuesta.geometry.polygons import build_fence_polygon, extract_rings, snap_polygon
from cuesta.geometry.projection import Coordinates
from cuesta.protocol.fence import GRID_UNITS_PER_DEGREE, Fence

# The first offset wins a tie, so a corner moves only for a gain.
_OFFSETS = np.array([(x, y) for x in (0, -1, 1) for y in (0, -1, 1)], float)
MAX_PASS_COUNT = 16
OUTLINE_MARGIN_DEG = 1e-10
# The first and last step, as multiples of the mean gap between the fence and the boundary.
INITIAL_STEP_RATIO = 1
FINAL_STEP_RATIO = 0.1
STEP_DECAY = 0.5
# A pass that gains less than this fraction of the boundary's area is the last one at its step size.
MIN_GAIN_FRACTION = 0.003
# A pass that regains less than this fraction of the lost area is also the last one at its step size.
MIN_LOSS_REDUCTION = 0.02
# Further passes could regain no more than this fraction.
ACCEPTABLE_LOSS_FRACTION = 0.01


def expand_fence(fence: Fence, boundary: Polygon) -> Fence:
    """Return a fence at least as large as `fence`. `boundary`, in degrees, covers both."""
    # Testing edges against a line is twice as fast as against a polygon. The margin lets them touch.
    outline = boundary.buffer(OUTLINE_MARGIN_DEG, join_style="mitre").boundary
    shapely.prepare([boundary, outline])
    degrees = shapely.orient_polygons(build_fence_polygon(fence))
    shift = (360 * round((boundary.bounds[0] - degrees.bounds[0]) / 360), 0)
    rings = [((ring + shift) * GRID_UNITS_PER_DEGREE).round() for ring in extract_rings(degrees)]
    boundary_area = boundary.area * GRID_UNITS_PER_DEGREE**2
    mean_gap = (boundary.area - degrees.area) / degrees.length * GRID_UNITS_PER_DEGREE
    step = max(2, round(INITIAL_STEP_RATIO * mean_gap))
    area = _measure_valid_area(rings, boundary)
    perimeter = degrees.length * GRID_UNITS_PER_DEGREE
    for _ in range(MAX_PASS_COUNT):
        previous_area = area
        for ring_index in range(len(rings)):
            rings, area = _expand_ring(rings, area, ring_index, step, boundary, outline)
        loss = boundary_area - area
        if area - previous_area < max(MIN_GAIN_FRACTION * boundary_area, MIN_LOSS_REDUCTION * loss):
            step = int(step * STEP_DECAY)
        if step * perimeter <= FINAL_STEP_RATIO * loss or loss < ACCEPTABLE_LOSS_FRACTION * boundary_area:
            break
    # Corners that are collinear on the grid need not be so in floating-point degrees.
    pruned = extract_rings(Polygon(rings[0], rings[1:]).simplify(0))
    try:
        return snap_polygon(_convert_to_degrees(pruned if _measure_valid_area(pruned, boundary) else rings))
    except InputError:  # An exclusion zone has become too thin for the grid.
        return fence


def _convert_to_degrees(rings: Sequence[Coordinates]) -> Polygon:
    return _create_polygon([ring / GRID_UNITS_PER_DEGREE for ring in rings])


def _create_polygon(rings: Sequence[Coordinates]) -> Polygon:
    """These functions skip the argument conversions of the class, which cost more than a validation."""
    outlines: list[Any] = list(map(shapely.linearrings, rings))
    polygon: Polygon = shapely.polygons(outlines[0], outlines[1:] or None)
    return polygon


def _measure_signed_area(ring: Coordinates) -> float:
    offsets = ring - ring[0]
    return float(compute_cross_products(offsets[:-1], offsets[1:]).sum() / 2)


def _expand_ring(
    rings: list[Coordinates],
    area: float,
    ring_index: int,
    step: int,
    boundary: Polygon,
    outline: BaseGeometry,
) -> tuple[list[Coordinates], float]:
    def accept_ring(ring: Coordinates) -> bool:
        nonlocal rings, area
        if _measure_signed_area(ring) <= _measure_signed_area(rings[ring_index]):
            return False
        candidate = [*rings[:ring_index], ring, *rings[ring_index + 1 :]]
        if (candidate_area := _measure_valid_area(candidate, boundary)) <= area:
            return False
        rings, area = candidate, candidate_area
        return True

    best = _find_best_ring(rings[ring_index], step, boundary, outline)
    moved_indices = np.flatnonzero((best != rings[ring_index]).any(axis=1))
    # The search ignores that edges may cross each other. Where they do, corners move one at a time.
    if len(moved_indices) and not accept_ring(best):
        for corner_index in moved_indices:
            ring = rings[ring_index].copy()
            ring[corner_index] = best[corner_index]
            accept_ring(ring)
    return rings, area


def _measure_valid_area(rings: Sequence[Coordinates], boundary: Polygon) -> float:
    """Return the area in square grid units, or 0 unless `rings` are a valid fence inside `boundary`."""
    polygon = _create_polygon(rings)
    if not polygon.is_valid:
        return 0
    degrees = _convert_to_degrees(rings)
    return polygon.area if degrees.is_valid and boundary.covers(degrees) else 0


def _find_best_ring(ring: Coordinates, step: int, boundary: Polygon, outline: BaseGeometry) -> Coordinates:
    candidates = ring[:, None] + step * _OFFSETS
    degrees = candidates / GRID_UNITS_PER_DEGREE
    is_inside = shapely.intersects_xy(boundary, degrees[..., 0], degrees[..., 1])
    corners, starts, ends = np.nonzero(is_inside[:, :, None] & np.roll(is_inside, -1, axis=0)[:, None])
    edges = np.stack([candidates[corners, starts], candidates[(corners + 1) % len(ring), ends]], axis=1)
    is_covered = ~shapely.intersects(outline, shapely.linestrings(edges / GRID_UNITS_PER_DEGREE))
    areas = compute_cross_products(edges[:, 0] - ring[0], edges[:, 1] - ring[0])
    edge_areas = np.full((len(ring), len(_OFFSETS), len(_OFFSETS)), -np.inf)
    edge_areas[corners, starts, ends] = np.where(is_covered, areas, -np.inf)

    # totals[n][i, j] is the best sum from candidate i of corner 0 to candidate j of corner n + 1.
    totals = [edge_areas[0]]
    for matrix in edge_areas[1:]:
        totals.append((totals[-1][:, :, None] + matrix).max(axis=1))
    choices = np.full(len(ring) + 1, totals[-1].diagonal().argmax())
    for index in range(len(ring) - 1, 0, -1):
        choices[index] = (totals[index - 1][choices[0]] + edge_areas[index, :, choices[index + 1]]).argmax()
    return np.asarray(candidates[np.arange(len(ring)), choices[:-1]])
