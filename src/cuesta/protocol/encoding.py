"""The three lossless encodings of a fence and its activation time.

Raw has fixed-width corners. Compact has Rice-coded offsets between consecutive corners. Delta copies runs
of corners from a fence that the collar holds; a reference to that fence is a delta of one run.
"""

from collections.abc import Iterable, Sequence
from functools import lru_cache
from heapq import nlargest
from itertools import islice, pairwise

from cuesta.protocol.bits import BitReader, BitWriter, DecodeError, zigzag_encode
from cuesta.protocol.fence import (
    HALF_TURN,
    MAX_LATITUDE,
    MIN_RING_CORNERS,
    Fence,
    Point,
    add_points,
    subtract_points,
)

TIME_BITS = 32
FINGERPRINT_BITS = 32

_LONGITUDE_BITS = 26
_LATITUDE_BITS = 25
_RING_COUNT_BITS = 4
_CORNER_INDEX_BITS = 5
_RICE_PARAMETER_BITS = 5
_MAX_BASE_COUNT = 4


def write_point(writer: BitWriter, point: Point) -> None:
    writer.write(point[0] + HALF_TURN, _LONGITUDE_BITS)
    writer.write(point[1] + MAX_LATITUDE, _LATITUDE_BITS)


def encode_point(point: Point) -> bytes:
    """Return the bits of `write_point`, padded to whole bytes."""
    field = point[0] + HALF_TURN << _LATITUDE_BITS | point[1] + MAX_LATITUDE
    return (field << -(_LONGITUDE_BITS + _LATITUDE_BITS) % 8).to_bytes(7)


def read_point(reader: BitReader) -> Point:
    longitude = reader.read(_LONGITUDE_BITS) - HALF_TURN
    latitude = reader.read(_LATITUDE_BITS) - MAX_LATITUDE
    if longitude >= HALF_TURN or latitude > MAX_LATITUDE:
        raise DecodeError(f"point ({longitude}, {latitude}) is out of range")
    return longitude, latitude


def encode_fence(
    fence: Fence, activate_at: int | None, *, is_raw: bool = False, base: Fence | None = None
) -> bytes:
    """Return a fence body without its checksum. With a `base`, which must have corners, it is a delta."""
    writer = BitWriter()
    writer.write(base is not None, 1)
    writer.write(activate_at is not None, 1)
    if activate_at is not None:
        writer.write(activate_at, TIME_BITS)
    writer.extend(encode_shape(fence, is_raw, base))
    return writer.to_bytes()


def is_delta(encoded: bytes) -> bool:
    return encoded >= b"\x80"


def decode_fence(encoded: bytes, is_raw: bool, library: Iterable[Fence]) -> tuple[Fence, int | None]:
    """Return the fence and its activation time, or raise `DecodeError`."""
    reader = BitReader(encoded)
    has_base = reader.read(1)
    activate_at = reader.read(TIME_BITS) if reader.read(1) else None
    fence = read_shape(reader, is_raw, library if has_base else None)
    reader.read_padding()
    return fence, activate_at


def list_delta_bases(fence: Fence, library: Sequence[Fence]) -> list[Fence]:
    """Return the fences of `library` that are worth trying as a base: those that share the most corners."""
    bases = [base for base in library if base.rings]
    if len(bases) <= _MAX_BASE_COUNT:
        return bases
    corners = set(fence.corners)
    return nlargest(_MAX_BASE_COUNT, bases, key=lambda base: len(corners.intersection(base.corners)))


@lru_cache(8192)  # Planning a move list tries each shape many times.
def encode_shape(fence: Fence, is_raw: bool, base: Fence | None) -> BitWriter:
    """Return the rings and corners. The result is shared, so it must not be written to."""
    writer = BitWriter()
    writer.write(len(fence.rings), _RING_COUNT_BITS)
    for ring in fence.rings:
        writer.write(len(ring) - MIN_RING_CORNERS, _CORNER_INDEX_BITS)
    if base:
        _write_delta_corners(writer, fence.corners, base)
    elif is_raw or not fence.rings:
        for corner in fence.corners:
            write_point(writer, corner)
    else:
        _write_compact_corners(writer, fence.corners)
    return writer


def read_shape(reader: BitReader, is_raw: bool, library: Iterable[Fence] | None) -> Fence:
    """Read a shape, which is a delta if `library` is given."""
    ring_count = reader.read(_RING_COUNT_BITS)
    ring_sizes = [reader.read(_CORNER_INDEX_BITS) + MIN_RING_CORNERS for _ in range(ring_count)]
    corner_count = sum(ring_sizes)
    if library is not None:
        corners = _read_delta_corners(reader, corner_count, library)
    elif is_raw or not corner_count:
        corners = [read_point(reader) for _ in range(corner_count)]
    else:
        corners = _read_compact_corners(reader, corner_count)
    remaining_corners = iter(corners)
    try:
        return Fence(tuple(tuple(islice(remaining_corners, size)) for size in ring_sizes))
    except ValueError as error:
        raise DecodeError(str(error)) from error


def _write_compact_corners(writer: BitWriter, corners: list[Point]) -> None:
    offsets = [subtract_points(corner, previous) for previous, corner in pairwise(corners)]
    write_point(writer, corners[0])
    parameters = _write_rice_parameters(writer, offsets)
    for offset in offsets:
        _write_offset(writer, offset, parameters)


def _write_delta_corners(writer: BitWriter, corners: list[Point], base: Fence) -> None:
    operations = _compute_delta_operations(corners, base.corners)
    writer.write(base.fingerprint, FINGERPRINT_BITS)
    parameters = _write_rice_parameters(writer, [item for item in operations if isinstance(item, tuple)])
    for operation in operations:
        writer.write(isinstance(operation, range), 1)
        if isinstance(operation, range):
            writer.write(operation.start, _CORNER_INDEX_BITS)
            writer.write(len(operation) - 1, _CORNER_INDEX_BITS)
        else:
            _write_offset(writer, operation, parameters)


def _choose_rice_parameter(values: Iterable[int]) -> int:
    unsigned_values = [zigzag_encode(value) for value in values]
    return min(
        range(_LONGITUDE_BITS),
        key=lambda parameter: sum((value >> parameter) + parameter for value in unsigned_values),
    )


def _write_rice_parameters(writer: BitWriter, offsets: Sequence[Point]) -> list[int]:
    parameters = [_choose_rice_parameter(offset[axis] for offset in offsets) for axis in range(2)]
    for parameter in parameters:
        writer.write(parameter, _RICE_PARAMETER_BITS)
    return parameters


def _read_rice_parameters(reader: BitReader) -> list[int]:
    return [reader.read(_RICE_PARAMETER_BITS) for _ in range(2)]


def _write_offset(writer: BitWriter, offset: Point, parameters: list[int]) -> None:
    for value, parameter in zip(offset, parameters, strict=True):
        writer.write_rice(value, parameter)


def _read_next_corner(reader: BitReader, previous: Point, parameters: list[int]) -> Point:
    return add_points(previous, (reader.read_rice(parameters[0]), reader.read_rice(parameters[1])))


def _read_compact_corners(reader: BitReader, corner_count: int) -> list[Point]:
    corners = [read_point(reader)]
    parameters = _read_rice_parameters(reader)
    while len(corners) < corner_count:
        corners.append(_read_next_corner(reader, corners[-1], parameters))
    return corners


def _compute_delta_operations(corners: list[Point], base_corners: list[Point]) -> list[range | Point]:
    """Express `corners` as ranges of base indices and as offsets from the preceding corner."""
    base_indices = {corner: index for index, corner in enumerate(base_corners)}
    operations: list[range | Point] = []
    for previous, corner in pairwise([base_corners[0], *corners]):
        index = base_indices.get(corner)
        if index is None:
            operations.append(subtract_points(corner, previous))
        elif operations and isinstance(run := operations[-1], range) and run.stop == index:
            operations[-1] = range(run.start, index + 1)
        else:
            operations.append(range(index, index + 1))
    return operations


def _read_delta_corners(reader: BitReader, corner_count: int, library: Iterable[Fence]) -> list[Point]:
    fingerprint = reader.read(FINGERPRINT_BITS)
    base_corners = next((fence.corners for fence in library if fence.fingerprint == fingerprint), None)
    if not base_corners:
        raise DecodeError(f"base fence {fingerprint:08x} is not held")
    parameters = _read_rice_parameters(reader)
    corners: list[Point] = []
    while len(corners) < corner_count:
        if reader.read(1):
            start = reader.read(_CORNER_INDEX_BITS)
            length = reader.read(_CORNER_INDEX_BITS) + 1
            if start + length > len(base_corners) or len(corners) + length > corner_count:
                raise DecodeError(f"run of {length} corners from index {start} is out of range")
            corners += base_corners[start : start + length]
        else:
            corners.append(_read_next_corner(reader, corners[-1] if corners else base_corners[0], parameters))
    return corners
