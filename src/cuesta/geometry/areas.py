"""The area of a release across ranches: any number of polygons, tested against fences and positions."""

from collections.abc import Iterable, Sequence
from typing import Any, Self

import numpy as np
import shapely
from shapely import MultiPolygon, Polygon
from shapely.affinity import translate
from shapely.geometry.base import BaseGeometry

from cuesta.geometry.coordinates import check_position_count
from cuesta.geometry.geojson import MAX_INPUT_POSITION_COUNT, format_geometry, parse_polygons
from cuesta.geometry.polygons import build_fence_polygon, check_extent, list_polygons, measure_polygon_area_ha
from cuesta.geometry.projection import Coordinates, wrap_longitude
from cuesta.protocol.fence import GRID_UNITS_PER_DEGREE, HALF_TURN, Fence

MAX_AREA_POSITION_COUNT = 20_000
_MAX_UNION_POSITION_COUNT = 2 * MAX_AREA_POSITION_COUNT  # Each crossing of two outlines adds positions.
_GRID_UNIT_DEG = 1 / GRID_UNITS_PER_DEGREE


class Area:
    """An immutable area, in degrees with continuous longitudes. Only `subtract` can return an empty one."""

    def __init__(self, shape: BaseGeometry) -> None:
        self._shape = MultiPolygon(list_polygons(shape))
        shapely.prepare(self._shape)
        self._west, self._south, self._east, self._north = np.nan_to_num(self._shape.bounds).tolist()

    @classmethod
    def parse(cls, geometry: object) -> Self:
        """Validate an untrusted GeoJSON Polygon or MultiPolygon. Its polygons may overlap."""
        area = cls.unite(parse_polygons(geometry, MAX_AREA_POSITION_COUNT))
        check_position_count(int(shapely.get_num_coordinates(area._shape)), _MAX_UNION_POSITION_COUNT)
        return area

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        return cls(shapely.from_wkb(data))

    @classmethod
    def unite(cls, polygons: Sequence[Polygon]) -> Self:
        origin = polygons[0].bounds[0]
        shapes = [_move_near(polygon, origin) for polygon in polygons]
        check_extent(shapely.box(*shapely.total_bounds(shapes)))
        return cls(shapely.union_all(shapes))

    def to_bytes(self) -> bytes:
        return shapely.to_wkb(self._shape)

    def to_geojson(self) -> dict[str, Any]:
        polygons = [polygon["coordinates"] for polygon in _format_polygons(self._shape)]
        return {"type": "MultiPolygon", "coordinates": polygons}

    def limit_positions(self) -> "Area":
        """Return an area that covers this one, and that `parse` accepts."""
        return Area(_cover_shape(self._shape, MAX_AREA_POSITION_COUNT))

    def build_hazards(self) -> list[dict[str, Any]]:
        """Return GeoJSON polygons that cover the area, with few enough positions to assess in each edit."""
        return _format_polygons(_cover_shape(self._shape, MAX_INPUT_POSITION_COUNT))

    def measure_area_ha(self) -> float:
        return round(measure_polygon_area_ha(self._shape), 1)

    def add(self, other: "Area") -> "Area":
        return self.unite(list_polygons(self._shape) + list_polygons(other._shape))

    def subtract(self, other: "Area") -> "Area":
        # The margin removes the slivers that rounding leaves along a shared edge.
        return Area(self._shape - _move_near(other._shape, self._west).buffer(_GRID_UNIT_DEG / 100))

    @property
    def grid_bounds(self) -> tuple[int, int, int, int]:
        """Return west, south, east and north in grid units. Across the antimeridian, any longitude fits."""
        west, east = (self._west, self._east) if self._west > -180 and self._east < 180 else (-180, 180)
        lower = np.floor(np.array([west, self._south]) * GRID_UNITS_PER_DEGREE).astype(int).tolist()
        upper = np.ceil(np.array([east, self._north]) * GRID_UNITS_PER_DEGREE).astype(int).tolist()
        return lower[0], lower[1], upper[0], upper[1]

    def touches_fence(self, fence: Fence) -> bool:
        if not fence.rings:
            return False
        longitudes, latitudes = zip(*fence.rings[0], strict=True)
        if max(latitudes) * _GRID_UNIT_DEG < self._south - _GRID_UNIT_DEG:
            return False
        if min(latitudes) * _GRID_UNIT_DEG > self._north + _GRID_UNIT_DEG:
            return False
        west, east = min(longitudes), max(longitudes)
        is_cut = east - west > HALF_TURN or self._west <= -180 or self._east >= 180
        if not is_cut and (
            (east + 1) * _GRID_UNIT_DEG < self._west or (west - 1) * _GRID_UNIT_DEG > self._east
        ):
            return False
        return self.touches_shape(build_fence_polygon(fence))

    def touches_shape(self, shape: BaseGeometry) -> bool:
        return self._shape.intersects(_move_near(shape, self._west))

    def touches_points(self, longitudes: Iterable[int], latitudes: Iterable[int]) -> bool:
        """The coordinates are in grid units."""
        xs = np.fromiter(longitudes, float) / GRID_UNITS_PER_DEGREE
        xs -= 360 * np.round((xs - self._west) / 360)
        ys = np.fromiter(latitudes, float) / GRID_UNITS_PER_DEGREE
        return bool(np.any(shapely.intersects_xy(self._shape, xs, ys)))


def locate_fence(fence: Fence) -> tuple[float, float]:
    """Return the mean of the outer ring's corners, in degrees."""
    corners: Coordinates = np.array(fence.rings[0]) / GRID_UNITS_PER_DEGREE
    corners[:, 0] -= 360 * np.round((corners[:, 0] - corners[0, 0]) / 360)
    longitude, latitude = corners.mean(axis=0).tolist()
    return round(wrap_longitude(longitude), 5), round(latitude, 5)


def _move_near(shape: BaseGeometry, longitude: float) -> BaseGeometry:
    turn_count = round((longitude - shape.bounds[0]) / 360)
    return translate(shape, xoff=360 * turn_count) if turn_count else shape


def _cover_shape(shape: BaseGeometry, max_position_count: int) -> BaseGeometry:
    """Return `shape`, or a slightly larger one if it has more than `max_position_count` positions."""
    result, tolerance = shape, _GRID_UNIT_DEG
    while shapely.get_num_coordinates(result) > max_position_count:
        widened = shape.simplify(tolerance).buffer(2 * tolerance, join_style="mitre", mitre_limit=2)
        result = widened.simplify(tolerance)
        tolerance *= 2
    return result


def _format_polygons(shape: BaseGeometry) -> list[dict[str, Any]]:
    return [format_geometry(shapely.orient_polygons(polygon)) for polygon in list_polygons(shape)]
