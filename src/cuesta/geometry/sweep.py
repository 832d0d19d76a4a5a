"""Orders the land of a polygon as a front that advances northwards opens it.

The opened land is always connected. Where the front passes the mouth of a branch that leads back south,
it first opens a passage, then sweeps that branch from its mouth, and then continues.
"""

import heapq
from collections.abc import Iterator
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np
import shapely
from shapely import Polygon
from shapely.geometry.base import BaseGeometry

from cuesta.geometry.polygons import list_polygons

PASSAGE_WIDTH_M = 25
# On this grid neighbouring cells share their edges exactly.
_GRID_SIZE_M = 2**-10
_CUT_TOLERANCE_M = 0.01


class _Cell(NamedTuple):
    """A trapezoid between two northings."""

    polygon: Polygon
    is_southward: bool


class Sweep:
    def __init__(self, polygon: Polygon) -> None:
        """`polygon` is in metres."""
        self._cells = list(_order_cells(_split_polygon(polygon)))
        self._start_areas = [0.0, *accumulate(cell.polygon.area for cell in self._cells)]
        self.area_m2 = self._start_areas.pop()

    def select_land(self, start_m2: float, end_m2: float) -> BaseGeometry:
        """Return the land that the front passes while the opened area grows from `start_m2` to `end_m2`."""
        pieces = []
        for cell, offset_m2 in zip(self._cells, self._start_areas, strict=True):
            if offset_m2 < end_m2 and offset_m2 + cell.polygon.area > start_m2:
                south, north = sorted(_find_cut(cell, area - offset_m2) for area in (start_m2, end_m2))
                pieces += list_polygons(_clip_polygon(cell.polygon, south, north))
        return shapely.union_all(pieces, grid_size=_GRID_SIZE_M)


def _split_polygon(polygon: Polygon) -> list[Polygon]:
    snapped = shapely.set_precision(polygon.buffer(0), _GRID_SIZE_M)
    northings = np.unique(shapely.get_coordinates(snapped)[:, 1:] + (-PASSAGE_WIDTH_M, 0, PASSAGE_WIDTH_M))
    west, _, east, _ = snapped.bounds
    bands = (snapped & shapely.box(west - 1, south, east + 1, north) for south, north in pairwise(northings))
    return [cell for band in bands for cell in list_polygons(shapely.set_precision(band, _GRID_SIZE_M))]


def _order_cells(polygons: list[Polygon]) -> Iterator[_Cell]:
    """Yield the first of `polygons`, and then always the southernmost one beside those already yielded."""
    tree = shapely.STRtree(polygons)
    frontier = [(0.0, True, 0)] if polygons else []
    visited_indices = set()
    while frontier:
        _, is_northward, index = heapq.heappop(frontier)
        if index in visited_indices:
            continue
        visited_indices.add(index)
        polygon = polygons[index]
        yield _Cell(polygon, not is_northward)
        for other_index in tree.query(polygon).tolist():
            other = polygons[other_index]
            if other_index not in visited_indices and (polygon & other).length > 0:
                _, south, _, north = other.bounds
                leads_north = south > polygon.bounds[1]
                delay_m = 0 if is_northward and leads_north else PASSAGE_WIDTH_M
                northing = south if leads_north else north
                heapq.heappush(frontier, (northing + delay_m, leads_north, other_index))


def _find_cut(cell: _Cell, area_m2: float) -> float:
    """Return the northing of the front when it has opened `area_m2` of `cell`."""
    _, south, _, north = cell.polygon.bounds
    southern_area_m2 = cell.polygon.area - area_m2 if cell.is_southward else area_m2
    if not 0 < southern_area_m2 < cell.polygon.area:
        return float(north if southern_area_m2 > 0 else south)
    low, high = south, north
    while high - low > _CUT_TOLERANCE_M:
        middle = (low + high) / 2
        if _clip_polygon(cell.polygon, south, middle).area < southern_area_m2:
            low = middle
        else:
            high = middle
    return float(high)


def _clip_polygon(polygon: Polygon, south: float, north: float) -> BaseGeometry:
    west, _, east, _ = polygon.bounds
    return shapely.clip_by_rect(polygon, west - 1, south, east + 1, north) if south < north else Polygon()
