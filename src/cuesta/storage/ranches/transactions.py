"""Transactions on one ranch. Each first records the moves that have become due, so those stay due."""

from collections.abc import AsyncIterator, Callable, Collection
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, replace
from uuid import UUID

from cuesta.storage.connection.database import (
    BULK_TIMEOUT_S,
    TIMEOUT_S,
    Connection,
    Database,
    get_changed_ranch_ids,
)
from cuesta.storage.connection.preemption import Priority
from cuesta.storage.errors import LockTimeoutError
from cuesta.storage.ranches.activation import activate_due_moves
from cuesta.storage.ranches.ranch_records import RanchNotFoundError
from cuesta.storage.ranches.release_hazards import MAP_REVISION

_HAS_RELEASE_TASKS = "EXISTS (SELECT FROM release_tasks WHERE ranch_id = $1 AND is_pending)"
_READER_LOCK_TIMEOUT_S = 0.4  # This outlasts the preemption of another transaction.


@dataclass(frozen=True, slots=True)
class RanchSnapshot:
    connection: Connection
    ranch_id: str
    now: float
    plan_time: float  # Moves up to this time are due. It is ahead of `now` if a clock has stepped back.


@dataclass(frozen=True, slots=True)
class LockedRanch(RanchSnapshot):
    """A transaction that holds a ranch's lock. Collars that it changes must take `revision`."""

    revision: int
    queue_limit: int
    version_floor: int  # The highest version that can have been issued before a restore.
    # The remaining fields describe the ranch at the time of the lock.
    has_due_moves: bool  # Taking the lock has recorded them or applied a release, so it has changed collars.
    queue_bound: int | None
    map_revision: UUID
    has_release_tasks: bool


@asynccontextmanager
async def read_ranch(
    database: Database,
    ranch_id: str,
    get_time: Callable[[], float],
    timeout_s: float = TIMEOUT_S,
    reuses_plans: bool = False,
    applies_releases: bool = False,
) -> AsyncIterator[RanchSnapshot]:
    """`get_time` is called once the snapshot exists, so that no report in it is later than that time.

    With `applies_releases`, the snapshot has the pending tasks of releases, unless the ranch stays locked.
    """
    query = f"""
        SELECT plan_time, coalesce(next_due_at, 'Infinity'), {_HAS_RELEASE_TASKS}
        FROM ranches WHERE ranch_id = $1
    """
    while True:
        async with database.read(timeout_s, reuses_plans) as connection:
            if (row := await connection.fetchrow(query, ranch_id)) is None:
                raise RanchNotFoundError(ranch_id)
            plan_time, next_due_at, has_release_tasks = row
            applies_releases = applies_releases and has_release_tasks
            if (now := get_time()) < next_due_at and not applies_releases:
                yield RanchSnapshot(connection, ranch_id, now, max(plan_time, now))
                return
        if applies_releases:
            applies_releases = False
            with suppress(LockTimeoutError):
                async with database.write(
                    BULK_TIMEOUT_S, lock_timeout_s=_READER_LOCK_TIMEOUT_S, priority="urgent"
                ) as connection:
                    await lock_plans(connection, ranch_id, now)
        else:
            async with write_ranch(database, ranch_id, now, BULK_TIMEOUT_S, "urgent"):
                pass


@asynccontextmanager
async def write_ranch(
    database: Database, ranch_id: str, now: float, timeout_s: float = TIMEOUT_S, priority: Priority = "normal"
) -> AsyncIterator[LockedRanch]:
    async with database.write(timeout_s, lock_key=ranch_id, priority=priority) as connection:
        yield await lock_ranch(connection, ranch_id, now)


async def lock_plans(
    connection: Connection, ranch_id: str, now: float, reuses_plans: bool = False
) -> LockedRanch:
    """Lock the ranch for a change of its plans, which thereby follows each release that has been answered.

    `reuses_plans` is that of the transaction.
    """
    ranch = await lock_ranch(connection, ranch_id, now)
    if ranch.has_release_tasks:
        from cuesta.storage.releases.tasks import apply_tasks  # That module imports this one.

        if await apply_tasks(ranch, reuses_plans):
            return replace(await lock_ranch(connection, ranch_id, now), has_due_moves=True)
    return ranch


async def lock_ranch(connection: Connection, ranch_id: str, now: float) -> LockedRanch:
    """Serialize with the ranch's other changes, raise its revision, and announce it after the commit."""
    row = await connection.fetchrow(
        f"""
        UPDATE ranches SET revision = revision + 1, plan_time = greatest(plan_time, $2) WHERE ranch_id = $1
        RETURNING plan_time, revision, queue_limit, (SELECT version_floor FROM installation),
            (next_due_at <= plan_time) IS TRUE, queue_bound, {MAP_REVISION}, {_HAS_RELEASE_TASKS}
        """,
        ranch_id,
        now,
    )
    if row is None:
        raise RanchNotFoundError(ranch_id)
    get_changed_ranch_ids(connection).add(ranch_id)
    ranch = LockedRanch(connection, ranch_id, now, *row)
    if ranch.has_due_moves and (
        herd_keys := await activate_due_moves(connection, ranch_id, ranch.plan_time, ranch.revision)
    ):
        from cuesta.storage.operations.saving import extend_schedules  # That module imports this one.

        await extend_schedules(ranch, herd_keys)
    return ranch


async def wait_for_changes(
    database: Database, ranch_ids: Collection[str], lock_timeout_s: float
) -> dict[str, int]:
    """Wait until the changes of `ranch_ids` that are in progress have ended, and return the revisions."""
    query = "SELECT ranch_id, revision FROM ranches WHERE ranch_id = ANY ($1) ORDER BY ranch_id FOR SHARE"
    async with database.write(lock_timeout_s=lock_timeout_s) as connection:
        return {row["ranch_id"]: row["revision"] for row in await connection.fetch(query, ranch_ids)}


@asynccontextmanager
async def roll_back_if(connection: Connection, is_dry_run: bool) -> AsyncIterator[None]:
    if not is_dry_run:
        yield
        return
    changed_before = set(get_changed_ranch_ids(connection))
    await connection.execute("SAVEPOINT dry_run")
    yield
    await connection.execute("ROLLBACK TO dry_run")
    get_changed_ranch_ids(connection).intersection_update(changed_before)
