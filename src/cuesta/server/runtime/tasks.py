"""Background tasks that end with the node. An unexpected exception is logged, and stops no other task."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

from cuesta.server.observability.logs import logger


class BackgroundTasks:
    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[None]] = set()

    def start(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._remove_task)
        return task

    def start_periodic(
        self, function: Callable[[], Awaitable[None]], interval_s: float
    ) -> asyncio.Task[None]:
        """Call `function` for ever, with `interval_s` before each call."""

        async def repeat_call() -> None:
            # pyreqwest can swallow a cancellation that coincides with a response.
            while not task.cancelling():
                await asyncio.sleep(interval_s)
                try:
                    await function()
                except Exception:
                    logger.exception("task_failed")

        task = self.start(repeat_call())
        return task

    async def aclose(self) -> None:
        while self._tasks:
            for task in self._tasks:
                task.cancel()
            await asyncio.wait(self._tasks)

    def _remove_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and task.exception():
            logger.error("task_failed", exc_info=task.exception())
