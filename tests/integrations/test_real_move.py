"""A ranch moves from the real The Things Stack to the real ChirpStack while a fence is being delivered.

The links are perfect, and one gateway forwards to both servers. This takes about two minutes.
"""

import asyncio
import contextlib
import itertools
import math
import secrets
import time

from cuesta.cluster.tasks import run_concurrently
from cuesta.integrations.application import ServerAccess
from cuesta.integrations.dialect import Dialect
from cuesta.integrations.management import open_application
from cuesta.integrations.reachability import find_access_problem
from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.regions import EU868, Channel
from cuesta.protocol.collar import Collar
from cuesta.protocol.fragment import PORT
from cuesta.protocol.v3.collar import Protocol3Collar
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.edits import EditRequest
from cuesta.schema.networks import NetworkRequest
from cuesta.schema.ranches import RanchRequest
from cuesta.simulator.scenario import NetworkServerSettings, Scenario
from cuesta.simulator.udp.chirpstack_provisioning import provision_chirpstack
from cuesta.simulator.udp.forwarder import ReceivedPacket, connect_forwarder
from cuesta.simulator.udp.frames import Identity
from cuesta.simulator.udp.inventory import Inventory
from cuesta.simulator.udp.mac import LoRaWanMac
from cuesta.simulator.udp.tts_provisioning import provision_tts
from cuesta.simulator.world.mac import ApplicationPayload
from tests.support.fences import CENTER
from tests.support.node_harness import start_harness
from tests.support.real_servers import read_server_options

COLLAR_COUNT = 12
UPLINK_INTERVAL_S = 12
TIMEOUT_S = 600
RING = [
    [-4.5 + (0.004 + index % 3 * 0.001) * math.cos(angle), 40.2 + 0.004 * math.sin(angle)]
    for index in range(32)
    for angle in [index * math.tau / 32]
]


class Server:
    def __init__(self, dialect):
        options = read_server_options(dialect)
        url, key = options["--network-server-url"], options["--network-server-key"]
        self.access = ServerAccess(Dialect(dialect), url, key, options.get("--gateway-broker-url"))
        self._owner = options["--owner"]
        host, port = options["--gateway-address"].rsplit(":", 1)
        self._gateway_address = host, int(port)

    async def connect(self, stack, inventory, webhook_url=None, token=None):
        dialect = self.access.dialect
        provision = provision_tts if dialect == "tts" else provision_chirpstack
        scenario = Scenario("move", network_server=NetworkServerSettings(dialect.value, rx1_delay_s=5))
        application_id = await provision(stack, self.access, self._owner, scenario, inventory)
        if webhook_url:
            async with open_application(self.access, application_id) as application:
                await application.register_webhook(f"{webhook_url}/v1/webhooks/{dialect}/ranch", token)
        connection = connect_forwarder(inventory.gateway_euis["hill"], self._gateway_address)
        self.forwarder = await stack.enter_async_context(connection)


class RadioCollar:
    def __init__(self, index):
        self.identity = Identity("02" + secrets.token_hex(7).upper(), "02" * 8, secrets.token_bytes(16))
        self.key = secrets.token_bytes(16)
        self.firmware = (Collar, Protocol3Collar)[index % 2](self.identity.dev_eui, self.key)
        self.fragment_sources = []  # This has the dialect that delivered each fragment.
        self.downlinks = []
        self.downlink_at = -math.inf
        self._index = index

    def join_server(self, server):
        self._server = server
        self._mac = LoRaWanMac(self.identity, EU868.rx2_frequency_hz)

    async def send_uplinks(self):
        await asyncio.sleep(self._index * UPLINK_INTERVAL_S / COLLAR_COUNT)
        for frequency_hz in itertools.cycle(EU868.uplink_frequencies_hz[:3]):
            self.send_uplink(Channel(frequency_hz, DataRate(7)))
            await asyncio.sleep(UPLINK_INTERVAL_S)

    def send_uplink(self, channel):
        server, mac = self._server, self._mac

        def build_payload(_max_bytes):
            payload = self.firmware.build_report(CENTER, 90)
            return ApplicationPayload(self.firmware.report_port, payload)

        def handle_downlink(request):
            self.downlinks.append(request)
            self.downlink_at = time.monotonic()
            if (payload := mac.receive_downlink(request.frame)) and payload.port == PORT:
                self.fragment_sources.append(server.access.dialect)
                self.firmware.receive_downlink(payload.data, time.time())
            return "NONE"

        frame = mac.build_uplink(242, build_payload).frame
        server.forwarder.forward_uplink(
            ReceivedPacket(time.monotonic(), channel, -60, 10.0, frame), handle_downlink
        )


async def test_each_server_accepts_its_key_and_nothing_else():
    tts, chirpstack = Server("tts").access, Server("chirpstack").access
    for access, other in ((tts, chirpstack), (chirpstack, tts)):
        assert await find_access_problem(access.dialect, access.url, access.key) is None
        for key in ("wrong", access.key[:-6] + "AAAAAA"):
            assert (await find_access_problem(access.dialect, access.url, key)).field == "key"
        assert (await find_access_problem(access.dialect, other.url, access.key)).field == "url"


async def test_every_collar_confirms_a_fence_that_both_servers_deliver(tmp_path):
    tts, chirpstack = Server("tts"), Server("chirpstack")
    collars = [RadioCollar(index) for index in range(COLLAR_COUNT)]
    gateway_eui = "02" + secrets.token_hex(7)
    name = f"cuesta-sim-{secrets.token_hex(4)}"
    inventory = Inventory(name, [each.identity for each in collars], {"hill": gateway_eui.upper()}, [])
    settings = {"CUESTA_NETWORK_SERVER_URL": tts.access.url, "CUESTA_NETWORK_SERVER_KEY": tts.access.key}
    async with contextlib.AsyncExitStack() as stack, start_harness(tmp_path, 2, settings=settings) as harness:
        _, url, key, broker_url = chirpstack.access
        request = NetworkRequest(
            dialect="chirpstack", url=url, key=key, region="EU868", gateway_broker_url=broker_url
        )
        token = (await harness.client.networks.put_network("new", request)).webhook_token
        ranch = harness.client.select_ranch("ranch")
        await ranch.put_ranch(RanchRequest())
        await ranch.register_collars(
            CollarRegistration(dev_eui=each.identity.dev_eui, herd_id="herd", key=each.key.hex())
            for each in collars
        )
        await tts.connect(
            stack, inventory, harness.cluster.webhook_url, harness.cluster.secrets.webhook_token
        )
        await chirpstack.connect(stack, inventory, harness.cluster.webhook_url, token)

        async def wait_for(is_done):
            while not await is_done():  # noqa: ASYNC110
                await asyncio.sleep(0.5)

        async def have_all_reported():
            return all([each.last_contact_at async for each in ranch.list_collars()])

        async def save_edit(offset):
            ring = [[longitude + offset, latitude] for longitude, latitude in (*RING, RING[0])]
            geometry = {"type": "Polygon", "coordinates": [ring]}
            return (await ranch.save_edit(EditRequest(herd_id="herd", geometry=geometry))).version

        async def have_all_confirmed():
            return {each.confirmed_version async for each in ranch.list_collars()} == {version}

        async def rejoin_after_one_fragment(collar):
            async def has_fragment():
                return bool(collar.fragment_sources)

            await wait_for(has_fragment)
            collar.join_server(chirpstack)

        async with asyncio.timeout(TIMEOUT_S), asyncio.TaskGroup() as tasks:
            for collar in collars:
                collar.join_server(tts)
            radios = tasks.create_task(run_concurrently(collar.send_uplinks() for collar in collars))
            await wait_for(have_all_reported)
            for collar in collars:
                collar.fragment_sources.clear()
            version = await save_edit(0)
            await rejoin_after_one_fragment(collars[0])
            await ranch.put_ranch(RanchRequest(network_id="new"))
            early, late = collars[: COLLAR_COUNT // 2], collars[COLLAR_COUNT // 2 :]
            await run_concurrently(map(rejoin_after_one_fragment, early[1:]))
            await wait_for(have_all_confirmed)
            assert all(set(each.fragment_sources) == {"tts", "chirpstack"} for each in early)
            assert all(set(each.fragment_sources) == {"tts"} for each in late)
            assert (await ranch.get_ranch()).moved_collar_count == len(early)

            for collar in late:
                collar.join_server(chirpstack)
            await ranch.put_ranch(RanchRequest(previous_network_id=None))
            version = await save_edit(0.001)
            await wait_for(have_all_confirmed)
            radios.cancel()
