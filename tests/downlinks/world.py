"""One deterministic run: collars, edits, another service, group frames and takeovers, over faulty I/O."""

import asyncio
import time
from collections import Counter, defaultdict
from contextlib import ExitStack
from random import Random
from unittest.mock import patch

from cuesta.lorawan.airtime import compute_downlink_airtime_s
from cuesta.lorawan.events import Reception, Uplink
from cuesta.lorawan.multicast import MulticastFrame
from cuesta.lorawan.regions import EU868
from cuesta.lorawan.server_records import FrameLog
from cuesta.protocol.collar import Collar
from cuesta.protocol.fragment import PORT, decode_fragment
from cuesta.protocol.records import CollarRecord
from cuesta.protocol.v3.collar import Protocol3Collar
from cuesta.reconciler.airtime.charges import Charges
from cuesta.reconciler.airtime.ledger import AirtimeAccount
from cuesta.reconciler.links.windows import find_window
from cuesta.reconciler.settings import DeliverySettings, EncodingName
from tests.downlinks.airtime import Charge, Frame, find_uncharged_frame, is_durably_charged
from tests.downlinks.network import Network
from tests.downlinks.node import RANCH_ID, Node
from tests.downlinks.servers import OTHER_SERVICE_PORT, RX2_CHANNEL, ChirpStackServer, Item, TtsServer
from tests.downlinks.store import Store, current_node
from tests.downlinks.virtual_time import run_in_virtual_time
from tests.support.fences import CENTER, KEY, create_paddock

_FAULT_DURATION_S = 400
_MAX_RECOVERY_S = 3 * 3600  # Lost results can keep a whole allowance reserved for 82 minutes.
_FENCES = [create_paddock(seed) for seed in range(3)]
_RECEPTIONS = Reception("hill", -90, 9), Reception("barn", -100, 6), Reception("hill", -117, -11)


class _RecordedCharges(Charges):
    """Keeps each single charge in `records`, which all nodes share for one gateway and sub-band."""

    def __init__(self, records):
        super().__init__()
        self._records = records

    def add_charge(self, expires_at, airtime_s):
        super().add_charge(expires_at, airtime_s)
        if airtime_s > 0:
            self._records.append(Charge(time.time(), expires_at, airtime_s))
        else:
            self._records.remove(next(each for each in self._records if each[1:] == (expires_at, -airtime_s)))


async def _fetch_empty_log(*_):
    return FrameLog()


class World:
    collar_type = Collar

    def __init__(self, seed):
        self.violations = []
        self.counts = Counter()
        self.frames = []  # The backend's frames, where only the backend can account for them.
        self.stream = stream = Random(seed)
        self.network = Network(stream)
        server_name, is_enforced = stream.choice(
            [("tts", True)] * 2 + [("chirpstack", False)] * 3 + [("chirpstack", True), ("tts", False)]
        )
        self.settings = DeliverySettings(
            server_name,
            network_enforces_duty_cycle=is_enforced,
            max_downlinks_per_minute=stream.choice([0, 6]),
            encoding=stream.choice(list(EncodingName)),
        )
        self.server = {"tts": TtsServer, "chirpstack": ChirpStackServer}[server_name](self)
        self.store = Store(self.network)
        self._collars = {
            dev_eui: self.collar_type(dev_eui, KEY) for dev_eui in (f"{index:016X}" for index in range(4))
        }
        self._spreading_factors = stream.choice([[7], [7, 9], [9, 12]])
        self._charges = defaultdict(list)
        # The other service has pushed these payloads, and they are not yet sent.
        self._other_payloads = defaultdict(list)
        self._nodes = []  # The first is the owner.

    def run(self):
        replacements = {
            "cuesta.integrations.tts.api.Http1Client": lambda *_: self.server,
            "cuesta.integrations.chirpstack.queue_api.GrpcClient": lambda *_: self.server,
            "cuesta.integrations.chirpstack.queue_api.ChirpStackQueueApi.fetch_frame_log": _fetch_empty_log,
            "cuesta.reconciler.airtime.gateways.AirtimeAccount": self._create_account,
        }
        with self.store.replace_storage(), ExitStack() as patches:
            for target, replacement in replacements.items():
                patches.enter_context(patch(target, replacement))
            run_in_virtual_time(self._run_phases())
        return self

    def send_webhook(self, event):
        network = self.network
        for _ in range(
            1 - network.draw_fault(f"lost {type(event).__name__}") + network.draw_fault("repeated webhook")
        ):
            node_index = int(network.draw_fault("second owner"))
            asyncio.get_running_loop().call_later(
                network.draw_delay_s("webhook"), self._deliver_webhook, node_index, event
            )

    def check_enqueue(self, dev_eui, payload):
        self.counts["enqueues"] += 1
        version = decode_fragment(payload).transfer.version  # A command has version 0.
        if 0 < version < current_node.get().loaded_records[dev_eui].assignments[-1].version:
            self.violations.append(f"a superseded fragment of version {version} was enqueued for {dev_eui}")

    def transmit_item(self, dev_eui, gateway_id, channel, item):
        if item.port == OTHER_SERVICE_PORT:
            self.counts["items of the other service"] += 1
            if self._other_payloads[dev_eui][:1] != [item.payload]:
                self.violations.append(f"an item of the other service for {dev_eui} was lost or repeated")
            del self._other_payloads[dev_eui][:1]
            return
        if self.settings.must_enforce_duty_cycle:
            self.record_frame(gateway_id, channel, item.payload, time.time() + 1)
        if self.stream.random() < 0.9:
            self._collars[dev_eui].receive_downlink(item.payload, time.time())

    def record_frame(self, gateway_id, channel, payload, sent_at):
        self.counts["charged frames"] += 1
        airtime_s = compute_downlink_airtime_s(len(payload), channel.data_rate)
        self.frames.append(Frame(gateway_id, EU868.get_sub_band(channel.frequency_hz), sent_at, airtime_s))
        self._check_charges(gateway_id, self.frames[-1].sub_band)

    def _check_charges(self, gateway_id, sub_band):
        frames = [
            each
            for each in self.frames
            if each[:2] == (gateway_id, sub_band) and each.sent_at > time.time() - 3600
        ]
        if frame := find_uncharged_frame(frames, self._charges[gateway_id, sub_band]):
            self.violations.append(f"uncharged at {time.time():.1f}: {frame}")
        if frames and self.settings.must_enforce_duty_cycle and not is_durably_charged(frames, self.store):
            self.violations.append(f"uncharged in the store, or beyond the allowance: {frames[-1]}")

    def _create_account(self, gateway_id, sub_band, *arguments):
        account = AirtimeAccount(gateway_id, sub_band, *arguments)
        account.own = _RecordedCharges(self._charges[gateway_id, sub_band])
        return account

    def _deliver_webhook(self, node_index, event):
        node = self._nodes[node_index]
        node.start_task(node.ingest_event, event)

    async def _run_phases(self):
        asyncio.get_running_loop().set_exception_handler(
            lambda _, context: self.violations.append(str(context))
        )
        self._nodes = [Node(self), Node(self)]
        self.store.records = {dev_eui: CollarRecord(dev_eui, KEY) for dev_eui in self._collars}
        await self._save_edit()
        tasks = [
            asyncio.create_task(each)
            for each in (*map(self._send_reports, self._collars.values()), self._poll_store())
        ]
        actions = [self._save_edit, self._push_other_item, self._send_group_frame] * 3
        actions += [self._hand_over, self._crash_owner]
        while time.monotonic() < _FAULT_DURATION_S:
            await asyncio.sleep(self.stream.expovariate(1 / 12))
            await self.stream.choice(actions)()
        self.network.is_healthy = True
        for _ in range(_MAX_RECOVERY_S // 60):
            await asyncio.sleep(60)
            if self._has_converged():
                break
        self._check_end_state()
        for task in tasks:
            task.cancel()
        for node in self._nodes:
            await node.crash()

    def _has_converged(self):
        return all(collar.flash.active.version == self.store.revision for collar in self._collars.values())

    def _check_end_state(self):
        if not self._has_converged():
            self.violations.append("a collar lacks its fence")
        for gateway_id, sub_band in list(self._charges):
            self._check_charges(gateway_id, sub_band)
        for dev_eui, payloads in self._other_payloads.items():
            if [item.payload for item in self.server.queues[dev_eui] if item.port != PORT] != payloads:
                self.violations.append(f"an item of the other service for {dev_eui} was lost or repeated")

    async def _send_reports(self, collar):
        stream = self.stream
        address = ("collars/" if self.settings.network_server == "tts" else "") + collar.dev_eui.lower()
        receptions = stream.choice([_RECEPTIONS[:1], _RECEPTIONS[:2], _RECEPTIONS[2:]])
        for frame_counter in range(1, 10_000):
            await asyncio.sleep(stream.uniform(10, 30 if time.monotonic() < 2 * _FAULT_DURATION_S else 300))
            uplink = Uplink(
                collar.dev_eui,
                address,
                self.server.get_timestamp() - 0.2,
                frame_counter,
                collar.report_port,
                collar.build_report(CENTER, 90),
                stream.choice([868_100_000, 867_100_000]),
                stream.choice(self._spreading_factors),
                125_000,
                list(receptions),
            )
            self.server.open_windows(uplink)
            self.send_webhook(uplink)
            # Races need an edit while this uplink's answer is on its way.
            if not self.network.is_healthy and stream.random() < 0.1:
                await asyncio.sleep(stream.uniform(0, stream.choice([0.02, 1])))
                await self._save_edit()

    async def _poll_store(self):
        while True:
            for node in self._nodes:
                node.start_task(node.load_changes)
                node.start_task(node.report_airtime)
            await asyncio.sleep(30 if self.network.is_healthy else 7)

    async def _save_edit(self):
        self.store.assign_fence(self.stream.choice(_FENCES))
        for node in self._nodes:
            if not self.network.draw_fault("lost notification"):
                node.start_task(node.load_changes)

    async def _push_other_item(self):
        dev_eui = self.stream.choice(list(self._collars))
        payload = self.stream.randbytes(6)
        self._other_payloads[dev_eui].append(payload)
        self.server.push_item(dev_eui, Item(OTHER_SERVICE_PORT, payload, item_id=payload.hex()))

    async def _send_group_frame(self):
        self._nodes[0].start_task(self._reserve_and_submit_frame, self._nodes[0])

    async def _reserve_and_submit_frame(self, node):
        ranch = node.ranches.activate(RANCH_ID)
        now = time.time()
        frames = ranch.reconciler.group_frames
        window = find_window(self.settings, RX2_CHANNEL)
        frame = MulticastFrame(None, 0, PORT, bytes(51), now + self.stream.uniform(2.5, 20), ("hill",))
        downlink = frames.reserve_frame("group", frame.gateway_ids, window, frame.transmit_at, 51, now)
        await asyncio.sleep(self.stream.uniform(0, frame.transmit_at - now))
        if downlink:
            frames.submit_frame(downlink, frame)
            await node.writers.start_writes(ranch)

    async def _hand_over(self):
        self.counts["takeovers"] += 1
        for ranch in self._nodes[0].ranches.list_all():
            ranch.set_active(False)
        self._nodes.reverse()

    async def _crash_owner(self):
        self.counts["takeovers"] += 1
        owner, standby = self._nodes
        self._nodes = [standby, Node(self)]
        await owner.crash()


class Protocol3World(World):
    """Its collars have no public key at first, so commands share their queues with the fragments."""

    collar_type = Protocol3Collar
