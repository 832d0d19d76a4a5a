"""The first rollout of `tests.duty_cycle` for one ranch, in virtual time.

ChirpStack sends MAC commands and join accepts at SF12, while webhooks are lost and owners crash.
"""

import asyncio
import time
from collections import Counter, defaultdict
from random import Random
from unittest.mock import patch

from chirpstack_api import api
from msgspec import structs

from cuesta.lorawan.airtime import DataRate
from cuesta.lorawan.events import DownlinkSent, Join, Reception, Uplink
from cuesta.lorawan.regions import Channel
from cuesta.lorawan.server_records import FrameLog, LoggedDownlink
from cuesta.protocol.collar import Collar
from cuesta.protocol.fragment import PORT
from cuesta.protocol.records import CollarRecord
from cuesta.reconciler.settings import DeliverySettings
from tests.downlinks.network import Network
from tests.downlinks.node import RANCH_ID, Node
from tests.downlinks.servers import ChirpStackServer
from tests.downlinks.store import Store
from tests.downlinks.virtual_time import run_in_virtual_time
from tests.reproductions.support.chirpstack_mock import QUEUE_READ_DELAY_S, compute_airtime_s
from tests.reproductions.support.chirpstack_site import ALLOWANCE_S
from tests.support.fences import CENTER, KEY, create_paddock

_COLLAR_COUNT, _UPLINK_SPACING_S = 8, 4.0
_ROUND_S = _COLLAR_COUNT * _UPLINK_SPACING_S
_CHANNEL = Channel(868_100_000, DataRate(12))
_OVERHEAD_BYTES, _JOIN_ACCEPT_BYTES = 13, 33
_LOG_READ_DURATION_S = 1.5


class _LoggingServer(ChirpStackServer):
    def __init__(self, world):
        super().__init__(world)
        self.clock_offset_s, self._read_delay_s = 0, QUEUE_READ_DELAY_S
        self.mac_bytes, self.session_counts, self.uplink_counters = Counter(), Counter(), Counter()
        self._logs = defaultdict(lambda: FrameLog(0))

    def accept_join(self, dev_eui):
        self.session_counts[dev_eui] += 1
        self.uplink_counters[dev_eui] = self._counters[dev_eui] = 0
        self.queues[dev_eui].clear()
        self._logs[dev_eui].join_accepts.append(self._transmit_frame(_JOIN_ACCEPT_BYTES - _OVERHEAD_BYTES))

    async def fetch_frame_log(self, dev_eui):
        log = self._logs[dev_eui]
        snapshot = FrameLog(0, log.join_accepts.copy(), log.answers.copy())
        await asyncio.sleep(_LOG_READ_DURATION_S)
        return snapshot

    def _get_activation(self, request):
        dev_eui = request.dev_eui.upper()
        activation = {"n_f_cnt_down": self._counters[dev_eui], "dev_addr": str(self.session_counts[dev_eui])}
        return api.GetDeviceActivationResponse(device_activation=activation).SerializeToString()

    def _read_queue(self, uplink):
        dev_eui, counter = uplink.dev_eui, self._counters[uplink.dev_eui]
        queue, size = self.queues[dev_eui], self.mac_bytes.pop(dev_eui, 0)
        queue[:] = [each for each in queue if each.expires_at > time.time()]
        item = queue.pop(0) if queue and len(queue[0].payload) + size <= 51 else None
        if item or size:
            self._counters[dev_eui] += 1
            size += len(item.payload) if item else 0
            frame = self._transmit_frame(size, uplink.frame_counter, counter, PORT if item else 0)
            self._logs[dev_eui].answers.append(frame)
        if item:
            self._world.deliver_fragment(dev_eui, item.payload)
            self._world.send_webhook(
                DownlinkSent(dev_eui, time.time(), "hill", _CHANNEL.frequency_hz, 12, 125_000, counter)
            )

    def _transmit_frame(self, payload_bytes, *log_fields):
        self._world.airtime_s += compute_airtime_s(payload_bytes + _OVERHEAD_BYTES, 12)
        return LoggedDownlink(time.time(), "hill", _CHANNEL, payload_bytes, *log_fields)


class LostWebhookWorld:
    def __init__(self, seed):
        self.violations, self.counts, self.airtime_s = [], Counter(), 0.0
        self.stream = Random(seed)
        self.network = Network(Random(seed))
        self.network.is_healthy = True
        self.settings = DeliverySettings("chirpstack")
        self.server, self.store = _LoggingServer(self), Store(self.network)
        self._collars = {f"{index:016X}": Collar(f"{index:016X}", KEY) for index in range(_COLLAR_COUNT)}
        self._probabilities = (0, 0, 0)  # Of MAC commands, a join and lost webhooks, per uplink.
        self._loses_webhooks = {}  # The key is the DevEUI.

    def run(self):
        with (
            self.store.replace_storage(),
            patch("cuesta.integrations.chirpstack.queue_api.GrpcClient", lambda *_: self.server),
            patch(
                "cuesta.integrations.chirpstack.queue_api.ChirpStackQueueApi.fetch_frame_log",
                self.server.fetch_frame_log,
            ),
        ):
            run_in_virtual_time(self._run_phases())
        return self

    def send_webhook(self, event):
        if not self._loses_webhooks[event.dev_eui]:
            self._owner.start_task(self._owner.ingest_event, event)

    def check_enqueue(self, dev_eui, payload):
        self.counts["enqueues"] += 1

    def deliver_fragment(self, dev_eui, payload):
        self.counts["fragments"] += 1
        self._collars[dev_eui].receive_downlink(payload, time.time())
        if self.airtime_s > ALLOWANCE_S:
            self.violations.append(f"a fragment took the gateway to {self.airtime_s:.1f} s")

    async def _run_phases(self):
        self._owner = Node(self)
        self.store.records = {dev_eui: CollarRecord(dev_eui, KEY) for dev_eui in self._collars}
        tasks = [asyncio.create_task(each) for each in (self._send_traffic(), self._run_periodic_tasks())]
        await asyncio.sleep(_ROUND_S)
        self._probabilities = 0.5, 0.2, 0.5
        await self._run_faults(1.5 * _ROUND_S)
        self._probabilities = 0.1, 0.03, 0.1
        self.store.assign_fence(create_paddock(1))
        await self._run_faults(_ROUND_S)
        await asyncio.sleep(_ROUND_S)
        self._probabilities = 0, 0, 0
        await asyncio.sleep(2 * _ROUND_S)
        for task in tasks:
            assert task.cancel(), task.exception()
            await asyncio.sleep(_ROUND_S / 2)
        await self._owner.leases.release_leases()
        self._check_stored_charges()
        await self._owner.crash()

    async def _run_faults(self, duration_s):
        await asyncio.sleep(elapsed_s := self.stream.uniform(0.3, 1) * duration_s)
        if self.stream.random() < 1 / 3:
            self.counts["takeovers"] += 1
            crashed, self._owner = self._owner, Node(self)
            await crashed.crash()
        await asyncio.sleep(duration_s - elapsed_s)

    def _check_stored_charges(self):
        rows = self.store.charges["hill", 868_000_000].values()
        stored_s = sum(each[1] for row in rows for each in (*row.charges, *row.assumed_charges, row.lease))
        if stored_s < min(self.airtime_s - 1e-6, ALLOWANCE_S):
            self.violations.append(f"the store has {stored_s:.1f} s of {self.airtime_s:.1f} s")

    async def _send_traffic(self):
        while True:
            for collar in self._collars.values():
                await asyncio.sleep(_UPLINK_SPACING_S)
                has_mac, is_join, is_lost = (self.stream.random() < each for each in self._probabilities)
                self._loses_webhooks[collar.dev_eui] = is_lost
                if is_join:
                    self.server.accept_join(collar.dev_eui)
                    self.send_webhook(Join(collar.dev_eui))
                else:
                    self.server.mac_bytes[collar.dev_eui] = self.stream.choice([4, 14]) * has_mac
                    self._send_uplink(collar)

    def _send_uplink(self, collar):
        dev_eui, server = collar.dev_eui, self.server
        uplink = Uplink(
            dev_eui,
            dev_eui.lower(),
            time.time(),
            server.uplink_counters[dev_eui],
            PORT,
            collar.build_report(CENTER, 90),
            _CHANNEL.frequency_hz,
            *_CHANNEL.data_rate,
            [Reception("hill", -120, -8)],
            str(server.session_counts[dev_eui]),
        )
        server.uplink_counters[dev_eui] += 1
        server.open_windows(uplink)
        self.send_webhook(uplink)

    async def _run_periodic_tasks(self):
        while True:
            owner = self._owner
            for contact in owner.ranches.activate(RANCH_ID).reconciler.drain_contacts():
                self.store.records[contact.dev_eui] = structs.replace(
                    self.store.records[contact.dev_eui],
                    last_seen_at=contact.seen_at,
                    uplink_order=contact.uplink_order,
                )
            owner.start_task(owner.load_changes)
            owner.start_task(owner.report_airtime)
            owner.start_task(owner.counter_reads.read_overdue_devices)
            await asyncio.sleep(0.9)
