"""The ranch lock, and the version counter that it protects.

No counter ever exceeds the version ceiling, which depends only on the age of the installation. A restore sets
every counter to the current ceiling. That is at or above every version issued before, whichever backup is
restored and however often, provided that the database's clock does not go backwards.
"""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass

from cuesta.protocol.fence import MAX_VERSION
from cuesta.storage.connection.database import TIMEOUT_S, Connection, Database
from cuesta.storage.connection.primary import CHANGE_CHANNEL
from cuesta.storage.errors import ConflictError, VersionRateError
from cuesta.storage.ranches.ranch_records import RanchNotFoundError

# A later release may raise the ceiling, but must never lower it.
INITIAL_VERSION_CEILING = 500_000
VERSION_INTERVAL_S = 4  # The ceiling reaches MAX_VERSION after 34 years.
VERSION_CEILING = (
    f"({INITIAL_VERSION_CEILING} + "
    f"floor(date_part('epoch', clock_timestamp() - created_at) / {VERSION_INTERVAL_S}))::integer"
)


@dataclass(frozen=True, slots=True)
class LockedRanch:
    """A transaction that holds a ranch's lock. Collars that it changes must take `revision`."""

    connection: Connection
    ranch_id: str
    revision: int
    queue_limit: int
    now: float
    plan_time: float  # Scheduled moves up to this time are in the past. See the view `plan_times`.


@asynccontextmanager
async def write_ranch(
    database: Database, ranch_id: str, timeout_s: float = TIMEOUT_S
) -> AsyncIterator[LockedRanch]:
    """Run a transaction that holds the lock of one ranch."""
    async with database.write(timeout_s, lock_key=ranch_id) as connection:
        yield await lock_ranch(connection, ranch_id)


async def lock_ranch(connection: Connection, ranch_id: str) -> LockedRanch:
    """Serialize with the ranch's other changes, raise its revision, and notify the nodes at commit."""
    row = await connection.fetchrow(
        """
        UPDATE ranches r SET revision = revision + 1 FROM plan_times t
        WHERE r.ranch_id = $1 AND t.ranch_id = $1
        RETURNING revision, queue_limit, now, plan_time, pg_notify($2, $1)
        """,
        ranch_id,
        CHANGE_CHANNEL,
    )
    if row is None:
        raise RanchNotFoundError(ranch_id)
    return LockedRanch(
        connection, ranch_id, row["revision"], row["queue_limit"], row["now"], row["plan_time"]
    )


async def allocate_version(ranch: LockedRanch) -> int:
    [(version, ceiling)] = await ranch.connection.fetch(
        f"""
        UPDATE ranches SET last_version = last_version + 1 FROM installation WHERE ranch_id = $1
        RETURNING last_version, {VERSION_CEILING}
        """,
        ranch.ranch_id,
    )
    if version > MAX_VERSION:
        raise ConflictError(f"ranch {ranch.ranch_id!r} has used all {MAX_VERSION} versions")
    if version > ceiling:
        raise VersionRateError(VERSION_INTERVAL_S)
    return int(version)
