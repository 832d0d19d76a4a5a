"""Fences on the integer grid that collars enforce, and their assignment under a version."""

import struct
import zlib
from dataclasses import dataclass, replace
from functools import cached_property

GRID_UNITS_PER_DEGREE = 100_000  # One unit is at most 1.11 m, below GPS error.
HALF_TURN = 180 * GRID_UNITS_PER_DEGREE
MAX_LATITUDE = 90 * GRID_UNITS_PER_DEGREE
MIN_RING_CORNERS = 3
MAX_CORNERS = 32
MAX_VERSION = 2**28 - 1
MAX_PREDECESSOR_COUNT = 16
REFERENCE_BITS = 16

Point = tuple[int, int]  # A point is a longitude and a latitude in grid units.
Ring = tuple[Point, ...]

_POINT = struct.Struct(">ii")


def wrap_longitude(longitude: int) -> int:
    """Reduce a longitude, or a difference of two, to [-180, 180) degrees."""
    return (longitude + HALF_TURN) % (2 * HALF_TURN) - HALF_TURN


def snap_point(longitude_degrees: float, latitude_degrees: float) -> Point:
    """Return the nearest grid point."""
    return (
        wrap_longitude(round(longitude_degrees * GRID_UNITS_PER_DEGREE)),
        round(latitude_degrees * GRID_UNITS_PER_DEGREE),
    )


def convert_to_degrees(point: Point) -> tuple[float, float]:
    return point[0] / GRID_UNITS_PER_DEGREE, point[1] / GRID_UNITS_PER_DEGREE


def add_points(origin: Point, offset: Point) -> Point:
    return wrap_longitude(origin[0] + offset[0]), origin[1] + offset[1]


def subtract_points(point: Point, origin: Point) -> Point:
    """Return the offset from `origin` to `point`, the short way round in longitude."""
    return wrap_longitude(point[0] - origin[0]), point[1] - origin[1]


def get_reference(fingerprint: int) -> int:
    """Return the low bits of `fingerprint`, which name a fence that the collar already holds."""
    return fingerprint % (1 << REFERENCE_BITS)


@dataclass(frozen=True)
class Fence:
    """An outer ring and its exclusion zones. A ring does not repeat its first corner.

    A fence spans less than 180 degrees of longitude, and its edges are straight on the grid.
    """

    rings: tuple[Ring, ...]

    def __post_init__(self) -> None:
        if any(len(ring) < MIN_RING_CORNERS for ring in self.rings):
            raise ValueError(f"a ring has fewer than {MIN_RING_CORNERS} corners")
        if len(self.corners) > MAX_CORNERS:
            raise ValueError(f"fence has {len(self.corners)} corners; the limit is {MAX_CORNERS}")
        for longitude, latitude in self.corners:
            if not -HALF_TURN <= longitude < HALF_TURN or abs(latitude) > MAX_LATITUDE:
                raise ValueError(f"corner ({longitude}, {latitude}) is out of range")

    def __hash__(self) -> int:
        return self.fingerprint

    @property
    def corners(self) -> list[Point]:
        return [corner for ring in self.rings for corner in ring]

    @cached_property
    def fingerprint(self) -> int:
        """Return the CRC-32 that names a delta's base. A collision is harmless: the checksum then fails."""
        return zlib.crc32(self.to_bytes())

    @cached_property
    def _canonical_bytes(self) -> bytes:
        return b"".join(
            bytes([len(ring)]) + b"".join(_POINT.pack(*corner) for corner in ring) for ring in self.rings
        )

    def to_bytes(self) -> bytes:
        """Return the canonical form, which tags cover and the database stores."""
        return self._canonical_bytes

    @classmethod
    def from_bytes(cls, data: bytes) -> "Fence":
        rings = []
        while data:
            end = 1 + data[0] * _POINT.size
            if end > len(data):
                raise ValueError(f"ring of {data[0]} corners is truncated")
            rings.append(tuple(_POINT.iter_unpack(data[1:end])))
            data = data[end:]
        return cls(tuple(rings))

    @cached_property
    def _edges(self) -> list[tuple[int, int, int, int]]:
        """Return the edges as (x0, y0, x1, y1) with y0 <= y1, relative to the first corner."""
        edges = []
        for ring in self.rings:
            offsets = [subtract_points(corner, self.rings[0][0]) for corner in ring]
            for start, end in zip(offsets, offsets[1:] + offsets[:1], strict=True):
                edges.append((*start, *end) if start[1] <= end[1] else (*end, *start))
        return edges

    def contains(self, point: Point) -> bool:
        """Apply the even-odd rule in exact integer arithmetic. `NO_FENCE` contains no point."""
        if not self.rings:
            return False
        x, y = subtract_points(point, self.rings[0][0])
        is_inside = False
        for x0, y0, x1, y1 in self._edges:
            if y0 <= y < y1 and (x - x0) * (y1 - y0) < (x1 - x0) * (y - y0):
                is_inside = not is_inside
        return is_inside


NO_FENCE = Fence(())


@dataclass(frozen=True, slots=True)
class Assignment:
    version: int
    fence: Fence
    activate_at: int | None = None  # The time is in Unix seconds. With None, the move activates on arrival.
    # These two affect scheduling only, and are not transmitted.
    urgent: bool = False
    assigned_at: float = 0.0  # This time is on the backend's clock.
    # A handover keeps the collar's fences open until the animal has entered `fence`, if one of them is a
    # predecessor. A move names either one predecessor or a set of them, never both. Tags cover these fields.
    previous_fingerprint: int | None = None
    # The set needs the `corrections` capability. Only the reference of each fingerprint is transmitted.
    predecessor_set: tuple[int, ...] = ()
    is_correction: bool = False  # This can be true only if the move has a `predecessor_set`.
    is_release: bool = False  # The move is an emergency release. This affects scheduling only.

    @property
    def predecessors(self) -> tuple[int, ...]:
        """Return the fingerprints that the move names in either form, or none if it has no handover."""
        return self.predecessor_set if self.previous_fingerprint is None else (self.previous_fingerprint,)

    def has_predecessor(self, fence: Fence) -> bool:
        return fence.fingerprint == self.previous_fingerprint or get_reference(fence.fingerprint) in map(
            get_reference, self.predecessor_set
        )

    def name_predecessor(self, fingerprint: int | None) -> "Assignment":
        """Return the form that names only `fingerprint`, which needs no `corrections` capability."""
        if fingerprint == self.previous_fingerprint and not self.predecessor_set:
            return self
        return replace(self, previous_fingerprint=fingerprint, predecessor_set=(), is_correction=False)

    def remove_handover(self) -> "Assignment":
        """Return the form that a collar without the `handover` capability receives."""
        return self.name_predecessor(None)

    def list_forms(self) -> list["Assignment"]:
        """Return each form in which a collar can receive this move, the move itself first."""
        return list(dict.fromkeys([self, *map(self.name_predecessor, (*self.predecessors, None))]))
