"""Lets concurrent callers share one call of a batch function, as in a group commit.

One batch runs at a time, and the items that arrive meanwhile form the next. An idle node therefore adds no
delay, and a busy one sends larger batches.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Hashable, Sequence
from itertools import islice, zip_longest
from typing import Any, Generic, TypeVar

from cuesta.service.runtime.tasks import BackgroundTasks

MAX_BATCH_SIZE = 1000
MAX_QUEUE_LENGTH = 4000
_MAX_QUEUED_BATCH_COUNT = 64  # Batches exceed their `max_batch_size` if the queue would need more than this.

Item = TypeVar("Item")
Result = TypeVar("Result")


class Batcher(Generic[Item, Result]):
    """`process_batch` returns one result per item, or an empty sequence if it failed.

    A result may be a future, for which the item's callers wait and the next batch does not.
    """

    def __init__(
        self,
        process_batch: Callable[
            [list[Item]], Awaitable[Sequence[Result | asyncio.Future[Result | None] | None]]
        ],
        tasks: BackgroundTasks,
        min_interval_s: float,
        max_batch_size: int = MAX_BATCH_SIZE,
    ) -> None:
        self._process_batch = process_batch
        self._max_batch_size = max_batch_size
        self._tasks = tasks
        self._min_interval_s = min_interval_s
        self._queue: dict[Hashable, tuple[Item, asyncio.Future[Result | None]]] = {}
        self._next_start_time = 0.0

    def submit(
        self, key: Hashable, item: Item, max_queue_length: int = MAX_QUEUE_LENGTH
    ) -> asyncio.Future[Result | None]:
        """Return the future result: None if the queue has `max_queue_length` items or the batch fails.

        Callers with equal keys share one future until it is done, so they must not cancel it.
        """
        if entry := self._queue.get(key):
            return entry[1]
        future: asyncio.Future[Result | None] = asyncio.Future()
        if len(self._queue) >= max_queue_length:
            future.set_result(None)
            return future
        if not self._queue:
            self._tasks.start(self._run_batch())
        self._queue[key] = item, future
        return future

    async def _run_batch(self) -> None:
        await asyncio.sleep(self._next_start_time - time.monotonic())
        self._next_start_time = time.monotonic() + self._min_interval_s
        batch_size = max(self._max_batch_size, len(self._queue) // _MAX_QUEUED_BATCH_COUNT)
        keys = list(islice(self._queue, batch_size))
        results: Sequence[Result | asyncio.Future[Result | None] | None] = ()
        try:
            results = await self._process_batch([self._queue[key][0] for key in keys])
        finally:
            for key, result in zip_longest(keys, results):
                resolve_future(self._queue.pop(key)[1], result)
            if self._queue:
                self._tasks.start(self._run_batch())


def resolve_future(future: asyncio.Future[Any], result: object) -> None:
    if isinstance(result, asyncio.Future):
        result.add_done_callback(lambda source: future.set_result(source.result()))
    else:
        future.set_result(result)
