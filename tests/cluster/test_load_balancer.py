"""Routing, retries and error responses of nginx."""

import asyncio
import json
import re
import socket
from urllib.parse import urlsplit

import pytest

from cuesta.client.transport import Request, RetryPolicy, Transport
from cuesta.cluster.local import LocalCluster
from cuesta.deploy.configuration import render_template
from cuesta.server.http.protocol import WEBHOOK_HEAD
from cuesta.server.overload import MAX_QUEUE_LENGTH
from tests.support.cluster import send_request

WEBHOOK_PATH = "/v1/webhooks/tts/north"
EDITS_PATH = "/v1/ranches/north/edits"


@pytest.fixture
async def cluster(create_config):
    async with LocalCluster(create_config(partitionable=True)) as running_cluster:
        yield running_cluster


async def find_serving_index(cluster, url):
    status, _, body = await send_request(url, "POST", b"{}")
    assert status == 200
    return [node.endpoint.address for node in cluster.nodes].index(body["address"])


async def fetch_upstream_port(cluster):
    """Return the source port of the connection on which a node receives a webhook."""
    _, _, body = await send_request(cluster.url + WEBHOOK_PATH, "POST", b"{}")
    return body["client_port"]


async def test_every_load_balancer_routes_a_ranch_to_the_same_node(cluster):
    owners = set()
    for ranch_index in range(12):
        paths = [
            f"/v1/webhooks/chirpstack/ranch-{ranch_index}?event=up",
            f"/v1/ranches/ranch-{ranch_index}/edits",
        ]
        indexes = {await find_serving_index(cluster, url + path) for url in cluster.urls for path in paths}
        assert len(indexes) == 1
        owners |= indexes
    assert len(owners) > 1


async def test_a_webhook_reaches_the_node_in_the_form_of_its_fast_path(cluster):
    headers = {
        "content-type": "application/json",
        "x-downlink-apikey": "key",
        "authorization": "Bearer token",
    }
    for path in (WEBHOOK_PATH, "/v1/webhooks/chirpstack/north?event=up"):
        _, _, body = await send_request(cluster.url + path, "POST", b"{}", headers)
        assert WEBHOOK_HEAD.fullmatch(body["head"].encode())


@pytest.mark.parametrize("action", ["kill", "pause", "partition"])
async def test_webhook_reaches_another_node_when_the_machine_of_its_owner_fails(cluster, action):
    owner_index = await find_serving_index(cluster, cluster.url + WEBHOOK_PATH)
    fault = await cluster.inject_fault(action, "machine", owner_index)
    assert await find_serving_index(cluster, cluster.urls[owner_index - 1] + WEBHOOK_PATH) != owner_index
    await cluster.recover_fault(fault)
    assert await find_serving_index(cluster, cluster.urls[owner_index] + WEBHOOK_PATH) == owner_index


@pytest.mark.parametrize("action", ["pause", "partition"])
async def test_api_requests_reach_another_node_without_webhook_traffic(cluster, action):
    owner_index = await find_serving_index(cluster, cluster.url + EDITS_PATH)
    await cluster.inject_fault(action, "backend", owner_index)

    async def fetch_serving_address(url, request):
        transport = Transport([url], "token", RetryPolicy(timeout_s=0, attempt_timeout_s=20), None)
        try:
            return json.loads(await transport.send_request(request))["address"]
        finally:
            await transport.close()

    requests = [Request("GET", EDITS_PATH), Request("POST", EDITS_PATH, body=b"{}")]
    addresses = await asyncio.gather(*map(fetch_serving_address, cluster.urls, requests))
    assert cluster.nodes[owner_index].endpoint.address not in addresses


async def test_edit_without_an_idempotency_key_is_not_repeated(cluster):
    owner_index = await find_serving_index(cluster, cluster.url + EDITS_PATH)
    fault = await cluster.inject_fault("pause", "backend", owner_index)
    request = asyncio.create_task(find_serving_index(cluster, cluster.url + EDITS_PATH))
    await asyncio.sleep(7)  # Above the timeout of a repeatable request.
    await cluster.recover_fault(fault)
    assert await request == owner_index


async def test_outage_is_a_problem_response_and_ends_with_the_first_recovered_node(cluster):
    faults = [await cluster.inject_fault("kill", "backend", index) for index in range(3)]
    status, headers, problem = await send_request(cluster.url + WEBHOOK_PATH, "POST")
    assert (status, problem["status"], headers["retry-after"]) == (503, 503, "1")
    assert headers["content-type"] == "application/problem+json"

    await cluster.recover_fault(faults[1])  # nginx still has all three nodes marked as failed.
    assert await find_serving_index(cluster, cluster.url + WEBHOOK_PATH) == 1


def render_config(node_count, load_balancer_count):
    """Return the configuration, and its limit on concurrent webhooks."""
    config = render_template(
        "nginx.conf",
        listen_address="127.0.0.1:8480",
        node_addresses=[f"127.0.0.1:{8000 + index}" for index in range(node_count)],
        drained_addresses=(),
        worker_count=1,
        load_balancer_count=load_balancer_count,
        tls_directory=None,
    )
    return config, int(re.search(r"limit_conn webhooks (\d+);", config)[1])


@pytest.mark.parametrize("node_count", [3, 8, 16])
def test_one_node_with_a_full_queue_leaves_capacity_for_the_other_nodes(node_count):
    _, max_webhook_count = render_config(node_count, load_balancer_count=3)
    assert MAX_QUEUE_LENGTH + 100 * (node_count - 1) <= 3 * max_webhook_count < node_count * MAX_QUEUE_LENGTH


@pytest.mark.parametrize("node_count", [1, 16])
def test_every_upstream_can_keep_a_connection_for_each_concurrent_webhook(node_count):
    config, max_webhook_count = render_config(node_count, load_balancer_count=1)
    pool_sizes = [int(size) for size in re.findall(r"keepalive (\d+);", config)]
    assert len(pool_sizes) == len(re.findall(r"upstream \w+ {", config))
    assert min(pool_sizes) >= max_webhook_count


async def test_a_client_timeout_keeps_the_connection_to_the_node(cluster):
    owner_index = await find_serving_index(cluster, cluster.url + WEBHOOK_PATH)
    expected_port = await fetch_upstream_port(cluster)
    fault = await cluster.inject_fault("pause", "backend", owner_index)
    url = urlsplit(cluster.url)
    with socket.create_connection((url.hostname, url.port)) as connection:
        connection.sendall(f"POST {WEBHOOK_PATH} HTTP/1.1\r\nHost: test\r\n\r\n".encode())
        await asyncio.sleep(0.3)
    await asyncio.sleep(0.3)  # nginx detects the closed connection.
    await cluster.recover_fault(fault)
    await asyncio.sleep(1)  # The node answers the abandoned request.
    assert await fetch_upstream_port(cluster) == expected_port


async def test_refusals_are_problem_responses(cluster):
    cases = [
        ("POST", "/v1/ranches/north/edits", bytes(18 * 2**20), 413),
        ("GET", "/v1/" + "x" * 9000, b"", 414),
        ("GET", "/v1/%00", b"", 400),
        ("TRACE", "/v1/ranches", b"", 405),
        ("GET", "/metrics", b"", 404),
        ("POST", "//%69nternal/events", b"", 404),
    ]
    for method, path, body, expected_status in cases:
        status, headers, problem = await send_request(cluster.url + path, method, body)
        assert status == problem["status"] == expected_status
        assert headers["content-type"] == "application/problem+json"
