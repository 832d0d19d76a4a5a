"""The two stored forms of positions: entries of fixed size, and compressed blocks (journal/tracks.md)."""

import struct
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np
import zstandard
from numpy.typing import NDArray

from cuesta.protocol.fence import Point

HOUR_S = 3600
MAX_BLOCK_POSITION_COUNT = 4096

_ENTRY = struct.Struct(">Qqii")
_ENTRY_TYPE = np.dtype([("dev_eui", ">u8"), ("time", ">i8"), ("longitude", ">i4"), ("latitude", ">i4")])
ENTRY_BYTES = _ENTRY.size

Positions = NDArray[np.void]  # An array of `_ENTRY_TYPE`. Times are whole Unix seconds.


class Block(NamedTuple):
    hour: int
    first_dev_eui: str
    last_dev_eui: str
    data: bytes


def encode_entries(fixes: Iterable[tuple[str, float, Point]]) -> bytes:
    """Each fix has a DevEUI, a time and a position."""
    return b"".join([_ENTRY.pack(int(dev_eui, 16), int(time), *point) for dev_eui, time, point in fixes])


def decode_entries(entries: bytes) -> Positions:
    return np.frombuffer(entries, _ENTRY_TYPE)


def sort_positions(positions: Positions) -> Positions:
    """Sort by collar and time, and keep one position for each such pair."""
    positions = positions[np.lexsort((positions["time"], positions["dev_eui"]))]
    is_first = np.ones(len(positions), bool)
    is_first[1:] = (np.diff(positions["dev_eui"]) != 0) | (np.diff(positions["time"]) != 0)
    return positions[is_first]


def build_blocks(entries: bytes) -> list[Block]:
    return list(_iterate_blocks(sort_positions(decode_entries(entries))))


def _iterate_blocks(positions: Positions) -> Iterator[Block]:
    hours = positions["time"] // HOUR_S
    for hour in np.unique(hours).tolist():
        hourly = positions[hours == hour]
        for start in range(0, len(hourly), MAX_BLOCK_POSITION_COUNT):
            part = hourly[start : start + MAX_BLOCK_POSITION_COUNT]
            dev_euis = part["dev_eui"]
            yield Block(hour, f"{dev_euis[0]:016X}", f"{dev_euis[-1]:016X}", _encode_block(part))


def _encode_block(positions: Positions) -> bytes:
    """Each field becomes its zigzag-coded differences, and bytes of equal significance become adjacent."""
    columns = np.array([positions[name].astype(np.int64) for name in _ENTRY_TYPE.names or ()])
    differences = np.diff(columns, prepend=0)
    codes = (differences << 1 ^ differences >> 63).astype("<i8")
    planes = codes.view(np.uint8).reshape(len(columns), -1, 8).transpose(0, 2, 1)
    return zstandard.compress(planes.tobytes())


def decode_block(data: bytes) -> Positions:
    names = _ENTRY_TYPE.names or ()
    planes = np.frombuffer(zstandard.decompress(data), np.uint8).reshape(len(names), 8, -1)
    codes = planes.transpose(0, 2, 1).copy().view("<u8")[:, :, 0]
    columns = np.cumsum((codes >> 1).view(np.int64) ^ -(codes & 1).view(np.int64), axis=1)
    positions = np.empty(columns.shape[1], _ENTRY_TYPE)
    for name, column in zip(names, columns, strict=True):
        positions[name] = column
    return positions
