"""Detects that the node is overloaded, or that it was paused."""

import os
import time
from collections.abc import Callable
from functools import cache
from math import inf, nan
from typing import NamedTuple

from cuesta.service.logs import logger
from cuesta.service.overload import HEARTBEAT_INTERVAL_S, SILENCE_TIMEOUT_S, TICK_INTERVAL_S
from cuesta.service.webhooks.queue import WebhookQueue

_MIN_PAUSE_S = SILENCE_TIMEOUT_S - HEARTBEAT_INTERVAL_S
_MAX_BUSY_STALL_S = 5.0  # After a longer stall, a client can have given up.
# A mean covers about half a second.
_SAMPLE_WEIGHT = 0.1
_CONTENTION_INTERVAL_S = 1.0
_MAX_WAIT_RATIO = 0.4  # The wait for a CPU, relative to the time on one.
_MAX_STATISTICS_BYTES = 128


class Pause(NamedTuple):
    """Both times are values of time.monotonic()."""

    started_at: float
    ended_at: float
    is_certain: bool = True  # Otherwise a busy machine explains it.


NO_PAUSE = Pause(-inf, -inf)


@cache  # Opening the file costs five times as much as reading it.
def _open_scheduler_statistics(process_id: int) -> int:
    return os.open("/proc/self/schedstat", os.O_RDONLY)


def _read_scheduler_times_s() -> tuple[float, float]:
    """Return the times for which the main thread has run, and has waited for a CPU."""
    try:
        content = os.pread(_open_scheduler_statistics(os.getpid()), _MAX_STATISTICS_BYTES, 0)
    except OSError:
        return nan, nan
    run_ns, wait_ns = content.split()[:2]
    return int(run_ns) / 1e9, int(wait_ns) / 1e9


def _read_runnable_time_s() -> float:
    return sum(_read_scheduler_times_s())


class CpuContention:
    """Detects that other processes delay this one. If the system does not report that, they may."""

    def __init__(self) -> None:
        self._is_contended = True
        self._measured_at = -inf
        self._times_s = _read_scheduler_times_s()

    def is_contended(self) -> bool:
        if (now := time.monotonic()) > self._measured_at + _CONTENTION_INTERVAL_S:
            previous_run_s, previous_wait_s = self._times_s
            run_s, wait_s = self._times_s = _read_scheduler_times_s()
            self._is_contended = not wait_s - previous_wait_s < _MAX_WAIT_RATIO * (run_s - previous_run_s)
            self._measured_at = now
        return self._is_contended


class LoopMonitor:
    """Calls `on_pause` with the length of a stall in which peers may have taken over this node's ranches."""

    def __init__(
        self,
        queue: WebhookQueue,
        is_sender_shedding: Callable[[float], bool],
        on_pause: Callable[[float], None],
    ) -> None:
        self.is_overloaded = False  # Some of this node's webhooks are being shed, or soon will be.
        self.disturbed_at = -inf  # The time of the latest overload or pause.
        self.overloaded_at = -inf
        self.mean_lag_s = 0.0
        self.mean_queue_length = 0.0
        self._queue = queue
        self._is_sender_shedding = is_sender_shedding
        self._on_pause = on_pause
        self._ticked_at = time.monotonic()
        self._pause = NO_PAUSE
        self.runnable_time_s = _read_runnable_time_s()  # The value at the latest tick.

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
        self.is_overloaded = self._queue.is_overloaded(now) or self._is_sender_shedding(now)
        if self.is_overloaded:
            self.disturbed_at = self.overloaded_at = now
        self._ticked_at = now
        self.runnable_time_s = _read_runnable_time_s()

    def get_latest_pause(self) -> Pause:
        self.detect_pause(time.monotonic())
        return self._pause

    def forget_pause(self) -> None:
        """Call when the port opens. No request can have waited in an earlier pause."""
        self.detect_pause(time.monotonic())
        self._pause = NO_PAUSE

    def detect_pause(self, now: float) -> None:
        """Call before using ranch state: a resumed process can read requests before its timers run."""
        if (pause_s := now - self._ticked_at) > _MIN_PAUSE_S:
            logger.warning("node_resumed", pause_s=round(pause_s, 3))
            was_busy = _read_runnable_time_s() - self.runnable_time_s > pause_s / 2
            # A write can still be in progress from before the previous pause.
            follows_pause = (
                self._pause.is_certain and self._ticked_at - self._pause.ended_at < _MAX_BUSY_STALL_S
            )
            is_certain = not was_busy or follows_pause or pause_s > _MAX_BUSY_STALL_S
            self._pause = Pause(self._ticked_at, now, is_certain)
            self._ticked_at = self.disturbed_at = now
            self._on_pause(pause_s)
