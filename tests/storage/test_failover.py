import asyncio
from urllib.parse import urlsplit

import pytest

from cuesta.cluster.tasks import wait_until
from cuesta.storage.errors import (
    OutcomeUnknownError,
    StoreTimeoutError,
    StoreUnavailableError,
)
from cuesta.storage.escapes.escapes import filter_escaped_collars
from cuesta.storage.maintenance.upgrade import migrate
from cuesta.storage.operations.submissions import Submission
from tests.support.cluster import connect_database
from tests.support.storage import (
    COW_1,
    COWS,
    FENCE_A,
    FENCE_B,
    RanchDriver,
    retry_until_available,
)

CANCEL_COMMIT = """
    SELECT bool_or(pg_cancel_backend(pid)) FROM pg_stat_activity
    WHERE wait_event = 'SyncRep' AND application_name LIKE 'cuesta%'
"""


@pytest.fixture
async def open_ranch(open_database, replicated_store):
    """Provide a function that returns a driver with its own, already established connections."""
    database = open_database(replicated_store.database.url)
    await migrate(database)
    await RanchDriver(database, "north").create(cows=COWS)

    async def open_connected_ranch():
        ranch = RanchDriver(open_database(replicated_store.database.url), "north")
        await ranch.get_collar(COW_1)
        return ranch

    return open_connected_ranch


def resume_without_patroni(node):
    for process in node.list_processes():
        if process.name() == "postgres":
            process.resume()


def build_url(store, indexes):
    hosts = urlsplit(store.database.url).netloc.rpartition("@")[2]
    return store.database.url.replace(hosts, ",".join(hosts.split(",")[index] for index in indexes))


async def test_unreplicated_commit_is_never_exposed(replicated_store, open_ranch):
    store = replicated_store
    writer, retrier, editor, reader, loader, claimant, checker = [await open_ranch() for _ in range(7)]
    submission = Submission("farmer", "key")
    primary_index = await store.database.find_primary()
    # A running Patroni would record that no standby is synchronous.
    store.database.nodes[primary_index].pause()
    resume_without_patroni(store.database.nodes[primary_index])
    faults = [
        await store.inject_fault("kill", "database_replica", index) for index in {0, 1, 2} - {primary_index}
    ]

    saving = asyncio.create_task(writer.save("cows", FENCE_A, submission=submission))
    async with connect_database(build_url(store, [primary_index])) as connection:
        await wait_until("the commit waits for a standby", lambda: connection.fetchval(CANCEL_COMMIT))
        with pytest.raises(OutcomeUnknownError, match="cancelled"):
            await saving
        assert await connection.fetchval("SELECT count(*) FROM cuesta_2.edits") == 1

    results = await asyncio.gather(
        retrier.save("cows", FENCE_A, submission=submission),
        editor.save("cows", FENCE_B, expected_version=0),
        reader.get_collar(COW_1),
        loader.load_changes(),
        claimant.record(),  # This transaction changes no row.
        filter_escaped_collars(checker.database, [COW_1]),
        return_exceptions=True,
    )
    error_types = [
        StoreUnavailableError if type(error) is StoreTimeoutError else type(error) for error in results
    ]
    assert error_types == [
        OutcomeUnknownError,
        *[StoreUnavailableError] * 3,
        OutcomeUnknownError,
        StoreUnavailableError,
    ]

    faults.append(await store.inject_fault("wipe", "database_primary", primary_index))
    await asyncio.gather(*map(store.recover_fault, faults))
    assert (
        await retry_until_available(lambda: loader.list_pending(COW_1)) == []
    )  # The failover lost the edit.
    await retry_until_available(lambda: writer.save("cows", FENCE_A, submission=submission))
    assert await retry_until_available(lambda: loader.list_pending(COW_1)) == [(1, FENCE_A)]


async def test_paused_primary_neither_blocks_connections_nor_answers_when_resumed(
    replicated_store, open_database, open_ranch
):
    store = replicated_store
    writer, stale_reader = [await open_ranch() for _ in range(2)]
    stale_reader.database._finder.primary._heartbeats.cancel()  # It keeps its former primary.
    idle_reader = await open_ranch()
    await writer.save("cows", FENCE_A)
    primary_index = await store.database.find_primary()

    async with connect_database(build_url(store, [primary_index])) as connection:
        await store.inject_fault("pause", "database_primary", primary_index)
        with pytest.raises(StoreUnavailableError) as failure:
            await writer.save("cows", FENCE_B)
        assert not isinstance(failure.value, OutcomeUnknownError)
        await retry_until_available(lambda: writer.acknowledge(COW_1))

        paused_first_url = build_url(store, [primary_index, *{0, 1, 2} - {primary_index}])
        new_reader = RanchDriver(open_database(paused_first_url), "north")
        assert (await retry_until_available(lambda: new_reader.get_collar(COW_1))).status == "synced"

        assert (await idle_reader.get_collar(COW_1)).status == "synced"

        # Patroni stays paused, which extends the 0.2 s before it would demote the server.
        resume_without_patroni(store.database.nodes[primary_index])
        assert await connection.fetchval("SELECT max(confirmed_version) FROM cuesta_2.collars") == 0

    assert (await retry_until_available(lambda: stale_reader.get_collar(COW_1))).status == "synced"


async def test_search_for_a_primary_polls_each_standby_on_one_connection(
    replicated_store, open_database, monkeypatch
):
    monkeypatch.setattr("cuesta.storage.connection.discovery.STANDBY_IDLE_TIMEOUT_S", 60)
    store = replicated_store
    index = await store.database.find_replica()
    database = open_database(build_url(store, [index]))
    session_pids = []
    async with connect_database(store.database.nodes[index].superuser_url) as connection:
        for _ in range(3):
            with pytest.raises(StoreUnavailableError, match="is a standby"):
                await database.fetch("SELECT")
            session_pids += await connection.fetch(
                "SELECT pid FROM pg_stat_activity WHERE usename = 'cuesta'"
            )
    assert session_pids == [session_pids[0]] * 3
