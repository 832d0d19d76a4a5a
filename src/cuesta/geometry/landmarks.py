"""A ranch's hazard areas and water points, which the warnings compare with a new fence."""

from dataclasses import dataclass
from typing import Any

import shapely
from shapely import LineString, Point
from shapely.geometry.base import BaseGeometry

from cuesta.geometry.coordinates import (
    check_position_count,
    parse_path,
    parse_position,
    parse_rings,
    split_geometry,
)
from cuesta.geometry.errors import InputError
from cuesta.geometry.geojson import MAX_INPUT_POSITION_COUNT, format_geometry
from cuesta.geometry.polygons import build_polygon
from cuesta.geometry.projection import unwrap_longitudes


@dataclass(frozen=True, slots=True)
class Landmark:
    name: str
    geometry: dict[str, Any]  # A result of parse_landmark_geometry.

    def build_shape(self) -> BaseGeometry:
        """Return the geometry with continuous longitudes, without validating it again on every edit."""
        return shapely.transform(shapely.geometry.shape(self.geometry), unwrap_longitudes)


def _parse_shape(geometry: object) -> BaseGeometry:
    """Return a GeoJSON Point, LineString or Polygon as a valid shape with continuous longitudes."""
    geometry_type, coordinates = split_geometry(geometry, ["Point", "LineString", "Polygon"])
    if geometry_type == "Point":
        return Point(parse_position(coordinates))
    if geometry_type == "Polygon":
        return build_polygon(parse_rings(coordinates, MAX_INPUT_POSITION_COUNT))
    check_position_count(len(coordinates), MAX_INPUT_POSITION_COUNT)
    path = parse_path(coordinates)
    if len(path) < 2:
        raise InputError("malformed_geometry", "a LineString needs at least 2 distinct positions")
    return LineString(path)


def parse_landmark_geometry(geometry: object) -> dict[str, Any]:
    """Validate a landmark's GeoJSON geometry and return it in the form to store."""
    rounded = format_geometry(_parse_shape(geometry))
    _parse_shape(rounded)  # Rounding can make edges touch that were less than 0.1 mm apart.
    return rounded
