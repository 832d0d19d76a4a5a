"""Detects that the node is overloaded, or that it was paused."""

import time
from collections.abc import Callable
from math import inf
from typing import NamedTuple

from cuesta.server.observability.logs import logger
from cuesta.server.overload import HEARTBEAT_INTERVAL_S, SILENCE_TIMEOUT_S, TICK_INTERVAL_S
from cuesta.server.webhooks.queue import WebhookQueue

_MIN_PAUSE_S = SILENCE_TIMEOUT_S - HEARTBEAT_INTERVAL_S
# A mean covers about half a second.
_SAMPLE_WEIGHT = 0.1


class Pause(NamedTuple):
    """Both fields are values of time.monotonic()."""

    started_at: float
    ended_at: float


NO_PAUSE = Pause(-inf, -inf)


class LoopMonitor:
    """Calls `on_pause` with the length of a stall in which peers may have taken over this node's ranches."""

    def __init__(
        self,
        queue: WebhookQueue,
        is_sender_shedding: Callable[[float], bool],
        on_pause: Callable[[float], None],
    ) -> None:
        self.is_overloaded = False  # Some of this node's webhooks are being shed.
        self.disturbed_at = -inf  # This is the time of the latest overload or pause.
        self.mean_lag_s = 0.0
        self.mean_queue_length = 0.0
        self._queue = queue
        self._is_sender_shedding = is_sender_shedding
        self._on_pause = on_pause
        self._ticked_at = time.monotonic()
        self._pause = NO_PAUSE

    @property
    def is_busy(self) -> bool:
        """Return whether the node's own load distorts the latencies that it measures."""
        return self.is_overloaded or self.mean_lag_s > TICK_INTERVAL_S / 4

    def record_tick(self) -> None:
        now = time.monotonic()
        self.detect_pause(now)
        lag_s = max(0.0, now - self._ticked_at - TICK_INTERVAL_S)
        self.mean_lag_s += _SAMPLE_WEIGHT * (lag_s - self.mean_lag_s)
        self.mean_queue_length += _SAMPLE_WEIGHT * (self._queue.length - self.mean_queue_length)
        self.is_overloaded = self._queue.is_shedding(now) or self._is_sender_shedding(now)
        if self.is_overloaded:
            self.disturbed_at = now
        self._ticked_at = now

    def get_latest_pause(self) -> Pause:
        self.detect_pause(time.monotonic())
        return self._pause

    def detect_pause(self, now: float) -> None:
        """Call before using ranch state: a resumed process can read requests before its timers run."""
        if (pause_s := now - self._ticked_at) > _MIN_PAUSE_S:
            logger.warning("node_resumed", pause_s=round(pause_s, 3))
            self._pause = Pause(self._ticked_at, now)
            self._ticked_at = self.disturbed_at = now
            self._on_pause(pause_s)
