"""Reads the downlink counters that reveal a network server's unreported frames.

A read is not retried. Its uplink stays charged until the read that follows the device's next one.
"""

import asyncio
from functools import partial
from math import ceil
from zlib import crc32

from cuesta.domain.clock import Clock
from cuesta.domain.timestamps import convert_timestamp
from cuesta.integrations.errors import PermissionDeniedError
from cuesta.lorawan.events import NetworkEvent, Uplink
from cuesta.lorawan.server_records import DownlinkCounters
from cuesta.node.delivery.network_server import NetworkServer
from cuesta.node.gateways.broker_reports import BrokerReports
from cuesta.node.gateways.counter_queue import READ_INTERVAL_S, CounterQueue, ReadResult
from cuesta.node.ranches.registry import Ranches
from cuesta.reconciler.airtime.devices import CounterRead
from cuesta.reconciler.airtime.other_downlinks import OtherDownlinks
from cuesta.service.networks import Network
from cuesta.service.runtime.tasks import BackgroundTasks

OVERDUE_READ_INTERVAL_S = 1.0
_PHASE_COUNT = 8  # A power of two makes the fractions of a second exact.


class CounterReads:
    def __init__(
        self,
        ranches: Ranches,
        server: NetworkServer,
        tasks: BackgroundTasks,
        clock: Clock,
    ) -> None:
        self._ranches = ranches
        self._server = server
        self._tasks = tasks
        self._clock = clock
        self._broker_reports = BrokerReports(server.networks, tasks, clock, self._read_gateway_devices)
        self._queues: dict[tuple[str, str | None], CounterQueue] = {}  # By network id and URL.
        self._running: set[OtherDownlinks] = set()
        self._unknown_devices: dict[str, OtherDownlinks] = {}  # The key is the ranch in the webhook's URL.

    def record_unknown_device(self, ranch_id: str, event: NetworkEvent, network: Network) -> None:
        """Account for a device that shares an application with collars, and is not registered."""
        settings = network.delivery
        if not settings.must_enforce_duty_cycle:
            return
        if (
            ranch_id not in self._ranches.gateways
            or self._ranches.networks.get_ranch_network(ranch_id) is not network
        ):
            ranch_id = network.prefix
        downlinks = self._unknown_devices.get(ranch_id)
        if downlinks is None or (downlinks.network_id, downlinks.settings) != (network.network_id, settings):
            downlinks = OtherDownlinks(settings, self._ranches.gateways[ranch_id])
            downlinks.network_id = network.network_id
            self._unknown_devices[ranch_id] = downlinks
        now = self._clock.get_time(ranch_id)
        if isinstance(event, Uplink):
            downlinks.record_uplink(event, convert_timestamp(event.received_at, now))
        else:
            downlinks.record_event(event, now)
        self.start_reads(ranch_id, downlinks)

    def start_reads(self, ranch_id: str, downlinks: OtherDownlinks) -> None:
        if downlinks.new_dev_euis:
            now = self._clock.get_time(ranch_id)
            self._tasks.start(self._read_counters(ranch_id, downlinks, downlinks.new_dev_euis.copy(), now))
            downlinks.new_dev_euis.clear()
        if downlinks.due_reads and downlinks not in self._running:
            self._running.add(downlinks)
            self._tasks.start(self._read_due_counters(ranch_id, downlinks))

    async def read_overdue_devices(self) -> None:
        """Charge the answers to uplinks whose webhooks have reached no node."""
        await asyncio.gather(
            *(
                self._read_overdue_device(ranch_id, downlinks, *device)
                for ranch_id, downlinks in self._list_downlinks()
                for device in downlinks.overdue.pop_due_devices(self._clock.get_time(ranch_id)).items()
            )
        )

    def _list_downlinks(self) -> list[tuple[str, OtherDownlinks]]:
        """List those whose counters this node reads, each with its ranch id."""
        owners = [
            (ranch.ranch_id, server.other_downlinks)
            for ranch in self._ranches.list_all()
            if ranch.is_active
            for server in ranch.reconciler.servers
        ]
        return [
            (ranch_id, downlinks)
            for ranch_id, downlinks in (*owners, *self._unknown_devices.items())
            if downlinks and downlinks.settings.reads_downlink_counters
        ]

    def _read_gateway_devices(self, gateway_id: str) -> None:
        for ranch_id, downlinks in self._list_downlinks():
            if gateway_id in self._ranches.gateways[ranch_id] or ranch_id in self._unknown_devices:
                downlinks.request_reads(gateway_id, self._clock.get_time(ranch_id))
                self.start_reads(ranch_id, downlinks)

    async def _read_overdue_device(
        self, ranch_id: str, downlinks: OtherDownlinks, dev_eui: str, accounted_timestamp: float
    ) -> None:
        results: dict[str, ReadResult] = {}
        await self._get_queue(ranch_id, downlinks).read_counters([dev_eui], results.__setitem__)
        counters = results[dev_eui]
        if isinstance(counters, DownlinkCounters) and downlinks.has_unheard_frames(dev_eui, counters):
            log = await self._server.fetch_frame_log(downlinks.network_id, ranch_id, dev_eui)
            now = self._clock.get_time(ranch_id)
            downlinks.charge_unheard_frames(dev_eui, counters, log, accounted_timestamp, now)

    async def _read_due_counters(self, ranch_id: str, downlinks: OtherDownlinks) -> None:
        """The ranches of one phase share batches. With only one, enqueues would meet a burst of reads."""
        phase_s = crc32(ranch_id.encode()) % _PHASE_COUNT / _PHASE_COUNT * READ_INTERVAL_S
        try:
            while downlinks.due_reads:
                due_at = (
                    ceil((downlinks.due_reads[0][0] - phase_s) / READ_INTERVAL_S) * READ_INTERVAL_S + phase_s
                )
                async with await self._clock.start_timer(ranch_id, due_at):
                    now = max(due_at, self._clock.get_time(ranch_id))
                    due = downlinks.pop_due_reads(now)
                    if dev_euis := await self._broker_reports.drop_unanswered(ranch_id, downlinks, due, now):
                        await self._read_counters(ranch_id, downlinks, dev_euis, now)
        finally:
            self._running.remove(downlinks)

    async def _read_counters(
        self, ranch_id: str, downlinks: OtherDownlinks, dev_euis: list[str], now: float
    ) -> None:
        async def charge_frames(dev_eui: str, read: CounterRead) -> None:
            log = await self._server.fetch_frame_log(downlinks.network_id, ranch_id, dev_eui)
            downlinks.charge_frames(read, log, now)

        def record_result(dev_eui: str, counters: ReadResult) -> None:
            if type(counters) is not DownlinkCounters:
                downlinks.record_failed_read(dev_eui, now, isinstance(counters, PermissionDeniedError))
            elif read := downlinks.record_counters(
                dev_eui, counters, now, self._clock.get_time(ranch_id) - now
            ):
                log_reads.append(self._tasks.start(charge_frames(dev_eui, read)))

        log_reads: list[asyncio.Task[None]] = []
        await self._get_queue(ranch_id, downlinks).read_counters(dev_euis, record_result)
        if log_reads:
            await asyncio.wait(log_reads)

    def _get_queue(self, ranch_id: str, downlinks: OtherDownlinks) -> CounterQueue:
        key = downlinks.network_id, self._server.get_url(downlinks.network_id, ranch_id)
        if key not in self._queues:
            fetch_batch = partial(self._server.fetch_counters, downlinks.network_id, ranch_id)
            self._queues[key] = CounterQueue(fetch_batch, self._tasks)
        return self._queues[key]
