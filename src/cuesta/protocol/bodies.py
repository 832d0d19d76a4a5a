"""What a fence body or a move list decodes to. Checksums and signatures cover this, not the encoding."""

import struct
from collections.abc import Sequence
from typing import NamedTuple

from cuesta.protocol.encoding import decode_fence
from cuesta.protocol.fence import Assignment, Fence
from cuesta.protocol.move_list import decode_move_list, is_move_list
from cuesta.protocol.tags import compute_checksum, compute_move_list_checksum, encode_move_data

_MOVE_PREFIX = struct.Struct(">IIH")


class BodyContent(NamedTuple):
    moves: tuple[Assignment, ...]  # A fence body has one move, without a handover.
    is_move_list: bool = False
    is_first_due: bool = False

    def compute_checksum(self, key: bytes, dev_eui: str) -> bytes:
        if self.is_move_list:
            return compute_move_list_checksum(key, dev_eui, self.moves, self.is_first_due)
        return compute_checksum(key, dev_eui, self.moves[0])

    def to_bytes(self) -> bytes:
        """Return the form that a signature covers."""
        parts = [bytes([1 + self.is_move_list + self.is_first_due])]
        for move in self.moves:
            data = encode_move_data(move)
            parts += _MOVE_PREFIX.pack(move.version, move.activate_at or 0, len(data)), data
        return b"".join(parts)


def decode_body(
    encoded: bytes,
    version: int,
    is_raw: bool,
    library: Sequence[Fence],
    timeline: Sequence[Assignment] | None,
) -> BodyContent:
    """`timeline` has the active and the stored moves. It is None in protocol 1, which has no move lists."""
    if timeline is not None and encoded and is_move_list(encoded):
        moves, is_first_due = decode_move_list(encoded, version, is_raw, library, timeline)
        return BodyContent(moves, is_move_list=True, is_first_due=is_first_due)
    return BodyContent((Assignment(version, *decode_fence(encoded, is_raw, library)),))
