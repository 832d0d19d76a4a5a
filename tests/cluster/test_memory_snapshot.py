"""A primary that is rolled back together with its memory, as by a snapshot of its virtual machine."""

import asyncio
import signal
from unittest.mock import AsyncMock

import pytest

from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.cluster.services import patroni
from cuesta.cluster.tasks import wait_until
from cuesta.deploy.probes import query_condition, query_value
from cuesta.deploy.programs import find_program
from cuesta.deploy.recovery import replication_guard
from tests.reproductions.support.violations import assert_no_violations, mark_open_bug
from tests.support.cluster import RowWriter, connect_database, find_roles, restore_disk_image, take_disk_image

pytestmark = pytest.mark.asyncio(loop_scope="module")

OBSERVATION_TIME_S = 20  # A failover would end within this time.


async def wait_until_guarded(primary):
    await wait_until(
        "replication is guarded",
        lambda: query_condition(primary.superuser_url, replication_guard.IS_REFUSING),
    )


async def wait_for_rows(node, writer):
    query = f"SELECT array_agg(id) @> '{set(writer.acknowledged_at)}' FROM rows"
    await wait_until("the former primary has every row", lambda: query_condition(node.superuser_url, query))


async def stop_standby(primary, standby):
    await standby.kill()
    query = f"SELECT strpos(current_setting('synchronous_standby_names'), '{standby.name}') = 0"
    await wait_until("the standby is not synchronous", lambda: query_condition(primary.superuser_url, query))


@pytest.mark.parametrize("has_maintenance", [True, False])
async def test_standbys_reconnect_to_a_primary_that_was_not_rolled_back(store, monkeypatch, has_maintenance):
    if not has_maintenance:
        monkeypatch.setattr(replication_guard, "_verify_standbys", AsyncMock(return_value=False))
    index = await store.database.find_primary()
    primary = store.database.nodes[index]
    async with RowWriter(store.database) as writer:
        for statement in ("SELECT", "SELECT pg_switch_wal()"):
            await wait_until_guarded(primary)
            async with connect_database(primary.superuser_url) as connection:
                await connection.execute(
                    f"{statement}; SELECT pg_terminate_backend(pid) FROM pg_stat_replication"
                )
            await writer.wait_for_commits()
        await store.database.wait_until_healthy()
        assert await store.database.find_primary() == index


async def test_a_former_primary_is_copied_and_ends_its_refusal_once_another_node_is_promoted(store):
    _, standby, _ = (store.database.nodes[index] for index in await find_roles(store.database))
    data_directory = standby.directory / "data"
    marker_path = data_directory / replication_guard.ROLLBACK_FILE
    data_directory.with_name(replication_guard.RULES_FILE).write_text("host replication all all reject\n")
    await query_value(standby.superuser_url, "SELECT pg_reload_conf()")
    (diverged_path := data_directory / "diverged").touch()
    marker_path.touch()

    async def is_refusal_ended():
        query = f"SELECT NOT ({replication_guard.IS_REFUSING})"
        return not marker_path.exists() and await query_condition(standby.superuser_url, query)

    async with asyncio.timeout(3 * OBSERVATION_TIME_S):
        await wait_until("the marker and the rules are removed", is_refusal_ended)
    assert not diverged_path.exists()


async def resume_snapshot(node, image_directory):
    """As after a resumed snapshot, no start check runs, and Patroni finds a running primary with old data."""
    options = "-c hba_file=$directory/data/pg_hba.conf -c ident_file=/dev/null"
    start_server = f'cd / && "{await find_program("pg_ctl")}" start -D $directory/data -o "{options}"'
    await restore_disk_image(node, image_directory)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(patroni, "LAUNCH_SCRIPT", patroni.LAUNCH_SCRIPT.replace("cd /", start_server))
        patch.setattr(patroni, "prepare_database_start", lambda *_: asyncio.sleep(0))
        await node.start()
    await asyncio.sleep(OBSERVATION_TIME_S)


@pytest.mark.parametrize("standby_state", ["streaming", "stopped until the snapshot", "stopped"])
async def test_primary_that_resumes_from_a_snapshot_loses_no_commit(store, tmp_path, standby_state):
    node, standby, _ = (store.database.nodes[index] for index in await find_roles(store.database))
    async with RowWriter(store.database) as writer:
        if standby_state != "streaming":
            await standby.kill()
            await asyncio.sleep(4 * replication_guard.CHECK_INTERVAL_S)  # The guard notices the absence.
        await wait_until_guarded(node)
        await take_disk_image(node, tmp_path / "image")
        if standby_state == "stopped until the snapshot":
            await standby.start()
            await store.database.wait_until_healthy()
        await writer.wait_for_commits()
        await resume_snapshot(node, tmp_path / "image")
        assert not await writer.find_lost_rows()
        await writer.wait_for_commits()
        await standby.start()
        await store.database.wait_until_healthy()
    await wait_for_rows(node, writer)


async def test_primary_that_resumes_after_a_failover_is_copied_again(store, tmp_path):
    """Its own WAL since the snapshot ends before the fork, so Patroni sees no reason for a rewind."""
    node = store.database.nodes[await store.database.find_primary()]
    async with RowWriter(store.database) as writer:
        await take_disk_image(node, tmp_path / "image")
        await query_value(
            node.superuser_url, "SELECT pg_logical_emit_message(true, '', repeat('x', 1000000))"
        )
        await writer.wait_for_commits()
        await node.kill()
        await writer.wait_for_commits()
        await resume_snapshot(node, tmp_path / "image")
    await wait_for_rows(node, writer)
    await store.database.wait_until_healthy()


async def test_rolled_back_primary_waits_for_the_last_synchronous_standby(store, tmp_path):
    node, lagging, complete = (store.database.nodes[index] for index in await find_roles(store.database))
    async with RowWriter(store.database) as writer:
        await wait_until_guarded(node)
        await take_disk_image(node, tmp_path / "image")
        await writer.wait_for_commits()
        await stop_standby(node, lagging)
        await writer.wait_for_commits()
        await asyncio.gather(node.kill(), complete.kill())
        await lagging.start()
        await resume_snapshot(node, tmp_path / "image")
        await complete.start()
        await writer.wait_for_commits()
        assert not await writer.find_lost_rows()
    await wait_for_rows(node, writer)


@mark_open_bug()
async def test_snapshot_that_only_a_stopped_standby_contradicts_loses_no_commit(tmp_path):
    """This test has its own cluster, because it leaves a standby with unknown WAL."""
    async with LocalCluster(ClusterConfig(tmp_path / "cluster", node_count=0)) as cluster:
        nodes = cluster.database.nodes
        node, lagging, complete = (nodes[index] for index in await find_roles(cluster.database))
        async with RowWriter(cluster.database) as writer:
            await stop_standby(node, lagging)
            await wait_until_guarded(node)
            await take_disk_image(node, tmp_path / "image")
            await writer.wait_for_commits()
            await asyncio.gather(node.kill(), complete.kill())
            await lagging.start()
            await resume_snapshot(node, tmp_path / "image")
            await writer.wait_for_commits()
            lost_ids = await writer.find_lost_rows()
    assert_no_violations([f"{len(lost_ids)} acknowledged rows are lost"] if lost_ids else [])


async def test_demoted_primary_overwrites_no_wal_before_the_promotion(store, tmp_path, monkeypatch):
    node, *standbys = (store.database.nodes[index] for index in await find_roles(store.database))
    hand_over = replication_guard._hand_over

    async def hand_over_to_slow_successor(*arguments):
        for standby in standbys:
            standby.send_signal(signal.SIGSTOP)  # This stops only Patroni.
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(hand_over(*arguments))
            query = "SELECT pg_is_in_recovery()"
            await wait_until("the primary is demoted", lambda: query_condition(node.superuser_url, query))
            await asyncio.sleep(1.5)  # Each standby tries to connect every 0.5 s.
            for standby in standbys:
                standby.send_signal(signal.SIGCONT)

    monkeypatch.setattr(replication_guard, "_hand_over", hand_over_to_slow_successor)
    async with RowWriter(store.database) as writer:
        await wait_until_guarded(node)
        await take_disk_image(node, tmp_path / "image")
        await writer.wait_for_commits()
        await resume_snapshot(node, tmp_path / "image")
        assert not await writer.find_lost_rows()
        await writer.wait_for_commits()


@mark_open_bug(depends_on_timing=True)
async def test_snapshot_during_the_admission_of_a_standby_loses_no_commit(tmp_path):
    """This test has its own cluster, because it leaves the standbys with mixed WAL."""
    async with LocalCluster(ClusterConfig(tmp_path / "cluster", node_count=0)) as cluster:
        node, standby, _ = (cluster.database.nodes[index] for index in await find_roles(cluster.database))
        async with RowWriter(cluster.database) as writer:
            await wait_until_guarded(node)
            pid = await query_value(standby.superuser_url, "SELECT pid FROM pg_stat_wal_receiver")
            [receiver] = (process for process in standby.list_processes() if process.pid == pid)
            receiver.suspend()
            query = f"SELECT NOT ({replication_guard.IS_REFUSING})"
            await wait_until("the standby is admitted", lambda: query_condition(node.superuser_url, query))
            await take_disk_image(node, tmp_path / "image")
            receiver.resume()
            await wait_until_guarded(node)
            await cluster.database.wait_until_healthy()
            await writer.wait_for_commits()
            await resume_snapshot(node, tmp_path / "image")
            lost_ids = await writer.find_lost_rows()
    assert_no_violations([f"{len(lost_ids)} acknowledged rows are lost"] if lost_ids else [])
