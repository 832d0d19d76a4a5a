"""An ingress and two nodes, with TLS as in production, under more webhooks than the nodes can take."""

import asyncio
import signal
import ssl
import time
from collections import Counter

import pytest
import pytest_asyncio

from cuesta.bench.http_pool import HttpPool
from cuesta.cluster.tasks import wait_until
from cuesta.service import overload
from tests.support.node_harness import start_harness

pytestmark = pytest.mark.asyncio(loop_scope="module")


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def harness(tmp_path_factory):
    async with start_harness(tmp_path_factory.mktemp("cluster"), 2, is_encrypted=True) as running_harness:
        yield running_harness


@pytest_asyncio.fixture(loop_scope="module")
async def collar(harness):
    await harness.wait_until_healthy()
    new_collar = await harness.create_collar()
    await harness.wait_until_placed(new_collar.ranch_id)
    return new_collar


async def get_topology(harness):
    """Return each node's number of accepted connections, and the version of its placement."""
    names = "cuesta_accepted_connections_total", "cuesta_placement_version"
    return [(await harness.get_metrics(node))[(name,)] for node in harness.cluster.nodes for name in names]


async def test_overload_sheds_reports_keeps_receipts_opens_no_connection_and_moves_no_cell(harness, collar):
    version = await collar.save_edit()
    await collar.receive_version(version)
    report = collar.sent_bodies[0]
    url = harness.cluster.webhook_url
    expected_topology = await get_topology(harness)
    statuses = Counter()
    pool = HttpPool([url], harness.cluster.secrets.webhook_token, max_connection_count=900)
    flood_size = overload.MAX_CREDIT + 200

    async def has_shed():
        return statuses[503] > 0

    async def is_answered():
        return statuses.total() == flood_size

    first, second = harness.cluster.nodes
    async with harness.inject_fault("pause", first), harness.inject_fault("pause", second):
        for _ in range(flood_size):
            pool.post(
                collar.path.encode(), report, time.monotonic(), lambda status, _: statuses.update([status])
            )
            await asyncio.sleep(0)
        await wait_until("a report is shed", has_shed)
        acknowledgement = asyncio.create_task(collar.send_uplink(url))
        await asyncio.wait([acknowledgement], timeout=3 * overload.QUEUE_TIMEOUT_S)
    assert await acknowledgement == 204
    assert (await collar.get_status()).confirmed_version == version
    await wait_until("every report is answered", is_answered)
    assert statuses.keys() <= {204, 503}  # No webhook succeeds if the pause has exceeded the silence timeout.
    await collar.confirm_new_edit(url)
    assert await get_topology(harness) == expected_topology


async def test_a_pause_of_all_nodes_opens_no_connection_and_reloads_no_ranch(harness, collar):
    await collar.receive_version(await collar.save_edit())
    expected_topology = await get_topology(harness)
    first, second = harness.cluster.nodes
    load_key = ("cuesta_complete_ranch_loads_total",)
    await asyncio.sleep(2)  # The standby has then loaded the ranch too.
    expected_load_counts = [(await harness.get_metrics(node))[load_key] for node in (first, second)]
    async with harness.inject_fault("pause", first), harness.inject_fault("pause", second):
        assert await collar.send_uplink() == 503
        # `resume` first lists a node's processes. An owner reloads if its peer resumes 0.5 s after it.
        for node in (first, second):
            node.send_signal(signal.SIGCONT)
    await collar.confirm_new_edit()
    assert await get_topology(harness) == expected_topology
    assert [(await harness.get_metrics(node))[load_key] for node in (first, second)] == expected_load_counts


async def test_a_worker_that_is_behind_runs_only_the_requests_whose_clients_still_wait(harness, collar):
    node = harness.cluster.nodes[0]
    token, path = harness.cluster.secrets.admin_token, f"/v1/ranches/{collar.ranch_id}"
    refusal_key = ("cuesta_api_responses_total", "503")
    refusal_count = (await harness.get_metrics(node)).get(refusal_key, 0)
    for process in node.list_processes():
        if process.pid != node.pid:
            process.suspend()
    try:
        _, writer = await asyncio.open_connection(
            *node.endpoint.listen_address.split(":"),
            ssl=ssl.create_default_context(cadata=harness.cluster.context.identity.authority),
        )
        writer.write(f"GET {path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
        request = harness.http.post(f"{node.url}{path}/herds").bearer_auth(token).body_json({"id": "calves"})
        response = asyncio.ensure_future(request.header("Attempt-Time", str(time.time())).build().send())
        await asyncio.sleep(overload.LATE_API_REQUEST_DELAY_S)
        writer.close()
        await writer.wait_closed()
        await asyncio.sleep(2 * overload.LATE_API_REQUEST_DELAY_S)
    finally:
        node.resume()
    assert (await response).status == 201
    await harness.wait_for_metric(node, refusal_key, refusal_count + 1)


async def test_a_load_balancer_delivers_webhooks_while_the_ingress_is_down(harness, collar):
    [ingress] = harness.cluster.ingresses
    await ingress.kill()
    await collar.confirm_new_edit(harness.cluster.url)
    await ingress.start()
    await collar.confirm_new_edit(ingress.url)
