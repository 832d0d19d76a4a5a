"""Writes the reconcilers' downlinks to the network server, with one writer for each queue.

A writer asks the ranch's tracker for the next request after every wait. A failed enqueue is not retried,
because its receive windows close within seconds, and the collar's next uplink produces a newer downlink.
"""

import asyncio
import time
from collections.abc import Iterator

from cuesta.domain.clock import Clock, Timer
from cuesta.node.commits.first_contacts import FirstContacts
from cuesta.node.delivery.network_server import NetworkServer
from cuesta.node.gateways.leases import AirtimeLeases
from cuesta.node.observability.metrics import Metrics
from cuesta.node.ranches.registry import LoadedRanch
from cuesta.reconciler.downlinks.machine import Signal
from cuesta.reconciler.downlinks.tracker import Wakeup
from cuesta.service.runtime.tasks import BackgroundTasks

# The limit applies per edit, so that a redraw of a large herd leaves connections for enqueues.
MAX_CONCURRENT_REMOVALS = 8
_REMOVAL_RETRY_DELAYS_S = (1, 4, 15, 40, 60, 60, 60, 60)  # The next uplink would be too late to repair one.


class QueueWriters:
    def __init__(
        self,
        server: NetworkServer,
        leases: AirtimeLeases,
        first_contacts: FirstContacts,
        clock: Clock,
        tasks: BackgroundTasks,
        metrics: Metrics,
    ) -> None:
        self._server = server
        self._leases = leases
        self._first_contacts = first_contacts
        self._clock = clock
        self._tasks = tasks
        self._metrics = metrics
        # The key is a writer's ranch id and queue key. If another writer waits, an event marks the end.
        # A writer outlives a reload of the ranch, as a request in flight does.
        self._writers: dict[tuple[str, str], asyncio.Event | None] = {}

    @property
    def writer_count(self) -> int:
        return len(self._writers)

    def start_writes(self, ranch: LoadedRanch) -> asyncio.Task[None]:
        """Return a task that ends once each new downlink of `ranch` is written, or its timer is set."""
        return self._tasks.start(self._handle_wakeups(ranch, ranch.reconciler.downlinks.drain_wakeups()))

    def start_removals(self, ranch: LoadedRanch) -> None:
        """Remove the fragments that a change has superseded, in the background."""
        queue_keys = [wakeup.queue_key for wakeup in ranch.reconciler.downlinks.drain_wakeups()]
        iterator = iter(queue_keys)
        for _ in range(min(len(queue_keys), MAX_CONCURRENT_REMOVALS)):
            self._tasks.start(self._remove_items(ranch, iterator))

    async def _remove_items(self, ranch: LoadedRanch, queue_keys: Iterator[str]) -> None:
        failed_keys = [key for key in queue_keys if not await self._write_queue(ranch, key)]
        for delay_s in _REMOVAL_RETRY_DELAYS_S:
            if failed_keys:
                await asyncio.sleep(delay_s)
                failed_keys = [key for key in failed_keys if not await self._write_queue(ranch, key)]

    async def _handle_wakeups(self, ranch: LoadedRanch, wakeups: list[Wakeup]) -> None:
        for wakeup in wakeups:
            if wakeup.due_at is not None:
                timer = await self._clock.start_timer(ranch.ranch_id, wakeup.due_at)
                self._tasks.start(self._write_when_due(ranch, wakeup, timer))
        if len(wakeups) == 1:
            await self._write_queue(ranch, wakeups[0].queue_key)
        else:
            queue_keys = dict.fromkeys(wakeup.queue_key for wakeup in wakeups)
            await asyncio.gather(*(self._write_queue(ranch, queue_key) for queue_key in queue_keys))

    async def _write_when_due(self, ranch: LoadedRanch, wakeup: Wakeup, timer: Timer) -> None:
        async with timer:
            ranch.reconciler.downlinks.record_due(wakeup)
            await self._write_queue(ranch, wakeup.queue_key)

    async def _write_queue(self, ranch: LoadedRanch, queue_key: str) -> bool:
        """Send requests until the queue needs none. Return False if a removal has failed or must wait."""
        started_at = time.monotonic()
        ranch_id = ranch.ranch_id
        key = ranch_id, queue_key
        while key in self._writers:
            has_ended = self._writers[key] = self._writers[key] or asyncio.Event()
            await has_ended.wait()
        self._writers[key] = None
        try:
            while ranch.is_active:
                tracker = ranch.reconciler.downlinks
                now = self._clock.get_time(ranch_id)
                write = tracker.get_next_write(queue_key, now)
                if write is None:
                    return not tracker.get_queue(queue_key).needs_removal
                if write.request.payload and (contact := ranch.reconciler.find_first_contact(queue_key)):
                    if not await self._first_contacts.save_contact(ranch, contact):
                        tracker.record_write(write, Signal.WITHDRAWN, now, "the first contact was not saved")
                    continue
                if write.unpaid_reservation:
                    if not await self._leases.pay_reservation(ranch_id, write.unpaid_reservation):
                        tracker.record_write(write, Signal.WITHDRAWN, now, "no airtime could be leased")
                    continue
                tracker.record_write(write, Signal.WRITE_STARTED, now)
                signal, error = await self._server.send_request(ranch_id, write.request)
                tracker.record_write(write, signal, self._clock.get_time(ranch_id), error)
                if signal is not Signal.WRITE_ACCEPTED and not write.downlink_id:
                    return False
                if signal is Signal.WRITE_ACCEPTED and write.request.payload:
                    self._metrics.enqueue_duration.observe(time.monotonic() - started_at)
        finally:
            if event := self._writers.pop(key):
                event.set()
        return True
