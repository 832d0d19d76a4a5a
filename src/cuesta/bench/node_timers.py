"""The nodes' timers, which expire on the fleet's clock."""

import asyncio
import heapq
import itertools
from collections.abc import Coroutine
from math import inf
from typing import Any


class NodeTimers:
    """Implements `TimerClock`. Each timer is one task, which ends with the node's work."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[None]] = set()
        # A heap.
        self._sleepers: list[tuple[float, int, asyncio.Event, asyncio.Task[None]]] = []
        self._sequence = itertools.count()

    @property
    def is_idle(self) -> bool:
        return len(self._tasks) == len(self._sleepers)

    @property
    def next_expiry_s(self) -> float:
        return self._sleepers[0][0] if self._sleepers else inf

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def sleep_until(self, time_s: float) -> None:
        expiry = asyncio.Event()
        task = asyncio.current_task()
        assert task is not None
        heapq.heappush(self._sleepers, (time_s, next(self._sequence), expiry, task))
        await expiry.wait()

    def expire_next_timer(self) -> asyncio.Task[None]:
        _, _, expiry, task = heapq.heappop(self._sleepers)
        expiry.set()
        return task
