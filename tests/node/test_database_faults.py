"""A release reaches every reporting collar while a disk hangs, or a database machine's recovery is killed."""

import asyncio

import pytest
import pytest_asyncio

from tests.support import database_faults as faults
from tests.support.cluster import find_roles
from tests.support.node_harness import start_harness
from tests.support.release_load import generate_load, release_ranch

pytestmark = pytest.mark.asyncio(loop_scope="module")

ROLES = ["primary", "synchronous standby", "other standby"]


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def harness(tmp_path_factory):
    async with start_harness(tmp_path_factory.mktemp("cluster"), 2, database_node_count=3) as running_harness:
        database = running_harness.cluster.database
        await faults.execute_statements(database.nodes[await database.find_primary()], faults.CREATE_BALLAST)
        yield running_harness


@pytest_asyncio.fixture(loop_scope="module")
async def database(harness):
    await harness.cluster.database.wait_until_healthy()
    await harness.wait_until_healthy()
    return harness.cluster.database


async def release_ranches(collars):
    await asyncio.gather(*(release_ranch(each) for each in collars))


@faults.REQUIRES_DISK_FAULTS
@pytest.mark.parametrize("role", ROLES)
async def test_a_release_passes_a_hung_disk(harness, database, role):
    index = (await find_roles(database))[ROLES.index(role)]
    async with (
        generate_load(harness, await harness.create_collar()) as collars,
        faults.inject_disk_fault(harness.cluster, index, faults.HANG),
    ):
        await release_ranches(collars)


@pytest.mark.parametrize("program", ["pg_basebackup", "pg_rewind"])
async def test_a_release_passes_a_database_node_that_was_killed_in_its_recovery(harness, database, program):
    primary, standby, _ = (database.nodes[index] for index in await find_roles(database))
    node = primary if program == "pg_rewind" else standby
    async with generate_load(harness, await harness.create_collar()) as collars:
        try:
            if node is primary:
                await faults.kill_after_unreplicated_commit(node, "UPDATE ballast SET text = upper(text)")
            else:
                await node.wipe()
            await faults.start_and_kill_during(node, program, written_bytes=1_000_000)
            await release_ranches(collars)
        finally:
            await node.start()


@pytest.mark.parametrize("last_request", ["member/list", "member/remove", "member/add"])
async def test_a_release_passes_an_etcd_member_that_was_killed_in_its_recovery(
    harness, database, last_request
):
    member = database.etcd_members[await database.find_primary()]
    async with generate_load(harness, await harness.create_collar()) as collars:
        try:
            await faults.interrupt_replacement(member, last_request)
            await release_ranches(collars)
        finally:
            await member.start()
