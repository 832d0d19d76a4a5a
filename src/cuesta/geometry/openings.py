"""Decides whether an animal can walk from one fence into the next, which a handover requires."""

from functools import lru_cache

import shapely

from cuesta.geometry.polygons import build_fence_polygon
from cuesta.geometry.projection import LocalProjection
from cuesta.protocol.fence import Fence

MIN_OPENING_WIDTH_M = 20.0  # With 5 m of GPS error, an animal in the middle has 2 sigma on each side.
MAX_GAP_M = 2.0  # Collars bridge this much between two drawings of one boundary.
ENTRY_DEPTH_M = 20.0  # Just beyond the collar's farthest probe.


@lru_cache(4096)
def has_walkable_opening(previous: Fence, following: Fence) -> bool:
    """Return whether a wide passage leads from `previous` far enough into `following` for it to close."""
    if not previous.rings or not following.rings or previous == following:
        return False
    polygons = [build_fence_polygon(previous), build_fence_polygon(following)]
    projection = LocalProjection(polygons[0])
    first, second = (projection.project_geometry(polygon) for polygon in polygons)
    if not first.dwithin(second, MAX_GAP_M):
        return False
    half_width_m = MIN_OPENING_WIDTH_M / 2
    entry_area = second - (first - second).buffer(ENTRY_DEPTH_M)
    passable_area = (first | second).buffer(MAX_GAP_M / 2).buffer(-MAX_GAP_M / 2 - half_width_m)
    return any(
        part.intersects(first) and part.intersects(entry_area) for part in shapely.get_parts(passable_area)
    )
