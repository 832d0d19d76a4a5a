"""Appends the positions that collars have just reported."""

from collections.abc import Mapping

from cuesta.storage.connection.database import Database
from cuesta.storage.tracks.blocks import HOUR_S

_APPEND_POSITIONS = "INSERT INTO recent_positions SELECT * FROM unnest($1::text[], $2::int8[], $3::bytea[])"


async def append_positions(database: Database, entries: Mapping[str, tuple[float, bytes]]) -> None:
    """`entries` has each ranch's present time and encoded positions. A repeated position counts once."""
    hours = [int(now // HOUR_S) for now, _ in entries.values()]
    await database.commit(_APPEND_POSITIONS, list(entries), hours, [data for _, data in entries.values()])
