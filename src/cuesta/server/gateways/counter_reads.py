"""Reads the downlink counters that reveal a network server's unreported frames.

A read is not retried. Its uplink stays charged until the read that follows the device's next one.
"""

import asyncio
from math import ceil

from cuesta.domain.clock import Clock
from cuesta.lorawan.events import NetworkEvent, Uplink
from cuesta.reconciler.airtime.other_downlinks import OtherDownlinks
from cuesta.reconciler.collars.uplink_order import convert_timestamp
from cuesta.reconciler.settings import DeliverySettings
from cuesta.server.network_server import NetworkServer
from cuesta.server.ranches.registry import Ranches
from cuesta.server.runtime.tasks import BackgroundTasks


class CounterReads:
    def __init__(
        self,
        settings: DeliverySettings,
        ranches: Ranches,
        server: NetworkServer,
        tasks: BackgroundTasks,
        clock: Clock,
    ) -> None:
        self._settings = settings
        self._ranches = ranches
        self._server = server
        self._tasks = tasks
        self._clock = clock
        self._running: set[OtherDownlinks] = set()
        self._unknown_devices: dict[str, OtherDownlinks] = {}  # The key is the ranch in the webhook's URL.

    def record_unknown_device(self, ranch_id: str, event: NetworkEvent) -> None:
        """Account for a device that shares an application with collars, and is not registered."""
        if not self._settings.reads_downlink_counters:
            return
        if ranch_id not in self._ranches.gateways:
            ranch_id = ""
        if ranch_id not in self._unknown_devices:
            self._unknown_devices[ranch_id] = OtherDownlinks(self._settings, self._ranches.gateways[ranch_id])
        downlinks = self._unknown_devices[ranch_id]
        now = self._clock.get_time(ranch_id)
        if isinstance(event, Uplink):
            downlinks.record_uplink(event, convert_timestamp(event.received_at, now))
        else:
            downlinks.record_event(event, now)
        self.start_reads(ranch_id, downlinks)

    def start_reads(self, ranch_id: str, downlinks: OtherDownlinks) -> None:
        while downlinks.new_dev_euis:
            now = self._clock.get_time(ranch_id)
            self._tasks.start(self._read_counters(ranch_id, downlinks, downlinks.new_dev_euis.pop(), now))
        if downlinks.due_reads and downlinks not in self._running:
            self._running.add(downlinks)
            self._tasks.start(self._read_due_counters(ranch_id, downlinks))

    async def _read_due_counters(self, ranch_id: str, downlinks: OtherDownlinks) -> None:
        """All ranches read on whole seconds, so that their requests share system calls."""
        try:
            while downlinks.due_reads:
                due_at = ceil(downlinks.due_reads[0][0])
                async with await self._clock.start_timer(ranch_id, due_at), asyncio.TaskGroup() as reads:
                    now = max(due_at, self._clock.get_time(ranch_id))
                    for dev_eui in downlinks.pop_due_reads(now):
                        reads.create_task(self._read_counters(ranch_id, downlinks, dev_eui, now))
        finally:
            self._running.remove(downlinks)

    async def _read_counters(
        self, ranch_id: str, downlinks: OtherDownlinks, dev_eui: str, now: float
    ) -> None:
        counters = await self._server.fetch_counters(ranch_id, dev_eui)
        if counters and (read := downlinks.record_counters(dev_eui, counters, now)):
            downlinks.charge_frames(read, await self._server.fetch_frame_log(ranch_id, dev_eui), now)
