"""Finds the hazards that a fence, or the way to it, lets an animal reach."""

from collections.abc import Sequence
from functools import lru_cache
from itertools import compress
from typing import NamedTuple

import numpy as np
import shapely
from numpy.typing import NDArray
from shapely import Polygon
from shapely.geometry.base import BaseGeometry

from cuesta.geometry.polygons import build_fence_polygon
from cuesta.geometry.projection import (
    Coordinates,
    LocalProjection,
    Position,
    unwrap_longitudes,
    wrap_longitude,
)
from cuesta.protocol.fence import Fence

HAZARD_MARGIN_M = 5  # About a collar's position error.
# The largest tolerance for GPS error, in a handover into or out of the fence.
HANDOVER_HAZARD_MARGIN_M = 32

_CACHED_FENCE_COUNT = 2048


class HazardHit(NamedTuple):
    name: str
    location: Position
    hazard_index: int  # This identifies the hazard within its `HazardIndex`. Names need not be unique.


class FenceHazards(NamedTuple):
    overlapping: Sequence[HazardHit] = ()  # These hazards are in the fence, or within HAZARD_MARGIN_M of it.
    # The other hazards within HANDOVER_HAZARD_MARGIN_M of the fence's outer boundary.
    nearby: Sequence[HazardHit] = ()


class _Candidates(NamedTuple):
    indexes: NDArray[np.intp]
    shapes: NDArray[np.object_]

    def select(self, mask: NDArray[np.bool_]) -> "_Candidates":
        return _Candidates(self.indexes[mask], self.shapes[mask])


class HazardIndex:
    """An immutable spatial index of hazards. It caches its results, because plans repeat their fences."""

    def __init__(self, names: Sequence[str] = (), geojson_texts: Sequence[str] = ()) -> None:
        self._names = np.array(names, dtype=object)
        self._shapes = shapely.from_geojson(np.array(geojson_texts, dtype=object))
        west, _, east, _ = shapely.bounds(self._shapes).T
        for index in np.flatnonzero(east - west > 180):
            self._shapes[index] = shapely.transform(self._shapes[index], unwrap_longitudes)
        self._tree = shapely.STRtree(self._shapes)
        self.find_near_fence = lru_cache(_CACHED_FENCE_COUNT)(self._find_near_fence)
        self.find_between_fences = lru_cache(_CACHED_FENCE_COUNT)(self._find_between_fences)

    def find_in_area(self, area: BaseGeometry, projection: LocalProjection) -> list[HazardHit]:
        """Return the hazards that meet `area`, which is in the metres of `projection`."""
        if area.is_empty:
            return []
        indexes, points = _locate_hazards(area, self._select_candidates(area, 0, projection))
        return self._build_hits(indexes, points, projection)

    def find_on_walk(self, positions: Sequence[Position], destination: Fence) -> list[HazardHit]:
        """Return the hazards that a straight walk from one of `positions` into `destination` can meet."""
        if not self._names.size:
            return []
        projection = LocalProjection(build_fence_polygon(destination))
        points = shapely.MultiPoint(projection.project_coordinates(np.array(positions)))
        return self._find_on_route(points, destination, projection)

    def _find_near_fence(self, fence: Fence) -> FenceHazards:
        if not self._names.size or not fence.rings:
            return FenceHazards()
        degrees = build_fence_polygon(fence)
        projection = LocalProjection(degrees)
        polygon = projection.project_geometry(degrees)
        candidates = self._select_candidates(polygon, HANDOVER_HAZARD_MARGIN_M, projection)
        shapely.prepare(polygon)
        candidates = candidates.select(shapely.dwithin(polygon, candidates.shapes, HANDOVER_HAZARD_MARGIN_M))
        if not candidates.indexes.size:
            return FenceHazards()
        is_overlapping = shapely.dwithin(polygon, candidates.shapes, HAZARD_MARGIN_M)
        # Each line ends at the hazard's nearest point, which is in the fence if the two intersect.
        points = shapely.get_coordinates(shapely.shortest_line(polygon, candidates.shapes))[1::2]
        is_outside = ~shapely.contains_xy(Polygon(polygon.exterior), points[:, 0], points[:, 1])
        hits = self._build_hits(candidates.indexes, points, projection)
        return FenceHazards(
            tuple(compress(hits, is_overlapping)), tuple(compress(hits, is_outside & ~is_overlapping))
        )

    def _find_between_fences(self, origin: Fence, destination: Fence) -> list[HazardHit]:
        """Return the hazards that a straight walk from `origin` into `destination` can meet outside both."""
        if not self._names.size:
            return []
        projection = LocalProjection(build_fence_polygon(destination))
        start = projection.project_geometry(build_fence_polygon(origin)).buffer(0)
        return self._find_on_route(start, destination, projection)

    def _find_on_route(
        self, start: BaseGeometry, destination: Fence, projection: LocalProjection
    ) -> list[HazardHit]:
        end = projection.project_geometry(build_fence_polygon(destination))
        route = shapely.GeometryCollection([start, end]).convex_hull - start
        hits = self.find_in_area(route, projection)
        return exclude_hazards(hits, self.find_near_fence(destination).overlapping)

    def _select_candidates(
        self, area: BaseGeometry, margin_m: float, projection: LocalProjection
    ) -> _Candidates:
        """Return, in metres, the hazards whose bounding box is within `margin_m` of that of `area`."""
        west, south, east, north = area.bounds
        metres = shapely.box(west - margin_m, south - margin_m, east + margin_m, north + margin_m)
        west, south, east, north = projection.unproject_geometry(metres).bounds
        turns = np.array([-360, 0, 360])  # Either shape can continue beyond the antimeridian.
        turn_indexes, indexes = self._tree.query(shapely.box(west + turns, south, east + turns, north))
        shapes = self._shapes[indexes]
        for turn_index in set(turn_indexes):
            is_selected = turn_indexes == turn_index
            collection = projection.project_geometry(shapely.geometrycollections(shapes[is_selected]))
            shapes[is_selected] = shapely.get_parts(collection)
        indexes, first_occurrences = np.unique(indexes, return_index=True)
        return _Candidates(indexes, shapes[first_occurrences])

    def _build_hits(
        self, indexes: NDArray[np.intp], points: Coordinates, projection: LocalProjection
    ) -> list[HazardHit]:
        degrees = projection.unproject_coordinates(points)
        return [
            HazardHit(self._names[index], (round(wrap_longitude(longitude), 6), round(latitude, 6)), index)
            for index, (longitude, latitude) in zip(indexes.tolist(), degrees.tolist(), strict=True)
        ]


def exclude_hazards(hits: Sequence[HazardHit], excluded: Sequence[HazardHit]) -> list[HazardHit]:
    indexes = {hit.hazard_index for hit in excluded}
    return [hit for hit in hits if hit.hazard_index not in indexes]


def _locate_hazards(reach: BaseGeometry, candidates: _Candidates) -> tuple[NDArray[np.intp], Coordinates]:
    """Return the indexes of the `candidates` that meet `reach`, and a point of each within it."""
    shapely.prepare(reach)
    indexes, overlaps = candidates.select(shapely.intersects(reach, candidates.shapes))
    is_cut = ~shapely.covers(reach, overlaps)  # An intersection costs far more than this test.
    # An intersection splits a line at each of its self-crossings, of which a GPS track can have 500,000.
    is_crossing = is_cut & ~shapely.is_simple(overlaps)
    is_cut &= ~is_crossing
    overlaps[is_crossing] = shapely.get_point(shapely.shortest_line(reach, overlaps[is_crossing]), 1)
    overlaps[is_cut] = shapely.intersection(reach, overlaps[is_cut])
    points, point_indexes = shapely.get_coordinates(shapely.point_on_surface(overlaps), return_index=True)
    return indexes[point_indexes], points
