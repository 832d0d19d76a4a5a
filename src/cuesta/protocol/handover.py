"""The geometry of a handover: earlier fences stay open until the animal has entered a new one."""

from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

from cuesta.protocol.fence import GRID_UNITS_PER_DEGREE, Assignment, Fence, Point, wrap_longitude

MAX_OPEN_FENCE_COUNT = 8
MARGIN_UNITS = 12  # 13 m.
SEAM_UNITS = 3  # This distance bridges the gap between two drawings of one boundary.
MIN_FIX_ERROR_M = 1
MAX_FIX_ERROR_M = 10  # A fix with a larger estimated error is not valid.

_TOLERANCE_UNITS_PER_METRE = 2
_MAX_SCALED_LATITUDE_DEGREES = 80
_DIRECTIONS = [(x, y) for x in (-1, 0, 1) for y in (-1, 0, 1) if x or y]


class OpenFence(NamedTuple):
    fence: Fence
    # Ring indices. These zones exclude from earlier fences too.
    armed_zones: frozenset[int] = frozenset()


def list_probes(position: Point, distance_units: int) -> list[Point]:
    """Return 8 points on a square around `position`. Bhaskara's formula stands in for the cosine."""
    longitude, latitude = position
    square = min(abs(latitude) // GRID_UNITS_PER_DEGREE, _MAX_SCALED_LATITUDE_DEGREES) ** 2
    longitude_units = distance_units * (32_400 + square) // (32_400 - 4 * square)
    return [
        (wrap_longitude(longitude + x * longitude_units), latitude + y * distance_units)
        for x, y in _DIRECTIONS
    ]


def is_permitted(position: Point, fences: Sequence[OpenFence]) -> bool:
    """`fences` holds the active fence and then the open ones, newest first."""
    for fence, armed_zones in fences:
        if fence.contains(position):
            return True
        if any(_get_zone(fence, index).contains(position) for index in armed_zones):
            return False
    probes = list_probes(position, SEAM_UNITS)
    return sum(any(map(fence.contains, probes)) for fence, _ in fences) >= 2


def is_tolerated(position: Point, fences: Sequence[OpenFence], fix_error_m: int) -> bool:
    """Return whether `fix_error_m` can explain a `position` beyond the outer boundary of `fences`."""
    zones = (_get_zone(fence, index) for fence, _ in fences for index in range(1, len(fence.rings)))
    # The nearer probes find a strip that is narrower than the tolerance.
    return not any(zone.contains(position) for zone in zones) and any(
        fence.contains(probe)
        for error_m in range(MIN_FIX_ERROR_M, fix_error_m + 1)
        for probe in list_probes(position, _TOLERANCE_UNITS_PER_METRE * error_m)
        for fence, _ in fences
    )


def is_beyond_margin(position: Point, fence: Fence, open_fences: Sequence[OpenFence]) -> bool:
    """Return whether `position` is in `fence` and clear of all land that closing `open_fences` takes away."""
    return fence.contains(position) and _is_clear_of_closing_land(position, [fence], open_fences)


def find_origin(position: Point, move: Assignment, open_fences: Sequence[OpenFence]) -> OpenFence | None:
    """Return the oldest open predecessor of `move` that holds `position` clear of the other open fences.

    A predecessor has a direct route into `move.fence`, so an animal there needs no other open fence.
    """
    for item in reversed(open_fences):
        if (
            move.has_predecessor(item.fence)
            and item.fence.contains(position)
            and _is_clear_of_closing_land(position, [move.fence, item.fence], open_fences)
        ):
            return item
    return None


def _is_clear_of_closing_land(
    position: Point, remaining_fences: Sequence[Fence], closing_fences: Sequence[OpenFence]
) -> bool:
    return all(
        any(fence.contains(probe) for fence in remaining_fences)
        or not any(fence.contains(probe) for fence, _ in closing_fences)
        for probe in list_probes(position, MARGIN_UNITS)
    )


def is_clear_of_zone(position: Point, fence: Fence, ring_index: int) -> bool:
    return not any(
        map(_get_zone(fence, ring_index).contains, [position, *list_probes(position, MARGIN_UNITS)])
    )


@lru_cache(1024)
def _get_zone(fence: Fence, ring_index: int) -> Fence:
    return Fence((fence.rings[ring_index],))
