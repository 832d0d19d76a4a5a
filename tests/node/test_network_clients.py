"""The sessions and frames of a group that was formed on the default network, while its ranch moves."""

from contextlib import aclosing

import pytest

from cuesta.integrations.errors import NetworkServerError
from cuesta.integrations.multicast_client import MulticastClient
from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.multicast import MulticastFrame, MulticastSession
from cuesta.lorawan.regions import Channel
from cuesta.node.networks.clients import NetworkClients
from cuesta.node.networks.table import NetworkTable
from cuesta.reconciler.settings import DeliverySettings
from cuesta.service.networks import Network
from cuesta.service.runtime.tasks import BackgroundTasks

SESSION = MulticastSession("old/cow", 1, bytes(16), bytes(16), Channel(869_525_000, DataRate(9)))


class Move:
    def __init__(self):
        self.networks = NetworkTable(Network("default", DeliverySettings(), "http://127.0.0.1", "key"), b"")
        self.networks.by_id["north"] = Network(
            "north", DeliverySettings(), "http://127.0.0.1", "key", shared_gateways={"both": "shared"}
        )
        self.networks.ranch_network_ids["ranch"] = "north", "default"
        self.queue_addresses = ["old/bull", "north:new/calf"]
        self.networks.list_queue_addresses = lambda _ranch_id: self.queue_addresses
        self.clients = NetworkClients(self.networks, BackgroundTasks())
        self.requests = []
        self.failing_addresses = set()

    async def record_session(self, _ranch_id, session):
        if session.queue_address in self.failing_addresses:
            raise NetworkServerError("outage")
        self.requests.append(session.queue_address)

    async def record_frame(self, _ranch_id, frame):
        self.requests.append((frame.session.queue_address, *frame.gateway_ids))

    async def send_frame(self, gateway_id):
        await self.clients.send_frame("ranch", MulticastFrame(SESSION, 1, 1, b"", 0.0, (gateway_id,)))


@pytest.fixture
async def move(monkeypatch):
    move = Move()
    for name in ("ensure_session", "delete_session"):
        monkeypatch.setattr(MulticastClient, name, lambda _client, *args: move.record_session(*args))
    monkeypatch.setattr(MulticastClient, "send_frame", move.record_frame)
    async with aclosing(move.clients):
        yield move


async def test_a_frame_goes_through_the_network_of_its_gateway(move):
    for gateway_id in ("hill", "north:hill", "shared"):
        await move.send_frame(gateway_id)
    assert move.requests == [("old/cow", "hill"), ("new/calf", "hill"), ("new/calf", "both")]


async def test_a_session_is_updated_on_both_networks_and_fails_only_if_both_do(move):
    await move.clients.ensure_session("ranch", SESSION)
    move.failing_addresses.add("old/cow")
    await move.clients.delete_session("ranch", SESSION)
    assert move.requests == ["new/calf", "old/cow", "new/calf"]
    move.failing_addresses.add("new/calf")
    with pytest.raises(NetworkServerError, match="outage"):
        await move.clients.ensure_session("ranch", SESSION)


async def test_the_previous_network_gets_no_request_after_the_move(move):
    move.networks.ranch_network_ids["ranch"] = "north", None
    with pytest.raises(NetworkServerError, match="hill"):
        await move.send_frame("hill")
    move.queue_addresses = [""]
    with pytest.raises(NetworkServerError, match="no uplink"):
        await move.clients.ensure_session("ranch", SESSION)
    assert move.requests == []
