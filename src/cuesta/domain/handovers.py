"""Decides which versions keep the previous fence open until the animal has entered the new one."""

import math
from collections.abc import Mapping
from functools import lru_cache
from itertools import pairwise
from typing import NamedTuple

import shapely

from cuesta.domain.errors import InvalidInputError
from cuesta.domain.state import PlanState
from cuesta.protocol.fence import Fence, Point, convert_to_degrees, subtract_points

MIN_OPENING_WIDTH_M = 20.0  # With 5 m of GPS error, an animal in the middle has 2 sigma on each side.
MAX_GAP_M = 2.0  # Collars bridge this much between two drawings of one boundary.
ENTRY_DEPTH_M = 20.0  # Just beyond a collar's farthest probe.

_METRES_PER_UNIT = 1.112


class VersionFence(NamedTuple):
    fence: Fence
    previous_fence: Fence | None
    handover: bool | None  # As the farmer requested it.
    urgent: bool
    is_reissue: bool
    paddock_name: str | None


def choose_previous_fences(
    versions: Mapping[int, VersionFence], preceding_versions: Mapping[int, int]
) -> dict[int, Fence]:
    """Return the fence that stays open, for those keys of `preceding_versions` that have a handover."""
    previous_fences: dict[int, Fence] = {}
    for version, preceding_version in sorted(preceding_versions.items()):
        new, preceding = versions[version], versions.get(preceding_version)
        is_requested = not new.urgent if new.handover is None else new.handover
        if not (is_requested and preceding and preceding.fence.rings and new.fence.rings):
            continue
        if preceding.fence == new.fence:
            # A collar can have missed the preceding version, and then needs its handover.
            if inherited := previous_fences.get(preceding_version, preceding.previous_fence):
                previous_fences[version] = inherited
        elif has_walkable_opening(preceding.fence, new.fence):
            previous_fences[version] = preceding.fence
        elif new.handover and not new.is_reissue:
            raise InvalidInputError(
                f"handover requires an opening of {MIN_OPENING_WIDTH_M:g} m from the previous fence into "
                f"{new.paddock_name or 'the new one'}; use a transit move, or omit handover",
                "fences_do_not_join",
                paddock_name=new.paddock_name,
                width_m=MIN_OPENING_WIDTH_M,
            )
    return previous_fences


def find_preceding_digests(before: PlanState, after: PlanState, edit_id: str) -> dict[str, str]:
    """Return, by DevEUI, the digest of the different fence from which `edit_id` moves each collar."""
    digests: dict[str, str] = {}
    for cohort in after.cohorts:
        steps = [before.list_steps(before.get_origin(cohort))[0], *after.list_steps(cohort)]
        for preceding, move in pairwise(step.move for step in steps):
            if move.edit_id == edit_id and preceding.fence_digest not in ("", move.fence_digest):
                digests |= dict.fromkeys(cohort.dev_euis, preceding.fence_digest)
    return digests


@lru_cache(1024)
def has_walkable_opening(previous: Fence, following: Fence) -> bool:
    """Return whether a wide passage leads from `previous` far enough into `following` for it to close."""
    if not previous.rings or not following.rings or previous == following:
        return False
    first, second = (_project_fence(fence, previous.rings[0][0]) for fence in (previous, following))
    if not first.dwithin(second, MAX_GAP_M):
        return False
    center = second.centroid
    if (
        first.contains(center)
        and second.contains(center)
        and second.boundary.distance(center) > ENTRY_DEPTH_M
    ):
        return True  # This point meets the conditions below, as in most redrawn fences.
    entry_area = second - (first - second).buffer(ENTRY_DEPTH_M)
    passable_area = (first | second).buffer(MAX_GAP_M / 2).buffer(-(MAX_GAP_M + MIN_OPENING_WIDTH_M) / 2)
    return any(
        part.intersects(first) and part.intersects(entry_area) for part in shapely.get_parts(passable_area)
    )


def _project_fence(fence: Fence, origin: Point) -> shapely.Polygon | shapely.MultiPolygon:
    """Return the fence in metres from `origin`."""
    east_scale = _METRES_PER_UNIT * math.cos(math.radians(convert_to_degrees(origin)[1]))
    offsets = ([subtract_points(corner, origin) for corner in ring] for ring in fence.rings)
    shell, *holes = ([(x * east_scale, y * _METRES_PER_UNIT) for x, y in ring] for ring in offsets)
    # Scaling can push a corner across an edge that it touches.
    return shapely.Polygon(shell, holes).buffer(0)
