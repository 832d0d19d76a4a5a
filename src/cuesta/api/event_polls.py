"""Lets the event streams at the same position share their reads of the database."""

import asyncio
from collections.abc import Callable, Coroutine, Hashable
from typing import Any, NamedTuple, TypeVar

Result = TypeVar("Result")


class EncodedEvents(NamedTuple):
    data: bytes
    last_sequence: int
    has_more: bool


class EventPolls:
    def __init__(self) -> None:
        self._tasks: dict[Hashable, asyncio.Task[Any]] = {}

    def join_call(
        self, function: Callable[..., Coroutine[Any, Any, Result]], *arguments: Hashable
    ) -> asyncio.Task[Result]:
        """Return the running task of `function(*arguments)`, or start it. Callers must not cancel it."""
        key = function, *arguments
        if key not in self._tasks:
            self._tasks[key] = asyncio.create_task(function(*arguments))
            self._tasks[key].add_done_callback(lambda _: self._tasks.pop(key))
        return self._tasks[key]
