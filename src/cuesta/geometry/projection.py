"""Conversions between degrees and a local plane in metres.

A fence's edges are straight in longitude and latitude, so the projection is affine: it preserves
containment and intersection exactly. Its east-west scale error is 0.4% at 25 km from an origin at
45 degrees of latitude.
"""

import math
from typing import TypeAlias, TypeVar

import numpy as np
import shapely
from numpy.typing import NDArray
from shapely.geometry.base import BaseGeometry

Position: TypeAlias = tuple[float, float]
"""(longitude, latitude) in degrees."""
Coordinates: TypeAlias = NDArray[np.float64]
"""An array of shape (n, 2)."""

GeometryT = TypeVar("GeometryT", bound=BaseGeometry)
LongitudeT = TypeVar("LongitudeT", float, NDArray[np.float64])

SQUARE_METRES_PER_HECTARE = 10_000
WGS84_SEMI_MAJOR_AXIS_M = 6_378_137.0
WGS84_ECCENTRICITY_SQUARED = 6.69437999014e-3
MEAN_EARTH_RADIUS_M = 6_371_008.8


def wrap_longitude(longitude: LongitudeT) -> LongitudeT:
    """Return the equivalent longitude in [-180, 180)."""
    return (longitude + 180.0) % 360.0 - 180.0


def unwrap_longitudes(path: Coordinates) -> Coordinates:
    """Make longitudes continuous. Unlike numpy.unwrap, this adds exact turns, so a ring stays closed."""
    turn_counts = np.cumsum(np.round(np.diff(path[:, 0], prepend=path[0, 0]) / 360))
    return np.column_stack([path[:, 0] - 360 * turn_counts, path[:, 1]])


def format_position(position: Position) -> str:
    return f"longitude {wrap_longitude(position[0]):.5f}, latitude {position[1]:.5f}"


def measure_distances_m(origin: Position, positions: Coordinates) -> NDArray[np.float64]:
    """Return the great-circle distance from `origin` to each of `positions` (haversine formula)."""
    start, ends = np.radians(origin), np.radians(positions)
    haversines = np.sin((ends - start) / 2) ** 2
    total = haversines[:, 1] + np.cos(start[1]) * np.cos(ends[:, 1]) * haversines[:, 0]
    return np.asarray(2 * MEAN_EARTH_RADIUS_M * np.arcsin(np.sqrt(total.clip(0, 1))))


class LocalProjection:
    """An equirectangular projection centred on a geometry given in degrees."""

    def __init__(self, geometry: BaseGeometry) -> None:
        west, south, east, north = geometry.bounds
        self.origin: Position = ((west + east) / 2, (south + north) / 2)
        latitude = math.radians(self.origin[1])
        factor = 1 - WGS84_ECCENTRICITY_SQUARED * math.sin(latitude) ** 2
        normal_radius = WGS84_SEMI_MAJOR_AXIS_M / math.sqrt(factor)
        meridian_radius = normal_radius * (1 - WGS84_ECCENTRICITY_SQUARED) / factor
        self._metres_per_degree = np.radians([normal_radius * math.cos(latitude), meridian_radius])

    def project_coordinates(self, degrees: Coordinates) -> Coordinates:
        offsets = degrees - self.origin
        offsets[:, 0] = wrap_longitude(offsets[:, 0])
        return np.asarray(offsets * self._metres_per_degree)

    def project_geometry(self, geometry: GeometryT) -> GeometryT:
        """Project a geometry with continuous longitudes, from its copy nearest to the origin."""
        turn_count = round((geometry.bounds[0] - self.origin[0]) / 360)
        origin = (self.origin[0] + 360 * turn_count, self.origin[1])
        return shapely.transform(geometry, lambda degrees: (degrees - origin) * self._metres_per_degree)

    def unproject_coordinates(self, metres: Coordinates) -> Coordinates:
        return np.asarray(metres / self._metres_per_degree + self.origin)

    def unproject_geometry(self, geometry: GeometryT) -> GeometryT:
        """Return the geometry in degrees, with continuous longitudes that may exceed 180."""
        return shapely.transform(geometry, self.unproject_coordinates)

    def unproject_point(self, point: shapely.Point) -> Position:
        degrees = self.unproject_geometry(point)
        return round(wrap_longitude(degrees.x), 6), round(degrees.y, 6)
