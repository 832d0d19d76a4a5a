"""After a loss of quorum, one command resumes writes on two machines, with every acknowledged commit."""

import asyncio

import pytest

from cuesta.cluster.tasks import run_concurrently, wait_until
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.probes import query_condition, query_value
from cuesta.deploy.recovery import replication_permit
from cuesta.deploy.recovery.etcd_exchange import is_member_reachable
from cuesta.deploy.recovery.resumption import resume_writes
from tests.support.cluster import RowWriter, find_roles

pytestmark = pytest.mark.asyncio(loop_scope="module")


async def resume_from_machine(store, index):
    member = store.database.etcd_members[index]
    node = store.database.nodes[index]
    await resume_writes(member.build_start_config(), await node.build_start_config())


async def wait_for_member(store, index):
    address = store.database.etcd_members[index].peer_endpoint.address
    await wait_until(f"{address} answers", lambda: is_member_reachable(store.context.http_client, address))


async def wait_for_timeline(node):
    query = "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)"
    return await wait_until(f"{node.name} is promoted", lambda: query_value(node.superuser_url, query))


async def test_resumption_is_refused_while_all_machines_answer(store):
    with pytest.raises(ClusterError, match="all three machines answer"):
        await resume_from_machine(store, 0)


@pytest.mark.parametrize("lost_role", ["primary", "synchronous standby"])
async def test_two_machines_resume_although_one_has_missed_commits(store, lost_role):
    primary, synchronous, lagging = await find_roles(store.database)
    lost, current = (primary, synchronous) if lost_role == "primary" else (synchronous, primary)
    async with RowWriter(store.database) as writer:
        faults = {lagging: await store.inject_fault("kill", "machine", lagging)}
        await writer.wait_for_commits()
        for index in (primary, synchronous):
            faults[index] = await store.inject_fault("kill", "machine", index)

        async def start_second_machine_and_resume():
            await wait_for_member(store, lagging)
            with pytest.raises(ClusterError, match="two machines are required"):
                await resume_from_machine(store, lagging)
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(store.recover_fault(faults[current]))
                await wait_for_member(store, current)
                await resume_from_machine(store, lagging)

        await run_concurrently([store.recover_fault(faults[lagging]), start_second_machine_and_resume()])
        await writer.wait_for_commits()
        await store.recover_fault(faults[lost])
        await store.database.wait_until_healthy()
        assert not await writer.find_lost_rows()


async def test_second_resumption_takes_another_timeline(store, monkeypatch):
    """No standby follows the first successor, so only etcd knows its timeline when it is absent."""
    nodes = store.database.nodes
    absent = await store.database.find_primary()
    timelines = []
    async with RowWriter(store.database) as writer:
        monkeypatch.setattr(replication_permit, "_create_permit", lambda _: None)
        await run_concurrently(node.kill() for node in nodes)
        for _ in range(2):
            fault = await store.inject_fault("kill", "machine", absent)
            survivors = {0, 1, 2} - {absent}
            await run_concurrently(nodes[index].start() for index in survivors)
            await resume_from_machine(store, min(survivors))
            absent = await store.database.find_primary()
            timelines.append(await wait_for_timeline(nodes[absent]))
            await query_value(nodes[absent].superuser_url, "SELECT pg_switch_wal()")
            await store.database.etcd_members[fault.index].start()
        monkeypatch.undo()
        await store.recover_fault(fault)
        await store.database.wait_until_healthy()
        await writer.wait_for_commits()
        assert not await writer.find_lost_rows()
    assert timelines[1] > timelines[0]


async def test_machine_that_was_promoted_alone_rejoins_after_a_resumption(store):
    primary, lost, other = await find_roles(store.database)
    nodes = store.database.nodes
    async with RowWriter(store.database) as writer:
        await nodes[other].kill()
        await writer.wait_for_commits()
        await nodes[primary].kill()
        lost_timeline = await wait_for_timeline(nodes[lost])
        await query_value(nodes[lost].superuser_url, "SELECT pg_switch_wal()")
        fault = await store.inject_fault("kill", "machine", lost)
        await run_concurrently(nodes[index].start() for index in (primary, other))
        await resume_from_machine(store, other)
        await writer.wait_for_commits()
        successor = nodes[await store.database.find_primary()]
        assert await wait_for_timeline(successor) > lost_timeline
        await store.recover_fault(fault)
        await store.database.wait_until_healthy()
        assert not await writer.find_lost_rows()
    query = f"SELECT array_agg(id) @> '{set(writer.acknowledged_at)}' FROM rows"
    await wait_until("the machine has every row", lambda: query_condition(nodes[lost].superuser_url, query))
