"""Sends each ranch's events to its destinations. Every node runs one, and they share the work by leases."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import msgspec

from cuesta.notifications.errors import DeliveryError
from cuesta.notifications.model import Notification, NotifiedEvent
from cuesta.notifications.services import send_message
from cuesta.notifications.signed_webhook import post_notification
from cuesta.notifications.wording import compose_message
from cuesta.server.observability.logs import logger
from cuesta.server.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.database import Database
from cuesta.storage.notifications import outbox

POLL_INTERVAL_S = 1.0
MAX_CONCURRENT_DELIVERIES = 32
SEND_TIMEOUT_S = 0.75 * outbox.LEASE.total_seconds()


class Notifier:
    def __init__(self, database: Database, tasks: BackgroundTasks) -> None:
        self._database = database
        self._tasks = tasks
        self._deliveries: set[asyncio.Task[None]] = set()
        self._threads = ThreadPoolExecutor(MAX_CONCURRENT_DELIVERIES)

    async def start_deliveries(self) -> None:
        """Each delivery is a task of its own, so a slow destination delays no other."""
        free_count = MAX_CONCURRENT_DELIVERIES - len(self._deliveries)
        for lease in await outbox.lease_destinations(self._database, free_count):
            delivery = self._tasks.start(self._deliver_events(lease))
            self._deliveries.add(delivery)
            delivery.add_done_callback(self._deliveries.remove)

    async def _deliver_events(self, lease: outbox.Lease) -> None:
        rows, cursor = await outbox.read_undelivered_events(self._database, lease)
        if has_message := bool(rows) or lease.is_test_pending:
            events = msgspec.convert(rows, list[NotifiedEvent])
            notification = Notification(lease.ranch_id, lease.ranch_name, lease.time_zone, events)
            try:
                await asyncio.wrap_future(self._threads.submit(_send_notification, lease, notification))
            except DeliveryError as error:
                logger.warning(
                    "notification_failed",
                    ranch_id=lease.ranch_id,
                    destination_id=lease.destination_id,
                    reason=str(error),
                )
                await outbox.record_failure(self._database, lease)
                return
        await outbox.record_delivery(self._database, lease, cursor, has_message)


def _send_notification(lease: outbox.Lease, notification: Notification) -> None:
    if lease.webhook_secret:
        post_notification(lease.url, lease.webhook_secret, notification, SEND_TIMEOUT_S)
    else:
        send_message(lease.url, compose_message(notification, lease.language), SEND_TIMEOUT_S)
