"""The nodes make their load balancers drop a silent node, before any API request has waited for it."""

import asyncio

import pytest

from cuesta.client.api import CuestaClient
from cuesta.cluster.tasks import wait_until
from tests.support.node_harness import start_harness

# Each of two nodes asks each of three load balancers, and asks again only after the check has ended.
AWAITED_CHECK_COUNT = 2 * 3 * 10


@pytest.mark.parametrize("action", ["pause", "partition"])
async def test_no_api_request_goes_to_a_silent_node(tmp_path, action):
    async with start_harness(tmp_path, 3, partitionable=True) as harness:
        await harness.wait_until_healthy()
        silent_node, other_node, _ = harness.cluster.nodes
        load_balancer = harness.cluster.load_balancers[0]
        await load_balancer.reload_upstreams()  # This clears the failures of the nodes' start.

        async def get_check_count():
            return (await harness.get_metrics(other_node))["cuesta_load_balancer_checks_total",]

        async def are_checks_repeating():
            return await get_check_count() >= initial_count + AWAITED_CHECK_COUNT

        initial_count = await get_check_count()
        async with (
            harness.inject_fault(action, silent_node),
            CuestaClient(load_balancer.url, harness.cluster.secrets.admin_token) as client,
        ):
            await wait_until("every load balancer has checked the nodes", are_checks_repeating)
            await asyncio.gather(*(client.get_identity() for _ in range(60)))  # Each goes to a random node.
        # nginx logs a request that times out. Every 10 s, it lets one test the node again.
        assert load_balancer.log_path.read_text().count("/v1/identity HTTP") <= 1
