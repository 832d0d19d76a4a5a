"""Routing, retries and error responses of nginx.

The mock nodes refuse the connections of the ingress, like nodes of an earlier release. nginx therefore posts
webhooks to them itself.
"""

import asyncio
import json

import pytest
from pyreqwest.client import ClientBuilder

from cuesta.api.load_balancers import CHECK_PATH
from cuesta.client.transport import Request, RetryPolicy, Transport
from cuesta.cluster.local import LocalCluster
from tests.support.cluster import send_request
from tests.support.uplinks import encode_uplink_copies

WEBHOOK_PATH = "/v1/webhooks/tts/north"
[UPLINK] = encode_uplink_copies("north", "0" * 16, 0.0, 1, b"", 7, [("gateway", -90)])
EDITS_PATH = "/v1/ranches/north/edits"


@pytest.fixture
async def cluster(create_config):
    async with LocalCluster(create_config(partitionable=True)) as running_cluster:
        yield running_cluster


@pytest.fixture
async def direct_cluster(create_config):
    """Provide a cluster whose killed nodes refuse connections. The partition proxy would accept them."""
    async with LocalCluster(create_config()) as running_cluster:
        yield running_cluster


async def find_serving_index(cluster, url):
    headers = {"authorization": f"Bearer {cluster.secrets.webhook_token}"}
    status, _, body = await send_request(url, "POST", UPLINK, headers)
    assert status == 200
    return [node.endpoint.address for node in cluster.nodes].index(body["address"])


async def test_every_load_balancer_routes_a_ranch_to_the_same_node(cluster):
    owners = set()
    for ranch_index in range(12):
        path = f"/v1/ranches/ranch-{ranch_index}/edits"
        indexes = {await find_serving_index(cluster, url + path) for url in cluster.urls}
        assert len(indexes) == 1
        owners |= indexes
    assert len(owners) > 1


@pytest.mark.parametrize("action", ["kill", "pause", "partition"])
async def test_webhooks_reach_the_other_nodes_when_a_machine_fails(cluster, action):
    await cluster.inject_fault(action, "machine", 1)
    assert {await find_serving_index(cluster, cluster.url + WEBHOOK_PATH) for _ in range(3)} == {0, 2}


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


@pytest.mark.parametrize("action", ["pause", "partition"])
async def test_no_request_goes_to_a_silent_node_after_a_check(cluster, action):
    owner_index = await find_serving_index(cluster, cluster.url + EDITS_PATH)
    await cluster.inject_fault(action, "backend", owner_index)
    async with ClientBuilder().no_proxy().build() as client:
        await client.head(cluster.url + CHECK_PATH).build().send()
    # Without an idempotency key, this request would wait for the silent node, and then fail.
    assert await find_serving_index(cluster, cluster.url + EDITS_PATH) != owner_index


async def test_no_request_goes_to_a_silent_node_while_slow_requests_have_marked_the_others(cluster):
    faults = [await cluster.inject_fault("pause", "backend", index) for index in range(3)]
    urls = [f"{cluster.url}/v1/ranches/ranch-{index}/edits" for index in range(30)]
    requests = asyncio.gather(*(send_request(url, "GET") for url in urls), return_exceptions=True)
    await asyncio.wait([requests], timeout=7)  # Above the timeout of a repeatable request.
    for fault in faults[1:]:
        await cluster.recover_fault(fault)
    async with ClientBuilder().no_proxy().build() as client:
        await client.head(cluster.url + CHECK_PATH).build().send()
    assert {await find_serving_index(cluster, cluster.url + EDITS_PATH) for _ in range(4)} == {1, 2}
    await cluster.recover_fault(faults[0])
    await requests


async def test_edit_without_an_idempotency_key_is_not_repeated(cluster):
    owner_index = await find_serving_index(cluster, cluster.url + EDITS_PATH)
    fault = await cluster.inject_fault("pause", "backend", owner_index)
    request = asyncio.create_task(find_serving_index(cluster, cluster.url + EDITS_PATH))
    await asyncio.sleep(7)  # Above the timeout of a repeatable request.
    await cluster.recover_fault(fault)
    assert await request == owner_index


async def test_outage_is_a_problem_response_and_ends_with_the_first_recovered_node(direct_cluster):
    cluster = direct_cluster
    faults = [await cluster.inject_fault("kill", "backend", index) for index in range(3)]
    status, headers, problem = await send_request(cluster.url + EDITS_PATH, "POST")
    assert (status, problem["status"], headers["retry-after"]) == (503, 503, "1")
    assert headers["content-type"] == "application/problem+json"

    await cluster.recover_fault(faults[1])  # nginx still has all three nodes marked as failed.
    assert await find_serving_index(cluster, cluster.url + EDITS_PATH) == 1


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
