"""Paces the webhooks of one node: how many its senders may send, how often, and when they are handled.

Webhooks get a few milliseconds per iteration of the event loop, so heartbeats, commits and API requests never
wait behind the queue.
"""

import asyncio
import time
from collections.abc import Callable
from functools import partial
from math import inf

from cuesta.service import overload
from cuesta.service.webhooks.outcomes import OutcomeCounts
from cuesta.service.webhooks.queue import WebhookQueue
from cuesta.service.webhooks.webhook import Webhook, get_priority

# The first webhooks of a batch find the processor's caches cold, and cost twice as much as the later ones.
# That matters in proportion to the rate, so senders collect webhooks for 12 ms per 1,000 a second.
_BATCH_INTERVAL_PER_RATE = 1.2e-5
# Each process of an ingress sends its own message, so beyond this many the interval grows with their number.
_BASE_SENDER_COUNT = 2
_RATE_WINDOW_S = 0.25
_CREDIT_INCREMENT = 8
_CREDIT_REDUCTION_FACTOR = 0.75
# This many webhooks are handled within a tick, so none needs shedding and the order of ranches is irrelevant.
MAX_READY_COUNT = 192


class Admission:
    def __init__(
        self,
        handle_batch: Callable[[list[Webhook]], None],
        outcomes: OutcomeCounts,
        max_batch_interval_s: float,
    ) -> None:
        self.credit = overload.MAX_CREDIT
        self.batch_interval_s = 0.0
        self.senders: set[object] = set()  # The ingress connections that have had webhooks in this window.
        refusal = overload.build_overload_error("the node is behind, and has more urgent webhooks")
        self._refuse_webhook = partial(outcomes.refuse_webhook, refusal)
        self.queue = WebhookQueue(self._shed_webhook)
        self._ready: list[Webhook] = []  # These bypass `queue` while it is empty. The most urgent are first.
        self._handle_batch = handle_batch
        self._max_batch_interval_s = max_batch_interval_s
        self._is_batch_scheduled = False
        # Both values cover the time since the previous tick.
        self._handled_count = self._min_queue_length = 0
        self._window_count = 0
        self._window_started_at = 0.0

    def add_webhook(self, webhook: Webhook) -> None:
        self._enqueue_ready_webhooks()
        self.queue.add_webhook(webhook)
        self._schedule_batches()

    def add_ready_webhooks(self, webhooks: list[Webhook]) -> bool:
        """Accept `webhooks` without the cost of the queue. Return False if they need `add_webhook`."""
        if self.queue.length or len(self._ready) + len(webhooks) > MAX_READY_COUNT:
            return False
        self._ready += webhooks
        self._ready.sort(key=get_priority, reverse=True)
        self._schedule_batches()
        return True

    def update_flow_control(self, is_overloaded: bool = False) -> None:
        """Call once per tick."""
        now = time.monotonic()
        if any(webhook.arrived_at < now - overload.TICK_INTERVAL_S for webhook in self._ready):
            self._enqueue_ready_webhooks()
        self.queue.shed_late_webhooks(now)
        if self._min_queue_length > self._handled_count // 2:
            self.credit = max(overload.MIN_CREDIT, int(self.credit * _CREDIT_REDUCTION_FACTOR))
        else:
            self.credit = min(overload.MAX_CREDIT, self.credit + _CREDIT_INCREMENT)
        self._window_count += self._handled_count
        self._handled_count, self._min_queue_length = 0, self.queue.length
        if (elapsed_s := now - self._window_started_at) > _RATE_WINDOW_S:
            sender_factor = max(len(self.senders) / _BASE_SENDER_COUNT, 1.0)
            interval_s = round(_BATCH_INTERVAL_PER_RATE * self._window_count / elapsed_s * sender_factor, 3)
            self.senders.clear()
            self.batch_interval_s = min(inf if is_overloaded else interval_s, self._max_batch_interval_s)
            self._window_count = 0
            self._window_started_at = now

    def _enqueue_ready_webhooks(self) -> None:
        for webhook in self._ready:
            self.queue.add_webhook(webhook)
        self._ready.clear()

    def _schedule_batches(self) -> None:
        if not self._is_batch_scheduled:
            self._is_batch_scheduled = True
            asyncio.get_running_loop().call_soon(self._run_batches)

    def _take_batch(self) -> list[Webhook]:
        if batch := self._ready[: overload.MAX_BATCH_SIZE]:
            del self._ready[: overload.MAX_BATCH_SIZE]
            return batch
        return self.queue.take_webhooks(overload.MAX_BATCH_SIZE)

    def _run_batches(self) -> None:
        deadline = time.monotonic() + overload.MAX_BATCH_TIME_S
        while batch := self._take_batch():
            self._handled_count += len(batch)
            for webhook in batch:
                if webhook.on_dequeue:
                    webhook.on_dequeue()
            self._handle_batch(batch)
            if time.monotonic() > deadline:
                break
        self._min_queue_length = min(self._min_queue_length, self.queue.length)
        self._is_batch_scheduled = False
        if batch:
            self._schedule_batches()

    def _shed_webhook(self, webhook: Webhook) -> None:
        if webhook.on_dequeue:
            webhook.on_dequeue()
        self._refuse_webhook(webhook)
