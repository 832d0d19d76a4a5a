"""Compares a fence with a ranch's boundary, and with another fence."""

import json
from collections.abc import Sequence
from functools import cached_property, lru_cache

import shapely
from shapely.geometry.base import BaseGeometry

from cuesta.geometry.landmarks import Landmark
from cuesta.geometry.polygons import build_fence_polygon, select_largest_polygon
from cuesta.geometry.projection import LocalProjection, Position
from cuesta.protocol.fence import Fence

# Two drawings of one line, such as a wall, differ by up to this distance.
TOLERANCE_M = 5
_CACHED_FENCE_COUNT = 1024


class Boundary:
    """The union of a ranch's parcels."""

    def __init__(self, geojson_texts: Sequence[str]) -> None:
        self._geojson_texts = geojson_texts
        self.find_outside_position = lru_cache(_CACHED_FENCE_COUNT)(self._find_outside_position)

    def __bool__(self) -> bool:
        return bool(self._geojson_texts)

    @cached_property
    def _projected_land(self) -> tuple[LocalProjection, BaseGeometry]:
        parcels = [Landmark("", json.loads(text)).build_shape() for text in self._geojson_texts]
        projection = LocalProjection(parcels[0])
        land = shapely.union_all(
            [projection.project_geometry(parcel).buffer(TOLERANCE_M) for parcel in parcels]
        )
        return projection, land

    def _find_outside_position(self, fence: Fence) -> Position | None:
        """Return a position in the largest part of `fence` that is over TOLERANCE_M beyond the boundary."""
        if not (self and fence.rings):
            return None
        projection, land = self._projected_land
        polygon = projection.project_geometry(build_fence_polygon(fence))
        if land.covers(polygon):
            return None
        outside = select_largest_polygon(polygon.buffer(0) - land)
        return projection.unproject_point(outside.representative_point()) if outside else None


@lru_cache(4096)
def do_fences_overlap(first: Fence, second: Fence) -> bool:
    """Return whether the fences share land that is wider than TOLERANCE_M."""
    polygons = build_fence_polygon(first), build_fence_polygon(second)
    projection = LocalProjection(polygons[0])
    left, right = (projection.project_geometry(polygon).buffer(0) for polygon in polygons)
    return not (left & right).buffer(-TOLERANCE_M / 2).is_empty
