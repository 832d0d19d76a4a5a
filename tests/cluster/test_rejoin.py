"""A database node that restarts with an old or empty disk is not promoted, whichever nodes are down."""

import asyncio
import contextlib
import os
import signal

import pytest

from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.cluster.tasks import run_concurrently, wait_until
from cuesta.deploy.probes import query_condition, query_value
from cuesta.deploy.programs import find_program
from cuesta.deploy.recovery.leader_state import fetch_leader_state
from cuesta.deploy.recovery.standby_repair import CHECK_INTERVAL_S, FAILED_START_CHECK_COUNT
from cuesta.deploy.recovery.wal_position import read_last_record_position
from tests.support.cluster import RowWriter, connect_database, find_roles, restore_disk_image, take_disk_image
from tests.support.database_faults import kill_after_unreplicated_commit

pytestmark = pytest.mark.asyncio(loop_scope="module")

OBSERVATION_TIME_S = 8  # Long enough for Patroni to promote a restarted leader.
CATCH_UP_TIMEOUT_S = 40


async def test_primary_with_an_old_disk_waits_for_its_synchronous_standby(store, tmp_path):
    primary_index, synchronous_index, lagging_index = await find_roles(store.database)
    async with RowWriter(store.database) as writer:
        lagging_fault = await store.inject_fault("kill", "database_replica", lagging_index)
        await take_disk_image(store.database.nodes[primary_index], tmp_path / "image")
        await writer.wait_for_commits()
        await store.inject_fault("pause", "database_primary", primary_index)
        synchronous_fault = await store.inject_fault("kill", "database_replica", synchronous_index)
        await restore_disk_image(store.database.nodes[primary_index], tmp_path / "image")
        row_count = len(writer.acknowledged_at)

        async with asyncio.TaskGroup() as group:
            group.create_task(store.database.nodes[primary_index].start())
            await store.recover_fault(lagging_fault)
            await asyncio.sleep(OBSERVATION_TIME_S)
            acknowledged_count = len(writer.acknowledged_at) - row_count
            await store.recover_fault(synchronous_fault)
        await writer.wait_for_commits()
        assert not await writer.find_lost_rows()
        assert acknowledged_count == 0


async def test_synchronous_standby_with_an_old_disk_waits_for_the_primary(store, tmp_path):
    primary_index, synchronous_index, lagging_index = await find_roles(store.database)
    primary, standby = store.database.nodes[primary_index], store.database.nodes[synchronous_index]
    async with RowWriter(store.database) as writer:
        lagging_fault = await store.inject_fault("kill", "database_replica", lagging_index)
        await take_disk_image(standby, tmp_path / "image")
        await writer.wait_for_commits()
        assert await store.database.find_replica() == synchronous_index
        await primary.kill()
        await restore_disk_image(standby, tmp_path / "image")
        await run_concurrently([standby.start(), asyncio.sleep(25)])  # The leader lease expires after 20 s.

        await primary.start()
        await writer.wait_for_commits()  # These two nodes suffice.
        await store.recover_fault(lagging_fault)
        assert not await writer.find_lost_rows()


async def test_former_primary_catches_up_from_a_disk_that_lacks_whole_wal_segments(store, tmp_path):
    node = store.database.nodes[await store.database.find_primary()]
    await take_disk_image(node, tmp_path / "image")
    async with connect_database(node.superuser_url) as connection:
        for index in range(3):
            await connection.execute("SELECT pg_switch_wal()")
            await connection.execute(f"CREATE VIEW segment_{index} AS SELECT true")
    await restore_disk_image(node, tmp_path / "image")
    await node.start()
    async with asyncio.timeout(CATCH_UP_TIMEOUT_S):
        await wait_until(
            "the last commit is replayed", lambda: query_condition(node.superuser_url, "TABLE segment_2")
        )
    await store.database.wait_until_healthy()


async def test_last_wal_record_is_found_although_it_spans_segments(store):
    node = store.database.nodes[await store.database.find_primary()]
    async with connect_database(node.superuser_url) as connection:
        start_lsn = await connection.fetchval("SELECT pg_current_wal_insert_lsn()")
        await connection.execute("SELECT pg_logical_emit_message(false, 'test', repeat('x', 17 << 20), true)")
        fault = await store.inject_fault("kill", "database_primary", store.database.nodes.index(node))
    position = read_last_record_position(await find_program("pg_waldump"), node.directory / "data")
    await store.recover_fault(fault)
    assert start_lsn <= position.lsn < start_lsn + (18 << 20)


async def test_crashed_primary_with_an_unreplicated_commit_is_rewound(store):
    await store.database.wait_until_healthy()
    node = store.database.nodes[await store.database.find_primary()]
    async with connect_database(node.superuser_url) as connection:
        for wal_sender in await connection.fetch("SELECT pid FROM pg_stat_replication"):
            os.kill(wal_sender["pid"], signal.SIGSTOP)
        await connection.execute("SET synchronous_commit = local; CREATE TABLE unreplicated ()")
        await node.kill()
    log_offset = node.log_path.stat().st_size
    await node.start()
    await store.database.wait_until_healthy()
    assert await query_condition(node.superuser_url, "SELECT to_regclass('unreplicated') IS NULL")
    assert b"pg_rewind exit code=0" in node.log_path.read_bytes()[log_offset:]


async def test_former_primary_waits_for_a_slow_checkpoint_instead_of_being_copied(store):
    await store.database.wait_until_healthy()
    primary, *standbys = (store.database.nodes[index] for index in await find_roles(store.database))
    query = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"
    checkpointer_pids = [await query_value(standby.superuser_url, query) for standby in standbys]
    log_offset = primary.log_path.stat().st_size

    async def is_waiting():
        return b"Waiting for checkpoint" in primary.log_path.read_bytes()[log_offset:]

    async with asyncio.TaskGroup() as group:
        try:
            for pid in checkpointer_pids:
                os.kill(pid, signal.SIGSTOP)
            await kill_after_unreplicated_commit(primary, "CREATE TABLE before_slow_checkpoint ()")
            group.create_task(primary.start())
            await wait_until("the former primary waits for a checkpoint", is_waiting)
            await asyncio.sleep((FAILED_START_CHECK_COUNT + 2) * CHECK_INTERVAL_S)
        finally:
            for pid in checkpointer_pids:
                os.kill(pid, signal.SIGCONT)
    await store.database.wait_until_healthy()
    assert b"pg_rewind exit code=0" in primary.log_path.read_bytes()[log_offset:]


async def test_standby_that_needs_removed_wal_is_copied_again(store):
    primary_index, standby_index, _ = await find_roles(store.database)
    fault = await store.inject_fault("kill", "database_replica", standby_index)
    async with connect_database(store.database.nodes[primary_index].superuser_url) as connection:
        for parameter in ("wal_keep_size", "max_slot_wal_keep_size"):
            await connection.execute(f"ALTER SYSTEM SET {parameter} = '32MB'")
        await connection.execute("SELECT pg_reload_conf()")
        for _ in range(6):
            await connection.execute("SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal()")
        for statement in ("CHECKPOINT", "ALTER SYSTEM RESET ALL", "SELECT pg_reload_conf()"):
            await connection.execute(statement)
        await connection.execute("CREATE VIEW after_removal AS SELECT true")
    async with asyncio.timeout(CATCH_UP_TIMEOUT_S):
        await store.recover_fault(fault)
        url = store.database.nodes[standby_index].superuser_url
        await wait_until("the last commit is replayed", lambda: query_condition(url, "TABLE after_removal"))


async def test_standby_with_more_wal_is_promoted_so_that_no_commit_waits_for_a_rewind(store):
    primary, lagging, advanced = (store.database.nodes[index] for index in await find_roles(store.database))
    log_offset = advanced.log_path.stat().st_size
    async with connect_database(primary.superuser_url) as connection:
        query = "SELECT pid FROM pg_stat_replication WHERE application_name = $1"
        os.kill(await connection.fetchval(query, lagging.name), signal.SIGSTOP)
        await connection.execute("SET synchronous_commit = local; CREATE VIEW half_replicated AS SELECT true")
        await wait_until(
            "one standby has the commit",
            lambda: query_condition(advanced.superuser_url, "TABLE half_replicated"),
        )
        await primary.kill()
    await primary.start()
    await store.database.wait_until_healthy()
    assert b"pg_rewind" not in advanced.log_path.read_bytes()[log_offset:]
    assert await query_condition(lagging.superuser_url, "TABLE half_replicated")


async def test_elected_standby_first_receives_the_wal_that_the_other_got_during_the_election(store):
    primary, elected, advanced = (store.database.nodes[index] for index in await find_roles(store.database))
    log_offset = advanced.log_path.stat().st_size
    client = store.context.http_client
    etcd_addresses = [store.database.etcd_members[0].endpoint.address]

    async def has_won_election():
        state = await fetch_leader_state(client, etcd_addresses)
        if state and state.values["leader"] == primary.name:
            await state.compare_and_set(client, {"leader": None, "failover": {"member": elected.name}})
        return state and state.values["leader"] == elected.name

    async with connect_database(primary.superuser_url) as connection:
        query = "SELECT pid FROM pg_stat_replication WHERE application_name = $1"
        wal_sender_pid = await connection.fetchval(query, elected.name)
        for pid in (primary.pid, wal_sender_pid):
            os.kill(pid, signal.SIGSTOP)
        await connection.execute("SET synchronous_commit = local; CREATE VIEW sent_late AS SELECT true")
    await wait_until("the lagging standby has the lease", has_won_election)
    await asyncio.sleep(1.5)  # A promotion without the wait would end within this time.
    with contextlib.suppress(ProcessLookupError):
        os.kill(wal_sender_pid, signal.SIGCONT)
    await wait_until(
        "it is promoted", lambda: query_condition(elected.superuser_url, "SELECT NOT pg_is_in_recovery()")
    )
    await primary.kill()
    await primary.start()
    await store.database.wait_until_healthy()
    assert b"pg_rewind" not in advanced.log_path.read_bytes()[log_offset:]


async def test_first_start_that_was_killed_during_initdb_can_be_repeated(tmp_path):
    config = ClusterConfig(tmp_path, node_count=0)
    interrupted = LocalCluster(config)
    start = asyncio.create_task(interrupted.start())

    async def has_partial_data():
        return any(tmp_path.glob("database-*/data/global/pg_control"))

    await wait_until("initdb runs", has_partial_data)
    for node in interrupted.database.nodes:
        node.send_signal(signal.SIGKILL)
    await asyncio.gather(start, return_exceptions=True)
    await interrupted.stop()
    async with LocalCluster(config) as cluster:
        assert await query_condition(cluster.database.url, "SELECT true")
