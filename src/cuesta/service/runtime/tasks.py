"""Background tasks that end with the node. A failure is logged and counted, and stops no other task."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine
from functools import partial
from typing import Any

from prometheus_client import CollectorRegistry, Counter

from cuesta.service.logs import ThrottledWarning
from cuesta.storage.errors import StoreUnavailableError


def get_task_name(function: object) -> str:
    return getattr(function.func if isinstance(function, partial) else function, "__name__", "").lstrip("_")


class BackgroundTasks:
    def __init__(self, registry: CollectorRegistry | None = None) -> None:
        self._tasks: set[asyncio.Task[None]] = set()
        self._failures = Counter(
            "cuesta_task_failures", "Failed runs of background tasks.", ["task"], registry=registry
        )
        self._warnings: defaultdict[str, ThrottledWarning] = defaultdict(
            partial(ThrottledWarning, "task_failed")
        )

    def start(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._remove_task)
        return task

    def start_periodic(
        self, function: Callable[[], Awaitable[None]], interval_s: float
    ) -> asyncio.Task[None]:
        """Call `function` for ever, with `interval_s` before each call."""
        name = get_task_name(function)
        self._failures.labels(name)

        async def repeat_call() -> None:
            while True:
                await asyncio.sleep(interval_s)
                try:
                    await function()
                except Exception as error:
                    self.record_failure(name, error)

        return self.start(repeat_call())

    def record_failure(self, task_name: str, error: BaseException, **fields: object) -> None:
        self._failures.labels(task_name).inc()
        traceback = None if isinstance(error, StoreUnavailableError) else error
        self._warnings[task_name].log(task=task_name, reason=str(error), exc_info=traceback, **fields)

    async def aclose(self) -> None:
        while self._tasks:
            for task in self._tasks:
                task.cancel()
            await asyncio.wait(self._tasks)

    def _remove_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and (error := task.exception()):
            self.record_failure(get_task_name(task.get_coro()), error)
