"""Ranches, their clocks and their summaries."""

from collections.abc import Mapping
from dataclasses import dataclass

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import NotFoundError

DEFAULT_QUEUE_LIMIT = 10_000  # Twice the collars of the cooperative's largest ranch.
DEFAULT_TIME_ZONE = "UTC"


@dataclass(frozen=True, slots=True)
class RanchRecord:
    ranch_id: str
    name: str
    time_zone: str
    queue_limit: int
    now: float  # The ranch clock.


@dataclass(frozen=True, slots=True)
class RanchSummary(RanchRecord):
    queue_length: int
    collar_count: int
    synced_count: int
    unreachable_count: int


_SELECT_SUMMARIES = """
    SELECT ranch_id, name, time_zone, queue_limit, now, counts.*,
        (SELECT count(*) FROM queued_collars q WHERE q.ranch_id = r.ranch_id) AS queue_length
    FROM ({}) r JOIN ranch_times USING (ranch_id), LATERAL (
        SELECT count(*) AS collar_count, count(*) FILTER (WHERE status = 'synced') AS synced_count,
            count(*) FILTER (WHERE is_unreachable) AS unreachable_count
        FROM collar_states c WHERE c.ranch_id = r.ranch_id AND retired_at IS NULL
    ) counts ORDER BY ranch_id
"""


class RanchNotFoundError(NotFoundError):
    def __init__(self, ranch_id: str) -> None:
        super().__init__(f"ranch {ranch_id!r} does not exist")


async def put_ranch(
    database: Database, ranch_id: str, name: str, queue_limit: int | None = None, time_zone: str | None = None
) -> bool:
    """Create or update a ranch, and return whether it was created. None keeps a value."""
    async with database.write() as connection:
        created_id = await connection.fetchval(
            """
            WITH ranch AS (
                INSERT INTO ranches SELECT $1, $2, $3, $4, version_floor, counter_floor + 1 FROM installation
                ON CONFLICT DO NOTHING RETURNING ranch_id
            ), clock AS (INSERT INTO ranch_clocks SELECT ranch_id FROM ranch)
            INSERT INTO event_counters SELECT ranch_id, counter_floor FROM ranch, installation
            RETURNING ranch_id
            """,
            *(ranch_id, name, DEFAULT_TIME_ZONE, DEFAULT_QUEUE_LIMIT),
        )
        await connection.execute(
            """
            UPDATE ranches
            SET name = $2, time_zone = coalesce($3, time_zone), queue_limit = coalesce($4, queue_limit)
            WHERE ranch_id = $1
            """,
            *(ranch_id, name, time_zone, queue_limit),
        )
    return created_id is not None


async def get_ranch(database: Database, ranch_id: str) -> RanchRecord:
    async with database.read() as connection:
        return await fetch_ranch(connection, ranch_id)


async def fetch_ranch(connection: Connection, ranch_id: str) -> RanchRecord:
    row = await connection.fetchrow(
        """
        SELECT ranch_id, name, time_zone, queue_limit, now
        FROM ranches JOIN ranch_times USING (ranch_id) WHERE ranch_id = $1
        """,
        ranch_id,
    )
    if row is None:
        raise RanchNotFoundError(ranch_id)
    return RanchRecord(**row)


async def get_ranch_summary(database: Database, ranch_id: str) -> RanchSummary:
    query = _SELECT_SUMMARIES.format("SELECT * FROM ranches WHERE ranch_id = $1")
    rows = await database.fetch(query, ranch_id)
    if not rows:
        raise RanchNotFoundError(ranch_id)
    return RanchSummary(**rows[0])


async def list_ranch_summaries(
    database: Database, *, after: str | None = None, limit: int
) -> list[RanchSummary]:
    query = _SELECT_SUMMARIES.format("SELECT * FROM ranches WHERE ranch_id > $1 ORDER BY ranch_id LIMIT $2")
    return [RanchSummary(**row) for row in await database.fetch(query, after or "", limit)]


async def set_ranch_times(database: Database, times: Mapping[str, float]) -> None:
    """Set ranch clocks, by ranch id. Between calls they advance with the database's clock."""
    async with database.write() as connection:
        await connection.execute(
            """
            INSERT INTO ranch_clocks
            SELECT ranch_id, now - date_part('epoch', statement_timestamp())
            FROM unnest($1::text[], $2::float8[]) AS times (ranch_id, now) JOIN ranches USING (ranch_id)
            ORDER BY ranch_id
            ON CONFLICT (ranch_id) DO UPDATE SET offset_s = excluded.offset_s
            """,
            list(times),
            list(times.values()),
        )
