"""No fault of the replicated store loses an acknowledged row."""

import asyncio
import base64
import contextlib
import json
import ssl

import psutil
import pytest

from cuesta.cluster.tasks import run_concurrently, wait_until
from cuesta.deploy.probes import fetch_json, query_condition
from cuesta.deploy.recovery.leader_state import encode_key, fetch_leader_state
from tests.support.cluster import RowWriter, connect_database, find_roles, restore_disk_image, take_disk_image
from tests.support.database_faults import find_postmaster, find_wal_receiver

pytestmark = pytest.mark.asyncio(loop_scope="module")


async def write_checkpoint(node):
    async with connect_database(node.superuser_url) as connection:
        await connection.execute("CHECKPOINT")


async def fetch_raft_term(store, member):
    status = await fetch_json(store.context.http_client, f"{member.client_url}/v3/maintenance/status", {})
    return int(status["raftTerm"])


async def test_etcd_and_patroni_refuse_clients_without_the_certificate(store):
    member = store.database.etcd_members[0]
    node = store.database.nodes[0]
    context = ssl.create_default_context(cadata=store.context.identity.authority)
    context.maximum_version = ssl.TLSVersion.TLSv1_2  # TLS 1.3 reports the refusal after the handshake.
    for endpoint in (member.endpoint, member.peer_endpoint, node.api_endpoint):
        host, port = endpoint.listen_address.split(":")
        with pytest.raises((ssl.SSLError, ConnectionResetError)):
            await asyncio.open_connection(host, port, ssl=context)


async def test_faults_reach_the_postmaster_although_patroni_is_not_its_parent(store):
    pause = await store.inject_fault("pause", "database_replica")
    node = store.database.nodes[pause.index]
    postmaster = find_postmaster(node)
    assert postmaster.ppid() != node.pid

    async def is_stopped():
        processes = [postmaster, *postmaster.children()]
        return {process.status() for process in processes} <= {psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE}

    await wait_until("the postmaster and its children are stopped", is_stopped)
    kill = await store.inject_fault("kill", "database_replica", pause.index)
    assert not postmaster.is_running()
    await store.recover_fault(kill)


async def test_postmaster_that_restarts_without_standbys_acknowledges_nothing(store):
    primary_index = await store.database.find_primary()
    primary = store.database.nodes[primary_index]

    async def is_commit_blocked_or_acknowledged():
        is_blocked = await query_condition(
            primary.superuser_url, "SELECT true FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
        )
        return is_blocked or len(writer.acknowledged_at) > row_count

    async with RowWriter(store.database) as writer:
        standby_indexes = {0, 1, 2} - {primary_index}
        faults = [await store.inject_fault("kill", "database_replica", index) for index in standby_indexes]
        await asyncio.sleep(3)  # Patroni records the loss of the standbys.
        postmaster = find_postmaster(primary)
        for process in [postmaster, *postmaster.children()]:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        row_count = len(writer.acknowledged_at)
        await wait_until("a commit is attempted", is_commit_blocked_or_acknowledged)
        await asyncio.sleep(3)  # Patroni rewrites synchronous_standby_names once a second.
        acknowledged_count = len(writer.acknowledged_at) - row_count

        await run_concurrently(store.recover_fault(fault) for fault in faults)
        await writer.wait_for_commits()
        assert acknowledged_count == 0
        assert not await writer.find_lost_rows()


async def list_sync_values(client, first_state, last_state):
    """Return every value that the sync key has had after `first_state`."""
    values, revision = [], last_state.revisions["sync"] + 1
    while revision > first_state.revisions["sync"]:
        request = {"key": encode_key("sync"), "revision": revision - 1}
        [entry] = (await fetch_json(client, f"{last_state.api_url}/kv/range", request))["kvs"]
        values.append(json.loads(base64.b64decode(entry["value"])))
        revision = int(entry["mod_revision"])
    return values


@contextlib.asynccontextmanager
async def verify_promotable_standbys(store, primary):
    """Assert throughout the block that each standby that etcd names has flushed every acknowledged commit."""
    addresses = [member.endpoint.address for member in store.database.etcd_members]
    verified_counts = set()

    async def verify_forever(connection):
        while True:
            lsn = await connection.fetchval("SELECT pg_logical_emit_message(true, '', '')")
            if state := await fetch_leader_state(store.context.http_client, addresses):
                names = state.list_synchronous_standbys()
                query = "SELECT application_name FROM pg_stat_replication WHERE flush_lsn < $1"
                assert {row[0] for row in await connection.fetch(query, lsn)}.isdisjoint(names)
                verified_counts.add(len(names))
            await asyncio.sleep(0.02)

    async def has_verified_both_counts():
        return verified_counts >= {1, 2}

    async with connect_database(primary.superuser_url) as connection, asyncio.TaskGroup() as tasks:
        verification = tasks.create_task(verify_forever(connection))
        yield
        await wait_until("one and two synchronous standbys are verified", has_verified_both_counts)
        verification.cancel()


async def test_commits_do_not_wait_for_a_standby_that_is_connected_but_far_behind(store):
    """Without wal_sender_timeout, a suspended receiver stays connected, as one on a slow link does."""
    primary, *standbys = (store.database.nodes[index] for index in await find_roles(store.database))
    client = store.context.http_client
    etcd_addresses = [member.endpoint.address for member in store.database.etcd_members]
    receivers = [await find_wal_receiver(standby) for standby in standbys]
    first_state = await fetch_leader_state(client, etcd_addresses)

    async with (
        RowWriter(store.database) as writer,
        connect_database(primary.superuser_url) as connection,
        verify_promotable_standbys(store, primary),
    ):
        await connection.execute("ALTER SYSTEM SET wal_sender_timeout = 0")
        await connection.execute("SELECT pg_reload_conf()")
        try:
            for slow, fast in [(0, 1), (1, 0)]:  # The excluded standby overtakes the synchronous one.
                receivers[slow].suspend()
                await connection.execute(
                    "SELECT pg_logical_emit_message(false, '', repeat('x', 4000000), true)"
                )
                receivers[fast].resume()
                await writer.wait_for_commits()
                state = await fetch_leader_state(client, etcd_addresses)
                assert state.list_synchronous_standbys() == [standbys[fast].name]
        finally:
            for receiver in receivers:
                receiver.resume()
            await connection.execute("ALTER SYSTEM RESET wal_sender_timeout")
            await connection.execute("SELECT pg_reload_conf()")
        await store.database.wait_until_healthy()
    assert all(value["sync_standby"] for value in await list_sync_values(client, first_state, state))


async def test_primary_that_returns_with_an_old_disk_does_not_resume_as_primary(store, tmp_path):
    async with RowWriter(store.database) as writer:
        index = await store.database.find_primary()
        node = store.database.nodes[index]
        await take_disk_image(node, tmp_path / "image")
        await writer.wait_for_commits()
        await store.database.wait_until_healthy()

        await restore_disk_image(node, tmp_path / "image")
        await node.start()
        await writer.wait_for_commits()
        assert not await writer.find_lost_rows()
        assert await store.database.find_primary() != index


async def test_partitioned_primary_is_replaced_and_rejoins(store):
    async with RowWriter(store.database) as writer:
        fault = await store.inject_fault("partition", "machine")
        await writer.wait_for_commits()
        assert await store.database.find_primary() != fault.index
        members = store.database.etcd_members
        initial_term = await fetch_raft_term(store, members[fault.index - 1])
        await store.recover_fault(fault)
        await store.database.wait_until_healthy()
        assert not await writer.find_lost_rows()
    await wait_until("the etcd member has rejoined", members[fault.index].is_ready)
    # Without pre-vote, the term rises by one for each election timeout (1 to 2 s) of the partition.
    assert await fetch_raft_term(store, members[fault.index]) < initial_term + 5


async def test_wiped_machine_rebuilds_its_standby_and_joins_etcd_as_a_new_member(store):
    async def list_member_ids():
        listing = await fetch_json(
            store.context.http_client, f"{member.client_url}/v3/cluster/member/list", {}
        )
        return {entry["name"]: entry["ID"] for entry in listing["members"]}

    index = await store.database.find_replica()
    member = store.database.etcd_members[index]
    initial_ids = await list_member_ids()
    async with RowWriter(store.database) as writer:
        fault = await store.inject_fault("wipe", "machine", index)
        await writer.wait_for_commits()
        await store.recover_fault(fault)
        await store.database.wait_until_healthy()
        assert not await writer.find_lost_rows()
    final_ids = await list_member_ids()
    assert final_ids.pop(member.name) != initial_ids.pop(member.name)
    assert final_ids == initial_ids


async def test_most_advanced_standby_replaces_a_wiped_primary_that_had_no_synchronous_standby(store):
    database = store.database
    primary_index, synchronous_index, lagging_index = await find_roles(database)

    async def has_no_synchronous_standby():
        async with connect_database(database.nodes[primary_index].superuser_url) as connection:
            return await connection.fetchval("SHOW synchronous_standby_names") == "*"

    async with RowWriter(database) as writer:
        faults = [await store.inject_fault("kill", "database_replica", lagging_index)]
        await writer.wait_for_commits()
        faults.append(await store.inject_fault("kill", "database_replica", synchronous_index))
        await wait_until("the primary has no synchronous standby", has_no_synchronous_standby)
        faults.append(await store.inject_fault("wipe", "database_primary"))
        await run_concurrently(map(store.recover_fault, faults))
        assert await database.find_primary() == synchronous_index
        await writer.wait_for_commits()
        assert not await writer.find_lost_rows()


async def test_standby_that_needs_old_wal_resumes_across_a_failover(store):
    """Like a rewound node, it is inconsistent until it gets WAL from before the position of its slot."""
    database = store.database
    primary_index, synchronous_index, lagging_index = await find_roles(database)
    async with RowWriter(database) as writer:
        for index in (primary_index, lagging_index):  # No node has WAL from before its own base backup.
            await write_checkpoint(database.nodes[index])
        async with connect_database(database.nodes[primary_index].superuser_url) as connection:
            for _ in range(12):  # Patroni's default wal_keep_size is 8 segments.
                await connection.execute("SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal()")
        await asyncio.sleep(4)  # Patroni advances the slots on all nodes once a second.
        standby_fault = await store.inject_fault("kill", "database_replica", lagging_index)
        await write_checkpoint(database.nodes[primary_index])
        await writer.wait_for_commits()
        await write_checkpoint(database.nodes[synchronous_index])
        for segment in (database.nodes[lagging_index].directory / "data" / "pg_wal").glob("?" * 24):
            segment.unlink()

        primary_fault = await store.inject_fault("kill", "database_primary", primary_index)
        await store.recover_fault(standby_fault)
        await writer.wait_for_commits()
        await store.recover_fault(primary_fault)
        assert not await writer.find_lost_rows()
