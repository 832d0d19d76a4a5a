"""Packs the positions of past hours into blocks, and erases those of transferred collars."""

from collections.abc import AsyncIterator, Iterator, Mapping, Sequence
from contextlib import asynccontextmanager

from asyncpg import Record

from cuesta.storage.connection.database import BULK_TIMEOUT_S, Connection, Database
from cuesta.storage.connection.threads import compute_in_transaction
from cuesta.storage.tracks.blocks import HOUR_S, Block, Positions, build_blocks, decode_block, decode_entries
from cuesta.storage.tracks.retention import delete_expired_blocks, drop_erased_positions, fetch_erasure_times

_ERASURE_BLOCK_COUNT = 100  # A transaction rewrites about this many blocks, or those of one hour.

_LIST_RECENT_HOURS = "SELECT DISTINCT hour FROM recent_positions WHERE ranch_id = $1 AND hour <> $2"
_TAKE_ENTRIES = """
    WITH taken AS (DELETE FROM recent_positions WHERE ranch_id = $1 AND hour = $2 RETURNING entries)
    SELECT string_agg(entries, '') FROM taken
"""
_INSERT_BLOCKS = """
    INSERT INTO position_blocks SELECT $1, * FROM unnest($2::int8[], $3::text[], $4::text[], $5::bytea[])
"""
_BLOCKS_OF_COLLARS = """
    position_blocks WHERE ranch_id = $1
        AND EXISTS (SELECT FROM unnest($2::text[]) AS c WHERE c BETWEEN first_dev_eui AND last_dev_eui)
"""
_FINISH_ERASURES = """
    UPDATE departures SET has_positions = false
    WHERE ranch_id = $1 AND (dev_eui, revision) IN (SELECT * FROM unnest($2::text[], $3::int8[]))
"""


async def pack_positions(database: Database, ranch_id: str, now: float) -> None:
    """Pack all hours but that of `now`, and delete expired blocks."""
    await _pack_hours(database, ranch_id, skipped_hour=int(now // HOUR_S))
    await delete_expired_blocks(database, ranch_id, now)


async def list_ranches_with_erasures(database: Database) -> set[str]:
    query = "SELECT DISTINCT ranch_id FROM departures WHERE has_positions"
    return {row[0] for row in await database.poll(query, reuses_plans=True)}


async def erase_transferred_positions(database: Database, ranch_id: str) -> None:
    """Rewrite each block that has such a position. Those that are appended later are dropped by packing."""
    query = "SELECT dev_eui, revision FROM departures WHERE ranch_id = $1 AND has_positions"
    if not (departures := await database.fetch(query, ranch_id)):
        return
    dev_euis, revisions = zip(*departures, strict=True)
    await _pack_hours(database, ranch_id, skipped_hour=-1)
    async with _lock_blocks(database, ranch_id) as connection:
        query = f"SELECT hour, count(*) FROM {_BLOCKS_OF_COLLARS} GROUP BY hour ORDER BY hour"
        block_counts = await connection.fetch(query, ranch_id, dev_euis)
    for hours in _batch_hours(block_counts):
        async with _lock_blocks(database, ranch_id) as connection:
            query = f"SELECT ctid, block FROM {_BLOCKS_OF_COLLARS} AND hour = ANY ($3)"
            rows = await connection.fetch(query, ranch_id, dev_euis, hours)
            erasure_times = await fetch_erasure_times(connection, ranch_id)
            row_ids, blocks = await compute_in_transaction(connection, _rebuild_blocks, rows, erasure_times)
            query = "DELETE FROM position_blocks WHERE ranch_id = $1 AND hour = ANY ($2) AND ctid = ANY ($3)"
            await connection.execute(query, ranch_id, hours, row_ids)
            await _insert_blocks(connection, ranch_id, blocks)
    await database.commit(_FINISH_ERASURES, ranch_id, dev_euis, revisions)


@asynccontextmanager
async def _lock_blocks(
    database: Database, ranch_id: str, reuses_plans: bool = False
) -> AsyncIterator[Connection]:
    """Two nodes can both own a ranch, and an erasure must see the blocks that the other one is packing."""
    async with database.write(BULK_TIMEOUT_S, reuses_plans=reuses_plans) as connection:
        await connection.execute("SELECT pg_advisory_xact_lock(hashtext('tracks'), hashtext($1))", ranch_id)
        yield connection


async def _pack_hours(database: Database, ranch_id: str, skipped_hour: int) -> None:
    for (hour,) in await database.poll(_LIST_RECENT_HOURS, ranch_id, skipped_hour, reuses_plans=True):
        async with _lock_blocks(database, ranch_id, reuses_plans=True) as connection:
            if entries := await connection.fetchval(_TAKE_ENTRIES, ranch_id, hour):
                erasure_times = await fetch_erasure_times(connection, ranch_id)
                blocks = await compute_in_transaction(
                    connection, _build_kept_blocks, decode_entries(entries), erasure_times
                )
                await _insert_blocks(connection, ranch_id, blocks)


async def _insert_blocks(connection: Connection, ranch_id: str, blocks: Sequence[Block]) -> None:
    if blocks:
        await connection.execute(_INSERT_BLOCKS, ranch_id, *zip(*blocks, strict=True))


def _build_kept_blocks(positions: Positions, erasure_times: Mapping[int, float]) -> list[Block]:
    return build_blocks(drop_erased_positions(positions, erasure_times).tobytes())


def _rebuild_blocks(
    rows: Sequence[Record], erasure_times: Mapping[int, float]
) -> tuple[list[object], list[Block]]:
    """Return the ids of the rows that have an erased position, and the blocks that replace them."""
    row_ids, blocks = [], []
    for row_id, data in rows:
        positions = decode_block(data)
        if len(kept := drop_erased_positions(positions, erasure_times)) < len(positions):
            row_ids.append(row_id)
            blocks += build_blocks(kept.tobytes())
    return row_ids, blocks


def _batch_hours(block_counts: Sequence[Record]) -> Iterator[list[int]]:
    hours, total_count = [], 0
    for index, (hour, block_count) in enumerate(block_counts, start=1):
        hours.append(hour)
        total_count += block_count
        if total_count >= _ERASURE_BLOCK_COUNT or index == len(block_counts):
            yield hours
            hours, total_count = [], 0
