"""The clock of one cell.

An accelerated clock skips idle time, but runs at wall-clock speed while any of the cell's tasks is active,
that is, waiting for anything other than this clock. The backend's latency therefore costs its true duration
against the receive windows. A paced clock skips nothing.

A task that can be late without consequence may be deferred. An accelerated clock then skips on, and starts
all deferred tasks together, so that a large cell does not wait for one round trip after another.
"""

import asyncio
import heapq
import itertools
import time
from collections.abc import Callable, Coroutine
from math import inf
from typing import Any

from cuesta.cluster.tasks import run_concurrently
from cuesta.simulator.world.cell import RadioCell
from cuesta.simulator.world.messages import Output

_DEFERRED_LEAD_S = 0.1  # Deferred tasks start this long before a sleep ends, and so finish before it.
_MAX_SLEEP_S = 1.0
_MAX_SKIP_S = 10.0  # This keeps a cell without webhooks from blocking the event loop.
_LOCKSTEP_INTERVAL_S = 0.5  # Wall-clock time, well below the console's refresh interval.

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
        self._horizon_s = inf
        self._waiters: list[_Waiter] = []

    async def acquire(self, time_s: float) -> None:
        if self._free_slot_count and time_s <= self._horizon_s:
            self._free_slot_count -= 1
        else:
            await _push_waiter(self._waiters, time_s)

    def release(self) -> None:
        self._free_slot_count += 1
        self._admit_waiters()

    def set_horizon(self, horizon_s: float) -> None:
        """Admit no cell beyond `horizon_s`, which leaves the backend to the cells of other processes."""
        self._horizon_s = horizon_s
        self._admit_waiters()

    def _admit_waiters(self) -> None:
        while self._free_slot_count and self._waiters and self._waiters[0][0] <= self._horizon_s:
            future = heapq.heappop(self._waiters)[2]
            if not future.cancelled():
                self._free_slot_count -= 1
                future.set_result(None)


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
        self._deferred: list[Callable[[], Coroutine[Any, Any, None]]] = []
        self._deferred_until_s = inf
        self._wakeup = asyncio.Event()
        self._failure: BaseException | None = None
        self._is_running = False
        self._wall_origin = 0.0  # The monotonic time that corresponds to simulated time 0.

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        if self._deferred:
            self._start_deferred_tasks()
        task = self._loop.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self._finish_task)

    def defer_task(self, run: Callable[[], Coroutine[Any, Any, None]], max_delay_s: float) -> None:
        """Start the task within `max_delay_s` of simulated time, and no later than any other task."""
        if self._is_running:
            self.start_task(run())
        else:
            self._deferred.append(run)
            self._deferred_until_s = min(self._deferred_until_s, self._cell.time_s + max_delay_s)

    async def sleep_until(self, time_s: float) -> None:
        """Suspend one of this clock's tasks until a simulated time."""
        if time_s > self.synchronize():
            future = _push_waiter(self._sleepers, time_s)
            await future

    def synchronize(self) -> float:
        """Advance the cell to the present, and return that time. Call before each input to the cell."""
        self._wakeup.set()  # The input can schedule an event before the one that `run_paced` waits for.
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
                self._skip_idle_time(min(until_s, self._cell.time_s + _MAX_SKIP_S))
                self._publish_time(self._cell.time_s, False)
                await (asyncio.sleep(0) if self._is_idle() else self.run_paced(self._is_idle))
            finally:
                limiter.release()

    async def run_paced(
        self, should_stop: Callable[[], bool], until_s: float = inf, wall_origin: float | None = None
    ) -> None:
        """`wall_origin` is the monotonic time of simulated time 0. By default the clock resumes now."""
        self._is_running = True
        self._wall_origin = time.monotonic() - self._cell.time_s if wall_origin is None else wall_origin
        self._publish_time(self._cell.time_s, True)
        try:
            while self._failure is None and self._cell.time_s < until_s and not should_stop():
                present_s = self.synchronize()
                next_s = min(self._cell.get_next_event_time(), self._get_next_wakeup_time(), until_s)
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

    def _skip_idle_time(self, until_s: float) -> None:
        """Advance to `until_s` or to the first active task, and leave no task deferred."""
        self._advance_cell(until_s)
        while self._deferred:
            end_s = min(until_s, self._deferred_until_s, self._get_next_wakeup_time() - _DEFERRED_LEAD_S)
            if self._cell.time_s < end_s and self._is_idle():
                self._advance_cell(end_s)
            else:
                self._start_deferred_tasks()

    def _start_deferred_tasks(self) -> None:
        deferred, self._deferred, self._deferred_until_s = self._deferred, [], inf
        for run in deferred:
            self.start_task(run())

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
    end_times_s: dict[CellClock, float] = {}
    while True:
        limiter = CellLimiter(len(clocks))
        steps = [asyncio.sleep(_LOCKSTEP_INTERVAL_S)]
        for clock in clocks:
            end_times_s[clock] = (
                end_times_s.get(clock, clock.synchronize()) + max_speed * _LOCKSTEP_INTERVAL_S
            )
            steps.append(clock.run_accelerated(end_times_s[clock], limiter, is_finished=lambda: False))
        await run_concurrently(steps)
