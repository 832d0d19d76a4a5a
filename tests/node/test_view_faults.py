"""P3 for the pushed view, on every node: no status regresses, and no receipt shows that can still be lost."""

import asyncio
import contextlib
import time

import pytest
import pytest_asyncio

from cuesta.client.transport import ClientError
from cuesta.cluster.tasks import wait_until
from tests.storage.test_failover import build_url, resume_without_patroni
from tests.support.cluster import connect_database
from tests.support.node_harness import start_harness
from tests.support.views import RanchCopy, follow_view

pytestmark = pytest.mark.asyncio(loop_scope="module")

FAULT_DURATION_S = 6
ROAMING_STREAM_DURATION_S = 1
RETRY_DELAY_S = 0.2


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def harness(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    async with start_harness(directory, 3, partitionable=True, database_node_count=3) as running_harness:
        yield running_harness


@pytest_asyncio.fixture(loop_scope="module")
async def collar(harness):
    await harness.cluster.database.wait_until_healthy()
    await harness.wait_until_healthy()
    return await harness.create_collar()


class Watcher:
    """Follows a collar through `urls` in turn, and records each message."""

    def __init__(self, token, collar, urls):
        self.messages = []  # Each has the time after which it was read, the collar and its herd.
        self._token, self._collar, self._urls = token, collar, urls

    @property
    def confirmed_version(self):
        return self.messages[-1][1]["confirmed_version"] if self.messages else None

    async def follow_collar(self):
        copy, collar = RanchCopy(), self._collar
        while True:
            for url in self._urls:
                requested_at = time.monotonic()
                with contextlib.suppress(ClientError):
                    async with follow_view(url, self._token, collar.ranch_id, copy) as updates:
                        async for update in updates:
                            read_at = requested_at + update["elapsed_s"]
                            self.messages.append((read_at, copy.collars[collar.dev_eui], copy.herds["herd"]))
                            if len(self._urls) > 1 and update["elapsed_s"] > ROAMING_STREAM_DURATION_S:
                                break
                await asyncio.sleep(RETRY_DELAY_S)


@contextlib.asynccontextmanager
async def watch_everywhere(harness, collar):
    """Yield a watcher of each node, one that changes its node, and one behind the load balancer."""
    urls = [node.url for node in harness.cluster.nodes]
    url_lists = [*([url] for url in urls), urls, [harness.cluster.url]]
    watchers = [Watcher(harness.cluster.secrets.admin_token, collar, each) for each in url_lists]
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(watcher.follow_collar()) for watcher in watchers]
        await wait_for_version(watchers, 0)
        yield watchers
        for task in tasks:
            task.cancel()


async def wait_for_version(watchers, version):
    started_at = time.monotonic()

    async def is_shown():
        return all(
            each.confirmed_version == version and each.messages[-1][0] > started_at for each in watchers
        )

    await wait_until(f"every watcher shows version {version}", is_shown)


@pytest.mark.parametrize("action", ["kill", "pause", "partition"])
@pytest.mark.parametrize("target", ["backend", "database_primary"])
async def test_no_view_regresses_or_passes_an_old_status_as_new(harness, collar, action, target):
    owner, other, _ = collar.list_nodes()
    acknowledged_times = {}

    async def confirm_new_edit():
        version = await collar.save_edit()

        async def is_acknowledged():
            is_enforced = collar.firmware.flash.active.version == version
            return await collar.send_uplink(other.url) == 204 and is_enforced

        await wait_until(f"the receipt of version {version} is acknowledged", is_acknowledged)
        acknowledged_times[version] = time.monotonic()

    async with watch_everywhere(harness, collar) as watchers:
        await confirm_new_edit()
        index = harness.cluster.nodes.index(owner) if target == "backend" else None
        fault = await harness.cluster.inject_fault(action, target, index)
        try:
            await asyncio.gather(confirm_new_edit(), asyncio.sleep(FAULT_DURATION_S))
        finally:
            await harness.cluster.recover_fault(fault)
        await confirm_new_edit()
        await wait_for_version(watchers, max(acknowledged_times))

    for watcher in watchers:
        for name in ("confirmed_version", "desired_version"):
            versions = [item[name] for _, item, _ in watcher.messages]
            assert versions == sorted(versions)
        for read_at, item, herd in watcher.messages:
            acknowledged = [version for version, time_s in acknowledged_times.items() if time_s < read_at]
            assert item["confirmed_version"] >= max(acknowledged, default=0)
            assert (herd["readiness"] == "ready") == (item["status"] == "synced")


async def test_a_receipt_that_a_failover_loses_is_never_shown(harness, collar):
    cluster = harness.cluster
    version = await collar.save_edit()
    await collar.receive_version(version)
    async with watch_everywhere(harness, collar) as watchers:
        primary_index = await cluster.database.find_primary()
        # A running Patroni would record that no standby is synchronous.
        cluster.database.nodes[primary_index].pause()
        resume_without_patroni(cluster.database.nodes[primary_index])
        faults = [
            await cluster.inject_fault("kill", "database_replica", index)
            for index in {0, 1, 2} - {primary_index}
        ]
        async with (
            connect_database(build_url(cluster, [primary_index])) as writer,
            connect_database(build_url(cluster, [primary_index])) as reader,
        ):
            # The primary shows such a commit at once, as it does when the wait for a standby is cancelled.
            await writer.execute("SET search_path = cuesta_2; SET synchronous_commit = local")
            query = "UPDATE collars SET confirmed_version = $2 WHERE dev_eui = $1"
            await writer.execute(query, collar.dev_eui, version)
            query = "SELECT confirmed_version FROM cuesta_2.collars WHERE dev_eui = $1"
            assert await reader.fetchval(query, collar.dev_eui) == version
        await asyncio.sleep(FAULT_DURATION_S)
        faults.append(await cluster.inject_fault("wipe", "database_primary", primary_index))
        await asyncio.gather(*map(cluster.recover_fault, faults))
        await wait_for_version(watchers, 0)
    assert {item["confirmed_version"] for each in watchers for _, item, _ in each.messages} == {0}
