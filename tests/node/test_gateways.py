"""Gateways outlive nodes, and ranches share them."""

import json
import time
from unittest.mock import AsyncMock, Mock

import pytest
import pytest_asyncio

from cuesta.cluster.tasks import wait_until
from cuesta.node.gateways.expiry import remove_old_links, remove_unlinked_gateways
from cuesta.node.gateways.links import GatewayLinks
from cuesta.reconciler.airtime.gateways import GatewayTable, RanchGateways
from cuesta.reconciler.settings import DeliverySettings
from cuesta.schema.gateways import DelayedHerd, GatewayRequest
from cuesta.service.membership.cells import MAX_CELL_SIZE, assign_cells
from cuesta.simulator.run.shared_clock import SharedClock
from cuesta.storage.gateways.links import LINK_LIFETIME_S, MAX_LINKS_PER_RANCH
from tests.support.node_harness import start_harness

pytestmark = pytest.mark.asyncio(loop_scope="module")


@pytest.fixture(scope="module")
def clock(tmp_path_factory):
    return SharedClock(tmp_path_factory.mktemp("clock"))


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def harness(tmp_path_factory, clock):
    async with start_harness(tmp_path_factory.mktemp("cluster"), 2, clock=clock) as running_harness:
        await running_harness.wait_until_healthy()
        yield running_harness


async def create_neighbours(harness):
    """Return two collars whose ranches had different owners until both were heard by one gateway."""
    first, second = await harness.create_collar(), await harness.create_collar()
    while second.list_nodes()[0] is first.list_nodes()[0]:
        second = await harness.create_collar()
    second.gateway_id = first.gateway_id
    for collar in (first, second):
        await collar.save_edit()
        assert await collar.send_uplink() == 204

    async def have_one_owner():
        owners = {(await collar.ranch.get_ranch()).owner for collar in (first, second)}
        counts = [load.pending_collar_count async for load in first.ranch.list_gateways()]
        return len(owners) == 1 and None not in owners and counts == [1]

    await wait_until("both ranches have one owner", have_one_owner)
    return first, second


async def list_gateway_events(collar):
    return [
        (event.type, event.details["gateway_name"])
        async for event in collar.ranch.list_events()
        if event.type.startswith("gateway")
    ]


async def test_webhook_counter_exists_before_the_first_webhook(harness):
    assert ("cuesta_webhooks_total", "handled") in await harness.get_metrics(harness.cluster.nodes[0])


async def test_ranches_that_share_a_gateway_get_one_owner_and_both_converge(harness):
    for collar in await create_neighbours(harness):
        await collar.confirm_new_edit()
        assert [load.ranch_count async for load in collar.ranch.list_gateways()] == [2]


async def test_a_ranch_keeps_a_limited_number_of_gateways(harness):
    collar = await harness.create_collar()
    for first_index in range(0, MAX_LINKS_PER_RANCH + 500, 500):
        message = json.loads(collar.build_uplink())
        message["uplink_message"]["rx_metadata"] = [
            {"gateway_ids": {"gateway_id": f"roaming-{first_index + index}"}} for index in range(500)
        ]
        response = await harness.post(harness.cluster.url + collar.path, json.dumps(message).encode())
        assert response.status == 204
    await collar.confirm_new_edit()

    async def is_within_limit():
        metrics = await harness.get_metrics(collar.list_nodes()[0])
        exported_ids = {
            key[1] for key in metrics if key[::2] == ("cuesta_gateway_pending_fragments", collar.ranch_id)
        }
        listed_ids = {load.gateway_id async for load in collar.ranch.list_gateways()}
        return all(
            len(ids) <= MAX_LINKS_PER_RANCH and collar.gateway_id in ids for ids in (exported_ids, listed_ids)
        )

    await wait_until("the oldest gateways are removed", is_within_limit)


async def test_links_that_are_written_after_the_node_has_trimmed_its_own_are_limited(monkeypatch):
    store = AsyncMock(**{"write_gateway_contacts.return_value": False})
    for name in ("write_gateway_contacts", "delete_excess_links"):
        monkeypatch.setattr(f"cuesta.storage.gateways.links.{name}", getattr(store, name))
    gateways = RanchGateways(GatewayTable(DeliverySettings()))
    gateways.heard_count = MAX_LINKS_PER_RANCH + 1
    for index in range(gateways.heard_count):
        gateways[f"roaming-{index}"].last_seen_at = 1.0
    remove_old_links(gateways, 2.0)
    await GatewayLinks(
        None, Mock(gateways={"loma": gateways}), None, Mock(get_time=lambda _: 2.0)
    ).write_new_links()
    assert [name for name, *_ in store.method_calls] == ["write_gateway_contacts", "delete_excess_links"]


async def test_a_gateway_expires_unless_a_pending_collar_depends_on_it():
    table = GatewayTable(DeliverySettings())
    gateways = RanchGateways(table)
    gateways["expired"].last_seen_at = gateways["pending"].last_seen_at = 1.0
    gateways["pending"].add_pending(1, 3)
    now = LINK_LIFETIME_S + 2
    gateways["recent"].last_seen_at = now
    table["recent"].neighbours.add(table["expired"])
    remove_old_links(gateways, now)
    remove_unlinked_gateways(table, [gateways], now)
    assert gateways.keys() == table.keys() == {"pending", "recent"}
    assert not table["recent"].neighbours


async def test_chain_of_neighbours_is_split_into_bounded_cells():
    cell_ids = list(assign_cells((f"{index:02}", f"{index + 1:02}") for index in range(29)).values())
    assert [cell_ids.count(key) for key in ("00", "12", "24")] == [MAX_CELL_SIZE, MAX_CELL_SIZE, 6]


async def test_dead_gateway_survives_restarts_and_is_announced_once_to_each_ranch(harness, clock):
    collars = first, second = await create_neighbours(harness)
    await harness.client.put_gateway(first.gateway_id, GatewayRequest(name="Hill", location=(-4.5, 40.2)))
    await harness.client.put_gateway(first.gateway_id, GatewayRequest(name="Cerro"))
    for node in harness.cluster.nodes:
        async with harness.inject_fault("kill", node):
            pass
    await harness.wait_until_healthy()
    owner = min(collars, key=lambda collar: collar.ranch_id).list_nodes()[0]
    labels = first.gateway_id, first.ranch_id
    await harness.wait_for_metric(owner, ("cuesta_gateway_pending_fragments", *labels), 1)

    async def has_last_contact():
        metrics = await harness.get_metrics(owner)
        return metrics["cuesta_gateway_last_seen_timestamp_seconds", *labels] > time.time() - 300

    await wait_until("the owner exports the last contact", has_last_contact)
    for collar in collars:
        clock.set_time(collar.ranch_id, time.time() + 1000)
    expected_events = [("gateway_silent", "Cerro")]

    async def have_expected_events():
        return [await list_gateway_events(collar) for collar in collars] == [expected_events] * 2

    await wait_until("both ranches have the event", have_expected_events)
    [load] = [load async for load in first.ranch.list_gateways()]
    assert (load.name, load.location, load.is_silent) == ("Cerro", [-4.5, 40.2], True)
    assert load.delayed_herds == [DelayedHerd(herd_id="herd", pending_collar_count=1)]

    assert await second.send_uplink() == 204
    for collar in collars:
        clock.set_time(collar.ranch_id, time.time() + 1100)
    expected_events.append(("gateway_recovered", "Cerro"))
    await wait_until("both ranches know of the recovery", have_expected_events)
