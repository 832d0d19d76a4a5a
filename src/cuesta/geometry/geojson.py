"""Conversion between GeoJSON geometries and fences. docs/reference/fences.md lists what is accepted."""

from typing import Any

import numpy as np
import shapely
from shapely import Point, Polygon
from shapely.geometry.base import BaseGeometry

from cuesta.geometry.antimeridian import join_cut_polygons
from cuesta.geometry.coordinates import check_position_count, parse_rings, split_geometry
from cuesta.geometry.errors import InputError
from cuesta.geometry.polygons import build_fence_polygon, build_polygon, measure_polygon_area_ha, snap_polygon
from cuesta.geometry.projection import Coordinates, wrap_longitude
from cuesta.protocol.fence import Fence

# This limit leaves room for repeated positions, and bounds the work for one request to milliseconds.
MAX_INPUT_POSITION_COUNT = 2_000
# Nine decimals resolve 0.1 mm. Rounding removes the floating-point error of wrapping a longitude.
OUTPUT_DECIMAL_COUNT = 9


def parse_polygons(geometry: object, max_position_count: int) -> list[Polygon]:
    """Return the valid polygons, in degrees, of an untrusted GeoJSON Polygon or MultiPolygon."""
    geometry_type, coordinates = split_geometry(geometry, ["Polygon", "MultiPolygon"])
    polygons = []
    position_count = 0
    for part in [coordinates] if geometry_type == "Polygon" else coordinates:
        rings = parse_rings(part, max_position_count)
        position_count += sum(map(len, rings))
        check_position_count(position_count, max_position_count)
        polygons.append(build_polygon(rings))
    return join_cut_polygons(polygons)


def parse_fence(geometry: object) -> Fence:
    """Validate an untrusted GeoJSON geometry and snap it to the grid."""
    polygons = parse_polygons(geometry, MAX_INPUT_POSITION_COUNT)
    if len(polygons) > 1:
        raise InputError(
            "several_polygons", f"a fence is one polygon, but this MultiPolygon has {len(polygons)} polygons"
        )
    return snap_polygon(polygons[0])


def format_fence(fence: Fence) -> dict[str, Any] | None:
    """Return exactly what collars enforce as a GeoJSON Polygon, or None for NO_FENCE."""
    return format_geometry(build_fence_polygon(fence)) if fence.rings else None


def measure_area_ha(fence: Fence) -> float:
    return round(measure_polygon_area_ha(build_fence_polygon(fence)), 4) if fence.rings else 0.0


def format_geometry(shape: BaseGeometry) -> dict[str, Any]:
    """Return a point, line or polygon with continuous longitudes as GeoJSON with longitudes in range."""
    shape = shapely.transform(shape, _wrap_coordinates)
    coordinates: list[Any]
    if isinstance(shape, Polygon):
        coordinates = [shapely.get_coordinates(ring).tolist() for ring in shapely.get_rings(shape)]
    elif isinstance(shape, Point):
        coordinates = [shape.x, shape.y]
    else:
        coordinates = shapely.get_coordinates(shape).tolist()
    return {"type": shape.geom_type, "coordinates": coordinates}


def _wrap_coordinates(coordinates: Coordinates) -> Coordinates:
    longitudes = wrap_longitude(coordinates[:, 0])
    # A shape that only touches the antimeridian from the eastern hemisphere keeps its sign there.
    is_on_antimeridian = longitudes == -180
    if (longitudes[~is_on_antimeridian] > 0).all():
        longitudes[is_on_antimeridian] = 180
    return np.column_stack([longitudes, coordinates[:, 1]]).round(OUTPUT_DECIMAL_COUNT)
