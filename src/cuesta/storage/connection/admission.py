"""Decides which of a process's transactions gets the next connection (journal/store-admission.md).

Every process measures the same signal: how much longer than usual the primary takes for an empty commit. Each
class of work has a concurrency limit that falls while that delay exceeds the class's target. A limit below 1
inserts pauses, so the work in the primary does not grow with the number of processes.
"""

import asyncio
import time
from collections import deque
from dataclasses import dataclass
from enum import Enum
from math import inf
from typing import NamedTuple

_SAMPLE_INTERVAL_S = 1.0  # A process with limited work measures the commit time at least this often.
_DOUBLINGS_PER_S = 1.5  # A limit rises at this rate without a delay, and falls at it from twice the target.
_BASELINE_DRIFT = 0.0005  # In seconds per second. A slower standby or disk becomes the baseline.
# A longer transaction leaves the adaptive limit, because it probably waits for a lock or for its client.
_MAX_COUNTED_DURATION_S = 0.5
_MAX_PAUSE_S = 0.5
_DISPATCH_INTERVAL_S = 0.01


class _Policy(NamedTuple):
    target_delay_s: float
    min_limit: float
    max_count: float


class WorkClass(Enum):
    """In descending priority. One connection of a pool is reserved for URGENT.

    Group commit alone can add 20 ms on a busy primary, so each target is well above that.
    """

    URGENT = _Policy(inf, inf, inf)
    NORMAL = _Policy(0.080, 0.5, inf)
    READ = _Policy(0.060, 0.125, inf)
    BACKGROUND = _Policy(0.040, 0.05, 2)


@dataclass(slots=True, eq=False)
class Slot:
    work_class: WorkClass
    is_granted: asyncio.Future[None]
    since: float  # The monotonic time at which it was requested, and later granted.


class _ClassQueue:
    def __init__(self, policy: _Policy, max_count: int) -> None:
        self.waiting: deque[Slot] = deque()
        self.running: set[Slot] = set()
        self._policy = policy
        self._max_count = self._limit = min(policy.max_count, max_count)
        self._paused_until = -inf

    @property
    def is_limited(self) -> bool:
        return self._limit < self._max_count

    @property
    def is_paced(self) -> bool:
        return self._limit < 1

    def can_start(self, now: float) -> bool:
        if len(self.running) >= self._max_count:
            return False
        if not self.is_limited:
            return True
        counted = sum(now - slot.since < _MAX_COUNTED_DURATION_S for slot in self.running)
        return counted < self._limit and now >= self._paused_until

    def record_end(self, slot: Slot, now: float) -> None:
        self.running.remove(slot)
        if self.is_paced:
            self._paused_until = now + min((now - slot.since) * (1 / self._limit - 1), _MAX_PAUSE_S)

    def update_limit(self, delay_s: float, elapsed_s: float) -> None:
        headroom = max(1 - delay_s / self._policy.target_delay_s, -1)
        limit = self._limit * 2 ** (_DOUBLINGS_PER_S * elapsed_s * headroom)
        self._limit = min(max(limit, self._policy.min_limit), self._max_count)


class AdmissionQueue:
    def __init__(self, pool_size: int) -> None:
        self._sampled_at = time.monotonic()
        self._pool_size = pool_size
        self._shared_count = max(pool_size - 1, 1)
        self._queues = {
            work_class: _ClassQueue(
                work_class.value, pool_size if work_class is WorkClass.URGENT else self._shared_count
            )
            for work_class in WorkClass
        }
        self._running_count = 0
        self._baseline_s = inf
        self._timer: asyncio.TimerHandle | None = None

    def is_throttled(self, work_class: WorkClass) -> bool:
        """Return whether the class may run less than one transaction at a time, because of the primary."""
        return self._queues[work_class].is_paced

    def get_queue_delay_s(self, work_class: WorkClass) -> float:
        """Return how long the oldest waiting transaction of `work_class` has waited."""
        waiting = self._queues[work_class].waiting
        return time.monotonic() - waiting[0].since if waiting else 0.0

    def needs_sample(self, work_class: WorkClass) -> bool:
        """Urgent work has no limit to update, so the heartbeats of an idle process commit nothing."""
        return work_class is not WorkClass.URGENT and time.monotonic() - self._sampled_at > _SAMPLE_INTERVAL_S

    def record_commit_time(self, duration_s: float) -> None:
        """`duration_s` is measured in the primary, so neither the network nor this event loop adds to it."""
        now = time.monotonic()
        elapsed_s, self._sampled_at = now - self._sampled_at, now
        self._baseline_s = min(duration_s, self._baseline_s + _BASELINE_DRIFT * elapsed_s)
        for queue in self._queues.values():
            queue.update_limit(duration_s - self._baseline_s, min(elapsed_s, _SAMPLE_INTERVAL_S))

    async def acquire(self, work_class: WorkClass, deadline: float | None) -> Slot:
        """Raise TimeoutError if no slot is granted by `deadline` on the event loop's clock."""
        slot = Slot(work_class, asyncio.Future(), time.monotonic())
        queue = self._queues[work_class]
        queue.waiting.append(slot)
        self._dispatch()
        if slot.is_granted.done():
            return slot
        try:
            async with asyncio.timeout_at(deadline):
                await slot.is_granted
        except BaseException:
            if slot in queue.running:
                self.release(slot)
            else:
                queue.waiting.remove(slot)
            raise
        return slot

    def release(self, slot: Slot) -> None:
        self._queues[slot.work_class].record_end(slot, time.monotonic())
        self._running_count -= 1
        self._dispatch()

    def _dispatch(self) -> None:
        now = time.monotonic()
        urgent = self._queues[WorkClass.URGENT]
        for queue in self._queues.values():
            while (
                queue.waiting
                and self._running_count < self._pool_size
                and (queue is urgent or self._running_count - len(urgent.running) < self._shared_count)
                and queue.can_start(now)
            ):
                slot = queue.waiting.popleft()
                slot.since = now
                queue.running.add(slot)
                self._running_count += 1
                if not slot.is_granted.done():  # A cancelled `acquire` releases its slot.
                    slot.is_granted.set_result(None)
            if queue.waiting and queue.is_limited and not self._timer:
                self._timer = asyncio.get_running_loop().call_later(_DISPATCH_INTERVAL_S, self._handle_timer)

    def _handle_timer(self) -> None:
        self._timer = None
        self._dispatch()
