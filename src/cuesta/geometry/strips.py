"""Cuts a paddock into strips, each of which opens an equal area of new land.

A fence is one polygon, and animals must walk from each strip into the next. Where a bend or an exclusion
zone separates the new land, the back fence stays as far behind as is needed to connect it.
"""

import re
from itertools import pairwise

import shapely
from shapely import Polygon, affinity
from shapely.geometry.base import BaseGeometry

from cuesta.geometry.errors import InputError, prefix_errors
from cuesta.geometry.polygons import (
    build_fence_polygon,
    is_covered,
    list_polygons,
    select_largest_polygon,
    snap_polygon,
)
from cuesta.geometry.projection import LocalProjection
from cuesta.geometry.simplification import simplify_inward
from cuesta.geometry.sweep import PASSAGE_WIDTH_M, Sweep
from cuesta.protocol.fence import Fence

# A cut that passes close to a corner or along an edge leaves a sliver that does not survive snapping.
_SLIVER_AREA_M2 = 25
_SLIVER_WIDTH_M = 1.6
_COLLINEAR_TOLERANCE_M = 0.05
_BACK_FENCE_BISECTION_COUNT = 9
_MAX_NAME_PREFIX_LENGTH = 190
_SNAP_TOLERANCE_M = 2


def cut_strips(paddock: Fence, count: int, bearing_deg: float, has_back_fence: bool) -> list[Fence]:
    """Return strips that advance towards `bearing_deg`. Without a back fence, each starts at the first."""
    degrees = build_fence_polygon(paddock)
    projection = LocalProjection(degrees)
    sweep = Sweep(affinity.rotate(projection.project_geometry(degrees), bearing_deg, origin=(0, 0)))
    areas_m2 = [sweep.area_m2 * index / count for index in range(count + 1)]
    fences = []
    previous = Polygon()
    for number, (start_m2, end_m2) in enumerate(pairwise(areas_m2), 1):
        land = _select_connected_land(sweep, start_m2 if has_back_fence else 0, end_m2, previous)
        strip = select_largest_polygon(land.simplify(_COLLINEAR_TOLERANCE_M))
        if strip is None:
            message = f"strip {number} would be too narrow for a fence; choose fewer strips"
            raise InputError("no_strips", message, number=number)
        outline = affinity.rotate(strip, -bearing_deg, origin=(0, 0))
        with prefix_errors(f"strip {number}"):
            fences.append(_fit_fence(projection.unproject_geometry(outline)))
        previous = strip
    return fences


def _select_connected_land(sweep: Sweep, start_m2: float, end_m2: float, previous: Polygon) -> BaseGeometry:
    """Return the new land, with the grazed land that connects it to itself and to the `previous` strip."""
    new_land = _remove_slivers(sweep.select_land(start_m2, end_m2))
    if new_land.is_empty or not start_m2:
        return new_land
    # A passage need not be wider than half of the strip itself.
    clearance_m = min(PASSAGE_WIDTH_M - 1, shapely.maximum_inscribed_circle(new_land, 1).length) / 2
    connected_land = _remove_slivers(sweep.select_land(0, end_m2))
    reachable_cores = _list_cores(connected_land, clearance_m)

    def has_new_bottleneck(land: BaseGeometry) -> bool:
        cores = _list_cores(land, clearance_m)
        return any(sum(map(reachable.intersects, cores)) > 1 for reachable in reachable_cores)

    def is_connected(land: BaseGeometry) -> bool:
        with_previous = land | previous.buffer(_COLLINEAR_TOLERANCE_M, join_style="mitre")
        return all(
            len(list_polygons(shape)) == 1 and not has_new_bottleneck(shape)
            for shape in (land, with_previous)
        )

    if is_connected(new_land):
        return new_land
    low_m2 = 0.0
    high_m2 = start_m2
    for _ in range(_BACK_FENCE_BISECTION_COUNT):
        middle_m2 = (low_m2 + high_m2) / 2
        land = _remove_slivers(sweep.select_land(middle_m2, end_m2))
        if is_connected(land):
            low_m2, connected_land = middle_m2, land
        else:
            high_m2 = middle_m2
    return connected_land


def _list_cores(land: BaseGeometry, clearance_m: float) -> list[Polygon]:
    """Return the parts of `land` that are at least `clearance_m` from its boundary."""
    return list_polygons(land.buffer(-clearance_m))


def _remove_slivers(land: BaseGeometry) -> shapely.MultiPolygon:
    land = shapely.set_precision(land, 0).simplify(_COLLINEAR_TOLERANCE_M / 10)
    core = land.buffer(-_SLIVER_WIDTH_M / 2, join_style="mitre")
    parts = list_polygons(land & core.buffer(_SLIVER_WIDTH_M, join_style="mitre"))
    return shapely.MultiPolygon([part for part in parts if part.area > _SLIVER_AREA_M2])


def _fit_fence(polygon: Polygon) -> Fence:
    """The cuts can add more corners than a collar holds, or a tip that snapping would fold over."""
    try:
        return snap_polygon(polygon)
    except InputError:
        return simplify_inward(polygon)


def build_strip_name(paddock_name: str, number: int, count: int) -> str:
    return f"{paddock_name[:_MAX_NAME_PREFIX_LENGTH]} {number}/{count}"


def parse_strip_name(name: str | None) -> str | None:
    """Return the paddock's name if `name` has the form of `build_strip_name`."""
    match = re.fullmatch(r"(.+) \d+/\d+", name or "")
    return match[1] if match else None


def is_strip_of(fence: Fence, paddock: Fence) -> bool:
    return is_covered(fence, paddock, _SNAP_TOLERANCE_M)
