"""Lets webhooks accumulate for a few milliseconds, as a network card coalesces interrupts.

Waking for each request and response costs more than handling it, and leaves the processor's caches cold. So
after a batch the whole process sleeps, unless a webhook or a transaction waits (journal/webhook-cost.md).
"""

import asyncio
import time
from collections.abc import Callable

from cuesta.storage.connection.database import Database

_RATE_WINDOW_S = 0.25
_MIN_WEBHOOKS_PER_INTERVAL = 1.5  # At a lower rate, a sleep would only add latency.
_SETTLING_ITERATION_COUNT = 2  # In which a batch's tasks send their requests.


class BatchPacer:
    """An `interval_s` of 0 disables it."""

    def __init__(self, interval_s: float, database: Database, get_queue_length: Callable[[], int]) -> None:
        self._interval_s = interval_s
        self._database = database
        self._get_queue_length = get_queue_length
        self._is_busy = self._is_scheduled = False
        self._window_started_at = self._woke_at = 0.0
        self._window_webhook_count = 0

    def finish_batch(self, webhook_count: int) -> None:
        self._window_webhook_count += webhook_count
        now = time.monotonic()
        if (elapsed_s := now - self._window_started_at) > _RATE_WINDOW_S:
            rate = self._window_webhook_count / elapsed_s
            self._is_busy = rate * self._interval_s >= _MIN_WEBHOOKS_PER_INTERVAL
            self._window_started_at, self._window_webhook_count = now, 0
        if self._is_busy and not self._is_scheduled:
            self._is_scheduled = True
            self._sleep_after(_SETTLING_ITERATION_COUNT)

    def _sleep_after(self, iteration_count: int) -> None:
        if iteration_count:
            asyncio.get_running_loop().call_soon(self._sleep_after, iteration_count - 1)
            return
        self._is_scheduled = False
        if not self._get_queue_length() and not self._database.operation_count:
            time.sleep(max(0.0, self._woke_at + self._interval_s - time.monotonic()))
            self._woke_at = time.monotonic()
