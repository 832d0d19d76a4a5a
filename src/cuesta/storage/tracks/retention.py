"""Which positions a ranch keeps: those within its retention, and none from before a collar's transfer."""

from collections.abc import Mapping

import numpy as np

from cuesta.domain.grazing import DAY_S
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.ranches.attempts import Attempt, claim_request
from cuesta.storage.ranches.ranch_records import RanchNotFoundError, fetch_ranch
from cuesta.storage.ranches.transactions import RanchSnapshot
from cuesta.storage.tracks.blocks import HOUR_S, Positions

# A clock that is far ahead then deletes no more than this many hours in each hour.
_MAX_EXPIRED_HOUR_COUNT = 3

_DELETE_OLDEST_BLOCKS = f"""
    WITH deleted AS (
        DELETE FROM position_blocks WHERE ranch_id = $1 AND hour IN (
            SELECT DISTINCT hour FROM position_blocks WHERE ranch_id = $1 AND hour < (
                SELECT floor(greatest($2::float8 - track_retention_days * {DAY_S}, tracks_expired_until)
                    / {HOUR_S})::bigint
                FROM ranches WHERE ranch_id = $1
            ) ORDER BY hour LIMIT {_MAX_EXPIRED_HOUR_COUNT}
        ) RETURNING hour
    )
    SELECT (max(hour) + 1) * {HOUR_S} < (SELECT tracks_expired_until FROM ranches WHERE ranch_id = $1)
    FROM deleted
"""
# A collar that has returned keeps the positions since its return.
_SELECT_ERASURE_TIMES = """
    SELECT dev_eui, (
        SELECT coalesce(floor(min(started_at)), 'Infinity') FROM periods
        WHERE dev_eui = d.dev_eui AND index > (
            SELECT coalesce(max(index), 0) FROM periods WHERE dev_eui = d.dev_eui AND ranch_id <> $1
        )
    ) FROM departures d WHERE ranch_id = $1
"""
_UPDATE_RETENTION = f"""
    UPDATE ranches SET track_retention_days = $2, tracks_expired_until = greatest(
        tracks_expired_until, CASE WHEN $2 < track_retention_days THEN $3::float8 - $2 * {DAY_S} END
    ) WHERE ranch_id = $1
"""


async def get_retention_days(database: Database, ranch_id: str) -> int:
    query = "SELECT track_retention_days FROM ranches WHERE ranch_id = $1"
    if not (rows := await database.fetch(query, ranch_id)):
        raise RanchNotFoundError(ranch_id)
    return int(rows[0][0])


async def set_retention_days(
    database: Database, ranch_id: str, day_count: int, now: float, attempt: Attempt | None = None
) -> None:
    async with database.write(lock_key=ranch_id) as connection:
        await fetch_ranch(connection, ranch_id)
        if await claim_request(connection, attempt):
            await connection.execute(_UPDATE_RETENTION, ranch_id, day_count, now)


async def fetch_retention_start(ranch: RanchSnapshot) -> float:
    """Return the time of the oldest position that has not expired."""
    query = "SELECT track_retention_days, tracks_expired_until FROM ranches WHERE ranch_id = $1"
    [(day_count, expired_until)] = await ranch.connection.fetch(query, ranch.ranch_id)
    return float(max(ranch.now - day_count * DAY_S, expired_until))


async def delete_expired_blocks(database: Database, ranch_id: str, now: float) -> None:
    """Delete a few of the hours that `now` has expired, and all that a shortened retention has."""
    has_more = True
    while has_more:
        async with database.write(reuses_plans=True) as connection:
            has_more = await connection.fetchval(_DELETE_OLDEST_BLOCKS, ranch_id, now)


async def fetch_erasure_times(connection: Connection, ranch_id: str) -> dict[int, float]:
    """Return, by the DevEUI of each collar that has left the ranch, the time before which it has no track."""
    rows = await connection.fetch(_SELECT_ERASURE_TIMES, ranch_id)
    return {int(dev_eui, 16): time for dev_eui, time in rows}


def drop_erased_positions(positions: Positions, erasure_times: Mapping[int, float]) -> Positions:
    dev_euis = positions["dev_eui"]
    indexes = np.flatnonzero(np.isin(dev_euis, np.fromiter(erasure_times, np.uint64)))
    limits = np.array([erasure_times[dev_eui] for dev_eui in dev_euis[indexes].tolist()])
    return np.delete(positions, indexes[positions["time"][indexes] < limits]) if len(indexes) else positions
