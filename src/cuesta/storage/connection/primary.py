"""Connections to one run of one primary server, and the replication barrier.

A barrier is an otherwise empty commit that writes WAL. Its acknowledgement by the synchronous standby proves
that the standby has every commit that was visible before the barrier started, and has not been promoted.

All barriers use the control connection, which is opened before the others and is never replaced. A barrier
therefore cannot vouch for a read from before a restart of the server.
"""

import asyncio
import time
from collections.abc import AsyncIterator, Iterator, Mapping
from contextlib import asynccontextmanager, contextmanager, suppress
from math import inf
from typing import TYPE_CHECKING, Any, TypeAlias

import asyncpg
import msgspec

from cuesta.storage.connection.admission import AdmissionQueue, Slot, WorkClass

if TYPE_CHECKING:
    Connection: TypeAlias = asyncpg.Connection[asyncpg.Record]
else:
    Connection = asyncpg.Connection

CONNECT_TIMEOUT_S = 3.0
BARRIER_TIMEOUT_S = 3.0
CLOSE_TIMEOUT_S = 0.5
ROLLBACK_TIMEOUT_S = 2.0
HEARTBEAT_INTERVAL_S = 5.0
IDLE_TIMEOUT_S = 60.0  # A connection that only a burst has needed is then closed.
FULL_SERVER_RETRY_INTERVAL_S = 1.0
_TIMING_INTERVAL_S = 0.1  # Timing a barrier takes three more statements, so a busy process times only some.
# A transaction that writes no WAL commits without waiting for the standby.
WRITE_WAL = "SELECT pg_logical_emit_message(true, 'cuesta', '')"
# The row count is the commit's duration in ms, because asyncpg returns only the tag of a compound statement.
TIMED_BARRIER = f"""
    BEGIN; {WRITE_WAL}; COMMIT;
    SELECT FROM generate_series(
        1, least(1e3 * date_part('epoch', clock_timestamp() - statement_timestamp()), 3e3)::integer
    )
"""
# asyncpg looks up the unknown types of a statement in one query of 10 ms, however many they are.
_ARRAY_ELEMENT_TYPES = "int4", "int8", "float8", "bytea", "jsonb", "record"
_SELECT_ARRAY_TYPES = "SELECT " + ", ".join(f"NULL::{name}[]" for name in _ARRAY_ELEMENT_TYPES)

_CHANGED_SETTINGS = "plan_cache_mode", "enable_seqscan", "lock_timeout"
Settings = Mapping[str, str]  # The keys are among `_CHANGED_SETTINGS`, and the values are SQL literals.

# These errors describe the server or the network, and not the statement. TimeoutError is an OSError.
SERVER_ERRORS = (
    OSError,
    asyncpg.InterfaceError,
    asyncpg.InternalClientError,
    asyncpg.PostgresConnectionError,
    asyncpg.OperatorInterventionError,
    asyncpg.InsufficientResourcesError,
    asyncpg.PostgresSystemError,
    asyncpg.ReadOnlySQLTransactionError,
    asyncpg.IdleInTransactionSessionTimeoutError,
    asyncpg.TransactionTimeoutError,
    asyncpg.LockNotAvailableError,
    asyncpg.TransactionRollbackError,
    asyncpg.InvalidCachedStatementError,  # A migration has changed a table. The cache is now empty.
)

_SERVER_SETTINGS = {
    "application_name": "cuesta",
    # Backup and restore must not touch the tables of another application. The tables move to the first schema
    # with migration 0002_plan_model, where no node of release 0.1.0 finds them.
    "search_path": "cuesta_2, cuesta",
    "synchronous_commit": "on",
    "client_min_messages": "warning",  # `require_replication` depends on a warning.
    # These four release the locks of a paused or partitioned node, and the backends that wait for them.
    "idle_in_transaction_session_timeout": "4s",
    "tcp_user_timeout": "10s",
    "statement_timeout": "60s",
    "lock_timeout": "5s",
    "jit": "off",  # Compilation takes longer than any of these queries.
    "max_parallel_workers_per_gather": "0",  # A reused plan overestimates a log, and forks for each call.
    "plan_cache_mode": "force_custom_plan",  # A plan cached while a table was empty would scan all of it.
    "random_page_cost": "1.1",  # The working set is cached. The default favours scans of whole tables.
}


@contextmanager
def require_replication(connection: Connection) -> Iterator[None]:
    """Enclose a statement that commits. Raise ConnectionError if the commit may be unreplicated.

    PostgreSQL reports success, with only a warning, if the wait for the standby is cancelled.
    """
    messages: list[Any] = []

    def record_message(_connection: object, message: object) -> None:
        messages.append(message)

    connection.add_log_listener(record_message)
    try:
        yield
    finally:
        connection.remove_log_listener(record_message)
    if any(message.server_source_function == "SyncRepWaitForLSN" for message in messages):
        raise ConnectionError("the wait for synchronous replication was cancelled")


def format_settings(settings: Settings, scope: str) -> list[str]:
    """Return the statements that change `_CHANGED_SETTINGS` to `settings`, or else to their defaults."""
    return [f"SET {scope} {name} = {settings.get(name, 'DEFAULT')}" for name in _CHANGED_SETTINGS]


def describe_error(error: BaseException) -> str:
    return "timed out" if isinstance(error, TimeoutError) else str(error)


class Primary:
    """A connection pool that is closed, as a whole, by the first failed barrier."""

    def __init__(self, url: str, control: Connection, pool_size: int) -> None:
        self.url = url
        self._control = control
        # The time of the latest barrier, less the part that the server spent on it.
        self.round_trip_s = inf
        self.admission = AdmissionQueue(pool_size)
        self._connections: dict[Connection, Settings | None] = {}  # None stands for unknown settings.
        self._rollbacks: set[asyncio.Task[None]] = set()
        self._idle: list[tuple[Connection, float]] = []  # Each has the time of its latest use.
        self._connection_released = asyncio.Event()
        self._spare: Connection | None = None
        self._spare_lock = asyncio.Lock()
        self._server_full_until = 0.0
        self._barrier_lock = asyncio.Lock()
        self._timed_at = -inf
        self._next_barrier: asyncio.Task[bool] | None = None
        self._failure = "the connection was closed"
        self._heartbeats = asyncio.create_task(self._send_heartbeats())

    @property
    def is_open(self) -> bool:
        return not self._control.is_closed()

    def close(self) -> None:
        self._heartbeats.cancel()
        for connection in filter(None, (self._control, self._spare, *self._connections)):
            connection.terminate()

    @asynccontextmanager
    async def acquire(
        self, work_class: WorkClass, queue_deadline: float | None, settings: Settings | None = None
    ) -> AsyncIterator[Connection]:
        """Lend a connection. After an exception it is rolled back, and a barrier tests the server.

        The session then has `settings`. Without them, it keeps those of its previous use.
        """
        slot = await self.admission.acquire(work_class, queue_deadline)
        connection = None
        try:
            connection = await self._obtain_connection(settings or {})
            await self._configure_session(connection, settings)
            yield connection
        except BaseException as error:
            self.schedule_barrier()
            rollback = asyncio.create_task(self._roll_back(slot, connection))
            self._rollbacks.add(rollback)
            rollback.add_done_callback(self._rollbacks.discard)
            # asyncpg raises AttributeError if `close` terminates a connection between Parse and Bind.
            if isinstance(error, AttributeError) and not self.is_open:
                raise ConnectionError(self._failure) from error
            raise
        self._release(slot, connection, is_reusable=True)
        if self.admission.needs_sample(work_class) and not self._barrier_lock.locked():
            self.schedule_barrier()

    async def _configure_session(self, connection: Connection, settings: Settings | None) -> None:
        if connection not in self._connections:
            self._connections[connection] = {}
            await connection.fetch(_SELECT_ARRAY_TYPES)
        if settings is not None and settings != self._connections[connection]:
            self._connections[connection] = None
            await connection.execute("; ".join(format_settings(settings, "SESSION")))
            self._connections[connection] = settings

    def has_default_settings(self, connection: Connection) -> bool:
        return self._connections[connection] == {}

    async def _roll_back(self, slot: Slot, connection: Connection | None) -> None:
        """A new connection costs the server a process, a handshake and every plan, just when it is slow.

        asyncpg has cancelled a statement that was interrupted, and runs the next one only after its end.
        """
        is_reusable = False
        try:
            with suppress(*SERVER_ERRORS, asyncpg.PostgresError):
                if connection:
                    async with asyncio.timeout(ROLLBACK_TIMEOUT_S):
                        await connection.execute("ROLLBACK")
                    is_reusable = True
        finally:
            self._release(slot, connection, is_reusable)

    def _release(self, slot: Slot, connection: Connection | None, is_reusable: bool) -> None:
        if connection and is_reusable and self.is_open:
            self._idle.append((connection, time.monotonic()))
        elif connection:
            self._connections.pop(connection, None)
            connection.terminate()
        self._connection_released.set()
        self.admission.release(slot)

    async def execute_unqueued(self, statement: str, *arguments: object) -> None:
        """Bypass the pool, which blocked transactions can occupy. A heartbeat closes the connection."""
        async with self._spare_lock:
            if self._spare is None or self._spare.is_closed():
                self._spare = await open_connection(self.url)
            if not self.is_open:
                self._spare.terminate()
            await self._spare.execute(statement, *arguments)

    async def wait_for_replication(self, barrier: asyncio.Task[bool] | None = None) -> None:
        """Wait for `barrier`, or else for one that starts after this call. Concurrent callers share one."""
        if not await asyncio.shield(barrier or self.schedule_barrier()):
            raise ConnectionError(self._failure)

    @contextmanager
    def monitor_server(self) -> Iterator[None]:
        """Run barriers during a long operation. A session on a hung disk never fails by itself."""
        timer: asyncio.TimerHandle

        def run_barrier() -> None:
            nonlocal timer
            self.schedule_barrier()
            timer = loop.call_later(HEARTBEAT_INTERVAL_S, run_barrier)

        loop = asyncio.get_running_loop()
        timer = loop.call_later(HEARTBEAT_INTERVAL_S, run_barrier)
        try:
            yield
        finally:
            timer.cancel()

    async def _send_heartbeats(self) -> None:
        """Otherwise an idle pool fails its first request after a failover, however much later that is."""
        while self.is_open:
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            self._close_unused_connections()
            with suppress(*SERVER_ERRORS, asyncpg.PostgresError):  # `acquire` then runs a barrier.
                async with (
                    asyncio.timeout(BARRIER_TIMEOUT_S),
                    self.acquire(WorkClass.URGENT, None) as connection,
                ):
                    await connection.execute("SELECT")

    def _close_unused_connections(self) -> None:
        if self._spare and not self._spare_lock.locked():
            self._spare.terminate()
            self._spare = None
        while len(self._idle) > 1 and time.monotonic() - self._idle[0][1] > IDLE_TIMEOUT_S:
            connection, _ = self._idle.pop(0)
            del self._connections[connection]
            connection.terminate()

    async def _obtain_connection(self, settings: Settings) -> Connection:
        """While the server refuses further connections, the pool shares those that it has."""
        while (connection := self._take_idle_connection(settings)) is None:
            if not self.is_open:
                raise ConnectionError(self._failure)
            if self._connections and time.monotonic() < self._server_full_until:
                self._connection_released.clear()
                with suppress(TimeoutError):
                    async with asyncio.timeout(FULL_SERVER_RETRY_INTERVAL_S):
                        await self._connection_released.wait()
                continue
            try:
                return await open_connection(self.url)
            except asyncpg.TooManyConnectionsError:
                if not self._connections:
                    raise
                self._server_full_until = time.monotonic() + FULL_SERVER_RETRY_INTERVAL_S
        return connection

    def _take_idle_connection(self, settings: Settings) -> Connection | None:
        """Prefer one that has `settings`, and then the latest, so that the others can be closed."""
        while idle := self._idle:
            indexes = [index for index, entry in enumerate(idle) if self._connections[entry[0]] == settings]
            if not (connection := idle.pop(max(indexes, default=-1))[0]).is_closed():
                return connection
            del self._connections[connection]
        return None

    def schedule_barrier(self) -> asyncio.Task[bool]:
        if self._next_barrier is None:
            self._next_barrier = asyncio.create_task(self._run_barrier())
        return self._next_barrier

    async def _run_barrier(self) -> bool:
        async with self._barrier_lock:
            self._next_barrier = None
            started_at = time.monotonic()
            is_timed = started_at - self._timed_at >= _TIMING_INTERVAL_S
            try:
                async with asyncio.timeout(BARRIER_TIMEOUT_S):
                    with require_replication(self._control):
                        tag = await self._control.execute(TIMED_BARRIER if is_timed else WRITE_WAL)
            except SERVER_ERRORS as error:
                self._failure = f"replication barrier failed: {describe_error(error)}"
                # A graceful close cancels the wait. Otherwise each attempt would occupy one of the
                # server's connection slots until a standby returns.
                with suppress(*SERVER_ERRORS):
                    await asyncio.wait_for(self._control.close(), CLOSE_TIMEOUT_S)
                self.close()
                return False
            if is_timed:
                self._timed_at = started_at
                commit_time_s = int(tag.removeprefix("SELECT ")) / 1000
                self.admission.record_commit_time(commit_time_s)
                self.round_trip_s = max(time.monotonic() - started_at - commit_time_s, 0.0)
            return True


async def open_connection(url: str) -> Connection:
    connection: Connection = await asyncpg.connect(
        url, timeout=CONNECT_TIMEOUT_S, server_settings=_SERVER_SETTINGS
    )
    for type_name in ("json", "jsonb"):  # Built-in types: setting their codec needs no round trip.
        await connection.set_type_codec(
            type_name, schema="pg_catalog", encoder=_encode_json, decoder=msgspec.json.decode
        )
    return connection


def _encode_json(value: object) -> str:
    return msgspec.json.encode(value).decode()
