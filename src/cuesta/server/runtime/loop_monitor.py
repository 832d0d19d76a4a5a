"""Detects that the node is overloaded, or that it was paused."""

import time
from collections.abc import Callable
from math import inf

from cuesta.server.membership.peers import HEARTBEAT_TIMEOUT_S
from cuesta.server.observability.logs import logger
from cuesta.server.overload import OVERLOAD_QUEUE_LENGTH

TICK_INTERVAL_S = 0.05
# A mean covers about half a second, so that one slow callback is not an overload.
_SAMPLE_WEIGHT = 0.1


class LoopMonitor:
    """Calls `on_pause` after a stall so long that the peers may have taken over this node's ranches."""

    def __init__(self, get_queue_length: Callable[[], int], on_pause: Callable[[], None]) -> None:
        self.is_overloaded = False
        self.mean_lag_s = 0.0
        self.mean_queue_length = 0.0
        self._get_queue_length = get_queue_length
        self._on_pause = on_pause
        self._ticked_at = time.monotonic()
        self._resumed_at = -inf

    async def record_tick(self) -> None:
        now = time.monotonic()
        self.detect_pause(now)
        lag_s = max(0.0, now - self._ticked_at - TICK_INTERVAL_S)
        self.mean_lag_s += _SAMPLE_WEIGHT * (lag_s - self.mean_lag_s)
        self.mean_queue_length += _SAMPLE_WEIGHT * (self._get_queue_length() - self.mean_queue_length)
        self.is_overloaded = self.mean_queue_length > OVERLOAD_QUEUE_LENGTH
        self._ticked_at = now

    def get_running_duration(self) -> float:
        """Return the seconds since the latest pause ended."""
        now = time.monotonic()
        self.detect_pause(now)
        return now - self._resumed_at

    def detect_pause(self, now: float) -> None:
        """Call before using ranch state: a resumed process can read requests before its timers run."""
        if now - self._ticked_at > HEARTBEAT_TIMEOUT_S:
            logger.warning("node_resumed", pause_s=round(now - self._ticked_at, 3))
            self._ticked_at = self._resumed_at = now
            self._on_pause()
