"""Each single link of a node is cut while the collars of several ranches report through the ingress."""

import asyncio
import contextlib
from datetime import UTC, datetime

import pytest
import pytest_asyncio

from cuesta.cluster.tasks import wait_until
from cuesta.integrations.reachability import PROBE_TIMEOUT_S
from cuesta.node.membership.dependencies import SETTLING_TIME_S
from cuesta.schema.networks import NetworkRequest
from cuesta.storage.connection.database import BULK_TIMEOUT_S, Database
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.ranches.transactions import write_ranch
from tests.support.node_harness import start_harness
from tests.support.release_load import FAILOVER_TIMEOUT_S, generate_load, release_ranch

pytestmark = pytest.mark.asyncio(loop_scope="module")


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def harness(tmp_path_factory):
    async with start_harness(tmp_path_factory.mktemp("cluster"), 3, partitionable=True) as running_harness:
        yield running_harness


@pytest_asyncio.fixture(loop_scope="module")
async def collar(harness):
    await harness.wait_until_healthy()
    new_collar = await harness.create_collar()
    await harness.wait_until_placed(new_collar.ranch_id)
    await new_collar.confirm_new_edit()
    return new_collar


@contextlib.asynccontextmanager
async def cut_links(cluster, node, *links):
    services = {
        "database": cluster.database.nodes,
        "peers": [each for each in cluster.nodes if each is not node],
        "ingress": cluster.ingresses,
        "load_balancers": cluster.load_balancers,
        "network_server": [],
    }
    for link in links:
        await cluster.context.network.cut_link(node, services[link])
    try:
        yield
    finally:
        await cluster.context.network.heal_partitions()


@pytest.mark.parametrize("link", ["database", "network_server", "peers", "ingress", "load_balancers"])
async def test_a_release_reaches_every_collar_and_no_status_regresses(harness, collar, link):
    async with (
        generate_load(harness, collar) as collars,
        cut_links(harness.cluster, collar.list_nodes()[0], link),
    ):
        await asyncio.gather(*map(release_ranch, collars))


@pytest.mark.parametrize("links", [("ingress", "peers"), ("network_server",)])
async def test_a_returning_owner_knows_the_uplinks_that_its_standby_handled(harness, collar, links):
    owner, standby, _ = collar.list_nodes()
    webhook_url = harness.cluster.webhook_url
    async with cut_links(harness.cluster, owner, *links):
        await harness.wait_for_metric(standby, ("cuesta_peer_up", owner.endpoint.address), 0)
        await collar.confirm_new_edit(webhook_url)
        sent_at = datetime.now(UTC)  # The contact of the previous uplink can still be unwritten.
        assert await collar.send_uplink(webhook_url) == 204

        async def has_new_contact():
            return (await collar.get_status()).last_contact_at >= sent_at

        await wait_until("the standby has written the contact", has_new_contact)
    await harness.wait_until_healthy()
    await collar.save_edit()
    request_count = len(harness.queue_requests)
    assert (await harness.post(webhook_url + collar.path, collar.sent_bodies[-1])).status == 204
    assert harness.queue_requests[request_count:] == []  # A duplicate gets no fragment.


async def test_an_isolated_owner_acknowledges_no_report_that_its_crash_would_hide(harness, collar):
    owner, standby, _ = collar.list_nodes()
    build_report = collar.firmware.build_report
    assert await collar.send_uplink(owner.direct_url) == 204
    async with cut_links(harness.cluster, owner, "database", "peers", "ingress"):
        await harness.wait_for_metric(standby, ("cuesta_peer_up", owner.endpoint.address), 0)
        await harness.wait_for_metric(owner, ("cuesta_peer_up", standby.endpoint.address), 0)
        await harness.wait_for_metric(owner, ("cuesta_store_available",), 0)
        await asyncio.sleep(SETTLING_TIME_S)  # The last successful probe of the database expires.
        collar.firmware.build_report = lambda _position, battery_percent: build_report(None, battery_percent)
        assert await collar.send_uplink(owner.direct_url) == 503
    await harness.wait_until_healthy()

    async def is_unfenced():
        return (await collar.get_status()).containment == "not_entered"

    await wait_until("the owner has written the report that it kept", is_unfenced)


async def test_a_database_outage_moves_no_ranch(harness, collar):
    def count_handovers():
        return sum(
            node.log_path.read_text().count("dependency_unreachable") for node in harness.cluster.nodes
        )

    expected_count = count_handovers()
    async with harness.inject_fault("pause"):
        await asyncio.sleep(10)
    await harness.wait_until_healthy()
    await collar.confirm_new_edit()
    assert count_handovers() == expected_count


async def test_a_node_that_fails_between_parse_and_bind_does_not_block_a_release(harness, collar):
    async def abandon_transaction(database):
        async with write_ranch(database, collar.ranch_id, 0, BULK_TIMEOUT_S, "urgent") as ranch:
            await ranch.connection.prepare("SELECT 1")
            await asyncio.wait_for(collar.ranch.release_ranch(), FAILOVER_TIMEOUT_S)
            is_released.set()

    is_released = asyncio.Event()
    async with Database(harness.cluster.database.url) as database:
        with pytest.raises(StoreUnavailableError):
            await abandon_transaction(database)
    assert is_released.is_set()


async def test_a_node_without_both_dependencies_passes_a_release_on(harness, collar):
    owner, standby, _ = collar.list_nodes()
    url = f"{owner.direct_url}/v1/ranches/{collar.ranch_id}/release"
    async with cut_links(harness.cluster, owner, "database", "network_server"):
        await harness.wait_for_metric(standby, ("cuesta_peer_up", owner.endpoint.address), 0)
        await asyncio.sleep(SETTLING_TIME_S)  # The node has then noticed the second link too.
        response = await harness.post(url, b"", harness.cluster.secrets.admin_token)
    assert response.get_header("X-Accel-Redirect") == "@reroute"


async def test_a_node_without_the_database_and_its_peers_is_not_ready(harness, collar):
    node = collar.list_nodes()[0]

    async def is_unready():
        return (await harness.http.get(f"{node.direct_url}/readyz").build().send()).status == 503

    async with cut_links(harness.cluster, node, "database", "peers", "ingress"):
        await wait_until("/readyz fails", is_unready)


async def test_a_node_takes_no_ranch_back_in_a_database_outage(harness, collar):
    owner, standby, _ = collar.list_nodes()
    async with cut_links(harness.cluster, owner, "network_server"):
        await harness.wait_for_metric(standby, ("cuesta_peer_up", owner.endpoint.address), 0)
        version = await collar.save_edit()
        await asyncio.sleep(2)  # The owner has then unloaded the ranch.
        async with harness.inject_fault("pause"):
            await harness.cluster.context.network.heal_partitions()
            await asyncio.sleep(2 * SETTLING_TIME_S)
            await collar.receive_version(version, harness.cluster.webhook_url)


async def test_with_other_networks_a_peer_relays_the_downlinks_and_no_ranch_moves(harness, collar):
    request = NetworkRequest(dialect="tts", url="http://127.0.0.1:1", key="key", region="EU868")
    await harness.client.networks.put_network("other", request, verify=False)
    owner = collar.list_nodes()[0]
    try:
        async with cut_links(harness.cluster, owner, "network_server"):
            await collar.confirm_new_edit()
            await asyncio.sleep(2 * SETTLING_TIME_S + PROBE_TIMEOUT_S)
            await collar.confirm_new_edit()
            assert (await collar.ranch.get_ranch()).owner == owner.endpoint.address
            assert (await harness.get_metrics(owner))["cuesta_network_failures_total", "default"] > 0
    finally:
        await harness.client.networks.delete_network("other")
