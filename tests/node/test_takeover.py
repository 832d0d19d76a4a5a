"""Three nodes under faults of processes and connections."""

import asyncio
import time
from contextlib import AsyncExitStack, asynccontextmanager

import pytest
import pytest_asyncio
from pyreqwest.client import ClientBuilder

from cuesta.client.api import CuestaClient
from cuesta.cluster.tasks import wait_until
from tests.reproductions.support.violations import assert_no_violations, mark_open_bug
from tests.support.cluster import connect_database
from tests.support.node_harness import start_harness

pytestmark = pytest.mark.asyncio(loop_scope="module")

WAITS_FOR_FIRST_CONTACT = pytest.mark.xfail(
    raises=TimeoutError,
    strict=True,
    reason="a collar that was never heard gets no fence in a database outage",
)


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def harness(tmp_path_factory):
    async with start_harness(tmp_path_factory.mktemp("cluster"), 3, partitionable=True) as running_harness:
        yield running_harness


@pytest_asyncio.fixture(loop_scope="module")
async def collar(harness):
    """Provide a collar whose farmer uses the node that is neither the ranch's owner nor its standby."""
    await harness.wait_until_healthy()
    new_collar = await harness.create_collar()
    async with CuestaClient(new_collar.list_nodes()[2].url, harness.cluster.secrets.admin_token) as client:
        new_collar.ranch = client.select_ranch(new_collar.ranch_id)
        yield new_collar


@pytest.mark.parametrize("action", ["kill", "pause", "partition"])
async def test_the_standby_takes_over_and_the_owner_catches_up_before_it_answers(harness, collar, action):
    owner, standby, other = collar.list_nodes()
    await collar.save_edit()
    await harness.wait_for_metric(owner, ("cuesta_pending_collars", collar.ranch_id), 1)
    delayed_uplink = collar.build_uplink()  # A stale owner would answer it with a fragment of version 1.
    async with harness.inject_fault(action, owner):
        for node in (standby, other):
            await harness.wait_for_metric(node, ("cuesta_peer_up", owner.endpoint.address), 0)
        await collar.confirm_new_edit(other.url)

        async def has_latest_contact():  # Without it, the delayed uplink is new, and gets a challenge.
            return (await peer_ranch.get_collar(collar.dev_eui)).containment not in (None, "no_fence")

        async with CuestaClient(other.url, harness.cluster.secrets.admin_token) as client:
            peer_ranch = client.select_ranch(collar.ranch_id)
            await wait_until("the standby has written the latest contact", has_latest_contact)
        if action == "partition":
            await harness.wait_for_metric(owner, ("cuesta_store_available",), 0)
        request_count = len(harness.queue_requests)
    await harness.post(owner.direct_url + collar.path, delayed_uplink)
    assert harness.queue_requests[request_count:] == []
    await harness.wait_until_healthy()
    await collar.confirm_new_edit(owner.url)


@pytest.mark.parametrize("is_heard", [True, pytest.param(False, marks=WAITS_FOR_FIRST_CONTACT)])
async def test_the_standby_delivers_when_the_owner_and_the_database_fail_together(harness, collar, is_heard):
    owner, standby, other = collar.list_nodes()
    collar.path = "/v1/webhooks/tts"  # The receiving node also has to find the ranch without the database.

    async def has_contact():  # No downlink precedes a collar's first saved contact.
        return (await collar.get_status()).last_contact_at

    if is_heard:
        await collar.send_uplink(other.url)
        await wait_until("the first contact is saved", has_contact)
    version = await collar.save_edit()
    await asyncio.sleep(2)  # This spans two poll intervals.
    async with harness.inject_fault("kill", owner), harness.inject_fault("kill"):
        await collar.receive_version(version, other.url)
        assert await collar.send_uplink(other.url) == 503
        assert (await harness.http.get(f"{standby.url}/readyz").build().send()).status == 200
    await harness.wait_until_healthy()
    assert await collar.send_uplink(other.url) == 204
    assert (await collar.get_status()).confirmed_version == version


async def test_a_rolling_restart_and_a_new_node_fail_no_webhook(harness, collar):
    collars = [collar, *[await harness.create_collar() for _ in range(5)]]
    statuses = set()

    async def change_nodes():
        for node in harness.cluster.nodes:  # The load balancer is not told.
            await node.stop()
            await node.start()
        await harness.cluster.add_node()

    async def send_uplinks(each):
        version = 0
        while not change.done():
            statuses.add(await each.send_uplink())
            if each.firmware.flash.active.version == version:
                version = await each.save_edit()
            await asyncio.sleep(0.1)

    change = asyncio.create_task(change_nodes())
    await asyncio.gather(change, *map(send_uplinks, collars))
    assert statuses == {204}
    assert all("node_stopped" in node.log_path.read_text() for node in harness.cluster.nodes[:3])
    lines = [line for node in harness.cluster.nodes for line in node.log_path.read_text().splitlines()]
    assert not (tracebacks := [line for line in lines if "Traceback" in line]), "\n".join(tracebacks)


async def test_a_write_that_waited_through_a_pause_is_not_saved(harness, collar):
    node = collar.list_nodes()[0]
    url = f"{node.direct_url}/v1/ranches/{collar.ranch_id}/herds"
    request = (
        harness.http.post(url).bearer_auth(harness.cluster.secrets.admin_token).body_json({"id": "late"})
    )
    async with harness.inject_fault("pause", node):
        response = asyncio.ensure_future(request.build().send())
        await asyncio.sleep(2)
    assert (await response).status == 503
    assert [herd.id async for herd in collar.ranch.list_herds()] == ["herd"]


@pytest.mark.parametrize("stall", ["pause", "disconnection"])
async def test_a_write_that_stalled_in_an_api_worker_is_not_saved(harness, collar, stall):
    node = collar.list_nodes()[0]
    refusal_key = ("cuesta_api_responses_total", "503")
    refusal_count = (await harness.get_metrics(node)).get(refusal_key, 0)
    head = (
        f"POST /v1/ranches/{collar.ranch_id}/release HTTP/1.1\r\nHost: node\r\n"
        f"Authorization: Bearer {harness.cluster.secrets.admin_token}\r\n"
    )
    query = "SELECT count(*) FROM pg_locks WHERE pg_backend_pid() = ANY (pg_blocking_pids(pid))"
    _, writer = await asyncio.open_connection(*node.endpoint.listen_address.split(":"))
    async with connect_database(harness.cluster.database.url) as connection, connection.transaction():
        await connection.execute("SELECT FROM ranches WHERE ranch_id = $1 FOR NO KEY UPDATE", collar.ranch_id)
        # Without this header, a node that the previous test has just resumed would refuse the write at once.
        writer.write(f"{head}Attempt-Time: {time.time()}\r\n\r\n".encode())
        await wait_until("the write waits for the ranch's lock", lambda: connection.fetchval(query))
        if stall == "pause":
            async with harness.inject_fault("pause", node):
                await connection.execute("SELECT pg_sleep(2)")
        else:
            writer.close()
            await harness.get_metrics(node)  # The node has then read the end of the connection.
    await harness.wait_for_metric(node, refusal_key, refusal_count + 1)
    writer.close()
    assert not (await collar.ranch.get_herd("herd")).is_released


def start_write(harness, url, body, clock_error_s=None):
    """Send the write on a new connection, because a resumed nginx can close an idle one unread."""

    async def send_write():
        authority = harness.cluster.context.identity.authority.encode()
        async with ClientBuilder().add_root_certificate_pem(authority).build() as http:
            request = http.post(url).bearer_auth(harness.cluster.secrets.admin_token)
            if clock_error_s is not None:
                request = request.header("Attempt-Time", str(time.time() + clock_error_s))
            return await request.body_json(body).build().send()

    return asyncio.create_task(send_write())


@asynccontextmanager
async def pause_load_balancer(harness, collar):
    """Yield the ranch's URL at a load balancer that is paused for at least 3 s, while all nodes run."""
    load_balancer = harness.cluster.load_balancers[0]
    load_balancer.pause()
    try:
        yield f"{load_balancer.url}/v1/ranches/{collar.ranch_id}"
        await asyncio.sleep(3)
    finally:
        load_balancer.resume()


async def test_a_write_that_waited_in_a_paused_load_balancer_is_not_saved(harness, collar):
    async with pause_load_balancer(harness, collar) as url:
        response = start_write(harness, f"{url}/herds", {"id": "late"})
    assert (await response).status == 503
    assert [herd.id async for herd in collar.ranch.list_herds()] == ["herd"]


@pytest.mark.parametrize("clock_error_s", [0, -600, 600, None])
async def test_a_release_that_waited_in_a_load_balancer_removes_no_newer_fence(
    harness, collar, clock_error_s
):
    async with pause_load_balancer(harness, collar) as url:
        response = start_write(harness, f"{url}/release", {}, clock_error_s)
        await asyncio.sleep(1)
        await collar.save_edit()
    assert (await response).status == 503
    assert not (await collar.ranch.get_herd("herd")).is_released
    await asyncio.sleep(int((await response).get_header("Retry-After")))
    assert (await start_write(harness, f"{url}/release", {}, clock_error_s)).status == 201


@mark_open_bug(depends_on_timing=True)
async def test_a_resumed_load_balancer_passes_a_new_release_of_a_wrong_clock(harness, collar):
    """The node gets the same request as in the previous test, where it must refuse it."""
    async with pause_load_balancer(harness, collar) as url:
        await asyncio.sleep(1)
        await collar.save_edit()
    status = (await start_write(harness, f"{url}/release", {}, -600)).status
    assert status in (201, 503)
    assert_no_violations([] if status == 201 else ["a release that was sent after the pause got 503"])


@pytest.mark.parametrize("clock_error_s", [-600, 600, None])
async def test_a_resumed_node_saves_a_new_release(harness, collar, clock_error_s):
    async with AsyncExitStack() as faults:
        for node in harness.cluster.nodes:
            await faults.enter_async_context(harness.inject_fault("pause", node))
        await asyncio.sleep(2)
    for node in harness.cluster.nodes:
        await harness.get_metrics(node)
    url = f"{harness.cluster.url}/v1/ranches/{collar.ranch_id}/release"
    assert (await start_write(harness, url, {}, clock_error_s)).status == 201
