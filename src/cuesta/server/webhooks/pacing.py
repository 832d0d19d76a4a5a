"""Lets webhooks accumulate for some milliseconds, as a network card coalesces interrupts.

The first webhooks of a batch find the processor's caches cold, and cost twice as much as the later ones. So
batches start at intervals. In between the whole process sleeps, so that no request or response wakes it,
unless work with several round trips is in progress (journal/webhook-cost.md).
"""

import asyncio
import time
from collections.abc import Callable

TARGET_BATCH_SIZE = 56  # A larger batch adds latency, and saves almost no CPU time.
_MIN_BATCH_SIZE = 8  # At a lower rate a node uses little CPU time, so no batch is delayed.
_RATE_WINDOW_S = 0.25
_SETTLING_ITERATION_COUNT = 2  # In which the previous batch's tasks send their requests.
_RECHECK_INTERVAL_S = 0.003
_SUSPENSION_S = 5.0


class BatchPacer:
    """A `max_interval_s` of 0 disables it."""

    def __init__(self, max_interval_s: float, may_sleep: Callable[[], bool]) -> None:
        self._max_interval_s = max_interval_s
        self._may_sleep = may_sleep
        self._interval_s = self._next_batch_at = self._window_started_at = 0.0
        self._window_webhook_count = 0
        self._undelayed_rate = 0.0  # That of the previous window, unless its batches were delayed.
        self._suspended_until = 0.0

    def record_batch(self, webhook_count: int) -> None:
        """Call at the start of each batch."""
        self._window_webhook_count += webhook_count
        now = time.monotonic()
        if (elapsed_s := now - self._window_started_at) > _RATE_WINDOW_S:
            self._update_interval(self._window_webhook_count / elapsed_s, now)
            self._window_started_at, self._window_webhook_count = now, 0
        self._next_batch_at = now + self._interval_s

    def schedule_batch(
        self, run_batch: Callable[[], None], iteration_count: int = _SETTLING_ITERATION_COUNT
    ) -> None:
        """Call `run_batch` once it is due. The process does not sleep within `iteration_count` iterations."""
        loop = asyncio.get_running_loop()
        delay_s = self._next_batch_at - time.monotonic()
        if delay_s <= 0:
            loop.call_soon(run_batch)
        elif iteration_count:
            loop.call_soon(self.schedule_batch, run_batch, iteration_count - 1)
        elif self._may_sleep():
            time.sleep(delay_s)
            loop.call_soon(run_batch)  # The event loop first reads what has arrived.
        elif delay_s > _RECHECK_INTERVAL_S:
            loop.call_later(_RECHECK_INTERVAL_S, self.schedule_batch, run_batch, 1)
        else:
            loop.call_later(delay_s, run_batch)

    def _update_interval(self, rate: float, now: float) -> None:
        if self._interval_s and rate < self._undelayed_rate / 2:
            self._suspended_until = now + _SUSPENSION_S  # Delays throttle a sender that awaits responses.
        self._undelayed_rate = 0.0 if self._interval_s else rate
        is_busy = rate * self._max_interval_s >= _MIN_BATCH_SIZE and now >= self._suspended_until
        self._interval_s = min(self._max_interval_s, TARGET_BATCH_SIZE / rate) if is_busy else 0.0
