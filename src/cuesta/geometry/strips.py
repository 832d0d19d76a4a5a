"""Cuts a paddock into parallel strips of equal area."""

import re
from itertools import pairwise

import shapely
from shapely import Polygon, affinity

from cuesta.geometry.errors import InputError, prefix_errors
from cuesta.geometry.polygons import build_fence_polygon, is_covered, snap_polygon
from cuesta.geometry.projection import LocalProjection
from cuesta.protocol.fence import Fence

_CUT_TOLERANCE_M = 0.01
# A cut that passes this close to a corner would leave a sliver that does not survive snapping.
_SLIVER_AREA_M2 = 25
_MAX_NAME_PREFIX_LENGTH = 190
_SNAP_TOLERANCE_M = 2


def cut_strips(paddock: Fence, count: int, bearing_deg: float, has_back_fence: bool) -> list[Fence]:
    """Return strips that advance towards `bearing_deg`. Without a back fence, each starts at the first."""
    degrees = build_fence_polygon(paddock)
    projection = LocalProjection(degrees)
    polygon = affinity.rotate(projection.project_geometry(degrees), bearing_deg, origin=(0, 0))
    _, south, _, north = polygon.bounds
    cuts = [south - 1, *(_find_cut(polygon, index / count) for index in range(1, count)), north + 1]
    strips = []
    for number, (start, end) in enumerate(pairwise(cuts), 1):
        band = _clip(polygon, start if has_back_fence else cuts[0], end)
        parts = [part for part in shapely.get_parts(band) if part.area > _SLIVER_AREA_M2]
        if len(parts) != 1:
            message = (
                f"strip {number} would have {len(parts)} parts; choose another direction or fewer strips"
            )
            raise InputError("no_strips", message, number=number)
        with prefix_errors(f"strip {number}"):
            strip = affinity.rotate(parts[0], -bearing_deg, origin=(0, 0))
            strips.append(snap_polygon(projection.unproject_geometry(strip)))
    return strips


def _find_cut(polygon: Polygon, area_fraction: float) -> float:
    """Return the northing below which `area_fraction` of `polygon` lies."""
    _, south, _, high = polygon.bounds
    low = south
    while high - low > _CUT_TOLERANCE_M:
        middle = (low + high) / 2
        if _clip(polygon, south, middle).area < area_fraction * polygon.area:
            low = middle
        else:
            high = middle
    return float(high)


def _clip(polygon: Polygon, south: float, north: float) -> shapely.geometry.base.BaseGeometry:
    west, _, east, _ = polygon.bounds
    return polygon & shapely.box(west - 1, south, east + 1, north)


def build_strip_name(paddock_name: str, number: int, count: int) -> str:
    return f"{paddock_name[:_MAX_NAME_PREFIX_LENGTH]} {number}/{count}"


def parse_strip_name(name: str | None) -> str | None:
    """Return the paddock's name if `name` has the form of `build_strip_name`."""
    match = re.fullmatch(r"(.+) \d+/\d+", name or "")
    return match[1] if match else None


def is_strip_of(fence: Fence, paddock: Fence) -> bool:
    return is_covered(fence, paddock, _SNAP_TOLERANCE_M)
