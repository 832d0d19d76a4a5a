"""After a loss of quorum, one command resumes writes on two machines, with every acknowledged commit."""

import asyncio

import pytest

from cuesta.cluster.tasks import run_concurrently, wait_until
from cuesta.deploy.errors import ClusterError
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
