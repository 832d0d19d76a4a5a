"""Transactions on a PostgreSQL cluster whose primary can change.

PostgreSQL can show a commit that is not yet replicated: after its wait was cancelled, or after a crash. A
former primary can also answer with stale rows. So no result leaves this module before the standby has
acknowledged a later commit on the same server. That includes a `RequestError`, which reveals what was read.
Only polls are exempt. Callers must not act on a row before its `read` or `write` block has ended.
"""

import asyncio
import time
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import AbstractAsyncContextManager, asynccontextmanager, nullcontext
from math import inf
from typing import Self
from weakref import WeakSet, WeakValueDictionary

import asyncpg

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
    await_commit,
    describe_error,
)
from cuesta.storage.connection.queues import WriteQueue, compute_queue_deadline
from cuesta.storage.errors import (
    InvalidInputError,
    LockTimeoutError,
    OutcomeUnknownError,
    PreemptedError,
    RequestError,
    StoreUnavailableError,
)

__all__ = ["BULK_TIMEOUT_S", "Connection", "Database", "get_changed_ranch_ids", "set_plan_reuse"]

TIMEOUT_S = 5.0  # This applies to a whole transaction, including the wait for a connection.
BULK_TIMEOUT_S = 60.0  # This applies to transactions whose size is that of a ranch.
RECONNECT_INTERVAL_S = 0.25
DISK_FULL_DURATION_S = 120.0

_TRANSACTION_TIMEOUT_MAJOR_VERSION = 17
# A plan outlives the growth of a table until the next ANALYZE, so it must not scan a small one.
_REUSE_PLANS = "SET LOCAL plan_cache_mode = force_generic_plan; SET LOCAL enable_seqscan = off"
_PLAN_EACH_STATEMENT = "SET LOCAL plan_cache_mode TO DEFAULT; SET LOCAL enable_seqscan TO DEFAULT"
_DISABLE_TIMEOUTS = "SET LOCAL statement_timeout = 0; SET LOCAL idle_in_transaction_session_timeout = 0"

_changed_ranch_ids: dict[Connection, set[str]] = {}  # This has an entry for each write in progress.
# A single statement cannot choose how it is planned, so these sessions keep the settings of `_REUSE_PLANS`.
_plan_reusing_connections: WeakSet[Connection] = WeakSet()


class Database:
    """Connects on first use, and again after a failure. `url` may name several hosts, separated by commas.

    Every method raises `StoreUnavailableError` when its timeout expires or the server fails.
    """

    def __init__(self, url: str, pool_size: int = 8) -> None:
        self.disk_full_at = -inf  # This is the monotonic time at which the server last reported a full disk.
        self._finder = PrimaryFinder(url, pool_size)
        self._primary: Primary | None = None
        self._discovery: asyncio.Task[Primary] | None = None
        self._next_discovery_time = 0.0
        self._write_queues: WeakValueDictionary[str, WriteQueue] = WeakValueDictionary()
        self._change_listeners: list[Callable[[str], None]] = []

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    @property
    def is_disk_full(self) -> bool:
        """Reads, and writes that fit in existing pages, still succeed. So no success ends this state."""
        return time.monotonic() - self.disk_full_at < DISK_FULL_DURATION_S

    def add_change_listener(self, listener: Callable[[str], None]) -> None:
        """Call `listener(ranch_id)` after a write of this object that may have changed the ranch."""
        self._change_listeners.append(listener)

    async def close(self) -> None:
        if self._discovery:
            self._discovery.cancel()
            await asyncio.wait([self._discovery])
        self._finder.close()
        if self._primary:
            self._primary.close()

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
            async with _acquire_for_statement(primary, reuses_plans) as connection:
                rows = await connection.fetch(query, *arguments)
            await primary.wait_for_replication()
        return rows

    async def poll(self, query: str, *arguments: object, reuses_plans: bool = False) -> list[asyncpg.Record]:
        """Act like `fetch` without the barrier, which costs the three servers as much as ten statements.

        The rows can be stale or unreplicated, so they may only decide whether to start another transaction.
        """
        async with (
            self._use_primary(TIMEOUT_S) as primary,
            _acquire_for_statement(primary, reuses_plans) as connection,
        ):
            return await connection.fetch(query, *arguments)

    async def commit(self, query: str, *arguments: object) -> list[asyncpg.Record]:
        """Run one idempotent statement as a transaction, in one round trip and with a reused plan.

        Like a `write` with `is_poll`, it waits for the standby only if it has changed or locked a row.
        """
        async with (
            self._use_primary(TIMEOUT_S) as primary,
            _acquire_for_statement(primary, True) as connection,
        ):
            return await await_commit(connection, connection.fetch(query, *arguments))

    @asynccontextmanager
    async def read(
        self, timeout_s: float | None = TIMEOUT_S, reuses_plans: bool = False
    ) -> AsyncIterator[Connection]:
        """Run read-only statements on one snapshot. `reuses_plans` is as in `write`."""
        async with self._use_primary(timeout_s) as primary:
            async with _begin(primary, "REPEATABLE READ READ ONLY", timeout_s, reuses_plans) as connection:
                yield connection
                await connection.execute("COMMIT")
            await primary.wait_for_replication()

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
        settings = list_priority_settings(priority)
        if lock_timeout_s:
            settings.append(f"SET LOCAL lock_timeout = '{lock_timeout_s:.3f}s'")
        is_commit_sent = False
        changed_ranch_ids: set[str] = set()
        try:
            async with (
                self._use_primary(timeout_s) as primary,
                _begin(primary, "READ COMMITTED", timeout_s, reuses_plans, lock, settings) as connection,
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
                statement = "COMMIT" if is_poll else f"{WRITE_WAL}; COMMIT"
                await await_commit(connection, connection.execute(statement))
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
                primary = await self._get_primary()
                # Maintenance has no timeout, and must survive a barrier that its own writes delay.
                with primary.monitor_server() if (timeout_s or 0) > TIMEOUT_S else nullcontext():
                    yield primary
        except asyncpg.DataError as error:
            raise InvalidInputError(f"the database cannot store a value: {error}") from error
        except asyncpg.LockNotAvailableError as error:
            raise LockTimeoutError(f"the database is unavailable: {describe_error(error)}") from error
        except SERVER_ERRORS as error:
            if isinstance(error, asyncpg.DiskFullError):
                self.disk_full_at = time.monotonic()
            raise StoreUnavailableError(f"the database is unavailable: {describe_error(error)}") from error

    async def _get_primary(self) -> Primary:
        if self._primary and self._primary.is_open:
            return self._primary
        if self._discovery is None or self._discovery.done():
            self._discovery = asyncio.create_task(self._replace_primary())
            # Retrieve the exception even if every caller has timed out, so that asyncio does not log it.
            self._discovery.add_done_callback(lambda task: task.cancelled() or task.exception())
        return await asyncio.shield(self._discovery)

    async def _replace_primary(self) -> Primary:
        if self._primary:
            self._primary.close()
        await asyncio.sleep(max(0.0, self._next_discovery_time - time.monotonic()))
        self._next_discovery_time = time.monotonic() + RECONNECT_INTERVAL_S
        self._primary = await self._finder.find_primary()
        return self._primary


def get_changed_ranch_ids(connection: Connection) -> set[str]:
    """Return the set of ranches for which the `Database.write` of `connection` will call the listeners.

    NOTIFY would hold one lock of the whole server until the commit is replicated.
    """
    return _changed_ranch_ids[connection]


async def set_plan_reuse(connection: Connection, reuses_plans: bool) -> None:
    """Change `reuses_plans` of `Database.write` for the rest of the transaction."""
    await connection.execute(_REUSE_PLANS if reuses_plans else _PLAN_EACH_STATEMENT)


@asynccontextmanager
async def _acquire_for_statement(primary: Primary, reuses_plans: bool) -> AsyncIterator[Connection]:
    async with primary.acquire(compute_queue_deadline(TIMEOUT_S)) as connection:
        if reuses_plans and connection not in _plan_reusing_connections:
            await connection.execute(_REUSE_PLANS.replace(" LOCAL", ""))
            _plan_reusing_connections.add(connection)
        elif not reuses_plans and connection in _plan_reusing_connections:
            await connection.execute(_PLAN_EACH_STATEMENT.replace(" LOCAL", ""))
            _plan_reusing_connections.remove(connection)
        yield connection


@asynccontextmanager
async def _begin(
    primary: Primary,
    isolation: str,
    timeout_s: float | None,
    reuses_plans: bool,
    lock: AbstractAsyncContextManager[None] | None = None,
    settings: Sequence[str] = (),
) -> AsyncIterator[Connection]:
    """Begin a transaction that the caller commits. A `RequestError` propagates only after a barrier.

    A lock timeout keeps its connection. Such timeouts multiply under load, when a new one costs most.
    """
    deadline = compute_queue_deadline(timeout_s)
    async with lock or nullcontext(), primary.acquire(deadline) as connection:
        statements = [f"BEGIN ISOLATION LEVEL {isolation}", *settings]
        if reuses_plans != (connection in _plan_reusing_connections):
            statements.append(_REUSE_PLANS if reuses_plans else _PLAN_EACH_STATEMENT)
        if not timeout_s:
            statements += _DISABLE_TIMEOUTS, MARK_MAINTENANCE
        elif connection.get_server_version().major >= _TRANSACTION_TIMEOUT_MAJOR_VERSION:
            # No other timeout ends the session of a node that is suspended between Parse and Bind.
            statements.append(f"SET LOCAL transaction_timeout = '{timeout_s:.3f}s'")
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
