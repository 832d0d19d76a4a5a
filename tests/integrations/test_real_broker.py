"""The commands of the real ChirpStack on its broker, against the frames that its gateway gets."""

import asyncio
import contextlib
import secrets
import time

from cuesta.integrations.chirpstack.broker_monitor import HISTORY_DURATION_S, BrokerMonitor
from cuesta.integrations.queue_client import QueueClient
from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.regions import Channel
from cuesta.simulator.udp.inventory import Inventory
from tests.integrations.test_real_move import RadioCollar, Server


async def test_the_monitor_has_each_mac_command_and_trusts_the_gateway_after_two_statistics():
    server, collars = Server("chirpstack"), [RadioCollar(0), RadioCollar(0)]
    dialect, url, key, broker_url = server.access
    gateway_id, name = "02" + secrets.token_hex(7), f"cuesta-sim-{secrets.token_hex(4)}"
    inventory = Inventory(name, [collar.identity for collar in collars], {"hill": gateway_id.upper()}, [])
    lost_ids, results = [], set()
    monitor, client = BrokerMonitor(broker_url, lost_ids.append), QueueClient(dialect, url, {}, key, 10)
    async with contextlib.AsyncExitStack() as stack, contextlib.aclosing(client):
        stack.callback(asyncio.create_task(monitor.run_connection()).cancel)
        await monitor.wait_for_probe()
        assert not monitor.is_complete(gateway_id)
        await server.connect(stack, inventory)
        for collar in collars:  # MAC commands follow each join.
            collar.join_server(server)
            for index in range(10):
                collar.send_uplink(Channel(868_100_000, DataRate(7)))
                await asyncio.sleep(7)
                if index:
                    await monitor.wait_for_probe()
                    [counters] = await client.fetch_counters("ranch", [collar.identity.dev_eui])
                    has_command = monitor.has_command(counters.session_id)
                    assert has_command == (collar.downlink_at > time.monotonic() - HISTORY_DURATION_S)
                    results.add((monitor.is_complete(gateway_id), has_command))
    assert (len(results), lost_ids) == (4, [])
