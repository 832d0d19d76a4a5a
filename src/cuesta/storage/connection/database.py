"""Transactions on a PostgreSQL cluster whose primary can change.

PostgreSQL can show a commit that is not yet replicated: after its wait was cancelled, or after a crash. A
former primary can also answer with stale rows. So no result leaves this module before the standby has
acknowledged a later commit on the same server. That includes a `RequestError`, which reveals what was read.
Only polls are exempt. Callers must not act on a row before its `read` or `write` block has ended.
"""

import asyncio
import time
from collections.abc import AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager, nullcontext
from copy import copy
from functools import cached_property
from math import inf
from typing import Self
from weakref import WeakValueDictionary

import asyncpg

from cuesta.storage.connection.admission import WorkClass
from cuesta.storage.connection.discovery import PrimaryFinder
from cuesta.storage.connection.preemption import (
    MARK_MAINTENANCE,
    PREEMPTIBLE_PRIORITIES,
    SESSION_LOSS_ERRORS,
    Priority,
    list_priority_settings,
    preempt_blockers,
)
from cuesta.storage.connection.primary import (
    SERVER_ERRORS,
    WRITE_WAL,
    Connection,
    Primary,
    Settings,
    describe_error,
    format_settings,
    require_replication,
)
from cuesta.storage.connection.queues import WriteQueue, compute_queue_deadline
from cuesta.storage.errors import (
    InvalidInputError,
    LockTimeoutError,
    OutcomeUnknownError,
    PreemptedError,
    RequestError,
    StoreDiskFullError,
    StoreTimeoutError,
    StoreUnavailableError,
)

__all__ = ["BULK_TIMEOUT_S", "Connection", "Database", "get_changed_ranch_ids", "set_plan_reuse"]

TIMEOUT_S = 5.0  # This applies to a whole transaction, including the wait for a connection.
BULK_TIMEOUT_S = 60.0  # This applies to transactions whose size is that of a ranch.
DISK_FULL_DURATION_S = 120.0

_TRANSACTION_TIMEOUT_MAJOR_VERSION = 17
_CANCELLATION_TIME_S = 0.5  # The server's timeout ends the session, so it expires after the client's.
# A plan outlives the growth of a table until the next ANALYZE, so it must not scan a small one.
_REUSE_PLANS = {"plan_cache_mode": "force_generic_plan", "enable_seqscan": "off"}
_DISABLE_TIMEOUTS = "SET LOCAL statement_timeout = 0; SET LOCAL idle_in_transaction_session_timeout = 0"
_TIMEOUT_ERRORS = (
    TimeoutError,
    asyncpg.QueryCanceledError,
    asyncpg.TransactionTimeoutError,
    asyncpg.IdleInTransactionSessionTimeoutError,
    asyncpg.DeadlockDetectedError,
)

_changed_ranch_ids: dict[Connection, set[str]] = {}  # This has an entry for each write in progress.


class Database:
    """Connects on first use, and again after a failure. `url` may name several hosts, separated by commas.

    Every method raises `StoreUnavailableError` when its timeout expires or the server fails. Its transactions
    queue for a connection as `WorkClass.NORMAL`, and those of a view, such as `urgent`, in the view's class.
    """

    def __init__(self, url: str, pool_size: int = 8) -> None:
        self._work_class = WorkClass.NORMAL
        # Views share the following objects, so no attribute may be reassigned.
        self._finder = PrimaryFinder(url, pool_size)
        self._write_queues: WeakValueDictionary[str, WriteQueue] = WeakValueDictionary()
        self._change_listeners: list[Callable[[str], None]] = []

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def create_view(self, work_class: WorkClass) -> Self:
        view = copy(self)
        view._work_class = work_class
        return view

    @cached_property
    def urgent(self) -> Self:
        return self.create_view(WorkClass.URGENT)

    @cached_property
    def background(self) -> Self:
        return self.create_view(WorkClass.BACKGROUND)

    @property
    def is_throttled(self) -> bool:
        """Return whether the primary is so slow that this class of work is paced, and should be deferred."""
        return (primary := self._finder.primary) is not None and primary.admission.is_throttled(
            self._work_class
        )

    @property
    def queue_delay_s(self) -> float:
        """Return how long the oldest transaction of this class has waited for a connection."""
        return (
            primary.admission.get_queue_delay_s(self._work_class)
            if (primary := self._finder.primary)
            else 0.0
        )

    @property
    def round_trip_s(self) -> float:
        """Return the network's part of the latest barrier, which a slow disk or standby does not change."""
        return primary.round_trip_s if (primary := self._finder.primary) and primary.is_open else inf

    @property
    def disk_full_at(self) -> float:
        """Return the monotonic time at which the server last reported a full disk."""
        return self._finder.disk_full_at

    @property
    def is_disk_full(self) -> bool:
        """Reads, and writes that fit in existing pages, still succeed. So no success ends this state."""
        return time.monotonic() - self.disk_full_at < DISK_FULL_DURATION_S

    def record_full_disk(self, reported_at: float) -> None:
        self._finder.disk_full_at = max(self.disk_full_at, reported_at)

    def add_change_listener(self, listener: Callable[[str], None]) -> None:
        """Call `listener(ranch_id)` after a write of this object that may have changed the ranch."""
        self._change_listeners.append(listener)

    async def close(self) -> None:
        await self._finder.close()

    async def can_commit(self) -> bool:
        """Run a barrier. It has its own connection, so a busy pool does not delay it."""
        try:
            async with self._use_primary(TIMEOUT_S) as primary:
                await primary.wait_for_replication()
        except StoreUnavailableError:
            return False
        return True

    async def fetch(self, query: str, *arguments: object, reuses_plans: bool = False) -> list[asyncpg.Record]:
        """Run one read-only statement. `reuses_plans` is as in `write`."""
        async with self._use_primary(TIMEOUT_S) as primary:
            async with self._acquire_session(primary, reuses_plans) as connection:
                rows = await connection.fetch(query, *arguments)
            await primary.wait_for_replication()
        return rows

    async def poll(self, query: str, *arguments: object, reuses_plans: bool = False) -> list[asyncpg.Record]:
        """Act like `fetch` without the barrier, which costs the three servers as much as ten statements.

        The rows can be stale or unreplicated, so they may only decide whether to start another transaction.
        """
        async with (
            self._use_primary(TIMEOUT_S) as primary,
            self._acquire_session(primary, reuses_plans) as connection,
        ):
            return await connection.fetch(query, *arguments)

    async def commit(
        self,
        statement: str,
        *arguments: object,
        reuses_plans: bool = True,
        lock_timeout_s: float | None = None,
    ) -> list[asyncpg.Record]:
        """Run one idempotent statement as a transaction, in one round trip instead of three.

        Like a `write` with `is_poll`, it waits for the standby only if it has changed or locked a row.
        """
        async with (
            self._use_primary(TIMEOUT_S) as primary,
            self._acquire_session(primary, reuses_plans, lock_timeout_s) as connection,
        ):
            with require_replication(connection):
                return await connection.fetch(statement, *arguments)

    @asynccontextmanager
    async def read(
        self, timeout_s: float | None = TIMEOUT_S, reuses_plans: bool = False
    ) -> AsyncIterator[Connection]:
        """Run read-only statements on one snapshot. `reuses_plans` is as in `write`."""
        statements = ["BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"]
        settings = _build_settings(reuses_plans)
        async with self._use_primary(timeout_s) as primary:
            async with _begin(primary, self._work_class, timeout_s, None, statements, settings) as connection:
                yield connection
                barrier = primary.schedule_barrier()  # It shares its round trip with the COMMIT.
                await connection.execute("COMMIT")
            await primary.wait_for_replication(barrier)

    @asynccontextmanager
    async def write(
        self,
        timeout_s: float | None = TIMEOUT_S,
        lock_key: str | None = None,
        reuses_plans: bool = False,
        lock_timeout_s: float | None = None,
        priority: Priority = "normal",
        is_poll: bool = False,
    ) -> AsyncIterator[Connection]:
        """Run a transaction. Raise `OutcomeUnknownError` for a failure after COMMIT was sent.

        Transactions with the same `lock_key` and `priority` wait for each other without a connection, so
        that contention for one row cannot exhaust the pool. `reuses_plans` is for frequent transactions that
        find every row by its key: planning them took three times as long as running them. A wait of
        `lock_timeout_s` for one lock raises `LockTimeoutError`. With `is_poll`, a transaction that changes
        nothing has no barrier, as in `poll`.
        """
        lock = None
        if lock_key and timeout_s:
            queue = self._write_queues.setdefault(f"{lock_key}/{priority}", WriteQueue())
            lock = queue.acquire(asyncio.get_running_loop().time(), timeout_s)
        statements = ["BEGIN ISOLATION LEVEL READ COMMITTED", *list_priority_settings(priority)]
        settings = _build_settings(reuses_plans, lock_timeout_s)
        work_class = WorkClass.URGENT if priority == "urgent" else self._work_class
        is_commit_sent = False
        changed_ranch_ids: set[str] = set()
        try:
            async with (
                self._use_primary(timeout_s) as primary,
                _begin(primary, work_class, timeout_s, lock, statements, settings) as connection,
            ):
                _changed_ranch_ids[connection] = changed_ranch_ids
                try:
                    async with preempt_blockers(primary, connection, priority):
                        yield connection
                except SESSION_LOSS_ERRORS as error:
                    if priority not in PREEMPTIBLE_PRIORITIES:
                        raise
                    # This raises an error if the whole server has failed.
                    await primary.wait_for_replication()
                    raise PreemptedError(f"the transaction was aborted: {error}") from error
                finally:
                    del _changed_ranch_ids[connection]
                is_commit_sent = True
                with require_replication(connection):
                    await connection.execute("COMMIT" if is_poll else f"{WRITE_WAL}; COMMIT")
        except StoreUnavailableError as error:
            if is_commit_sent:
                raise OutcomeUnknownError(f"the outcome of the write is unknown: {error}") from error
            raise
        finally:
            for ranch_id in sorted(changed_ranch_ids) if is_commit_sent else ():
                for listener in self._change_listeners:
                    listener(ranch_id)

    @asynccontextmanager
    async def _use_primary(self, timeout_s: float | None) -> AsyncIterator[Primary]:
        try:
            async with asyncio.timeout(timeout_s):
                primary = await self._finder.get_primary()
                # Maintenance has no timeout, and must survive a barrier that its own writes delay.
                with primary.monitor_server() if (timeout_s or 0) > TIMEOUT_S else nullcontext():
                    yield primary
        except asyncpg.DataError as error:
            raise InvalidInputError(f"the database cannot store a value: {error}") from error
        except asyncpg.LockNotAvailableError as error:
            raise LockTimeoutError(f"the database is unavailable: {describe_error(error)}") from error
        except asyncpg.DiskFullError as error:
            self.record_full_disk(time.monotonic())
            raise StoreDiskFullError(f"the database is unavailable: {describe_error(error)}") from error
        except SERVER_ERRORS as error:
            error_type = StoreTimeoutError if isinstance(error, _TIMEOUT_ERRORS) else StoreUnavailableError
            raise error_type(f"the database is unavailable: {describe_error(error)}") from error

    def _acquire_session(
        self, primary: Primary, reuses_plans: bool, lock_timeout_s: float | None = None
    ) -> AbstractAsyncContextManager[Connection]:
        settings = _build_settings(reuses_plans, lock_timeout_s)
        return primary.acquire(self._work_class, compute_queue_deadline(TIMEOUT_S), settings)


def get_changed_ranch_ids(connection: Connection) -> set[str]:
    """Return the set of ranches for which the `Database.write` of `connection` will call the listeners.

    NOTIFY would hold one lock of the whole server until the commit is replicated.
    """
    return _changed_ranch_ids[connection]


async def set_plan_reuse(connection: Connection, reuses_plans: bool) -> None:
    """Change `reuses_plans` of `Database.write` for the rest of the transaction."""
    values = [(name, value if reuses_plans else "DEFAULT") for name, value in _REUSE_PLANS.items()]
    await connection.execute("; ".join(f"SET LOCAL {name} = {value}" for name, value in values))


def _build_settings(reuses_plans: bool, lock_timeout_s: float | None = None) -> Settings:
    lock_settings = {"lock_timeout": f"'{lock_timeout_s:.3f}s'"} if lock_timeout_s else {}
    return _REUSE_PLANS | lock_settings if reuses_plans else lock_settings


@asynccontextmanager
async def _begin(
    primary: Primary,
    work_class: WorkClass,
    timeout_s: float | None,
    lock: AbstractAsyncContextManager[None] | None,
    statements: list[str],
    settings: Settings,
) -> AsyncIterator[Connection]:
    """Begin a transaction that the caller commits. A `RequestError` propagates only after a barrier.

    `statements`, the first of which is BEGIN, and `settings` take one round trip together.
    """
    deadline = compute_queue_deadline(timeout_s)
    async with lock or nullcontext(), primary.acquire(work_class, deadline) as connection:
        if settings or not primary.has_default_settings(connection):
            statements += format_settings(settings, "LOCAL")
        if not timeout_s:
            statements += _DISABLE_TIMEOUTS, MARK_MAINTENANCE
        elif connection.get_server_version().major >= _TRANSACTION_TIMEOUT_MAJOR_VERSION:
            # No other timeout ends the session of a node that is suspended between Parse and Bind.
            statements.append(f"SET LOCAL transaction_timeout = '{timeout_s + _CANCELLATION_TIME_S:.3f}s'")
        await connection.execute("; ".join(statements))
        try:
            yield connection
        except (RequestError, asyncpg.LockNotAvailableError) as error:
            refusal = error
            await connection.execute("ROLLBACK")
        else:
            return
    if isinstance(refusal, RequestError):
        await primary.wait_for_replication()
    raise refusal
