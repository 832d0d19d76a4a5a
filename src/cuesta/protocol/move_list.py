"""The move list: the protocol 2 body that carries several assignments, or one with a handover."""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

from cuesta.protocol.bits import BitReader, BitWriter, DecodeError
from cuesta.protocol.encoding import FINGERPRINT_BITS, TIME_BITS, encode_shape, list_delta_bases, read_shape
from cuesta.protocol.fence import (
    MAX_PREDECESSOR_COUNT,
    MAX_VERSION,
    NO_FENCE,
    REFERENCE_BITS,
    Assignment,
    Fence,
    get_reference,
)

# These follow a body's first bit. In a fence body they would mean more rings than 32 corners can form.
_MARKER_BITS = 5
_MOVE_LIST_MARKER = 0b01111
DUE_NOTICE_PREFIX = bytes([0b0_01110_00])

_PREDECESSOR_COUNT_BITS = (MAX_PREDECESSOR_COUNT - 1).bit_length()
_NO_HANDOVER, _PRECEDING_FENCE, _NAMED_FENCE, _PREDECESSOR_SET = range(4)
_FULL, _DELTA, _REFERENCE = range(3)


class MoveList(NamedTuple):
    moves: tuple[Assignment, ...]  # Versions and activation times ascend. Only the first may have no time.
    # True if the first move is due by the backend's clock, which overrides the collar's.
    is_first_due: bool = False


def is_move_list(body: bytes) -> bool:
    return body[0] >> 2 & (1 << _MARKER_BITS) - 1 == _MOVE_LIST_MARKER


def encode_move_list(
    move_list: MoveList, is_raw: bool, library: Sequence[Fence], preceding_fingerprint: int | None
) -> bytes:
    """`library` and `preceding_fingerprint`, of the fence before the first move, are assumptions."""
    entries = BitWriter()
    first = move_list.moves[0]
    depends_on_collar = (
        preceding_fingerprint is not None and first.previous_fingerprint == preceding_fingerprint
    )
    entries.write(first.activate_at is not None, 1)
    if first.activate_at is not None:
        entries.write(move_list.is_first_due, 1)
        entries.write(first.activate_at, TIME_BITS)
    interval_s = 0
    for index, move in enumerate(move_list.moves):
        if index:
            entries.write(1, 1)
            interval_s = _write_increments(entries, move, move_list.moves[index - 1], interval_s)
        _write_handover(entries, move, preceding_fingerprint)
        depends_on_collar |= _write_shortest_fence(entries, move.fence, is_raw, library) != _FULL
        preceding_fingerprint = move.fence.fingerprint
        if move.fence.rings and not is_raw:
            library = (move.fence, *library)
    entries.write(0, 1)
    writer = BitWriter()
    writer.write(depends_on_collar, 1)
    writer.write(_MOVE_LIST_MARKER, _MARKER_BITS)
    writer.extend(entries)
    return writer.to_bytes()


def decode_move_list(
    encoded: bytes, version: int, is_raw: bool, library: Sequence[Fence], timeline: Sequence[Assignment]
) -> MoveList:
    """`timeline` holds the collar's active assignment and then its stored moves."""
    reader = BitReader(encoded)
    reader.read(1 + _MARKER_BITS)
    is_first_due, activate_at = (reader.read(1), reader.read(TIME_BITS)) if reader.read(1) else (0, None)
    preceding = [timeline[0], *list_kept_moves(timeline[1:], activate_at)][-1]
    moves: list[Assignment] = []
    interval_s = 0
    while True:
        move = _read_handover(reader, Assignment(version, NO_FENCE, activate_at), preceding.fence)
        fence = _read_any_fence(reader, is_raw, library)
        moves.append(preceding := replace(move, fence=fence))
        if not reader.read(1):
            break
        if fence.rings:
            library = (fence, *library)
        version += reader.read_version() if reader.read(1) else 1
        interval_s = reader.read(TIME_BITS) if reader.read(1) else interval_s
        activate_at = (activate_at or 0) + interval_s
        if not (preceding.version < version <= MAX_VERSION and interval_s and activate_at < 1 << TIME_BITS):
            raise DecodeError(f"move with {version=} and {activate_at=} is out of order or out of range")
    reader.read_padding()
    return MoveList(tuple(moves), bool(is_first_due))


def list_kept_moves(stored_moves: Sequence[Assignment], activate_at: int | None) -> list[Assignment]:
    """Return the stored moves that precede a higher version at `activate_at`. It replaces the others."""
    return [move for move in stored_moves if (move.activate_at or 0) < (activate_at or 0)]


def _write_increments(
    writer: BitWriter, move: Assignment, preceding: Assignment, last_interval_s: int
) -> int:
    """Return the interval between the two moves."""
    version_increment = move.version - preceding.version
    writer.write(version_increment != 1, 1)
    if version_increment != 1:
        writer.write_version(version_increment)
    interval_s = (move.activate_at or 0) - (preceding.activate_at or 0)
    writer.write(interval_s != last_interval_s, 1)
    if interval_s != last_interval_s:
        writer.write(interval_s, TIME_BITS)
    return interval_s


def _write_handover(writer: BitWriter, move: Assignment, preceding_fingerprint: int | None) -> None:
    if move.predecessor_set:
        writer.write(_PREDECESSOR_SET, 2)
        writer.write(move.is_correction, 1)
        writer.write(len(move.predecessor_set) - 1, _PREDECESSOR_COUNT_BITS)
        for fingerprint in move.predecessor_set:
            writer.write(get_reference(fingerprint), REFERENCE_BITS)
    elif move.previous_fingerprint is None:
        writer.write(_NO_HANDOVER, 2)
    elif move.previous_fingerprint == preceding_fingerprint:
        writer.write(_PRECEDING_FENCE, 2)
    else:
        writer.write(_NAMED_FENCE, 2)
        writer.write(move.previous_fingerprint, FINGERPRINT_BITS)


def _read_handover(reader: BitReader, move: Assignment, preceding_fence: Fence) -> Assignment:
    """Return `move` with the handover that `reader` has next."""
    kind = reader.read(2)
    if kind == _PREDECESSOR_SET:
        is_correction = bool(reader.read(1))
        count = reader.read(_PREDECESSOR_COUNT_BITS) + 1
        references = tuple(reader.read(REFERENCE_BITS) for _ in range(count))
        return replace(move, predecessor_set=references, is_correction=is_correction)
    if kind == _NAMED_FENCE:
        return move.name_predecessor(reader.read(FINGERPRINT_BITS))
    return move.name_predecessor(preceding_fence.fingerprint) if kind == _PRECEDING_FENCE else move


def _find_reference(library: Sequence[Fence], reference: int) -> Fence | None:
    return next((fence for fence in library if get_reference(fence.fingerprint) == reference), None)


def _write_shortest_fence(writer: BitWriter, fence: Fence, is_raw: bool, library: Sequence[Fence]) -> int:
    """Return the kind of encoding that was written."""
    reference = get_reference(fence.fingerprint)
    if _find_reference(library, reference) == fence:
        writer.write(_REFERENCE, 2)
        writer.write(reference, REFERENCE_BITS)
        return _REFERENCE
    bases = None, *list_delta_bases(fence, library)
    candidates = [(_DELTA if base else _FULL, encode_shape(fence, is_raw, base)) for base in bases]
    kind, shortest = min(candidates, key=lambda item: item[1].bit_count)
    writer.write(kind, 2)
    writer.extend(shortest)
    return kind


def _read_any_fence(reader: BitReader, is_raw: bool, library: Sequence[Fence]) -> Fence:
    kind = reader.read(2)
    if kind > _REFERENCE:
        raise DecodeError(f"fence kind {kind} is reserved")
    if kind != _REFERENCE:
        return read_shape(reader, is_raw, library if kind == _DELTA else None)
    reference = reader.read(REFERENCE_BITS)
    if (fence := _find_reference(library, reference)) is None:
        raise DecodeError(f"no fence in the library matches reference {reference:04x}")
    return fence
