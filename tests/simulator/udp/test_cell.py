"""A cell's gateway and webhook relay, with the test in the role of the network server."""

import asyncio
import base64
import json
import socket

import pytest
from pyreqwest.client import ClientBuilder

from cuesta.integrations.errors import NetworkServerUnavailableError
from cuesta.integrations.tts.webhook import parse_webhook
from cuesta.simulator.run.http_server import serve_application
from cuesta.simulator.scenario_loading import load_scenario
from cuesta.simulator.udp import forwarder
from cuesta.simulator.udp.cell import UdpCell
from cuesta.simulator.udp.inventory import generate_inventory
from cuesta.simulator.udp.mac import LoRaWanMac
from cuesta.simulator.udp.relay import WebhookRelay
from cuesta.simulator.world.context import CellContext
from cuesta.simulator.world.layout import build_layout

GATEWAY_EUI = "02CA000000000001"
PUSH_DATA, PULL_DATA, TX_ACK = 0, 2, 5


class Network(asyncio.DatagramProtocol):
    """The server's UDP port, and a cell of one collar whose clock only the test advances."""

    def __init__(self):
        self.cell = self.transport = self._gateway_address = None
        self.datagrams = {PUSH_DATA: asyncio.Queue(), TX_ACK: asyncio.Queue()}
        self.outputs = asyncio.Queue()

    def connection_made(self, transport):
        self.transport = transport

    def datagram_received(self, data, address):
        assert (data[0], data[4:12]) == (2, bytes.fromhex(GATEWAY_EUI))
        if data[3] == PULL_DATA:
            self._gateway_address = address
            self.transport.sendto(data[:3] + b"\x04", address)
        else:
            self.datagrams[data[3]].put_nowait(data)

    def synchronize(self):
        for output in self.cell.advance(self.cell.time_s):
            self.outputs.put_nowait(output)
        return self.cell.time_s

    async def receive_uplink(self):
        for _ in ("start", "end"):
            self.cell.advance(self.cell.get_next_event_time())
        return json.loads((await self.datagrams[PUSH_DATA].get())[12:])["rxpk"][0]

    def send_datagram(self, body):
        self.transport.sendto(b"\x02\xab\xcd\x03" + body, self._gateway_address)

    async def send_downlink(self, uplink, delay_s, **fields):
        packet = {
            "tmst": uplink["tmst"] + delay_s * 10**6,
            "freq": uplink["freq"],
            "datr": uplink["datr"],
            "data": "AQ",
        }
        self.send_datagram(json.dumps({"txpk": packet | fields}).encode())
        acknowledgement = await self.datagrams[TX_ACK].get()
        assert acknowledgement[1:3] == b"\xab\xcd"
        return json.loads(acknowledgement[12:])["txpk_ack"]["error"]


@pytest.fixture
async def network():
    overrides = ["fleet.collar_count=1", "fleet.gateway_count=1", "radio.frame_loss_probability=0"]
    scenario = load_scenario("interop", overrides)
    (layout,) = build_layout(scenario)
    context = CellContext(scenario, layout, [], bytes(32), 0)
    inventory = generate_inventory(layout)
    macs = {
        identity.dev_eui: LoRaWanMac(identity, context.region.rx2_frequency_hz)
        for identity in inventory.identities
    }
    transport, server = await asyncio.get_running_loop().create_datagram_endpoint(
        Network, local_addr=("127.0.0.1", 0)
    )
    async with forwarder.connect_forwarder(GATEWAY_EUI, transport.get_extra_info("sockname")) as gateway:
        server.cell = UdpCell(
            context, macs, dict.fromkeys(inventory.gateway_euis, gateway), server.synchronize
        )
        yield server
    transport.close()


async def test_uplink_is_forwarded_with_the_timestamp_of_its_end(network):
    uplink = await network.receive_uplink()
    assert uplink["tmst"] == round(network.cell.time_s * 10**6)
    assert len(base64.b64decode(uplink["data"])) == uplink["size"] == 23  # The uplink is a join request.


async def test_gateway_transmits_only_what_a_packet_forwarder_accepts(network):
    uplink = await network.receive_uplink()
    end_s = network.cell.time_s
    network.cell.advance(end_s + 1)
    network.send_datagram(b'{"txpk": {}}')
    assert await network.send_downlink(uplink, 1) == "TOO_LATE"
    assert await network.send_downlink(uplink, 5, freq=915.0) == "TX_FREQ"
    assert await network.send_downlink(uplink, 5) == "NONE"
    assert await network.send_downlink(uplink, 5) == "COLLISION_PACKET"
    assert network.cell.get_result().gateways[0].downlink_times_s == [end_s + 5]


async def test_multicast_frame_is_timed_by_gps_or_by_the_gateways_counter(network):
    uplink = await network.receive_uplink()
    end_s = network.cell.time_s
    frame = base64.b64encode(bytes(14)).decode()
    assert await network.send_downlink(uplink, 0, tmms=uplink["tmms"] + 7_250, data=frame) == "NONE"
    assert await network.send_downlink(uplink, 0, tmst=uplink["tmst"] + 9_500_000, data=frame) == "NONE"
    assert await network.send_downlink(uplink, 0, tmms=uplink["tmms"] - 1, data=frame) == "TOO_LATE"
    expected_times_s = pytest.approx([end_s + 7.25, end_s + 9.5], abs=0.001)
    assert network.cell.get_result().gateways[0].downlink_times_s == expected_times_s


@pytest.mark.parametrize(("succeeded", "expected_status"), [(True, 204), (False, 502)])
async def test_relay_passes_the_body_on_and_the_outcome_back(network, succeeded, expected_status):
    body = b'{"end_device_ids": {"device_id": "collar", "application_ids": {"application_id": "collars"}}}'
    relay = WebhookRelay(network.cell, parse_webhook, "secret")
    async with serve_application(relay, "127.0.0.1") as url, ClientBuilder().build() as client:

        async def post_webhook(token, content):
            return (await client.post(url).bearer_auth(token).body_bytes(content).build().send()).status

        assert await post_webhook("wrong", body) == 401
        assert await post_webhook("secret", b"{") == 400
        assert network.outputs.empty()
        status = asyncio.create_task(post_webhook("secret", body))
        webhook = await network.outputs.get()
        assert webhook.body == body
        network.cell.complete_webhook(webhook, succeeded)
        assert await status == expected_status


async def test_unresponsive_udp_port_is_reported(monkeypatch):
    monkeypatch.setattr(forwarder, "CONNECT_TIMEOUT_S", 0.1)
    with socket.socket(type=socket.SOCK_DGRAM) as listener:
        listener.bind(("127.0.0.1", 0))
        with pytest.raises(NetworkServerUnavailableError, match="no PULL_ACK"):
            await forwarder.connect_forwarder(GATEWAY_EUI, listener.getsockname()).__aenter__()
