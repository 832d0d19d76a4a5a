"""Lets the event streams that wait at the same position share one poll of the database."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any, NamedTuple


class EncodedEvents(NamedTuple):
    data: bytes
    last_sequence: int


class EventPolls:
    def __init__(self) -> None:
        self._tasks: dict[tuple[str, int], asyncio.Task[EncodedEvents | None]] = {}

    def join_poll(
        self, ranch_id: str, after: int, poll: Callable[[str, int], Coroutine[Any, Any, EncodedEvents | None]]
    ) -> asyncio.Task[EncodedEvents | None]:
        """Return the running task of `poll(ranch_id, after)`, or start it. Callers must not cancel it."""
        key = ranch_id, after
        if key not in self._tasks:
            self._tasks[key] = asyncio.create_task(poll(*key))
            self._tasks[key].add_done_callback(lambda _: self._tasks.pop(key))
        return self._tasks[key]
