"""Sends each ranch's events to its recipients. Its owner and its standby share the work by leases."""

import asyncio
from functools import partial

import msgspec

from cuesta.domain.clock import Clock
from cuesta.notifications import services
from cuesta.notifications.errors import DeliveryError, MessageTooLargeError
from cuesta.notifications.model import Notification, NotifiedEvent
from cuesta.notifications.send_threads import SendThreads
from cuesta.notifications.signed_webhook import post_notification
from cuesta.service.logs import logger
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.database import Database
from cuesta.storage.notifications import outbox
from cuesta.storage.notifications.recipients import replace_recipients
from cuesta.storage.ranches.ranch_records import COOPERATIVE_ID

MAX_CONCURRENT_DELIVERIES = 32
SEND_TIMEOUT_S = 0.75 * outbox.LEASE.total_seconds()
# Few services say that size is why they refuse a message, so the message after any failure is smaller by this
# factor. When one of the minimum size fails too, size is not the cause, and the next has its full size again.
SIZE_DIVISOR = 4
MIN_SIZE_LIMIT = 512


class Notifier:
    def __init__(self, database: Database, clock: Clock, tasks: BackgroundTasks) -> None:
        self._database = database
        self._clock = clock
        self._tasks = tasks
        self._deliveries: set[asyncio.Task[None]] = set()
        self._threads = SendThreads()

    async def start_deliveries(self, ranch_ids: list[str]) -> None:
        """Each delivery is a task of its own, so a slow recipient delays no other."""
        free_count = MAX_CONCURRENT_DELIVERIES - len(self._deliveries)
        for lease in await outbox.lease_recipients(self._database, ranch_ids, free_count):
            delivery = self._tasks.start(self.serve_recipients([lease], ranch_ids))
            self._deliveries.add(delivery)
            delivery.add_done_callback(self._deliveries.remove)

    async def serve_recipients(self, leases: list[outbox.Lease], ranch_ids: list[str]) -> None:
        """Serve `leases` and then whoever is due, so that a backlog does not wait for the next poll."""
        while leases:
            for lease in leases:
                try:
                    await self._serve_recipient(lease)
                except DeliveryError as error:
                    await self._record_failure(lease, error)
            leases = await outbox.lease_recipients(self._database, ranch_ids, 1)

    async def _serve_recipient(self, lease: outbox.Lease) -> None:
        labels_by_key = await asyncio.to_thread(_list_recipients, lease)
        if lease.recipient_key not in labels_by_key:
            await replace_recipients(self._database, lease, labels_by_key)
        elif lease.has_access:
            await self._deliver_events(lease)
        else:
            await outbox.skip_events(self._database, lease, lease.last_sequence)

    async def _deliver_events(self, lease: outbox.Lease) -> None:
        rows, cursor = await outbox.read_undelivered_events(self._database, lease, self._clock.get_time)
        if not (rows or lease.is_test_pending or lease.is_withheld):
            await outbox.skip_events(self._database, lease, cursor)
            return
        events = msgspec.convert(rows, list[NotifiedEvent])
        ranch_id = None if lease.ranch_id == COOPERATIVE_ID else lease.ranch_id
        notification = Notification(ranch_id, lease.ranch_name, lease.time_zone, events, lease.is_withheld)
        recipient = lease.ranch_id, lease.destination_id, lease.url, lease.recipient_key
        send = partial(_send_notification, lease, notification)
        sent_count = await self._threads.run_send(recipient, send, SEND_TIMEOUT_S)
        if sent_count < len(events):
            cursor = events[sent_count - 1].sequence
        await outbox.record_delivery(self._database, lease, cursor)

    async def _record_failure(self, lease: outbox.Lease, error: DeliveryError) -> None:
        size = min(error.size, lease.size_limit or error.size)  # A single event can exceed the limit.
        size_limit = max(size // SIZE_DIVISOR, MIN_SIZE_LIMIT) if size > MIN_SIZE_LIMIT else None
        if size_limit and isinstance(error, MessageTooLargeError):
            await outbox.reduce_size_limit(self._database, lease, size_limit)
            return
        reason = str(error)
        logger.warning(
            "notification_failed", ranch_id=lease.ranch_id, destination_id=lease.destination_id, reason=reason
        )
        await outbox.record_failure(
            self._database, lease, reason, size_limit, self._clock.get_time(lease.ranch_id)
        )


def _list_recipients(lease: outbox.Lease) -> dict[str, str]:
    return services.SINGLE_RECIPIENT if lease.webhook_secret else services.list_recipients(lease.url)


def _send_notification(lease: outbox.Lease, notification: Notification) -> int:
    """Send one message, and return the number of events that it covers."""
    if lease.webhook_secret:
        return post_notification(
            lease.url, lease.webhook_secret, notification, SEND_TIMEOUT_S, lease.size_limit
        )
    services.send_notification(lease.url, lease.recipient_key, notification, lease.language, lease.size_limit)
    return len(notification.events)
