"""The airtime that The Things Stack reports for a gateway that it shares with ChirpStack."""

import asyncio
import contextlib
import secrets
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from cuesta.cluster.tasks import wait_until
from cuesta.integrations.dialect import Dialect
from cuesta.integrations.queue_client import QueueClient
from cuesta.lorawan.airtime import DataRate, compute_downlink_airtime_s
from cuesta.lorawan.regions import EU868, Channel
from cuesta.node.delivery.network_server import NetworkServer
from cuesta.node.gateways.shared_gateways import SharedGateways
from cuesta.node.networks.table import NetworkTable
from cuesta.node.observability.metrics import Metrics
from cuesta.reconciler.airtime.gateways import GatewayTable, RanchGateways
from cuesta.reconciler.settings import DeliverySettings
from cuesta.service.networks import Network
from cuesta.simulator.udp.inventory import Inventory
from tests.integrations.test_real_move import RadioCollar, Server
from tests.support.network_servers import API_KEY

SUB_BAND = EU868.get_sub_band(868_100_000)


def build_statistics(connected_at, airtime_s):
    sub_bands = [
        {"min_frequency": "865000000", "max_frequency": "868000000"},
        {
            "min_frequency": "868000000",
            "max_frequency": "868600000",
            "downlink_utilization": airtime_s / 3600,
        },
    ]
    return {"connected_at": connected_at, "sub_bands": sub_bands}


async def test_the_servers_total_is_charged_through_reconnections_and_failed_reads(tts):
    settings = DeliverySettings("tts", network_enforces_duty_cycle=False)
    networks = NetworkTable(Network("default", settings, tts.url, API_KEY), b"")
    networks.shared_gateway_ids = {"tts-mast"}
    table = GatewayTable(settings)
    gateways = RanchGateways(table)
    gateway = gateways["tts-mast"].gateway
    tasks, clock = Mock(), Mock()
    async with contextlib.aclosing(NetworkServer(networks, tasks, Metrics())) as server:
        shared = SharedGateways(SimpleNamespace(gateways={"a": gateways}, gateway_table=table), server, clock)
        for now, tts.connection_statistics, expected_s in [
            (0, build_statistics("first", 20), 20),
            (10, build_statistics("first", 25), 25),
            (20, None, 25),
            (30, build_statistics("second", 9), 34),
            (3700, build_statistics("second", 4), 4),
        ]:
            clock.get_time.return_value = now
            await shared.read_statistics()
            used_s = [gateway.get_account(band).get_used_s(now) for band in EU868.sub_bands]
            assert sum(used_s) == gateway.get_account(SUB_BAND).get_used_s(now) == pytest.approx(expected_s)
            assert gateway.get_account(SUB_BAND).has_room(2.8, now, is_release=True) == (expected_s < 31)
    tasks.record_failure.assert_called_once()


async def test_the_real_servers_totals_have_its_join_accept_and_its_mac_commands():
    server, collar = Server("tts"), RadioCollar(0)
    gateway_eui, name = "02" + secrets.token_hex(7), f"cuesta-sim-{secrets.token_hex(4)}"
    inventory = Inventory(name, [collar.identity], {"hill": gateway_eui.upper()}, [])
    client = QueueClient(Dialect.TTS, server.access.url, {}, server.access.key, 10)
    async with contextlib.AsyncExitStack() as stack, contextlib.aclosing(client):
        await server.connect(stack, inventory)
        collar.join_server(server)
        for _ in range(3):
            collar.send_uplink(Channel(868_100_000, DataRate(10)))
            await asyncio.sleep(8)
        assert len(collar.downlinks) > 1
        expected_s = sum(
            compute_downlink_airtime_s(len(downlink.frame) - 13, downlink.channel.data_rate)
            for downlink in collar.downlinks
        )

        async def has_all_frames():
            totals = await client.fetch_gateway_totals("ranch", f"{name}-{gateway_eui}")
            await asyncio.sleep(1)
            return sum(map(totals.sum_airtime_s, EU868.sub_bands)) == pytest.approx(expected_s, rel=0.1)

        await wait_until("the statistics have all frames", has_all_frames)
