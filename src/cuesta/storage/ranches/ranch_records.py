"""Ranches and their settings."""

from collections.abc import Collection
from dataclasses import dataclass

from cuesta.storage.connection.database import Connection, Database, get_changed_ranch_ids
from cuesta.storage.errors import ConflictError, NotFoundError
from cuesta.storage.ranches.attempts import Attempt, claim_request
from cuesta.storage.ranches.ranch_networks import move_ranch

COOPERATIVE_ID = "@cooperative"  # The destinations of the whole cooperative have this invalid ranch id.
DEFAULT_QUEUE_LIMIT = 10_000  # Twice the collars of the cooperative's largest ranch.
DEFAULT_TIME_ZONE = "UTC"


@dataclass(frozen=True, slots=True)
class RanchRecord:
    ranch_id: str
    name: str
    time_zone: str
    queue_limit: int
    recorded_since: float | None  # The history of herds and ear tags starts here, if not with the ranch.
    pruned_until: float | None
    incidents_since: float | None  # Incidents that ended earlier were not recorded.
    network_id: str
    previous_network_id: str | None


_SELECT = f"SELECT {', '.join(RanchRecord.__dataclass_fields__)} FROM ranches"


class RanchNotFoundError(NotFoundError):
    def __init__(self, ranch_id: str) -> None:
        super().__init__(f"ranch {ranch_id!r} does not exist")


async def put_ranch(
    database: Database,
    ranch_id: str,
    name: str | None,
    queue_limit: int | None = None,
    time_zone: str | None = None,
    attempt: Attempt | None = None,
    must_be_new: bool = False,
    network_id: str | None = None,
    ends_move: bool = False,
) -> bool:
    """Create or update a ranch, and return whether it was created. None keeps a value."""
    async with database.write() as connection:
        if not await claim_request(connection, attempt):
            return False
        is_created = await insert_ranch(connection, ranch_id, name or ranch_id, DEFAULT_TIME_ZONE)
        if must_be_new and not is_created:
            raise ConflictError(f"ranch {ranch_id!r} already exists", "ranch_exists")
        await connection.execute(
            """
            UPDATE ranches SET name = coalesce($2, name), time_zone = coalesce($3, time_zone),
                queue_limit = coalesce($4, queue_limit)
            WHERE ranch_id = $1
            """,
            ranch_id,
            name,
            time_zone,
            queue_limit,
        )
        if network_id or ends_move:
            await move_ranch(connection, ranch_id, network_id, ends_move)
    return is_created


async def insert_ranch(connection: Connection, ranch_id: str, name: str, time_zone: str) -> bool:
    """Create a ranch unless it exists, and return whether it was created."""
    created_id = await connection.fetchval(
        """
        WITH ranch AS (
            INSERT INTO ranches SELECT $1, $2, $3, $4, version_floor, counter_floor + 1 FROM installation
            ON CONFLICT DO NOTHING RETURNING ranch_id
        )
        INSERT INTO event_counters SELECT ranch_id, counter_floor FROM ranch, installation RETURNING ranch_id
        """,
        ranch_id,
        name,
        time_zone,
        DEFAULT_QUEUE_LIMIT,
    )
    if created_id is not None:
        get_changed_ranch_ids(connection).add(ranch_id)
    return created_id is not None


async def list_ranch_ids(database: Database) -> list[str]:
    return [row[0] for row in await database.fetch("SELECT ranch_id FROM ranches ORDER BY 1")]


async def get_ranch(database: Database, ranch_id: str) -> RanchRecord:
    async with database.read() as connection:
        return await fetch_ranch(connection, ranch_id)


async def fetch_ranch(connection: Connection, ranch_id: str) -> RanchRecord:
    if (row := await connection.fetchrow(f"{_SELECT} WHERE ranch_id = $1", ranch_id)) is None:
        raise RanchNotFoundError(ranch_id)
    return RanchRecord(**row)


async def fetch_ranches(
    connection: Connection, after: str | None, limit: int | None, ranch_ids: Collection[str] | None = None
) -> list[RanchRecord]:
    query = (
        f"{_SELECT} WHERE ranch_id > $1 AND (ranch_id = ANY ($3) OR $3 IS NULL) ORDER BY ranch_id LIMIT $2"
    )
    rows = await connection.fetch(query, after or "", limit, ranch_ids)
    return [RanchRecord(**row) for row in rows]
