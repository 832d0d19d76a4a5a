"""Converts between a cell's local plane, in metres east and north of its origin, and the fence grid."""

from math import cos, radians

from msgspec import Struct

from cuesta.protocol.fence import GRID_UNITS_PER_DEGREE, Point, snap_point, subtract_points, wrap_longitude

Position = tuple[float, float]

# This applies along a meridian of the mean earth sphere.
METRES_PER_GRID_UNIT = 111_195 / GRID_UNITS_PER_DEGREE


class Projection(Struct, frozen=True):
    """An equirectangular projection, which is accurate over the extent of a cell."""

    origin: Point
    metres_per_longitude_unit: float

    @classmethod
    def from_degrees(cls, longitude: float, latitude: float) -> "Projection":
        return cls(snap_point(longitude, latitude), METRES_PER_GRID_UNIT * cos(radians(latitude)))

    def to_point(self, position: Position) -> Point:
        return (
            wrap_longitude(self.origin[0] + round(position[0] / self.metres_per_longitude_unit)),
            self.origin[1] + round(position[1] / METRES_PER_GRID_UNIT),
        )

    def to_position(self, point: Point) -> Position:
        east, north = subtract_points(point, self.origin)
        return east * self.metres_per_longitude_unit, north * METRES_PER_GRID_UNIT
