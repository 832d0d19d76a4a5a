"""An event loop on which real I/O has a seeded order.

Each I/O operation first waits for a random latency in virtual time. The clock then stands still until the
operation has ended, so only one is in progress, however slow the machine is. At all other times the clock
jumps to the next timer. The seed therefore decides how periodic tasks, timeouts and requests interleave.
"""

import asyncio
import selectors
import time
from functools import wraps
from math import inf, nextafter
from random import Random

_STALL_INTERVAL_S = 0.002
_IO_TIMEOUT_S = 120  # This timeout is in real time.


class VirtualTime(selectors.DefaultSelector):
    def __init__(self):
        super().__init__()
        self.now_s = 1000.0  # The monotonic clock, which is not near 0 in a real process either.
        self.pending_operations = set()  # The clock stands still while this set has an element.
        self.handle_stall = lambda: None
        self.mean_latency_s = 0.001
        self.latency_stream = Random(0)
        self._latest_reading_s = 0.0

    def read_monotonic_clock(self):
        """Return `now_s`, or slightly more, because no two readings of a real clock are equal."""
        self._latest_reading_s = max(self.now_s, nextafter(self._latest_reading_s, inf))
        return self._latest_reading_s

    def draw_latency_s(self):
        return self.latency_stream.expovariate(1 / self.mean_latency_s)

    async def wait_latency(self, latency_s):
        """If nothing else would run meanwhile, advance the clock without an iteration of the loop."""
        loop = asyncio.get_running_loop()
        if self.pending_operations or loop.has_work_before(self.now_s + latency_s):
            await asyncio.sleep(latency_s)
        else:
            self.now_s += latency_s

    def select(self, timeout=None):
        if timeout == 0:
            return []
        if not self.pending_operations:
            assert timeout is not None, "every task waits, and no timer is set"
            self.now_s += timeout
            return []
        deadline = time.perf_counter() + _IO_TIMEOUT_S
        while not (events := super().select(_STALL_INTERVAL_S)) and not self.handle_stall():
            assert time.perf_counter() < deadline, f"{self.pending_operations} took over {_IO_TIMEOUT_S} s"
        return events

    def serialize_calls(self, function):
        """Return the coroutine function `function` as one I/O operation. It must not wait for a timer."""

        @wraps(function)
        async def run_operation(*arguments, **keywords):
            await asyncio.sleep(self.draw_latency_s())
            self.pending_operations.add(task := asyncio.current_task())
            try:
                return await function(*arguments, **keywords)
            finally:
                self.pending_operations.remove(task)

        return run_operation


class SingleThreadedLoop(asyncio.SelectorEventLoop):
    """Runs the work of threads itself, after a latency in which other tasks can proceed."""

    def __init__(self, virtual_time):
        super().__init__(virtual_time)
        self._virtual_time = virtual_time
        self._expiry_times = set()

    def time(self):
        return self._virtual_time.now_s

    def call_at(self, when, callback, *arguments, context=None):
        """Timers of one time expire in the order of their creation, which the heap alone does not ensure."""
        while when in self._expiry_times:
            when = nextafter(when, inf)
        self._expiry_times.add(when)
        return super().call_at(when, callback, *arguments, context=context)

    def has_work_before(self, time_s):
        return bool(self._ready or (self._scheduled and self._scheduled[0].when() <= time_s))

    def run_in_executor(self, executor, function, *arguments):
        async def call_function():
            if not self._virtual_time.pending_operations:
                await asyncio.sleep(self._virtual_time.draw_latency_s())
            return function(*arguments)

        return self.create_task(call_function())
