"""An ingress and the inbound connections of several nodes exchange their real messages, without sockets."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import ANY, Mock

import pytest

from cuesta.ingress.router import IngressRouter
from cuesta.integrations.tts.webhook import parse_webhook
from cuesta.node.inbound import InboundConnections
from cuesta.service.connections import messages
from cuesta.service.connections.messages import NodeStatus
from cuesta.service.connections.outbound import OutboundConnection
from cuesta.service.membership.placement import rank_nodes
from cuesta.service.overload import HEARTBEAT_INTERVAL_S, TICK_INTERVAL_S
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.service.webhooks.outcomes import OutcomeCounts
from cuesta.service.webhooks.webhook import Priority, Webhook
from tests.support.uplinks import encode_uplink_copies

ADDRESSES = [f"node-{index}:8000" for index in range(12)]
SILENCE_TIMEOUT_S = 600
OWNER, STANDBY, *_ = rank_nodes("ranch", ADDRESSES)


class FakeNode:
    def __init__(self, address, tasks):
        self.address = address
        self.unheard_addresses = []
        self.takeover_times = {}
        self.requests = []
        self.responses = []
        self.is_cut_off = False
        self.admission = Mock(credit=1, batch_interval_s=0.0, add_ready_webhooks=lambda _: False)
        self.inbound = InboundConnections(self.admission, None, tasks, self.get_status, self.requests.append)

    def get_status(self):
        return NodeStatus(self.address, True, 0, 0, False, 0, self.unheard_addresses)

    async def serve_connection(self, connection):
        def send_response(data):
            if not self.is_cut_off:
                self.responses.append(messages.decode_response(data))
                connection._handle_response(data)

        queue = asyncio.Queue()
        connection._websocket = SimpleNamespace(
            is_open=True, send_message=lambda data: self.is_cut_off or queue.put_nowait(data)
        )
        channel = SimpleNamespace(is_writable=True, send_message=send_response)
        with self.inbound.serve_connection(False, channel):
            while True:
                channel.handle_message(await queue.get())

    def list_takeovers(self):
        return [ranch_id for request in self.requests for ranch_id in request.takeover_ages_s]


@pytest.fixture
async def cluster(monkeypatch):
    tasks = BackgroundTasks()
    nodes = {address: FakeNode(address, tasks) for address in ADDRESSES}
    monkeypatch.setattr(
        OutboundConnection, "maintain_connection", lambda self: nodes[self.address].serve_connection(self)
    )
    router = IngressRouter(ADDRESSES[:1], None, None, OutcomeCounts(), Mock(source_list=Mock(revision=0)))
    router.peers.set_addresses(ADDRESSES[:1])

    async def exchange_heartbeats():
        for node in nodes.values():
            node.requests.clear()
            node.responses.clear()
            node.inbound.send_status(list(ADDRESSES), dict(node.takeover_times))
        for _ in range(20):
            await asyncio.sleep(0)
        for connection in router.peers.connections.values():
            connection._send_request()
        await asyncio.sleep(0)

    # A slow machine must not make a webhook late.
    monkeypatch.setattr("cuesta.node.inbound.SILENCE_TIMEOUT_S", SILENCE_TIMEOUT_S)
    await exchange_heartbeats()
    yield SimpleNamespace(nodes=nodes, router=router, exchange_heartbeats=exchange_heartbeats)
    await router.tasks.aclose()
    await tasks.aclose()


async def test_a_healthy_cluster_sends_neither_addresses_nor_statuses_of_other_nodes(cluster):
    assert sorted(cluster.router.peers.get_live_addresses()) == sorted(ADDRESSES)
    await cluster.exchange_heartbeats()
    for node in cluster.nodes.values():
        assert node.requests == [messages.Request()]
        assert node.responses == [messages.Response(sent_at=ANY, credit_limit=1, status=node.get_status())]


async def test_a_node_gets_the_statuses_of_exactly_the_peers_that_it_does_not_hear(cluster):
    cluster.nodes[ADDRESSES[0]].unheard_addresses = [*ADDRESSES[1:3], "unknown:8000"]
    await cluster.exchange_heartbeats()
    assert [
        (node.address, status.address)
        for node in cluster.nodes.values()
        for request in node.requests
        for status in request.peer_statuses
    ] == [(ADDRESSES[0], ADDRESSES[1]), (ADDRESSES[0], ADDRESSES[2])]


async def test_a_takeover_is_relayed_once_and_only_to_the_owner(cluster):
    cluster.nodes[STANDBY].takeover_times = {"ranch": time.monotonic()}
    for expected_addresses in ([OWNER], []):
        await cluster.exchange_heartbeats()
        assert [
            node.address for node in cluster.nodes.values() if node.list_takeovers()
        ] == expected_addresses


async def test_a_returning_owner_learns_of_a_takeover_although_the_standby_is_now_unreachable(cluster):
    owner, standby = cluster.nodes[OWNER], cluster.nodes[STANDBY]
    owner.is_cut_off = True
    cluster.router.peers.connections[OWNER]._set_unreachable("cut off")
    standby.takeover_times = {"ranch": time.monotonic()}
    await cluster.exchange_heartbeats()
    assert not standby.list_takeovers()
    owner.is_cut_off, standby.is_cut_off = False, True
    cluster.router.peers.connections[STANDBY]._set_unreachable("cut off")
    await cluster.exchange_heartbeats()
    assert owner.list_takeovers() == ["ranch"]


@pytest.mark.parametrize("reason", [None, "outcomes", "silence"])
async def test_an_idle_connection_sends_only_when_it_has_a_reason(cluster, reason):
    connection = cluster.router.peers.connections[OWNER]
    cluster.nodes[OWNER].requests.clear()
    if reason == "outcomes":
        connection.send_outcome_counts({"invalid": 1})
    elif reason == "silence":
        connection._set_unreachable("cut off")
    for _ in range(round(HEARTBEAT_INTERVAL_S / TICK_INTERVAL_S)):
        connection.record_tick(time.monotonic())
    for _ in range(5):
        await asyncio.sleep(0)
    assert len(cluster.nodes[OWNER].requests) == bool(reason)


@pytest.mark.parametrize("is_rerouted", [True, False])
async def test_a_stalled_webhook_is_handled_by_one_node_only(cluster, is_rerouted):
    [body] = encode_uplink_copies("ranch", "0" * 16, time.time(), 1, b"", 7, [("gateway", -90)])
    connection = cluster.router.peers.connections[OWNER]
    connection._response_sent_at -= SILENCE_TIMEOUT_S + 1
    event = parse_webhook(body, b"application/json", b"")
    cluster.router.route_webhook(Webhook("ranch", event, Priority.IDLE, Mock(), time.monotonic()))
    if is_rerouted:
        connection._set_unreachable("it has been silent")
    await cluster.exchange_heartbeats()
    assert [number for response in cluster.nodes[OWNER].responses for number in response.late_numbers] == [0]
    counts = [cluster.nodes[address].admission.add_webhook.call_count for address in (OWNER, STANDBY)]
    assert counts == ([0, 1] if is_rerouted else [1, 0])
