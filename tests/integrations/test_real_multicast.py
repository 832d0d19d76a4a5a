"""The multicast adapters behind real network servers, observed at two simulated packet forwarders."""

import asyncio
import contextlib
import secrets
import time

import pytest
from msgspec.structs import replace

from cuesta.integrations.application import ServerAccess
from cuesta.integrations.dialect import Dialect
from cuesta.integrations.errors import NetworkServerError
from cuesta.integrations.multicast_client import MulticastClient
from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.gps_time import convert_unix_to_gps_s
from cuesta.lorawan.multicast import MIN_LEAD_TIME_S, MulticastFrame, MulticastSession
from cuesta.lorawan.regions import EU868, Channel
from cuesta.simulator.scenario_loading import load_scenario
from cuesta.simulator.udp.chirpstack_provisioning import provision_chirpstack
from cuesta.simulator.udp.forwarder import ReceivedPacket, connect_forwarder
from cuesta.simulator.udp.frames import DataFrame, Identity, SessionKeys, encode_uplink
from cuesta.simulator.udp.inventory import Inventory
from cuesta.simulator.udp.tts_provisioning import provision_tts
from tests.support.real_servers import read_server_options

FIRST_COUNTER = 130_000_000  # Far above the 16 bits that a frame carries.


def generate_eui():
    return "02" + secrets.token_hex(7).upper()


class RealNetwork:
    """The gateways' clocks show Unix time. `requests` holds a gateway id and a request for each downlink."""

    async def connect(self, stack, dialect):
        options = read_server_options(dialect)
        self.access = ServerAccess(
            Dialect(dialect), options["--network-server-url"], options["--network-server-key"]
        )
        identity = Identity(generate_eui(), generate_eui(), secrets.token_bytes(16))
        euis = [generate_eui(), generate_eui()]
        inventory = Inventory(f"cuesta-sim-{secrets.token_hex(4)}", [identity], {}, euis)
        provision = provision_tts if dialect == "tts" else provision_chirpstack
        self.application_id = await provision(
            stack, self.access, options["--owner"], load_scenario("interop"), inventory
        )
        host, port = options["--gateway-address"].split(":")
        self.requests = []
        self.forwarders = {}
        for eui in euis:
            gateway_id = (f"{inventory.name}-{eui}" if dialect == "tts" else eui).lower()
            self._add_gateway(
                gateway_id, await stack.enter_async_context(connect_forwarder(eui, (host, int(port))))
            )
        for _ in range(3):  # The Things Stack learns a gateway's time from an uplink, and can drop the first.
            self.forward_uplinks()
            await asyncio.sleep(1)
        self.client = MulticastClient(
            Dialect(dialect),
            self.access.url,
            {},
            self.access.key,
            10,
            region="EU868",
            broker_url=options.get("--gateway-broker-url"),
            ranch_broker_urls={},
        )
        stack.push_async_callback(self.client.aclose)
        self._queue_address = f"{self.application_id}/eui-{identity.dev_eui.lower()}"
        self._stack = stack

    def _add_gateway(self, gateway_id, forwarder):
        def record_request(request):
            self.requests.append((gateway_id, request))
            return "NONE"

        forwarder.gps_origin_s = convert_unix_to_gps_s(0)
        forwarder.handle_timed_request = record_request
        self.forwarders[gateway_id] = forwarder

    def forward_uplinks(self):
        frame = encode_uplink(SessionKeys(1, bytes(16), bytes(16)), DataFrame(secrets.randbits(16)))
        packet = ReceivedPacket(time.time(), Channel(868_100_000, DataRate(7)), -60, 10.0, frame)
        for forwarder in self.forwarders.values():
            forwarder.forward_uplink(packet, lambda request: "NONE")

    async def create_session(self, channel):
        """Two nodes can ensure a session at the same time."""
        session = MulticastSession(
            self._queue_address,
            secrets.randbits(32),
            secrets.token_bytes(16),
            secrets.token_bytes(16),
            channel,
        )
        self._stack.push_async_callback(self.client.delete_session, "ranch", session)
        await asyncio.gather(*(self.client.ensure_session("ranch", session) for _ in range(2)))
        return session


@pytest.fixture(params=["tts", "chirpstack"])
async def network(request):
    async with contextlib.AsyncExitStack() as stack:
        network = RealNetwork()
        await network.connect(stack, request.param)
        yield network


@pytest.mark.parametrize("channel", [EU868.get_rx2_channel(9), Channel(867_300_000, DataRate(7))])
async def test_frames_reach_the_chosen_gateways_ahead_of_their_exact_times(network, channel):
    session = await network.create_session(channel)
    first_id, second_id = network.forwarders
    frames = []
    for index, gateway_ids in enumerate([(first_id,), (second_id,), (first_id, second_id)]):
        await network.client.ensure_session("ranch", session)
        transmit_at = round(time.time() + MIN_LEAD_TIME_S, 3)
        frames.append(
            MulticastFrame(
                session, FIRST_COUNTER + 70_000 * index, 10, secrets.token_bytes(51), transmit_at, gateway_ids
            )
        )
        await network.client.send_frame("ranch", frames[-1])
        await asyncio.sleep(transmit_at - 0.5 - time.time())
    expected_requests = [
        (gateway_id, round(1000 * frame.transmit_at), channel, frame.encode_phy_payload())
        for frame in frames
        for gateway_id in frame.gateway_ids
    ]
    requests = [
        (gateway_id, round(1000 * each.start_s), each.channel, each.frame)
        for gateway_id, each in network.requests
    ]
    assert sorted(requests) == sorted(expected_requests)


async def test_frames_of_consecutive_windows_can_be_queued_together(network):
    session = await network.create_session(EU868.get_rx2_channel(9))
    first_frame = MulticastFrame(
        session, FIRST_COUNTER, 10, bytes(51), time.time() + MIN_LEAD_TIME_S, tuple(network.forwarders)[:1]
    )
    second_frame = replace(
        first_frame, frame_counter=FIRST_COUNTER + 16, transmit_at=first_frame.transmit_at + 1.2
    )
    await network.client.send_frame("ranch", first_frame)
    await network.client.send_frame("ranch", second_frame)
    await asyncio.sleep(second_frame.transmit_at - 0.1 - time.time())
    expected_times = [first_frame.transmit_at, second_frame.transmit_at]
    assert [request.start_s for _, request in network.requests] == pytest.approx(expected_times, abs=0.001)


@pytest.mark.parametrize("network", ["chirpstack"], indirect=True)
async def test_refusal_of_a_gateway_without_gps_is_raised(network):
    session = await network.create_session(EU868.get_rx2_channel(9))
    for forwarder in network.forwarders.values():
        forwarder.gps_origin_s = None
    frame = MulticastFrame(session, 1, 10, b"\0", time.time() + MIN_LEAD_TIME_S, tuple(network.forwarders))
    with pytest.raises(NetworkServerError, match="GPS_UNLOCKED"):
        await network.client.send_frame("ranch", frame)
