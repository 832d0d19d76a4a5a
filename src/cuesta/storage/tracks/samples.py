"""Reads the positions of all of a ranch's collars, or a uniform sample if there are too many."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from asyncpg import Record
from numpy.typing import NDArray

from cuesta.domain.history import Span
from cuesta.storage.connection.threads import compute_in_transaction
from cuesta.storage.ranches.transactions import RanchSnapshot
from cuesta.storage.tracks.blocks import HOUR_S, decode_block, decode_entries
from cuesta.storage.tracks.retention import drop_erased_positions, fetch_erasure_times

MAX_SAMPLE_BYTES = 2**23  # About 1.3 million packed positions.

# A recent row can have delayed positions, of any earlier hour. `length` does not read a row's data.
_ROWS = """(
    SELECT true AS is_block, block AS data, hashtext(hour || first_dev_eui) AS hash FROM position_blocks
    WHERE ranch_id = $1 AND hour BETWEEN $2 AND $3
    UNION ALL
    SELECT false, entries, hashtext(ctid::text) FROM recent_positions WHERE ranch_id = $1 AND hour >= $2 - 1
) AS stored"""


class PositionSample(NamedTuple):
    points: NDArray[np.int64]  # Each row has a longitude and a latitude in grid units.
    fraction: float


async def sample_positions(ranch: RanchSnapshot, span: Span) -> PositionSample:
    connection = ranch.connection
    arguments = ranch.ranch_id, int(span.start // HOUR_S), int(span.end // HOUR_S)
    byte_count = await connection.fetchval(f"SELECT sum(length(data)) FROM {_ROWS}", *arguments)
    fraction = min(1.0, MAX_SAMPLE_BYTES / (byte_count or 1))
    query = f"SELECT is_block, data FROM {_ROWS} WHERE hash & 65535 < 65536 * $4::float8"
    rows = await connection.fetch(query, *arguments, fraction)
    erasure_times = await fetch_erasure_times(connection, ranch.ranch_id)
    query = "SELECT dev_eui, stolen_at FROM collars WHERE ranch_id = $1 AND stolen_at NOTNULL"
    theft_times = {int(row[0], 16): row[1] for row in await connection.fetch(query, ranch.ranch_id)}
    points = await compute_in_transaction(connection, _decode_points, rows, span, erasure_times, theft_times)
    return PositionSample(points, fraction)


def _decode_points(
    rows: Sequence[Record], span: Span, erasure_times: Mapping[int, float], theft_times: Mapping[int, float]
) -> NDArray[np.int64]:
    parts = [decode_block(data) if is_block else decode_entries(data) for is_block, data in rows]
    positions = drop_erased_positions(np.concatenate([decode_entries(b""), *parts]), erasure_times)
    is_selected = (positions["time"] >= span.start) & (positions["time"] <= span.end)
    for dev_eui, stolen_at in theft_times.items():
        is_selected &= (positions["dev_eui"] != dev_eui) | (positions["time"] < stolen_at)
    return np.column_stack([positions[name][is_selected] for name in ("longitude", "latitude")]).astype(int)
