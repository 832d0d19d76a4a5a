"""An etcd member with an old or empty disk rejoins without an operator, and never outvotes a commit."""

import asyncio
import base64
import contextlib
import secrets

import pytest

from cuesta.cluster.context import open_context
from cuesta.cluster.services.database import ReplicatedDatabase
from cuesta.cluster.tasks import run_concurrently, wait_until
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.probes import fetch_json
from cuesta.deploy.recovery.etcd_exchange import confirm_disk
from cuesta.deploy.recovery.etcd_log import read_log_position
from tests.reproductions.support.violations import assert_no_violations, mark_open_bug
from tests.support.cluster import restore_disk_image, take_disk_image
from tests.support.database_faults import interrupt_replacement

OBSERVATION_TIME_S = 3  # Two members elect a leader within this time.


class EtcdDriver:
    def __init__(self, context):
        self.members = ReplicatedDatabase(context).etcd_members
        self.client = context.http_client

    async def call_member(self, member, path, **request):
        url = f"{member.client_url}/v3/{path}"
        return await wait_until(f"{url} answers", lambda: fetch_json(self.client, url, request))

    async def commit_key(self, member):
        key = base64.b64encode(secrets.token_bytes(9)).decode()
        await self.call_member(member, "kv/put", key=key, value=key)
        return key

    async def count_copies(self, key):
        return sum(["kvs" in await self.call_member(each, "kv/range", key=key) for each in self.members])

    async def list_member_ids(self):
        statuses = [await self.call_member(member, "maintenance/status") for member in self.members]
        return [status["header"]["member_id"] for status in statuses]


@pytest.fixture
async def etcd(tmp_path):
    async with open_context(tmp_path / "cluster") as context:
        driver = EtcdDriver(context)
        try:
            await run_concurrently(member.start() for member in driver.members)
            yield driver
        finally:
            await run_concurrently(member.kill() for member in driver.members)


async def test_member_with_an_old_disk_is_replaced_and_its_data_is_kept(etcd, tmp_path):
    member = etcd.members[0]
    initial_ids = await etcd.list_member_ids()
    await take_disk_image(member, tmp_path / "image")
    old_position = read_log_position(tmp_path / "image/data")
    key = await etcd.commit_key(member)
    await restore_disk_image(member, tmp_path / "image")
    await member.start()

    assert await etcd.count_copies(key) == 3
    final_ids = await etcd.list_member_ids()
    assert final_ids[0] != initial_ids[0]
    assert final_ids[1:] == initial_ids[1:]
    assert read_log_position(member.directory / "data.replaced") == old_position


async def test_old_disk_forms_no_quorum_with_a_member_that_missed_a_commit(etcd, tmp_path):
    rolled_back, lagging, current = etcd.members
    await lagging.kill()
    await etcd.commit_key(current)
    await take_disk_image(rolled_back, tmp_path / "image")
    key = await etcd.commit_key(current)
    await current.kill()
    await restore_disk_image(rolled_back, tmp_path / "image")

    async with asyncio.TaskGroup() as group:
        starts = [group.create_task(member.start()) for member in (rolled_back, lagging)]
        ready_starts, _ = await asyncio.wait(starts, timeout=OBSERVATION_TIME_S)
        assert not ready_starts
        await current.start()
    assert await etcd.count_copies(key) == 3


@pytest.mark.parametrize("disk", ["empty", "of a removed member"])
async def test_cold_start_with_one_bad_disk_keeps_all_commits(etcd, tmp_path, disk):
    member = etcd.members[2]
    await take_disk_image(member, tmp_path / "image")
    await member.kill()
    await member.start()
    key = await etcd.commit_key(member)
    await run_concurrently(each.kill() for each in etcd.members)
    await (member.wipe() if disk == "empty" else restore_disk_image(member, tmp_path / "image"))
    await run_concurrently(each.start() for each in etcd.members)
    assert await etcd.count_copies(key) == 3


async def start_members(etcd, timeout_s):
    """Return whether all members have started. Otherwise leave them stopped."""
    with contextlib.suppress(TimeoutError, ClusterError):
        async with asyncio.timeout(timeout_s):
            await run_concurrently(each.start() for each in etcd.members)
            return True
    await run_concurrently(each.kill() for each in etcd.members)
    return False


@mark_open_bug(depends_on_timing=True)
async def test_cold_start_with_one_disk_from_before_a_restore(etcd, tmp_path):
    """A restore creates a new etcd cluster, whose terms start again. The manual's repair must work."""
    member = etcd.members[0]
    for each in 2 * etcd.members:  # This raises the term, and removes the initial member ids.
        await each.kill()
        await each.start()
    await etcd.commit_key(member)
    await take_disk_image(member, tmp_path / "image")
    await run_concurrently(each.wipe() for each in etcd.members)
    await run_concurrently(each.start() for each in etcd.members)
    key = await etcd.commit_key(member)
    assert await etcd.count_copies(key) == 3
    await run_concurrently(each.kill() for each in etcd.members)
    await restore_disk_image(member, tmp_path / "image")

    if not (has_started := await start_members(etcd, 10 * OBSERVATION_TIME_S)):
        await member.wipe()
        await run_concurrently(each.start() for each in etcd.members)
    assert await etcd.count_copies(key) == 3
    assert_no_violations([] if has_started else ["etcd has no quorum until the old disk is emptied"])


@pytest.mark.parametrize("disk", ["current", "empty", "old", "of a removed member"])
@pytest.mark.parametrize("last_request", ["member/list", "member/remove", "member/add"])
async def test_cold_start_during_a_replacement_keeps_all_commits(etcd, tmp_path, last_request, disk):
    damaged, current, replaced = etcd.members
    await take_disk_image(damaged, tmp_path / "image")
    if disk == "of a removed member":
        await damaged.kill()
        await damaged.start()
    key = await etcd.commit_key(current)
    await interrupt_replacement(replaced, last_request)
    await run_concurrently(each.kill() for each in etcd.members)
    if disk != "current":
        await (damaged.wipe() if disk == "empty" else restore_disk_image(damaged, tmp_path / "image"))
    await run_concurrently(each.start() for each in etcd.members)
    assert await etcd.count_copies(key) == 3


async def test_member_whose_replacement_was_interrupted_resumes_with_one_other(etcd):
    lost, current, replaced = etcd.members
    await interrupt_replacement(replaced, "member/add")
    key = await etcd.commit_key(current)
    await run_concurrently(each.kill() for each in etcd.members)
    start = asyncio.create_task(run_concurrently(each.start() for each in (current, replaced)))

    async def confirm_disks():
        for member in (current, replaced):
            await confirm_disk(etcd.client, member.peer_endpoint.address)
        return start.done()

    await wait_until("two members have started", confirm_disks)
    await start
    await lost.start()
    assert await etcd.count_copies(key) == 3


async def test_two_empty_disks_create_no_new_cluster(etcd):
    await run_concurrently([etcd.members[0].kill(), etcd.members[1].wipe(), etcd.members[2].wipe()])
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(run_concurrently(each.start() for each in etcd.members), OBSERVATION_TIME_S)
    assert [member.pid for member in etcd.members[1:]] == [None, None]


async def test_log_position_is_that_of_etcd_and_ignores_a_torn_write(etcd):
    member = etcd.members[0]
    await etcd.commit_key(member)
    status = await etcd.call_member(member, "maintenance/status")
    await member.kill()
    [segment] = member.directory.glob("data/member/wal/*.wal")
    records = segment.read_bytes().rstrip(b"\0")
    segment.write_bytes(
        records + bytes(-len(records) % 8) + (64).to_bytes(8, "little") + b"\x08\x02" + bytes(62)
    )
    assert read_log_position(member.directory / "data") == (int(status["raftTerm"]), int(status["raftIndex"]))
