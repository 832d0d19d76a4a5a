"""Queues webhooks, and hands them on in batches, at most one per iteration of the event loop.

A batch is whatever arrived since the previous one, so it grows with the load, and the cost per webhook
falls (journal/webhook-cost.md). Its limit protects edits and receipts, which need an iteration for each of
their database round trips.

The queue is FIFO with a limit per ranch. Round-robin would give the largest ranch the whole backlog, and its
timeouts would make the load balancer mark the node as failed (journal/overload.md).
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable

from msgspec import Struct

from cuesta.server import overload
from cuesta.server.http.asgi import HttpError
from cuesta.server.webhooks.pacing import BatchPacer


class Webhook(Struct, gc=False):
    """An authenticated request. `respond` takes the error to answer with, or None for 204."""

    ranch_id: str  # From the URL; may be empty.
    query: bytes
    content_type: bytes
    body: bytes
    is_forwarded: bool
    respond: Callable[[HttpError | None], None]
    queued_at: float = 0.0
    is_late: bool = False


class AdmissionQueue:
    def __init__(self, handle_batch: Callable[[list[Webhook]], None], pacer: BatchPacer) -> None:
        self._handle_batch = handle_batch
        self._pacer = pacer
        self._webhooks: deque[Webhook] = deque()
        self._counts_by_ranch: dict[str, int] = {}

    @property
    def length(self) -> int:
        return len(self._webhooks)

    def add_webhook(self, webhook: Webhook) -> None:
        """Raise HttpError if the queue is full."""
        ranch_id = webhook.ranch_id
        ranch_count = self._counts_by_ranch.get(ranch_id, 0)
        overload.check_queue_capacity(len(self._webhooks), ranch_id, ranch_count)
        webhook.queued_at = time.monotonic()
        self._webhooks.append(webhook)
        self._counts_by_ranch[ranch_id] = ranch_count + 1
        if len(self._webhooks) == 1:
            self._pacer.schedule_batch(self._run_batch)

    def _run_batch(self) -> None:
        batch = [self._webhooks.popleft() for _ in range(min(len(self._webhooks), overload.MAX_BATCH_SIZE))]
        if self._webhooks:
            asyncio.get_running_loop().call_soon(self._run_batch)
        self._pacer.record_batch(len(batch))
        late_before = time.monotonic() - overload.MAX_QUEUE_DELAY_S
        for webhook in batch:
            webhook.is_late = webhook.queued_at < late_before
            if remaining_count := self._counts_by_ranch.pop(webhook.ranch_id) - 1:
                self._counts_by_ranch[webhook.ranch_id] = remaining_count
        self._handle_batch(batch)
