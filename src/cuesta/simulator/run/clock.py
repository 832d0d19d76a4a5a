"""The clock of one cell.

An accelerated clock skips idle time, but runs at wall-clock speed while any of the cell's tasks is active,
that is, waiting for anything other than this clock. The backend's latency therefore costs its true duration
against the receive windows. A paced clock skips nothing.
"""

import asyncio
import heapq
import itertools
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine
from math import inf
from typing import Any

from cuesta.cluster.tasks import run_concurrently
from cuesta.simulator.world.cell import RadioCell
from cuesta.simulator.world.messages import Output

# This is below the shortest delay between a request to the cell and a webhook that it causes, so none is sent
# late.
_MAX_SLEEP_S = 0.05
_MAX_SKIP_S = 10.0  # This keeps a cell without webhooks from blocking the event loop.
_LOCKSTEP_INTERVAL_S = 0.5  # This is wall-clock time, well below the console's refresh interval.

# A waiter is a simulated time, a tie-breaker and the future to resolve.
_Waiter = tuple[float, int, asyncio.Future[None]]
# A publisher takes the simulated time, and whether it advances from there at wall-clock speed.
TimePublisher = Callable[[float, bool], None]
_sequence = itertools.count()


def _push_waiter(heap: list[_Waiter], time_s: float) -> asyncio.Future[None]:
    future = asyncio.get_running_loop().create_future()
    heapq.heappush(heap, (time_s, next(_sequence), future))
    return future


class CellLimiter:
    """A semaphore for accelerated cells, so that acceleration does not saturate the backend.

    A waiting cell's clock is stopped. The cell that is furthest behind goes first, so the largest cells,
    which need the most requests, do not finish long after the others.
    """

    def __init__(self, slot_count: int) -> None:
        self._free_slot_count = slot_count
        self._waiters: list[_Waiter] = []

    async def acquire(self, time_s: float) -> None:
        if self._free_slot_count:
            self._free_slot_count -= 1
        else:
            await _push_waiter(self._waiters, time_s)

    def release(self) -> None:
        while self._waiters:
            future = heapq.heappop(self._waiters)[2]
            if not future.cancelled():
                future.set_result(None)
                return
        self._free_slot_count += 1


class CellClock:
    def __init__(
        self, cell: RadioCell, handle_output: Callable[[Output], None], publish_time: TimePublisher
    ) -> None:
        self._publish_time = publish_time
        self.tasks: set[asyncio.Task[None]] = set()
        self._cell = cell
        self._handle_output = handle_output
        self._loop = asyncio.get_running_loop()
        self._sleepers: list[_Waiter] = []
        self._wakeup = asyncio.Event()
        self._failure: BaseException | None = None
        self._is_running = False
        self._wall_origin = 0.0  # This is the monotonic time that corresponds to simulated time 0.

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = self._loop.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self._finish_task)

    async def sleep_until(self, time_s: float) -> None:
        """Suspend one of this clock's tasks until a simulated time."""
        if time_s > self.synchronize():
            future = _push_waiter(self._sleepers, time_s)
            self._wakeup.set()
            await future

    def synchronize(self) -> float:
        """Advance the cell to the present, and return that time. Call before each input to the cell."""
        present_s = time.monotonic() - self._wall_origin if self._is_running else self._cell.time_s
        while self._cell.time_s < present_s:
            self._advance_cell(present_s)
        return self._cell.time_s

    async def run_accelerated(
        self, until_s: float, limiter: CellLimiter, is_finished: Callable[[], bool]
    ) -> None:
        await self.run_paced(self._is_idle)
        while self._cell.time_s < until_s and not is_finished():
            await limiter.acquire(self._cell.time_s)
            try:
                self._advance_cell(min(until_s, self._cell.time_s + _MAX_SKIP_S))
                self._publish_time(self._cell.time_s, False)
                await (asyncio.sleep(0) if self._is_idle() else self.run_paced(self._is_idle))
            finally:
                limiter.release()

    async def run_paced(self, should_stop: Callable[[], bool]) -> None:
        self._is_running = True
        self._wall_origin = time.monotonic() - self._cell.time_s
        self._publish_time(self._cell.time_s, True)
        try:
            while self._failure is None and not should_stop():
                present_s = self.synchronize()
                next_s = min(self._cell.get_next_event_time(), self._get_next_wakeup_time())
                timer = self._loop.call_later(min(next_s - present_s, _MAX_SLEEP_S), self._wakeup.set)
                self._wakeup.clear()
                await self._wakeup.wait()
                timer.cancel()
        finally:
            self._is_running = False
            self._publish_time(self._cell.time_s, False)
        if self._failure is not None:
            raise self._failure

    async def stop(self) -> None:
        """Wait for the active tasks, so that every request has a recorded outcome, and cancel the others."""
        while not self._is_idle():
            self._wakeup.clear()
            await self._wakeup.wait()
        self._sleepers.clear()
        for task in self.tasks:
            task.cancel()

    def _is_idle(self) -> bool:
        return len(self.tasks) == len(self._sleepers)

    def _get_next_wakeup_time(self) -> float:
        return self._sleepers[0][0] if self._sleepers else inf

    def _advance_cell(self, until_s: float) -> None:
        """Advance to `until_s`, or to the first webhook or end of a sleep before it."""
        for output in self._cell.advance(min(until_s, self._get_next_wakeup_time())):
            self._handle_output(output)
        while self._get_next_wakeup_time() <= self._cell.time_s:
            heapq.heappop(self._sleepers)[2].set_result(None)

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        self.tasks.remove(task)
        if not task.cancelled():
            self._failure = self._failure or task.exception()
        self._wakeup.set()


async def run_in_lockstep(clocks: list[CellClock], max_speed: float) -> None:
    """Accelerate `clocks` equally, by at most `max_speed`, until cancelled. The list may grow meanwhile.

    A slow backend lowers the speed. At a fixed speed, its latency would be multiplied by that speed, and
    enqueues would miss their receive windows.
    """
    end_times_s: defaultdict[CellClock, float] = defaultdict(float)
    while True:
        limiter = CellLimiter(len(clocks))
        steps = [asyncio.sleep(_LOCKSTEP_INTERVAL_S)]
        for clock in clocks:
            end_times_s[clock] += max_speed * _LOCKSTEP_INTERVAL_S
            steps.append(clock.run_accelerated(end_times_s[clock], limiter, is_finished=lambda: False))
        await run_concurrently(steps)
