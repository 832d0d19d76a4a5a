"""Draws the closed loop of paddocks through which a herd rotates.

Each paddock lies in its own sector of a circle, so no two overlap. Its corners are drawn around the centre
of a disc that touches both sides of the sector. Neighbouring discs touch at one point, which is the middle of
the edge that their paddocks share.
"""

from bisect import bisect_left
from cmath import phase, rect
from collections import Counter
from math import atan, ceil, pi, sqrt, tau
from random import Random

from msgspec import Struct
from shapely import Point, Polygon

from cuesta.protocol import fence
from cuesta.protocol.fence import Ring
from cuesta.simulator.scenario import EditWave
from cuesta.simulator.world.fence_shapes import RELATIVE_RADIUS_RANGE, draw_area_m2, is_simple_ring
from cuesta.simulator.world.projection import Position, Projection

OPENING_WIDTH_M = 60.0
MIN_SECTOR_COUNT = 3  # A sector must be convex.
MIN_CORNER_COUNT = 6  # Each opening takes two corners, and each side between the openings takes one.
MIN_CENTER_CLEARANCE_M = 20.0


class Paddock(Struct, frozen=True):
    """Every point of the paddock is connected to `center` by a straight line inside it."""

    ring: Ring
    center: Position
    opening: Position  # The middle of the edge that this paddock shares with the next one.


def draw_loop(
    wave: EditWave, start: Position, ranch_center: Position, projection: Projection, random_generator: Random
) -> tuple[Paddock, ...]:
    """The first paddock surrounds `start`, and the loop extends towards `ranch_center`."""
    disc_radii_m = [
        max(OPENING_WIDTH_M, RELATIVE_RADIUS_RANGE[1] * sqrt(draw_area_m2(wave, random_generator) / pi))
        for _ in range(max(MIN_SECTOR_COUNT, wave.paddock_count))
    ]
    loop_radius_m = _solve_loop_radius_m(disc_radii_m)
    # Positions are complex numbers. Multiplying by a unit number rotates one around the loop's centre.
    directions = [1 + 0j]
    for radius_m in disc_radii_m[:-1]:
        directions.append(directions[-1] * rect(1, 2 * atan(radius_m / loop_radius_m)))
    first_center = complex(loop_radius_m, disc_radii_m[0])
    rotation = rect(1, phase(complex(*start) - complex(*ranch_center)) - phase(first_center))
    origin = complex(*start) - rotation * first_center
    end_distances_m = loop_radius_m - OPENING_WIDTH_M / 2, loop_radius_m + OPENING_WIDTH_M / 2
    openings = [
        [origin + rotation * direction * distance_m for distance_m in end_distances_m]
        for direction in directions
    ]
    paddocks = []
    for index, radius_m in enumerate(disc_radii_m[: wave.paddock_count]):
        center = origin + rotation * directions[index] * complex(loop_radius_m, radius_m)
        exit_ends = openings[(index + 1) % len(openings)]
        ring = _draw_ring(
            wave, center, radius_m, [openings[index], exit_ends[::-1]], projection, random_generator
        )
        paddocks.append(Paddock(ring, _to_position(center), _to_position(sum(exit_ends) / 2)))
    return tuple(paddocks)


def find_opening_corners(loop: tuple[Paddock, ...]) -> set[fence.Point]:
    """Return the corners that two paddocks of `loop` share."""
    counts = Counter(corner for paddock in loop for corner in paddock.ring)
    return {corner for corner, count in counts.items() if count > 1}


def _solve_loop_radius_m(disc_radii_m: list[float]) -> float:
    """Return the distance of the openings from the loop's centre at which the sectors fill the circle."""

    def is_large_enough(radius_mm: int) -> bool:
        return sum(2 * atan(1000 * radius_m / radius_mm) for radius_m in disc_radii_m) <= tau

    return bisect_left(range(1000 * ceil(sum(disc_radii_m))), True, lo=1, key=is_large_enough) / 1000


def _draw_ring(
    wave: EditWave,
    center: complex,
    disc_radius_m: float,
    openings: list[list[complex]],
    projection: Projection,
    random_generator: Random,
) -> Ring:
    """Each of `openings` has its two ends in counterclockwise order around `center`."""
    corner_count = max(MIN_CORNER_COUNT, random_generator.randint(*wave.corner_count))
    mean_radius_m = disc_radius_m / RELATIVE_RADIUS_RANGE[1]
    while True:
        corners = [end for ends in openings for end in ends]
        while len(corners) < corner_count:
            offset = rect(
                mean_radius_m * random_generator.uniform(*RELATIVE_RADIUS_RANGE),
                random_generator.uniform(0, tau),
            )
            if not any(
                0 <= phase(offset / (first - center)) <= phase((second - center) / (first - center))
                for first, second in openings
            ):
                corners.append(center + offset)
        positions = [_to_position(corner) for corner in sorted(corners, key=lambda end: phase(end - center))]
        ring = tuple(map(projection.to_point, positions))
        clearance = Point(_to_position(center)).buffer(MIN_CENTER_CLEARANCE_M)
        if is_simple_ring(ring) and Polygon(positions).contains(clearance):
            return ring


def _to_position(number: complex) -> Position:
    return number.real, number.imag
