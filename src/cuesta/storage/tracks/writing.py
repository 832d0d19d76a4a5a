"""Appends positions, packs those of past hours into blocks, and deletes expired blocks."""

from collections.abc import Mapping

from cuesta.storage.connection.database import BULK_TIMEOUT_S, Database
from cuesta.storage.connection.threads import compute_in_transaction
from cuesta.storage.tracks.blocks import HOUR_S, build_blocks

RETENTION_S = 30 * 24 * HOUR_S
# A clock that is far ahead then deletes no more than this many hours in each hour.
_MAX_EXPIRED_HOUR_COUNT = 3

_APPEND_POSITIONS = "INSERT INTO recent_positions SELECT * FROM unnest($1::text[], $2::int8[], $3::bytea[])"
_LIST_PAST_HOURS = "SELECT DISTINCT hour FROM recent_positions WHERE ranch_id = $1 AND hour <> $2"
_TAKE_ENTRIES = """
    WITH taken AS (DELETE FROM recent_positions WHERE ranch_id = $1 AND hour = $2 RETURNING entries)
    SELECT string_agg(entries, '') FROM taken
"""
_INSERT_BLOCKS = """
    INSERT INTO position_blocks SELECT $1, * FROM unnest($2::int8[], $3::text[], $4::text[], $5::bytea[])
"""
_DELETE_EXPIRED_BLOCKS = f"""
    DELETE FROM position_blocks WHERE ranch_id = $1 AND hour IN (
        SELECT DISTINCT hour FROM position_blocks WHERE ranch_id = $1 AND hour < $2
        ORDER BY hour LIMIT {_MAX_EXPIRED_HOUR_COUNT}
    )
"""


async def append_positions(database: Database, entries: Mapping[str, tuple[float, bytes]]) -> None:
    """`entries` has each ranch's present time and encoded positions. A repeated position counts once."""
    hours = [int(now // HOUR_S) for now, _ in entries.values()]
    await database.commit(_APPEND_POSITIONS, list(entries), hours, [data for _, data in entries.values()])


async def pack_positions(database: Database, ranch_id: str, now: float) -> None:
    for (hour,) in await database.poll(_LIST_PAST_HOURS, ranch_id, int(now // HOUR_S), reuses_plans=True):
        async with database.write(BULK_TIMEOUT_S, reuses_plans=True) as connection:
            if entries := await connection.fetchval(_TAKE_ENTRIES, ranch_id, hour):
                blocks = await compute_in_transaction(connection, build_blocks, entries)
                await connection.execute(_INSERT_BLOCKS, ranch_id, *zip(*blocks, strict=True))
    await database.commit(_DELETE_EXPIRED_BLOCKS, ranch_id, int((now - RETENTION_S) // HOUR_S))
