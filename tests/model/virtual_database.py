"""Makes a real PostgreSQL database follow `VirtualTime`: its clock, locks and timeouts."""

import asyncio
import re
import time
from functools import partial, partialmethod

import asyncpg

from cuesta.storage.connection.primary import TIMED_BARRIER, WRITE_WAL

# These objects precede the built-in ones in the search path.
SCHEMA_SQL = """
    CREATE SCHEMA virtual;
    CREATE UNLOGGED SEQUENCE virtual.clock;
    CREATE UNLOGGED SEQUENCE virtual.uuid_count;
    CREATE FUNCTION virtual.now() RETURNS timestamptz LANGUAGE plpgsql STABLE
        AS $$BEGIN RETURN to_timestamp(pg_sequence_last_value('virtual.clock')); END$$;
    CREATE FUNCTION virtual.clock_timestamp() RETURNS timestamptz RETURN virtual.now();
    CREATE FUNCTION virtual.gen_random_uuid() RETURNS uuid
        RETURN md5(nextval('virtual.uuid_count')::text)::uuid;
    CREATE FUNCTION virtual.pg_terminate_backend(pid integer) RETURNS boolean
        RETURN pg_terminate_backend(pid, timeout => 60000);
    CREATE VIEW virtual.pg_stat_activity AS
        SELECT pid, datname, usename, application_name, wait_event, timestamptz '-infinity' AS xact_start,
            state_change
        FROM pg_stat_activity
"""

_TIMEOUT_SETTING = re.compile(r"SET (LOCAL|SESSION) (\w+_timeout) = (?:'([\d.]+)s'|DEFAULT)")
_connect = partial(asyncpg.connect, ssl=False, max_cached_statement_lifetime=0)


class _Connection(asyncpg.Connection):
    database = None
    lock_timeout_s = session_lock_timeout_s = None
    lock_timer = None
    has_waited_for_lock = False

    async def _run_statement(self, method, *arguments, **keywords):
        if not self.database:  # The connection is still being opened.
            return await method(self, *arguments, **keywords)
        return await self.database.run_statement(self, method, *arguments, **keywords)

    execute = partialmethod(_run_statement, asyncpg.Connection.execute)
    executemany = partialmethod(_run_statement, asyncpg.Connection.executemany)
    fetch = partialmethod(_run_statement, asyncpg.Connection.fetch)
    fetchmany = partialmethod(_run_statement, asyncpg.Connection.fetchmany)
    fetchrow = partialmethod(_run_statement, asyncpg.Connection.fetchrow)
    fetchval = partialmethod(_run_statement, asyncpg.Connection.fetchval)
    copy_from_table = partialmethod(_run_statement, asyncpg.Connection.copy_from_table)
    copy_to_table = partialmethod(_run_statement, asyncpg.Connection.copy_to_table)

    def terminate(self):
        self.database.remove_connection(self)
        super().terminate()


class VirtualDatabase:
    """`connect` replaces `asyncpg.connect`. A statement that waits for a lock lets the clock advance."""

    def __init__(self, virtual_time, url):
        self._virtual_time = virtual_time
        self._url = url
        self._connections = set()
        self._blocked_connections = set()
        self._release_count = 0  # This counts the events that can have released a lock.
        self._lock_check = None
        self._clock_s = None
        self._monitor_lock = asyncio.Lock()
        virtual_time.handle_stall = self._start_lock_check

    async def __aenter__(self):
        self._monitor = await self._virtual_time.serialize_calls(_connect)(self._url)
        return self

    async def __aexit__(self, *_):
        for connection in [*self._connections, self._monitor]:
            connection.terminate()

    async def connect(self, url, server_settings, **keywords):
        """Omit the server's timeouts, because they expire in real time."""
        settings = {name: value for name, value in server_settings.items() if not name.endswith("_timeout")}
        settings["search_path"] += ", virtual, pg_catalog"
        settings["plan_cache_mode"] = "force_generic_plan"  # Planning took most of the server's time.
        # A terminated connection's process would otherwise keep its locks while it waits for another.
        settings["client_connection_check_interval"] = "50"
        connection = await self._virtual_time.serialize_calls(_connect)(
            url, connection_class=_Connection, server_settings=settings, **keywords
        )
        connection.database = self
        self._connections.add(connection)
        return connection

    def remove_connection(self, connection):
        self._connections.discard(connection)
        self._record_release(connection)

    async def run_statement(self, connection, method, query, *arguments, **keywords):
        virtual_time = self._virtual_time
        latency_s = virtual_time.draw_latency_s()
        await virtual_time.wait_latency(latency_s)
        if query in (TIMED_BARRIER, WRITE_WAL):
            return "SELECT 0"  # This server has no standby, so a replication barrier only takes time.
        if not connection.is_closed() and not connection.is_in_transaction():
            timeouts_s = {
                (scope, name): float(value or 0) for scope, name, value in _TIMEOUT_SETTING.findall(query)
            }
            session_timeout_s = timeouts_s.get(("SESSION", "lock_timeout"), connection.session_lock_timeout_s)
            connection.session_lock_timeout_s = session_timeout_s
            connection.lock_timeout_s = timeouts_s.get(("LOCAL", "lock_timeout"), session_timeout_s)
            query = _TIMEOUT_SETTING.sub("", query)
        virtual_time.pending_operations.add(connection)
        try:
            await self._set_clock()
            return await method(connection, query, *arguments, **keywords)
        except asyncio.CancelledError:
            connection.terminate()  # A cancel request would take effect in real time.
            raise
        except asyncpg.QueryCanceledError:
            raise asyncpg.LockNotAvailableError("canceling statement due to lock timeout") from None
        finally:
            self._record_release(connection)
            if connection.has_waited_for_lock:
                connection.has_waited_for_lock = False
                if connection.lock_timer:
                    connection.lock_timer.cancel()
                # This statement and the one that has released its lock end in either order.
                await asyncio.sleep(latency_s)

    async def _query_monitor(self, query, *arguments):
        async with self._monitor_lock:
            return await self._monitor.fetch(query, *arguments)

    async def _set_clock(self):
        if self._clock_s != int(time.time()):
            self._clock_s = int(time.time())
            await self._query_monitor("SELECT setval('virtual.clock', $1)", self._clock_s)

    def _record_release(self, connection):
        """Stop the clock until each blocked statement has ended or is known to be blocked again."""
        self._release_count += 1
        self._virtual_time.pending_operations |= self._blocked_connections
        self._virtual_time.pending_operations.discard(connection)
        self._blocked_connections.clear()

    def _start_operation(self, coroutine):
        self._virtual_time.pending_operations.add(task := asyncio.ensure_future(coroutine))
        task.add_done_callback(self._virtual_time.pending_operations.discard)
        return task

    def _start_lock_check(self):
        """Return whether a check was started."""
        if self._lock_check and not self._lock_check.done():
            return False
        stalled = self._connections & self._virtual_time.pending_operations
        if not stalled or len(stalled | {each for each in self._connections if each.is_in_transaction()}) < 2:
            return False
        self._lock_check = self._start_operation(self._find_blocked_connections())
        return True

    async def _find_blocked_connections(self):
        """A terminated connection blocks none, because its server process is about to end."""
        release_count = self._release_count
        stalled = {
            each.get_server_pid(): each for each in self._connections & self._virtual_time.pending_operations
        }
        rows = await self._query_monitor(
            "SELECT pid FROM unnest($1::integer[]) pid WHERE pg_blocking_pids(pid) && $2",
            list(stalled),
            [each.get_server_pid() for each in self._connections],
        )
        for (pid,) in rows if release_count == self._release_count else ():
            connection = stalled[pid]
            self._virtual_time.pending_operations.remove(connection)
            self._blocked_connections.add(connection)
            if connection.lock_timeout_s and not connection.has_waited_for_lock:
                connection.lock_timer = asyncio.get_running_loop().call_later(
                    connection.lock_timeout_s, self._cancel_statement, connection
                )
            connection.has_waited_for_lock = True

    def _cancel_statement(self, connection):
        self._blocked_connections.remove(connection)
        self._start_operation(self._wait_for_cancellation(connection))

    async def _wait_for_cancellation(self, connection):
        await self._query_monitor("SELECT pg_cancel_backend($1)", connection.get_server_pid())
        while connection.has_waited_for_lock:
            await self._query_monitor("SELECT")
