"""Decides which paddock a fence belongs to, and which others it keeps from resting."""

import hashlib
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np
import shapely
from numpy.typing import NDArray
from shapely.geometry.base import BaseGeometry

from cuesta.domain.grazing import Land
from cuesta.geometry.geojson import format_geometry
from cuesta.geometry.landmarks import Landmark
from cuesta.geometry.polygons import build_fence_polygon, measure_polygon_area_ha
from cuesta.geometry.projection import LocalProjection
from cuesta.protocol.fence import Fence

MIN_REDRAW_OVERLAP = 0.6  # The area of the intersection of two outlines, over that of their union.
MIN_PART_FRACTION = 0.9  # A fence with this much of its area in a paddock of the map is a part of it.
MIN_GRAZED_FRACTION = 0.25  # A fence that has this much of another paddock's area ends its rest.


@dataclass
class Outline:
    paddock_id: str
    name: str | None
    polygon: BaseGeometry  # It is in degrees, with continuous longitudes.
    replaced_at: float = math.inf
    is_mapped: bool = False  # The outline is or was on the ranch's map.

    @classmethod
    def from_map(cls, paddock_id: str, name: str, geometry: dict[str, Any], replaced_at: float) -> "Outline":
        return cls(paddock_id, name, Landmark(name, geometry).build_shape(), replaced_at, is_mapped=True)

    @cached_property
    def area_ha(self) -> float:
        return measure_polygon_area_ha(self.polygon)

    @property
    def geometry(self) -> dict[str, Any]:
        return format_geometry(self.polygon)


class PaddockMatcher:
    """A fence that matches no outline becomes the outline of a new paddock.

    Later fences are compared with that first one, so that many small redraws cannot add up to other land.
    """

    def __init__(self, mapped_outlines: Sequence[Outline], fences: Iterable[bytes]) -> None:
        """`mapped_outlines` are in the order of `replaced_at`. `fences` are all that will be matched."""
        self.outlines: defaultdict[str, list[Outline]] = defaultdict(list)  # The key is the paddock id.
        self._fence_indexes = {fence: index for index, fence in enumerate(dict.fromkeys(fences))}
        self._polygons: list[BaseGeometry] = [
            *(build_fence_polygon(Fence.from_bytes(fence)) for fence in self._fence_indexes),
            *(outline.polygon for outline in mapped_outlines),
        ]
        projected = []
        if self._polygons:
            projected = list(map(LocalProjection(self._polygons[0]).project_geometry, self._polygons))
        self._shapes = shapely.make_valid(np.array(projected, object))
        self._areas = shapely.area(self._shapes)
        self._bounds = shapely.bounds(self._shapes)
        # These have the indexes of `_shapes`.
        self._indexed_outlines: defaultdict[int, list[Outline]] = defaultdict(list)
        self._shared_areas: defaultdict[int, dict[int, float]] = defaultdict(dict)
        self._outline_arrays: tuple[NDArray[Any], ...] | None = None
        for index, outline in enumerate(mapped_outlines, len(self._fence_indexes)):
            self._add_outline(index, outline)

    def identify_paddock(self, land: Land, time: float) -> str:
        """Return the paddock of `land`, which was due at `time`. Call this in time order."""
        index = self._fence_indexes[land.fence]
        paddock_id = land.paddock_id or self._find_paddock(index, time)
        paddock_id = paddock_id or f"drawn-{hashlib.sha256(land.fence).hexdigest()[:12]}"
        if paddock_id not in self.outlines:
            self._add_outline(index, Outline(paddock_id, None, self._polygons[index]))
        if not (latest := self.outlines[paddock_id][-1]).is_mapped:
            latest.name = land.paddock_name or latest.name
        return paddock_id

    def list_grazed_paddocks(self, fence: bytes, time: float) -> set[str]:
        """Return the paddocks of which `fence` had much at `time`. Call this after all `identify_paddock`."""
        return {
            outline.paddock_id
            for outline, area, shared_area in self._list_overlaps(self._fence_indexes[fence], time)
            if shared_area >= MIN_GRAZED_FRACTION * area
        }

    def get_outline(self, paddock_id: str, time: float) -> Outline:
        """Return the outline that the paddock had at `time`, or else its last one."""
        outlines = self.outlines[paddock_id]
        return next((outline for outline in outlines if outline.replaced_at > time), outlines[-1])

    def _add_outline(self, index: int, outline: Outline) -> None:
        self.outlines[outline.paddock_id].append(outline)
        self._indexed_outlines[index].append(outline)
        self._outline_arrays = None

    def _find_paddock(self, index: int, time: float) -> str | None:
        """Prefer a redraw of a mapped paddock, then a part of one, and then a redraw of any other."""
        fence_area, best_rank, best_id = self._areas[index], (0, 0.0), None
        for outline, area, shared_area in self._list_overlaps(index, time):
            overlap = shared_area / (area + fence_area - shared_area)
            if overlap >= MIN_REDRAW_OVERLAP:
                rank = 3 if outline.is_mapped else 1, overlap
            elif outline.is_mapped and shared_area >= MIN_PART_FRACTION * fence_area:
                rank = 2, overlap
            else:
                continue
            if rank > best_rank:
                best_rank, best_id = rank, outline.paddock_id
        return best_id

    def _find_neighbours(self, index: int) -> list[int]:
        """Return the outlines whose bounds share enough with a fence's for any of the three rules."""
        if self._outline_arrays is None:
            indexes = np.array(sorted(self._indexed_outlines), int)
            self._outline_arrays = (
                indexes,
                self._bounds[indexes].T,
                MIN_GRAZED_FRACTION * self._areas[indexes],
            )
        indexes, bounds, grazed_areas = self._outline_arrays
        west, south, east, north = self._bounds[index].tolist()
        widths = np.minimum(bounds[2], east) - np.maximum(bounds[0], west)
        heights = np.minimum(bounds[3], north) - np.maximum(bounds[1], south)
        min_areas = np.minimum(grazed_areas, MIN_PART_FRACTION * self._areas[index])
        neighbours: list[int] = indexes[(widths > 0) & (widths * heights >= min_areas)].tolist()
        return neighbours

    def _list_overlaps(self, index: int, time: float) -> list[tuple[Outline, float, float]]:
        """Return the outlines of `time` near a fence, each with its area and the area that they share."""
        shape, shared_areas = self._shapes[index], self._shared_areas[index]
        indexes = self._find_neighbours(index)
        if missing := [index for index in indexes if index not in shared_areas]:
            areas = shapely.area(shapely.intersection(shape, self._shapes[missing]))
            shared_areas.update(zip(missing, areas.tolist(), strict=True))
        return [
            (outline, self._areas[index], shared_areas[index])
            for index in indexes
            if shared_areas[index]
            for outline in self._indexed_outlines[index]
            if outline is self.get_outline(outline.paddock_id, time) and outline.replaced_at > time
        ]
