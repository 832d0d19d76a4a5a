"""Sends the reconciler's queue updates to the network server. The next uplink repairs a failed one."""

import asyncio
from collections.abc import Iterator

from cuesta.integrations.dialect import Dialect
from cuesta.integrations.errors import NetworkServerError
from cuesta.integrations.queue_client import QueueClient
from cuesta.lorawan.events import DownlinkCounters, QueueUpdate
from cuesta.server.observability.logs import ThrottledWarning
from cuesta.server.observability.metrics import Metrics
from cuesta.server.runtime.tasks import BackgroundTasks
from cuesta.server.settings import NodeSettings

# Per request. With the recommended RX1 delay, an enqueue that takes longer has missed both receive windows.
ENQUEUE_TIMEOUT_S = 5.5
MAX_CONCURRENT_REMOVALS = 8  # Per edit, so that a redraw of a large herd leaves connections for enqueues.
# The next uplink would be too late to repair a removal. A retry can remove a newer fragment, which is resent.
_REMOVAL_RETRY_DELAYS_S = (1, 4, 15, 40, 60, 60, 60, 60)


class Downlinks:
    def __init__(self, settings: NodeSettings, tasks: BackgroundTasks, metrics: Metrics) -> None:
        self.replacement_count = 0  # Updates in progress that may take several consecutive requests.
        self._client = QueueClient(
            Dialect(settings.delivery.network_server),
            settings.network_server_url,
            settings.network_server_urls,
            settings.network_server_key,
            ENQUEUE_TIMEOUT_S,
        )
        self._tasks = tasks
        self._enqueued_counter = metrics.queue_updates.labels("enqueued")
        self._removed_counter = metrics.queue_updates.labels("removed")
        self._failed_counter = metrics.queue_updates.labels("failed")
        self._failure_warning = ThrottledWarning("queue_update_failed")

    async def update_queue(self, ranch_id: str, update: QueueUpdate) -> bool:
        """Return whether the network server accepted `update`."""
        self.replacement_count += update.may_be_queued
        try:
            await self._client.update_queue(ranch_id, update)
        except NetworkServerError as error:
            self._failed_counter.inc()
            self._failure_warning.log(ranch_id=ranch_id, reason=str(error))
            return False
        finally:
            self.replacement_count -= update.may_be_queued
        (self._removed_counter if update.payload is None else self._enqueued_counter).inc()
        return True

    async def fetch_counters(self, ranch_id: str, dev_eui: str) -> DownlinkCounters | None:
        try:
            return await self._client.fetch_counters(ranch_id, dev_eui)
        except NetworkServerError as error:
            self._tasks.record_failure("fetch_counters", error, ranch_id=ranch_id)
            return None

    def send_removals(self, ranch_id: str, removals: list[QueueUpdate]) -> None:
        """Remove superseded fragments from their queues in the background."""

        async def send_each(shared_removals: Iterator[QueueUpdate]) -> None:
            failed = [each for each in shared_removals if not await self.update_queue(ranch_id, each)]
            for delay_s in _REMOVAL_RETRY_DELAYS_S:
                if failed:
                    await asyncio.sleep(delay_s)
                    failed = [each for each in failed if not await self.update_queue(ranch_id, each)]

        iterator = iter(removals)
        for _ in range(min(len(removals), MAX_CONCURRENT_REMOVALS)):
            self._tasks.start(send_each(iterator))

    async def aclose(self) -> None:
        await self._client.aclose()
