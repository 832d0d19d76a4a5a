"""API work runs in the node's workers, and neither it nor a stalled client can take webhooks' capacity."""

import asyncio
import contextlib
import json
import resource
from urllib.parse import urlsplit

import psutil
import pytest
import pytest_asyncio

from cuesta.cluster.tasks import wait_until
from cuesta.schema.base import MAX_UPLOAD_BYTES
from cuesta.schema.collars import CollarRegistration
from cuesta.service.overload import MAX_REQUESTS_PER_RANCH, WORKER_POOL_SIZE
from tests.support.cluster import connect_database
from tests.support.node_harness import start_harness

pytestmark = pytest.mark.asyncio(loop_scope="module")


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def harness(tmp_path_factory):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    async with start_harness(tmp_path_factory.mktemp("cluster"), node_count=1) as running_harness:
        yield running_harness


@pytest_asyncio.fixture(loop_scope="module")
async def collar(harness):
    return await harness.create_collar()


@pytest.fixture
def node(harness):
    return harness.cluster.nodes[0]


@pytest_asyncio.fixture(loop_scope="module")
async def start_request():
    """Provide a function that sends the head of a POST, and returns the connection's reader and writer."""
    with contextlib.ExitStack() as stack:

        async def send_head(base_url, path, body_bytes, token):
            url = urlsplit(base_url)
            reader, writer = await asyncio.open_connection(url.hostname, url.port)
            stack.callback(writer.close)
            head = f"POST {path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n"
            writer.write(
                f"{head}Content-Type: application/json\r\nContent-Length: {body_bytes}\r\n\r\n".encode()
            )
            return reader, writer

        yield send_head


async def read_response_head(reader):
    return (await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), 10)).decode().lower()


async def list_workers(node):
    async def find_all_workers():
        workers = [worker for server in psutil.Process(node.pid).children() for worker in server.children()]
        return workers if len(workers) in (4, 5) else None  # A fifth runs while the node has streams.

    return await wait_until("the node has its workers", find_all_workers)


async def test_webhooks_that_stall_in_their_body_use_no_capacity(harness, collar, start_request):
    for _ in range(6200):  # The load balancer admits 6,144.
        await start_request(harness.cluster.url, collar.path, 100, "wrong")
    await asyncio.sleep(0.2)
    assert await collar.send_uplink() == 204


async def test_a_webhook_without_a_token_is_refused_before_its_body(node, collar, start_request):
    reader, _ = await start_request(node.url, collar.path, 100, "wrong")
    assert " 401 " in await read_response_head(reader)


@pytest.mark.parametrize("is_direct", [True, False])
async def test_excess_imports_are_refused_before_their_body(harness, node, collar, start_request, is_direct):
    url = node.url if is_direct else harness.cluster.url
    token = harness.cluster.secrets.admin_token
    path = f"/v1/ranches/{collar.ranch_id}/imports/collars"
    connections = [await start_request(url, path, MAX_UPLOAD_BYTES, token) for _ in range(40)]
    reads = [asyncio.create_task(read_response_head(reader)) for reader, _ in connections]
    for _, read in zip(range(34), asyncio.as_completed(reads), strict=False):
        head = await read
        assert " 429 " in head
        assert "retry-after: " in head
    for read in reads:
        read.cancel()


async def test_one_client_can_hold_many_event_streams(harness, collar):
    url = f"{harness.cluster.url}/v1/ranches/{collar.ranch_id}/events/stream"
    async with contextlib.AsyncExitStack() as stack:
        for _ in range(20):
            request = harness.http.get(url).bearer_auth(harness.cluster.secrets.admin_token)
            response = await stack.enter_async_context(request.streamed_read_buffer_limit(1).build_streamed())
            assert response.status == 200


async def test_delivery_continues_while_every_api_worker_is_blocked(node, collar):
    version = await collar.save_edit()
    with contextlib.ExitStack() as stack:
        for worker in await list_workers(node):
            worker.suspend()
            stack.callback(worker.resume)
        await collar.receive_version(version)
        assert await collar.send_uplink() == 204
    assert (await collar.get_status()).confirmed_version == version


async def test_a_ranch_that_blocks_its_worker_does_not_block_another_ranch(harness, node, collar):
    other_collar = await harness.create_collar()
    for worker in await list_workers(node):
        worker.suspend()
        try:
            request = asyncio.create_task(collar.get_status())
            await asyncio.sleep(0.1)
            await asyncio.wait_for(other_collar.save_edit(), 5)
        finally:
            worker.resume()
        await request


async def test_urgent_changes_are_saved_while_the_ranch_is_at_its_request_limit(
    harness, node, collar, start_request
):
    root = f"/v1/ranches/{collar.ranch_id}"
    token = harness.cluster.secrets.admin_token
    connections = [
        await start_request(node.url, f"{root}/herds", 100, token) for _ in range(MAX_REQUESTS_PER_RANCH + 1)
    ]
    reads = [asyncio.create_task(reader.readline()) for reader, _ in connections]
    assert b" 429 " in await next(asyncio.as_completed(reads))
    for read in reads:
        read.cancel()
    body = json.dumps({"dev_euis": [collar.dev_eui], "geometry": None, "urgent": True}).encode()
    assert (await harness.post(f"{node.url}{root}/edits", body, token)).status == 201
    assert (await harness.post(f"{node.url}{root}/release", b"{}", token)).status == 201


async def test_killed_workers_are_replaced(node, collar):
    for worker in await list_workers(node):
        worker.kill()
    await collar.confirm_new_edit()


async def test_a_worker_reads_the_state_of_its_node(harness, node):
    assert [each.address async for each in harness.client.list_nodes()] == [node.endpoint.address]


async def test_large_bodies_are_relayed_whole(collar):
    dev_euis = [f"AA{index:014X}" for index in range(6000)]
    await collar.ranch.register_collars(
        CollarRegistration(dev_eui=each, herd_id="large") for each in dev_euis
    )
    assert [each.dev_eui async for each in collar.ranch.list_collars(herd_id="large")] == dev_euis


async def test_an_import_without_a_free_file_descriptor_gets_503(harness, node, collar):
    url = f"{node.url}/v1/ranches/{collar.ranch_id}/imports/paddocks?filename=farm.kml"
    token = harness.cluster.secrets.admin_token
    assert (await harness.post(url, b"<kml/>", token)).status == 422  # It opens the database connections.
    process = psutil.Process(node.pid)
    with contextlib.ExitStack() as stack:
        for each in (process, *process.children(recursive=True)):
            limits = each.rlimit(resource.RLIMIT_NOFILE)
            stack.callback(each.rlimit, resource.RLIMIT_NOFILE, limits)
            each.rlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
        response = await harness.post(url, b"<kml/>", token)
    assert (response.status, (await response.json())["code"]) == (503, "resources_exhausted")


async def test_a_full_database_disk_shows_in_the_metrics(harness, node, collar):
    async with connect_database(harness.cluster.database.url) as connection:
        table = await connection.fetchval(
            "SELECT oid::regclass::text FROM pg_class WHERE relname = 'ranches'"
        )
        await connection.execute(f"""
            CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE disk_full; END';
            CREATE TRIGGER fail BEFORE INSERT ON {table}
            FOR EACH ROW WHEN (NEW.name = 'Full') EXECUTE FUNCTION fail()
        """)
    request = harness.http.put(f"{node.url}/v1/ranches/full").bearer_auth(harness.cluster.secrets.admin_token)
    assert (await request.body_json({"name": "Full"}).build().send()).status == 503
    await asyncio.wait_for(harness.wait_for_metric(node, ("cuesta_store_available",), 0), 20)
    assert (await harness.get_metrics(node))["cuesta_store_disk_full",] == 1


async def test_a_webhook_in_progress_at_shutdown_announces_the_close(harness, node, collar, start_request):
    await collar.receive_version(await collar.save_edit())
    body = collar.build_uplink()
    token = harness.cluster.secrets.webhook_token
    async with connect_database(harness.cluster.database.url) as connection, connection.transaction():
        table = await connection.fetchval(
            "SELECT oid::regclass::text FROM pg_class WHERE relname = 'receipts'"
        )
        await connection.execute(f"LOCK TABLE {table} IN EXCLUSIVE MODE")  # The webhook waits for its commit.
        reader, writer = await asyncio.open_connection(*node.endpoint.address.split(":"))
        head = f"POST {collar.path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n".encode()
        writer.write(
            head + b"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)
        )
        await asyncio.sleep(0.05)
        shutdown = asyncio.create_task(node.stop())
        response_head = await read_response_head(reader)
    writer.close()
    await shutdown
    await node.start()
    assert "connection: close" in response_head


async def test_killing_the_node_kills_its_workers(node):
    workers = await list_workers(node)
    for worker in workers:
        worker.suspend()  # A suspended worker cannot exit by itself.
    reaper = psutil.Process(node.reaper_pid)
    reaper.suspend()  # It would kill them too.
    try:
        psutil.Process(node.pid).kill()

        async def have_all_exited():
            return all(not each.is_running() or each.status() == psutil.STATUS_ZOMBIE for each in workers)

        await asyncio.wait_for(wait_until("the workers have exited", have_all_exited), 10)
    finally:
        reaper.resume()


async def test_urgent_edits_of_other_ranches_leave_a_connection_for_a_release(harness, node, collar):
    others = [await harness.create_collar() for _ in range(WORKER_POOL_SIZE)]
    token = harness.cluster.secrets.admin_token
    body = json.dumps({"herd_id": "herd", "geometry": None, "urgent": True}).encode()
    query = (
        "SELECT count(DISTINCT pid) = $1 FROM pg_locks WHERE pg_backend_pid() = ANY (pg_blocking_pids(pid))"
    )
    async with connect_database(harness.cluster.database.url) as connection, connection.transaction():
        ranch_ids = [each.ranch_id for each in others]
        await connection.execute("SELECT FROM ranches WHERE ranch_id = ANY ($1) FOR NO KEY UPDATE", ranch_ids)
        edits = asyncio.gather(
            *(harness.post(f"{node.url}/v1/ranches/{each}/edits", body, token) for each in ranch_ids)
        )
        await wait_until("every edit waits for its lock", lambda: connection.fetchval(query, len(others)))
        release = await harness.post(f"{node.url}/v1/ranches/{collar.ranch_id}/release", b"{}", token)
    assert {release.status, *(edit.status for edit in await edits)} == {201}
