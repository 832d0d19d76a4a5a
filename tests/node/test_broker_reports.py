"""Counter reads beside a gateway broker on a real socket. The test sets the clocks."""

import asyncio
import contextlib
import itertools
from collections import defaultdict
from types import SimpleNamespace

import pytest
from chirpstack_api import gw

from cuesta.cluster.tasks import wait_until
from cuesta.integrations.chirpstack import broker_monitor
from cuesta.integrations.errors import NetworkServerUnavailableError, PermissionDeniedError
from cuesta.lorawan.events import Reception, Uplink
from cuesta.lorawan.regions import EU868
from cuesta.lorawan.server_records import DownlinkCounters, FrameLog
from cuesta.node.gateways import broker_reports
from cuesta.node.gateways.counter_reads import CounterReads
from cuesta.node.networks.table import NetworkTable
from cuesta.reconciler.airtime.gateways import GatewayTable, RanchGateways
from cuesta.reconciler.settings import DeliverySettings
from cuesta.service.networks import Network
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.simulator.run.gateway_broker import Subscriptions, serve_gateway_broker

DEV_EUI, DEVICE_ADDRESS = "00000000000000AA", "01ab02cd"
GATEWAY_ID, OTHER_GATEWAY_ID = "00000000000000a1", "00000000000000b2"
FREQUENCY_HZ = 868_100_000
MAC_FRAME_S = 0.118016  # The airtime of 51 bytes of MAC commands at SF7.


class Site:
    """One device, and ChirpStack's API and broker. It is also the node's clock."""

    def __init__(self, broker_url, subscriptions, tasks):
        self.now = 1000.0
        self.subscriptions = subscriptions
        self.counters = DownlinkCounters(0, 0)
        self.read_count = 0
        self.network = Network("default", DeliverySettings("chirpstack"), None, "", broker_url)
        self.networks = NetworkTable(self.network, b"")
        self._table = GatewayTable(self.network.delivery)
        self._frame_counters = itertools.count(1)
        self._uncounted_frame_count = 0
        gateways = defaultdict(lambda: RanchGateways(self._table))
        ranches = SimpleNamespace(gateways=gateways, networks=self.networks, list_all=list)
        self._reads = CounterReads(ranches, self, tasks, self)

    def get_time(self, ranch_id):
        return self.now

    async def start_timer(self, ranch_id, expires_at):
        self.now = max(self.now, expires_at)
        return contextlib.nullcontext()

    def get_url(self, network_id, ranch_id):
        return None

    async def fetch_counters(self, network_id, ranch_id, dev_euis):
        self.read_count += 1
        return [self.counters]

    async def fetch_frame_log(self, *_):
        return FrameLog()

    async def send_uplink(self, gateway_ids=(GATEWAY_ID,), age_s=0):
        """Return whether the node reads the device's counters."""
        read_count = self.read_count
        receptions = [Reception(gateway_id, -80, 10) for gateway_id in gateway_ids]
        header = DEV_EUI, DEV_EUI, self.now - age_s, next(self._frame_counters), 1, b""
        uplink = Uplink(*header, FREQUENCY_HZ, 7, 125_000, receptions, DEVICE_ADDRESS)
        self._reads.record_unknown_device("", uplink, self.network)
        await self.wait_for_reads()
        return self.read_count > read_count

    async def wait_for_reads(self):
        async with asyncio.timeout(30):
            while self._reads._running:  # noqa: ASYNC110
                await asyncio.sleep(0.001)

    def send_frame(self, device_address=DEVICE_ADDRESS, port=0, is_reported=True):
        self._uncounted_frame_count += 1
        if device_address == DEVICE_ADDRESS and isinstance(self.counters, DownlinkCounters):
            self.counters = DownlinkCounters(self.counters.network + 1, 0)
        if is_reported:
            frame = b"\x60" + bytes.fromhex(device_address)[::-1] + bytes([0, 0, 0, port]) + bytes(9)
            self.publish_message("command/down", gw.DownlinkFrame(items=[{"phy_payload": frame}]))

    def publish_message(self, suffix, message):
        payload = message if isinstance(message, bytes) else message.SerializeToString()
        self.subscriptions.publish_gateway_message(GATEWAY_ID, suffix, payload)

    async def send_statistics(self):
        self.now += 31
        self.publish_message("event/stats", gw.GatewayStats(tx_packets_emitted=self._uncounted_frame_count))
        self._uncounted_frame_count = 0
        await self.wait_for_messages()

    async def wait_for_messages(self):
        await self._reads._broker_reports._get_monitor(self.network, "").wait_for_probe()

    async def establish_trust(self):
        async def is_subscribed():
            assert await self.send_uplink()
            return self.subscriptions.get(f"simulated/gateway/{GATEWAY_ID}/event/stats".encode())

        await wait_until("the node has subscribed", is_subscribed)
        for _ in range(2):
            assert await self.send_uplink()
            await self.send_statistics()

    def count_charged_frames(self):
        account = self._table[GATEWAY_ID].get_account(EU868.get_sub_band(FREQUENCY_HZ))
        return round(account.get_used_s(self.now) / MAC_FRAME_S)


@pytest.fixture
async def new_site(monkeypatch):
    subscriptions = Subscriptions()
    async with (
        serve_gateway_broker("password", None, subscriptions=subscriptions) as url,
        contextlib.aclosing(BackgroundTasks()) as tasks,
    ):
        failures = []
        tasks.record_failure = lambda *arguments: failures.append(arguments)
        site = Site(url, subscriptions, tasks)
        monkeypatch.setattr(broker_monitor, "time", SimpleNamespace(monotonic=lambda: site.now))
        monkeypatch.setattr(broker_monitor, "_MIN_PROBE_INTERVAL_S", 0)
        monkeypatch.setattr(broker_reports, "_RECONNECT_INTERVAL_S", 0)
        yield site
        assert not failures


@pytest.fixture
async def site(new_site):
    await new_site.establish_trust()
    return new_site


async def test_only_an_answered_uplink_needs_a_read(site):
    site.send_frame("ffffffff")
    assert (await site.send_uplink(), site.count_charged_frames()) == (False, 0)
    site.send_frame()
    assert (await site.send_uplink(), site.count_charged_frames()) == (True, 1)
    await site.send_statistics()
    assert (await site.send_uplink(), site.count_charged_frames()) == (False, 1)


@pytest.mark.parametrize("gateway_id", [OTHER_GATEWAY_ID, "roaming", "+"])
async def test_an_uplink_is_read_if_one_of_its_gateways_is_not_on_the_broker(site, gateway_id):
    assert await site.send_uplink([GATEWAY_ID, gateway_id])
    assert not await site.send_uplink()


async def test_a_late_webhook_is_read_because_its_answer_can_precede_the_history(site):
    site.send_frame()
    await site.wait_for_messages()
    await site.send_statistics()
    assert (await site.send_uplink(age_s=32), site.count_charged_frames()) == (True, 1)


async def test_reads_resume_when_the_statistics_stop(site):
    site.now += 70
    assert await site.send_uplink()


async def test_a_frame_to_a_relay_can_answer_any_device(site):
    site.send_frame("ffffffff", port=226)
    assert await site.send_uplink()


async def test_a_gateway_that_uses_json_is_not_trusted(site):
    site.publish_message("command/down", b'{"downlinkId": 1}')
    assert await site.send_uplink()


async def test_a_lost_command_is_charged_after_the_next_statistics_and_ends_the_trust(site):
    site.send_frame(is_reported=False)
    assert (await site.send_uplink(), site.count_charged_frames()) == (False, 0)
    await site.send_statistics()
    await site.wait_for_reads()
    assert site.count_charged_frames() >= 1
    for _ in range(3):
        await site.send_statistics()
    assert await site.send_uplink()


async def test_a_command_that_the_gateway_refused_hides_no_later_loss(site):
    site.publish_message("command/down", gw.DownlinkFrame())
    await site.wait_for_messages()
    await site.send_statistics()
    site.send_frame("ffffffff", is_reported=False)
    await site.send_statistics()
    assert await site.send_uplink()


@pytest.mark.parametrize("fault", ["silence", "disconnection"])
async def test_a_failed_connection_proves_nothing_until_it_has_a_new_history(site, monkeypatch, fault):
    writers = set().union(*site.subscriptions.values())
    site.subscriptions.clear()
    with monkeypatch.context() as patch:
        if fault == "silence":
            patch.setattr(broker_monitor, "PROBE_TIMEOUT_S", 0.05)
        else:
            writers.pop().close()
        site.send_frame()
        assert (await site.send_uplink(), site.count_charged_frames()) == (True, 1)
    await site.establish_trust()
    assert not await site.send_uplink()


async def test_only_the_answered_uplinks_of_another_tenant_stay_assumed(new_site):
    site = new_site
    site.counters = PermissionDeniedError("another tenant's device")
    await site.establish_trust()
    frame_count = site.count_charged_frames()
    assert (await site.send_uplink(), site.count_charged_frames()) == (False, frame_count)
    site.send_frame()
    assert (await site.send_uplink(), site.count_charged_frames()) == (True, frame_count + 1)


async def test_a_device_is_read_again_after_an_outage_of_the_api(new_site):
    new_site.counters = NetworkServerUnavailableError("timeout")
    await new_site.establish_trust()
    assert await new_site.send_uplink()


async def test_the_subscriptions_of_an_unused_gateway_end(site):
    site.now += 601
    for _ in range(2):
        await site.wait_for_messages()
    assert not any(writers for topic, writers in site.subscriptions.items() if GATEWAY_ID.encode() in topic)


async def test_a_wrong_password_is_named(new_site):
    monitor = broker_monitor.BrokerMonitor(new_site.network.broker_url.replace("password", "wrong"), None)
    with pytest.raises(NetworkServerUnavailableError, match="the user name or the password"):
        await monitor.run_connection()
