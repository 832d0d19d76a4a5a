import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack
from urllib.parse import urlsplit

import pytest

from cuesta.cluster.tasks import wait_until
from cuesta.storage.connection.database import Database
from cuesta.storage.connection.nodes import list_nodes
from cuesta.storage.errors import (
    InvalidInputError,
    LockTimeoutError,
    SchemaError,
    StoreTimeoutError,
    StoreUnavailableError,
)
from cuesta.storage.maintenance.upgrade import migrate
from cuesta.storage.ranches.ranch_records import put_ranch
from cuesta.storage.ranches.transactions import write_ranch
from tests.support.cluster import connect_database, execute_statement
from tests.support.storage import FENCE_A, SPARE, RanchDriver


async def test_nodes_migrate_concurrently(open_database, database_url):
    databases = [open_database(database_url) for _ in range(4)]
    await asyncio.gather(*map(migrate, databases))
    assert len(await databases[0].fetch("TABLE installation")) == 1


async def test_newer_schema_is_refused(database):
    async with database.write() as connection:
        await connection.execute("INSERT INTO schema_migrations VALUES (999, '0999_later')")
    with pytest.raises(SchemaError, match="0999_later"):
        await migrate(database)


async def test_missing_privilege_is_a_schema_error(open_database, create_database):
    database_url = create_database()
    async with connect_database(database_url) as connection:
        await connection.execute(f"REVOKE CREATE ON DATABASE {database_url.rpartition('/')[2]} FROM cuesta")
    with pytest.raises(SchemaError, match="needs the CREATE privilege"):
        await migrate(open_database(database_url))


async def test_error_names_the_host_and_cause_but_not_the_password(open_database, database_url):
    url = database_url.replace(urlsplit(database_url).password, "wrong-secret")
    with pytest.raises(
        StoreUnavailableError, match=r"127\.0\.0\.1:\d+: password authentication failed"
    ) as failure:
        await open_database(url).fetch("SELECT 1")
    assert "wrong-secret" not in str(failure.value)


@pytest.mark.parametrize("name", ["a\0b", "a\ud800b"], ids=["null", "surrogate"])
async def test_text_that_postgresql_cannot_store_is_invalid_input(database, name):
    with pytest.raises(InvalidInputError):
        await put_ranch(database, "north", name)
    assert await put_ranch(database, "north", "North")


async def test_timeout_rolls_back_and_spares_other_transactions(database):
    async def write_slowly():
        async with database.write(timeout_s=0.2) as connection:
            await connection.execute("INSERT INTO nodes VALUES ('a:1', now()); SELECT pg_sleep(2)")

    error, rows = await asyncio.gather(
        write_slowly(), database.fetch("SELECT pg_sleep(0.5)"), return_exceptions=True
    )
    assert (type(error), len(rows)) == (StoreTimeoutError, 1)
    assert await list_nodes(database) == {}


async def test_node_that_is_paused_between_parse_and_bind_loses_its_locks(database, database_url):
    lock_statement = "SET lock_timeout = '10s'; SELECT pg_advisory_xact_lock(7)"

    async def pause_in_transaction():
        async with database.write(timeout_s=2) as connection:
            await connection.execute(lock_statement)
            await connection.prepare("SELECT 1")
            with ThreadPoolExecutor() as executor:  # This blocks the event loop until the lock is released.
                executor.submit(execute_statement, database_url, lock_statement).result()
            released_locks.append(7)
            await asyncio.sleep(1)

    released_locks = []
    with pytest.raises(StoreUnavailableError):
        await pause_in_transaction()
    assert released_locks == [7]


@pytest.mark.parametrize("iteration_count", range(1, 6))
async def test_pool_that_closes_during_a_statement_reports_an_unavailable_store(database, iteration_count):
    async def close_during_statement():
        async with database.write() as connection:
            statement = asyncio.create_task(connection.fetch("SELECT pg_sleep(1)"))
            for _ in range(iteration_count):
                await asyncio.sleep(0)
                time.sleep(0.05)  # noqa: ASYNC251 - The server's answer must arrive before the next iteration.
            database._finder.primary.close()
            await statement

    with pytest.raises(StoreUnavailableError):
        await close_during_statement()


async def test_idle_connections_that_the_server_closed_are_replaced(database, database_url):
    await asyncio.gather(*(database.fetch("SELECT pg_sleep(0.01)") for _ in range(4)))
    async with connect_database(database_url) as connection:
        await connection.execute(
            "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE query = $1",
            "SELECT pg_sleep(0.01)",
        )
    assert await list_nodes(database) == {}


async def test_edits_that_wait_for_one_ranch_leave_connections_for_others(
    open_database, database_url, database, ranch
):
    south = await RanchDriver(database, "south").create(cows=[SPARE])
    async with write_ranch(open_database(database_url), ranch.id, ranch.now):
        waiting = asyncio.gather(*(ranch.save("cows", FENCE_A) for _ in range(12)))
        await asyncio.create_task(south.save("cows", FENCE_A))
    assert len(await waiting) == 12


async def count_sessions(connection):
    query = """SELECT count(*) FROM pg_stat_activity
        WHERE datname = current_database() AND application_name = 'cuesta' AND pid <> pg_backend_pid()"""
    return await connection.fetchval(query)


async def test_a_pool_shares_its_connections_while_the_server_refuses_more(open_database, create_database):
    database_url = create_database()
    database = open_database(database_url)
    await database.fetch("SELECT")
    async with connect_database(database_url) as connection:
        await connection.execute(f"ALTER DATABASE {database_url.rpartition('/')[2]} CONNECTION LIMIT 2")
    results = await asyncio.gather(
        *(database.fetch("SELECT $1::int, pg_sleep(0.01)", index) for index in range(8))
    )
    assert [rows[0][0] for rows in results] == list(range(8))


async def test_a_pool_closes_the_connections_that_only_a_burst_needed(
    open_database, create_database, monkeypatch
):
    monkeypatch.setattr("cuesta.storage.connection.primary.HEARTBEAT_INTERVAL_S", 0.05)
    database_url = create_database()
    database = open_database(database_url)
    async with AsyncExitStack() as stack:
        for _ in range(4):
            await stack.enter_async_context(database.read(timeout_s=None))
    async with connect_database(database_url) as connection:
        assert await count_sessions(connection) >= 5
        monkeypatch.setattr("cuesta.storage.connection.primary.IDLE_TIMEOUT_S", 0)

        async def has_two_sessions():
            return await count_sessions(connection) == 2

        await wait_until("only the control connection and one other remain", has_two_sessions)


async def get_backend_pid(database):
    [(pid,)] = await database.poll("SELECT pg_backend_pid()")
    return pid


async def test_a_timeout_cancels_its_statement_and_keeps_its_connection(database, database_url):
    async with Database(database_url, pool_size=1) as single:
        pid = await get_backend_pid(single)
        with pytest.raises(StoreUnavailableError):
            async with single.write(timeout_s=1) as connection:
                await connection.execute("INSERT INTO nodes VALUES ('a:1', now()); SELECT pg_sleep(60)")
        assert await get_backend_pid(single) == pid
        assert await list_nodes(single) == {}


async def test_the_settings_of_one_statement_do_not_reach_the_next_user(database_url):
    query = "SELECT current_setting('plan_cache_mode'), current_setting('lock_timeout')"
    defaults = "force_custom_plan", "5s"
    async with Database(database_url, pool_size=1) as single:
        for _ in range(2):
            [row] = await single.commit(query, reuses_plans=True, lock_timeout_s=0.05)
            assert tuple(row) == ("force_generic_plan", "50ms")
            async with single.write() as connection:
                assert tuple(await connection.fetchrow(query)) == defaults
        assert tuple((await single.fetch(query))[0]) == defaults


async def test_one_statement_commits_or_reports_its_lock_timeout(database):
    statement = "INSERT INTO nodes VALUES ($1, now()) RETURNING address"
    async with database.write() as connection:
        await connection.execute("LOCK nodes")
        with pytest.raises(LockTimeoutError):
            await database.commit(statement, "a:1", lock_timeout_s=0.05)
    assert (await database.commit(statement, "b:1"))[0]["address"] == "b:1"
    assert list(await list_nodes(database)) == ["b:1"]


async def test_slow_urgent_transactions_share_one_connection_for_preemption(database, database_url):
    async def run_slowly():
        async with database.write(priority="urgent") as connection:
            await connection.execute("SELECT pg_advisory_xact_lock_shared(7)")

    query = """SELECT count(*) FROM pg_stat_activity
        WHERE datname = current_database() AND query LIKE '%pg_blocking_pids%' AND pid <> pg_backend_pid()"""
    async with connect_database(database_url) as connection:
        await connection.execute("SELECT pg_advisory_lock(7)")
        transactions = asyncio.gather(*(run_slowly() for _ in range(4)))
        await wait_until("a transaction looks for its blockers", lambda: connection.fetchval(query))
        await asyncio.sleep(0.3)
        assert await connection.fetchval(query) <= 1
        await connection.execute("SELECT pg_advisory_unlock(7)")
        await transactions
