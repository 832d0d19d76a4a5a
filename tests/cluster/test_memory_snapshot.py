"""A primary that is rolled back together with its memory, as by a snapshot of its virtual machine."""

import asyncio
import signal

import pytest

from cuesta.cluster.services import patroni
from cuesta.cluster.tasks import wait_until
from cuesta.deploy.probes import query_condition, query_value
from cuesta.deploy.programs import find_program
from cuesta.deploy.recovery import wal_witness
from cuesta.deploy.recovery.leader_state import LeaderState, fetch_leader_state
from cuesta.deploy.recovery.replication_permit import PROMOTION_BLOCK_FILE
from cuesta.deploy.recovery.wal_witness import get_witness
from tests.support.cluster import RowWriter, connect_database, find_roles, restore_disk_image, take_disk_image
from tests.support.database_faults import find_postmaster, find_wal_receiver

pytestmark = pytest.mark.asyncio(loop_scope="module")

OBSERVATION_TIME_S = 20  # A failover would end within this time.
PROMOTION_DELAY_S = 8  # A promotion without a standby would end within this time.


async def wait_for_rows(node, writer):
    query = f"SELECT array_agg(id) @> '{set(writer.acknowledged_at)}' FROM rows"
    await wait_until("the former primary has every row", lambda: query_condition(node.superuser_url, query))


async def stop_standby(primary, standby):
    await standby.kill()
    query = f"SELECT strpos(current_setting('synchronous_standby_names'), '{standby.name}') = 0"
    await wait_until("the standby is not synchronous", lambda: query_condition(primary.superuser_url, query))


async def test_standbys_reconnect_to_a_primary_that_was_not_rolled_back(store):
    index = await store.database.find_primary()
    primary = store.database.nodes[index]
    async with RowWriter(store.database) as writer:
        for statement in ("SELECT", "SELECT pg_switch_wal()"):
            async with connect_database(primary.superuser_url) as connection:
                await connection.execute(
                    f"{statement}; SELECT pg_terminate_backend(pid) FROM pg_stat_replication"
                )
            await writer.wait_for_commits()
        await store.database.wait_until_healthy()
        assert await store.database.find_primary() == index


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


async def wait_for_witness(store, primary):
    """Wait until the witness in etcd covers a commit after this call."""
    lsn = await query_value(primary.superuser_url, "SELECT pg_current_wal_insert_lsn()")
    addresses = [member.endpoint.address for member in store.database.etcd_members]

    async def is_recorded():
        state = await fetch_leader_state(store.context.http_client, addresses)
        return state and (witness := get_witness(state)) and witness.fingerprint.end_lsn > lsn

    await wait_until("the witness has advanced", is_recorded)


@pytest.mark.parametrize("is_elected_again", [False, True])
async def test_snapshot_that_only_a_stopped_standby_contradicts_loses_no_commit(
    store, tmp_path, is_elected_again
):
    node, lagging, complete = (store.database.nodes[index] for index in await find_roles(store.database))

    async def is_promotion_blocked():
        return (node.directory / PROMOTION_BLOCK_FILE).exists()

    async with RowWriter(store.database) as writer:
        await stop_standby(node, lagging)
        await take_disk_image(node, tmp_path / "image")
        await writer.wait_for_commits()
        await wait_for_witness(store, node)
        await asyncio.gather(node.kill(), complete.kill())
        await lagging.start()
        row_count = len(writer.acknowledged_at)
        await resume_snapshot(node, tmp_path / "image")
        if is_elected_again:
            find_postmaster(node).send_signal(signal.SIGQUIT)
            await wait_until("the promotion is blocked", is_promotion_blocked)
            await asyncio.sleep(PROMOTION_DELAY_S)
        assert len(writer.acknowledged_at) == row_count
        await complete.start()
        await writer.wait_for_commits()
        assert not await writer.find_lost_rows()
    await wait_for_rows(node, writer)


async def test_demoted_primary_overwrites_no_wal_before_the_promotion(store, tmp_path, monkeypatch):
    node, *standbys = (store.database.nodes[index] for index in await find_roles(store.database))
    transfer_lease = LeaderState.transfer_lease
    lock = asyncio.Lock()  # Both standbys compete for the lease.

    async def transfer_lease_to_slow_successor(*arguments):
        async with lock:
            for standby in standbys:
                standby.send_signal(signal.SIGSTOP)  # This stops only Patroni.
            if is_transferred := await transfer_lease(*arguments):
                query = "SELECT pg_is_in_recovery()"
                await wait_until("the primary is demoted", lambda: query_condition(node.superuser_url, query))
                await asyncio.sleep(1.5)  # Each standby tries to connect every 0.5 s.
            for standby in standbys:
                standby.send_signal(signal.SIGCONT)
            return is_transferred

    monkeypatch.setattr(LeaderState, "transfer_lease", transfer_lease_to_slow_successor)
    async with RowWriter(store.database) as writer:
        await take_disk_image(node, tmp_path / "image")
        await writer.wait_for_commits()
        await resume_snapshot(node, tmp_path / "image")
        assert not await writer.find_lost_rows()
        await writer.wait_for_commits()


async def test_snapshot_during_the_reconnection_of_a_standby_loses_no_commit(store, tmp_path):
    node, standby, _ = (store.database.nodes[index] for index in await find_roles(store.database))
    async with RowWriter(store.database) as writer:
        receiver = await find_wal_receiver(standby)
        receiver.suspend()
        query = f"SELECT count(*) = 0 FROM pg_stat_replication WHERE application_name = '{standby.name}'"
        await wait_until("the standby is disconnected", lambda: query_condition(node.superuser_url, query))
        await take_disk_image(node, tmp_path / "image")
        receiver.resume()
        await store.database.wait_until_healthy()
        await writer.wait_for_commits()
        await resume_snapshot(node, tmp_path / "image")
        assert not await writer.find_lost_rows()
    await wait_for_rows(node, writer)


LACKS_WITNESS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="No running node knows the commits."
)


@pytest.mark.parametrize("is_witness_due", [True, pytest.param(False, marks=LACKS_WITNESS)])
async def test_snapshot_that_is_elected_while_both_standbys_are_down_loses_no_commit(
    store, tmp_path, monkeypatch, is_witness_due
):
    if not is_witness_due:  # As if the standbys failed within one interval after the snapshot.
        monkeypatch.setattr(wal_witness, "_record_witness", lambda *_: asyncio.sleep(0))
    node, *standbys = (store.database.nodes[index] for index in await find_roles(store.database))
    async with RowWriter(store.database) as writer:
        await take_disk_image(node, tmp_path / "image")
        await writer.wait_for_commits()
        if is_witness_due:
            await wait_for_witness(store, node)
        await asyncio.gather(*(member.kill() for member in (node, *standbys)))
        await resume_snapshot(node, tmp_path / "image")
        find_postmaster(node).send_signal(signal.SIGQUIT)
        await asyncio.sleep(OBSERVATION_TIME_S)
        await asyncio.gather(*(standby.start() for standby in standbys))
        await writer.wait_for_commits()
        assert not await writer.find_lost_rows()
    await wait_for_rows(node, writer)
