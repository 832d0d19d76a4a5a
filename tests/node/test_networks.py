"""Several networks on two real nodes behind an ingress."""

import asyncio
import contextlib
import itertools

import pytest
import pytest_asyncio
from pyreqwest.exceptions import RequestError

from cuesta.cluster.tasks import wait_until
from cuesta.lorawan.airtime import DataRate, compute_downlink_airtime_s
from cuesta.schema.networks import NetworkRequest
from cuesta.schema.ranches import RanchRequest
from cuesta.simulator.run.queue_api import serve_queue_api
from cuesta.simulator.run.shared_clock import SharedClock
from cuesta.simulator.world.messages import QueueResponse
from tests.support.cluster import connect_database
from tests.support.node_harness import UPLINK_INTERVAL_S, start_harness

pytestmark = pytest.mark.asyncio(loop_scope="module")
_network_numbers = itertools.count(1)


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def harness(tmp_path_factory):
    async with start_harness(tmp_path_factory.mktemp("cluster"), node_count=2) as running_harness:
        await running_harness.wait_until_healthy()
        yield running_harness


class Network:
    def __init__(self, harness):
        self.id = f"network-{next(_network_numbers)}"
        self.dev_euis = set()  # The server has received requests for these.
        self.delay_s = 0
        self._harness = harness

    def handle_request(self, request):
        self.dev_euis.add(request.dev_eui)
        self._harness.queue_requests.append(request)
        return QueueResponse(200, delay_s=self.delay_s)

    async def save(self, **settings):
        request = NetworkRequest(dialect="tts", url=self.url, key=self.id, **{"region": "EU868"} | settings)
        return await self._harness.client.networks.put_network(self.id, request)

    async def add_collar(self, collar=None):
        collar = collar or await self._harness.create_collar()
        await collar.ranch.put_ranch(RanchRequest(network_id=self.id, previous_network_id=None))
        collar.webhook_token = self.token
        await wait_for_status(collar, 204)
        return collar


@contextlib.asynccontextmanager
async def serve_network(harness, **settings):
    network = Network(harness)
    async with serve_queue_api("tts", network.id, network.handle_request) as network.url:
        network.token = (await network.save(**settings)).webhook_token
        network.dev_euis.clear()
        yield network


async def wait_for_status(collar, expected):
    """Each process of the ingress learns of a change by itself."""

    async def has_status():
        return {await collar.send_uplink() for _ in range(8)} == {expected}

    await wait_until(f"the webhooks get {expected}", has_status)


async def test_a_token_reports_only_for_the_ranches_of_its_network(harness):
    async with serve_network(harness) as north, serve_network(harness) as south:
        collars = [await harness.create_collar(), await north.add_collar(), await south.add_collar()]
        tokens = [collar.webhook_token for collar in collars]
        for collar, own_token in zip(collars, tokens, strict=True):
            await collar.receive_version(version := await collar.save_edit())
            for collar.webhook_token in set(tokens) - {own_token}:
                for base_url in (None, *(node.url for node in harness.cluster.nodes)):
                    assert await collar.send_uplink(base_url) == 403
            assert (await collar.get_status()).confirmed_version < version
            collar.webhook_token = own_token
            assert await collar.send_uplink() == 204
            assert (await collar.get_status()).confirmed_version == version
        assert [north.dev_euis, south.dev_euis] == [{collar.dev_eui} for collar in collars[1:]]


async def test_an_ingress_with_a_networks_token_reports_only_for_that_network(harness, monkeypatch):
    ingress = harness.cluster.ingresses[0]
    async with serve_network(harness) as network:
        own_collar, default_collar = await network.add_collar(), await harness.create_collar()
        with monkeypatch.context() as patch:
            patch.setitem(
                (await ingress.prepare_command()).environment, "CUESTA_WEBHOOK_TOKEN", network.token
            )
            await ingress.stop()
            await ingress.start()
        try:
            await harness.wait_until_healthy()
            await own_collar.confirm_new_edit(ingress.url)
            assert await default_collar.send_uplink(ingress.url) == 401
            default_collar.webhook_token = network.token
            assert await default_collar.send_uplink(ingress.url) == 403
        finally:
            await ingress.stop()
            await ingress.start()
            await harness.wait_until_healthy()


async def test_a_previous_token_is_accepted_until_it_is_revoked(harness):
    async with serve_network(harness) as network:
        collar = await network.add_collar()
        collar.webhook_token = (await harness.client.networks.create_webhook_token(network.id)).webhook_token
        await wait_for_status(collar, 204)
        collar.webhook_token = network.token
        assert await collar.send_uplink() == 204
        await harness.client.networks.revoke_previous_webhook_token(network.id)
        await wait_for_status(collar, 401)


async def test_a_restarted_ingress_answers_503_to_an_unknown_token_until_it_has_reached_a_node(tmp_path):
    async with start_harness(tmp_path, node_count=1) as harness, serve_network(harness) as network:
        collar = await network.add_collar()
        cluster = harness.cluster
        async with harness.inject_fault("pause", cluster.nodes[0]):
            await cluster.ingresses[0].kill()
            await cluster.ingresses[0].start()

            async def send_uplink():
                with contextlib.suppress(RequestError):
                    return await collar.send_uplink(cluster.webhook_url)

            assert await wait_until("the ingress answers", send_uplink) == 503
        await wait_for_status(collar, 204)
        collar.webhook_token = "unknown"
        await wait_for_status(collar, 401)


async def test_a_slow_server_delays_no_other_network(harness):
    async with serve_network(harness) as slow, serve_network(harness) as fast:
        slow_collars = [await slow.add_collar() for _ in range(6)]
        fast_collar = await fast.add_collar()
        owners = [(await each.ranch.get_ranch()).owner for each in (*slow_collars, fast_collar)]
        slow.delay_s = 6
        for collar in slow_collars:
            await collar.save_edit()
        await asyncio.gather(*(collar.send_uplink() for collar in slow_collars))
        assert len(slow.dev_euis) == len(slow_collars)
        await fast_collar.confirm_new_edit()
        assert [(await each.ranch.get_ranch()).owner for each in (*slow_collars, fast_collar)] == owners


async def test_equal_gateway_names_stay_apart_unless_they_are_declared_as_one(harness):
    async with (
        serve_network(harness) as north,
        serve_network(harness) as south,
        serve_network(harness, shared_gateways={"hill": f"{north.id}:hill"}) as sharing,
    ):
        collars = [await harness.create_collar() for _ in range(3)]
        for network, collar in zip((north, south, sharing), collars, strict=True):
            collar.gateway_id = "hill"
            await (await network.add_collar(collar)).confirm_new_edit()

        async def has_expected_links():
            loads = [load for collar in collars async for load in collar.ranch.list_gateways()]
            expected = [(f"{north.id}:hill", 2), (f"{south.id}:hill", 1), (f"{north.id}:hill", 2)]
            return [(load.gateway_id, load.ranch_count) for load in loads] == expected

        await wait_until("the gateways are stored", has_expected_links)
        async with connect_database(harness.cluster.database.url) as connection:
            # Neither server counts the other's frames, so the nodes lease this gateway's airtime.
            query = "SELECT true FROM airtime_charges WHERE gateway_id = $1"
            await wait_until("airtime is leased", lambda: connection.fetchval(query, f"{north.id}:hill"))
            assert not await connection.fetchval(query, "hill")


@pytest.mark.parametrize("is_declared", [True, False])
async def test_two_networks_keep_the_duty_cycle_of_a_gateway_that_is_declared_as_shared(
    tmp_path, is_declared
):
    clock = SharedClock(tmp_path / "clock")
    async with (
        start_harness(tmp_path / "cluster", node_count=2, clock=clock) as harness,
        serve_network(harness) as north,
        serve_network(harness, shared_gateways={"mast": f"{north.id}:mast"} if is_declared else {}) as south,
    ):
        collars = [await network.add_collar() for network in [north, south] * 16]
        times = itertools.count(max(collar.timestamp for collar in collars) + UPLINK_INTERVAL_S, 20)

        async def send_uplink(collar):
            now = next(times)
            for each in collars:
                clock.set_time(each.ranch_id, now)
            collar.timestamp = now - UPLINK_INTERVAL_S
            await collar.send_uplink()

        for collar in collars:
            await send_uplink(collar)  # The first webhook after the clock's step counts as late.
            await collar.save_edit()
            collar.gateway_id, collar.spreading_factor = "mast", 12
            await send_uplink(collar)
        # Without sent events, any fragment can have left in one sub-band, whose allowance is 36 s.
        airtime_s = sum(
            compute_downlink_airtime_s(len(request.items[0].payload), DataRate(12))
            for request in harness.queue_requests
            if request.items and request.dev_eui in north.dev_euis | south.dev_euis
        )
        assert north.dev_euis and south.dev_euis
        assert (airtime_s <= 36) == is_declared


async def test_a_collar_is_served_where_it_reports_while_its_ranch_moves(harness):
    async with serve_network(harness) as network:
        collar = await harness.create_collar()
        await collar.confirm_new_edit()
        await collar.ranch.put_ranch(RanchRequest(network_id=network.id))
        await collar.confirm_new_edit()
        assert (network.dev_euis, (await collar.ranch.get_ranch()).moved_collar_count) == (set(), 0)

        version = await collar.save_edit()
        collar.webhook_token = network.token
        await collar.receive_version(version)
        await wait_for_status(collar, 204)
        assert (await collar.get_status()).confirmed_version == version
        assert (network.dev_euis, (await collar.ranch.get_ranch()).moved_collar_count) == (
            {collar.dev_eui},
            1,
        )

        await collar.ranch.put_ranch(RanchRequest(previous_network_id=None))
        await collar.confirm_new_edit()
        collar.webhook_token = None
        assert await collar.send_uplink() == 403


async def test_a_stolen_collar_does_not_count_as_moved(harness):
    async def get_counts():
        detail = await collar.ranch.get_ranch()
        return detail.moved_collar_count, detail.collar_count

    async with serve_network(harness) as network:
        collar = await harness.create_collar()
        await collar.ranch.put_ranch(RanchRequest(network_id=network.id))
        collar.webhook_token = network.token
        await wait_for_status(collar, 204)
        await collar.confirm_new_edit()
        assert await get_counts() == (1, 1)

        await collar.ranch.set_stolen(collar.dev_eui)

        async def is_uncounted():
            return await get_counts() == (0, 0)

        await wait_until("the owner omits the stolen collar", is_uncounted)


async def test_an_uplink_outside_the_region_is_flagged_and_gets_no_downlink(harness):
    async with serve_network(harness, region="US915") as network:
        collar = await network.add_collar()
        version = await collar.save_edit()
        await wait_for_status(collar, 204)
        assert not network.dev_euis
        assert (await collar.ranch.get_delivery_trace(collar.dev_eui)).waiting_reason == "wrong_region"
        assert (await collar.ranch.get_ranch()).wrong_region_collar_count == 1

        await network.save(region="EU868")
        await collar.receive_version(version)
