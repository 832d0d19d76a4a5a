"""A return's webhook succeeds only if the return is durable, also on a node that did not see the escape."""

import asyncio

from websockets.asyncio.client import connect

from cuesta.cluster.tasks import wait_until
from cuesta.integrations.tts.webhook import parse_webhook
from cuesta.node.node import PEER_PATH
from cuesta.service.connections.messages import Request, decode_response, encode_message
from cuesta.service.webhooks.webhook import Priority
from tests.support.cluster import connect_database
from tests.support.fences import CENTER
from tests.support.node_harness import start_harness


async def test_a_standby_without_the_database_does_not_acknowledge_a_return(tmp_path):
    async with start_harness(tmp_path, node_count=2) as harness:
        await harness.wait_until_healthy()
        collar = await harness.create_collar()
        owner, standby = collar.list_nodes()
        await collar.confirm_new_edit()
        await harness.wait_until_placed(collar.ranch_id)
        async with harness.inject_fault("kill", standby):
            pass  # Its new copy has the receipt, so that the return's webhook needs no other commit.
        await harness.wait_until_healthy()
        collar.center = (CENTER[0] + 5000, CENTER[1])
        assert await collar.send_uplink(owner.url) == 204
        assert (await collar.get_status()).containment == "escaped"
        collar.center = CENTER

        async def has_returned():
            return (await collar.get_status()).containment == "contained"

        database_fault = await harness.cluster.inject_fault("pause", "database_primary", 0)
        async with harness.inject_fault("kill", owner):
            await harness.wait_for_metric(standby, ("cuesta_peer_up", owner.endpoint.address), 0)
            status = await collar.send_uplink(standby.url)
            await harness.cluster.recover_fault(database_fault)
            assert status == 503
            await wait_until("the return is stored", has_returned)


async def forward_uplink(harness, collar, node):
    """Send an uplink as a peer does that takes `node` for the owner. Return whether it was accepted."""
    event = parse_webhook(collar.build_uplink(), b"application/json", b"")
    headers = {"Authorization": f"Bearer {harness.cluster.secrets.node_token}"}
    url = f"ws://{node.endpoint.address}{PEER_PATH}"
    async with connect(url, additional_headers=headers, proxy=None) as connection:
        greeting = decode_response(await connection.recv())
        webhooks = [(collar.ranch_id, Priority.DURABLE, event, "")]
        await connection.send(encode_message(Request(webhooks, greeting.sent_at)))
        while True:
            response = decode_response(await connection.recv())
            if response.accepted_numbers or response.refusals or response.late_numbers:
                return bool(response.accepted_numbers)


async def test_a_return_survives_a_crash_if_a_second_owner_has_just_committed_the_escape(tmp_path):
    async with start_harness(tmp_path, node_count=2) as harness:
        await harness.wait_until_healthy()
        collar = await harness.create_collar()
        owner, standby = collar.list_nodes()
        await collar.confirm_new_edit()
        await harness.wait_until_placed(collar.ranch_id)
        await asyncio.sleep(7)  # The guarantee must not depend on a recent takeover.

        async def is_return_accepted():
            return await collar.send_uplink(owner.url) == 204

        collar.center = (CENTER[0] + 5000, CENTER[1])
        await wait_until("the escape is accepted", lambda: forward_uplink(harness, collar, standby))
        collar.center = CENTER
        await wait_until("the return is accepted", is_return_accepted)
        async with (
            harness.inject_fault("kill", owner),
            connect_database(harness.cluster.database.url) as connection,
        ):
            query = "SELECT array_agg(ended_at < 'Infinity') FROM incidents WHERE kind = 'escaped'"
            assert await connection.fetchval(query) == [True]
