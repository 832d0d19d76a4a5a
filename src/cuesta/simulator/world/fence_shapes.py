"""Draws the scenarios' paddocks. A shape is drawn again until it is a simple polygon on the fence grid."""

from collections.abc import Container
from math import cos, dist, exp, log, sin, sqrt, tau
from random import Random

from shapely import Polygon, contains_xy

from cuesta.protocol.fence import Point, Ring, subtract_points
from cuesta.simulator.scenario import EditWave, ScenarioError
from cuesta.simulator.world.projection import Position, Projection

RELATIVE_RADIUS_RANGE = (0.7, 1.3)
STRIP_ADVANCE_RANGE_M = (10.0, 50.0)
REDRAW_RETREAT_RANGE_M = (10.0, 50.0)
SQUARE_METRES_PER_HECTARE = 10_000

_MAX_REDRAW_ATTEMPT_COUNT = 10_000
_SNAP_TOLERANCE_M = 1.0


def draw_area_m2(wave: EditWave, random_generator: Random) -> float:
    return SQUARE_METRES_PER_HECTARE * exp(
        random_generator.uniform(log(wave.area_ha[0]), log(wave.area_ha[1]))
    )


def draw_new_ring(wave: EditWave, center: Position, projection: Projection, random_generator: Random) -> Ring:
    """Draw sorted uniform angles and independent radii around `center`, scaled to a log-uniform area."""
    corner_count = random_generator.randint(*wave.corner_count)
    area_m2 = draw_area_m2(wave, random_generator)
    while True:
        angles = sorted(random_generator.uniform(0, tau) for _ in range(corner_count))
        radii = [random_generator.uniform(*RELATIVE_RADIUS_RANGE) for _ in angles]
        offsets = [
            (radius * cos(angle), radius * sin(angle)) for radius, angle in zip(radii, angles, strict=True)
        ]
        outline = Polygon(offsets)
        if not contains_xy(outline, 0, 0):  # A few corners can all lie on one side of `center`.
            continue
        scale = sqrt(area_m2 / outline.area)
        ring = tuple(projection.to_point((center[0] + scale * x, center[1] + scale * y)) for x, y in offsets)
        if is_simple_ring(ring):
            return ring


def draw_strip_ring(previous: Ring, projection: Projection, random_generator: Random) -> Ring:
    """Move two adjacent corners of `previous` away from its centroid, by independent distances."""
    positions = [projection.to_position(corner) for corner in previous]
    centroid = Polygon(positions).centroid
    while True:
        corners = list(previous)
        second_index = random_generator.randrange(len(corners))
        for index in (second_index - 1, second_index):
            x, y = positions[index]
            ratio = random_generator.uniform(*STRIP_ADVANCE_RANGE_M) / dist((x, y), (centroid.x, centroid.y))
            corners[index] = projection.to_point((x + ratio * (x - centroid.x), y + ratio * (y - centroid.y)))
        if is_simple_ring(ring := tuple(corners)):
            return ring


def draw_redrawn_ring(
    previous: Ring,
    center: Position,
    fixed_corners: Container[Point],
    projection: Projection,
    random_generator: Random,
) -> Ring:
    """Move two corners of `previous` that are not in `fixed_corners` towards `center`, which stays inside."""
    positions = [projection.to_position(corner) for corner in previous]
    previous_area = Polygon(positions).buffer(_SNAP_TOLERANCE_M)
    movable_indexes = [index for index, corner in enumerate(previous) if corner not in fixed_corners]
    for _ in range(_MAX_REDRAW_ATTEMPT_COUNT):
        ratios = {
            index: random_generator.uniform(*REDRAW_RETREAT_RANGE_M) / dist(positions[index], center)
            for index in random_generator.sample(movable_indexes, 2)
        }
        corners = list(previous)
        for index, ratio in ratios.items():
            x, y = positions[index]
            corners[index] = projection.to_point((x + ratio * (center[0] - x), y + ratio * (center[1] - y)))
        if max(ratios.values()) < 1 and is_simple_ring(ring := tuple(corners)):
            area = Polygon([projection.to_position(corner) for corner in ring])
            if previous_area.covers(area) and contains_xy(area, center[0], center[1]):
                return ring
    raise ScenarioError(
        f'a fence is too small for shape "redraw", which moves two corners inward by at least '
        f"{REDRAW_RETREAT_RANGE_M[0]:g} m; increase area_ha or reduce repeat_count"
    )


def is_simple_ring(ring: Ring) -> bool:
    offsets = [subtract_points(corner, ring[0]) for corner in ring]
    return len(set(ring)) == len(ring) and Polygon(offsets).is_valid
