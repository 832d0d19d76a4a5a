"""The node's timers, on a clock that moves only when a step moves it."""

import asyncio
from math import ceil, inf


class Timers:
    """This class has the methods of a cell's clock that `serve_timers` calls."""

    def __init__(self):
        self._tasks = set()
        self._sleepers = {}  # This maps each task to its expiry time and to the event that wakes it.

    def start_task(self, coroutine):
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.discard)

    async def sleep_until(self, time_s):
        event = asyncio.Event()
        self._sleepers[asyncio.current_task()] = ceil(time_s), event
        await event.wait()

    def get_next_expiry_s(self):
        return min((time_s for time_s, _ in self._sleepers.values()), default=inf)

    async def expire_timers(self, now_s):
        """Wake each timer that is due, and wait until the node has done its work."""
        while tasks := [task for task, (time_s, _) in self._sleepers.items() if time_s <= now_s]:
            for task in tasks:
                self._sleepers.pop(task)[1].set()
            await asyncio.wait(tasks)

    async def cancel_timers(self):
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
