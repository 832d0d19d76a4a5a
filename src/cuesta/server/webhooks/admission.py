"""Queues webhooks, and hands them on in batches, one batch per iteration of the event loop.

A batch is whatever arrived during the previous iteration, so it grows with the load, and the cost per webhook
falls (journal/webhook-cost.md). Its limit protects edits and receipts, which need an iteration for each of
their database round trips.

The queue is FIFO with a limit per ranch. Round-robin would give the largest ranch the whole backlog, and its
timeouts would make the load balancer mark the node as failed (journal/overload.md).
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from http import HTTPStatus

from msgspec import Struct

from cuesta.server.http.asgi import HttpError

MAX_BATCH_SIZE = 64  # About 3 ms of work.
MAX_QUEUE_LENGTH = 4096  # Above what the load balancers admit.
MAX_QUEUED_PER_RANCH = 512  # One ranch's flood delays the others by about 30 ms.
# After this wait, an uplink without a new acknowledgement is refused. A refusal also costs CPU time, so this
# exceeds the work that the load balancers admit. With the commit timeout of 1.5 s, it must stay below their
# read timeout of 2.5 s.
MAX_QUEUE_DELAY_S = 0.9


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
    def __init__(self, handle_batch: Callable[[list[Webhook]], None]) -> None:
        self._handle_batch = handle_batch
        self._webhooks: deque[Webhook] = deque()
        self._counts_by_ranch: dict[str, int] = {}

    @property
    def length(self) -> int:
        return len(self._webhooks)

    def add_webhook(self, webhook: Webhook) -> None:
        """Raise HttpError if the queue is full. An empty ranch id stands for any number of ranches."""
        ranch_id = webhook.ranch_id
        ranch_count = self._counts_by_ranch.get(ranch_id, 0)
        if len(self._webhooks) >= MAX_QUEUE_LENGTH or (ranch_count >= MAX_QUEUED_PER_RANCH and ranch_id):
            detail = f"{len(self._webhooks)} webhooks are queued, {ranch_count} of them for this URL"
            raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, "overloaded", detail)
        webhook.queued_at = time.monotonic()
        self._webhooks.append(webhook)
        self._counts_by_ranch[ranch_id] = ranch_count + 1
        if len(self._webhooks) == 1:
            asyncio.get_running_loop().call_soon(self._run_batch)

    def _run_batch(self) -> None:
        batch = [self._webhooks.popleft() for _ in range(min(len(self._webhooks), MAX_BATCH_SIZE))]
        if self._webhooks:
            asyncio.get_running_loop().call_soon(self._run_batch)
        late_before = time.monotonic() - MAX_QUEUE_DELAY_S
        for webhook in batch:
            webhook.is_late = webhook.queued_at < late_before
            if remaining_count := self._counts_by_ranch.pop(webhook.ranch_id) - 1:
                self._counts_by_ranch[webhook.ranch_id] = remaining_count
        self._handle_batch(batch)
