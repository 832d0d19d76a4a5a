"""Comparison of GeoJSON polygons, regardless of winding, first vertex and the sign of longitude 180."""

from array import array
from collections.abc import Callable
from itertools import chain
from typing import ParamSpec, TypeVar

import msgspec
import shapely
from cachetools import LRUCache, cached

from cuesta.checker.events import Geometry, HistoryError

_SNAP_TOLERANCE_DEGREES = 1e-5  # The API promises to move no coordinate further.
# The unit is a hundredth of the collars' grid, so it absorbs only floating-point rounding.
_UNITS_PER_DEGREE = 10**7
_UNITS_PER_TURN = 360 * _UNITS_PER_DEGREE
_COVER_TOLERANCE_UNITS = 300  # About 3 m.

_Ring = list[tuple[int, int]]
_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")


def cache_by_value(function: Callable[_Parameters, _Result]) -> Callable[_Parameters, _Result]:
    """Cache a function of geometries, which are not hashable. A ranch has few fences, and repeats them."""
    return cached(LRUCache(4096), key=lambda *arguments: msgspec.msgpack.encode(arguments))(function)


@cache_by_value
def compute_fingerprint(geometry: Geometry) -> tuple[bytes, ...]:
    """Return a value that is equal for two geometries exactly if they are the same polygon."""
    rings = [
        array("q", chain.from_iterable(_normalize_ring(ring))).tobytes() for ring in _parse_rings(geometry)
    ]
    return (*rings[:1], *sorted(rings[1:]))


def is_snapped_copy(submitted: Geometry, saved: Geometry) -> bool:
    """Return whether `saved` is `submitted` with each coordinate moved by at most the snapping tolerance."""
    submitted_rings, saved_rings = _parse_rings(submitted), _parse_rings(saved)
    return len(submitted_rings) == len(saved_rings) and all(
        any(_are_close(submitted_ring, ordering) for ordering in _list_orderings(saved_ring))
        for submitted_ring, saved_ring in zip(submitted_rings, saved_rings, strict=True)
    )


@cache_by_value
def is_covered(inner: Geometry, outer: Geometry) -> bool:
    """Return whether `outer` covers `inner`, also across the antimeridian."""
    offset = _UNITS_PER_TURN // 2 - _parse_rings(outer)[0][0][0]

    def build_polygon(geometry: Geometry) -> shapely.Polygon:
        rings = [[((x + offset) % _UNITS_PER_TURN, y) for x, y in ring] for ring in _parse_rings(geometry)]
        return shapely.Polygon(rings[0], rings[1:])

    return build_polygon(outer).buffer(_COVER_TOLERANCE_UNITS).covers(build_polygon(inner))


def _parse_rings(geometry: Geometry) -> list[_Ring]:
    """Return open rings of integer coordinates."""
    if geometry is None:
        return []
    try:
        rings = [[_parse_position(*position) for position in ring[:-1]] for ring in geometry["coordinates"]]
    except (KeyError, TypeError, ValueError) as error:
        raise HistoryError(f"a geometry is not a GeoJSON Polygon: {error!r}") from error
    if not rings or not all(rings):
        raise HistoryError("a geometry is not a GeoJSON Polygon: it has an empty ring")
    return rings


def _parse_position(longitude: float, latitude: float) -> tuple[int, int]:
    if abs(longitude) > 360 or abs(latitude) > 90:
        raise ValueError(f"position ({longitude}, {latitude}) is out of range")
    return round(longitude * _UNITS_PER_DEGREE) % _UNITS_PER_TURN, round(latitude * _UNITS_PER_DEGREE)


def _normalize_ring(ring: _Ring) -> _Ring:
    start = ring.index(min(ring))
    forward = ring[start:] + ring[:start]
    return min(forward, forward[:1] + forward[:0:-1])


def _list_orderings(ring: _Ring) -> list[_Ring]:
    return [points[start:] + points[:start] for points in (ring, ring[::-1]) for start in range(len(ring))]


def _are_close(first: _Ring, second: _Ring) -> bool:
    tolerance = round(_SNAP_TOLERANCE_DEGREES * _UNITS_PER_DEGREE)
    return len(first) == len(second) and all(
        min(abs(x1 - x2), _UNITS_PER_TURN - abs(x1 - x2)) <= tolerance and abs(y1 - y2) <= tolerance
        for (x1, y1), (x2, y2) in zip(first, second, strict=True)
    )
