"""The discrete-event clock of one cell. Events with equal times run in the order of scheduling."""

from collections.abc import Callable
from heapq import heappop, heappush
from itertools import count
from math import inf
from typing import Any, TypeVarTuple

from cuesta.simulator.world.messages import Output, Webhook

Arguments = TypeVarTuple("Arguments")


class EventQueue:
    def __init__(self, start_s: float = 0.0) -> None:
        self.time_s = start_s
        self._heap: list[tuple[float, int, Callable[..., None], tuple[Any, ...]]] = []
        self._event_ids = count()
        self._cancelled_ids: set[int] = set()
        self._outputs: list[Output] = []
        self._until_s = start_s

    def schedule(self, time_s: float, callback: Callable[[*Arguments], None], *arguments: *Arguments) -> int:
        """Schedule a call at `time_s`, which must not be in the past, and return the event's id."""
        event_id = next(self._event_ids)
        heappush(self._heap, (time_s, event_id, callback, arguments))
        return event_id

    def cancel(self, event_id: int | None) -> None:
        if event_id is not None:
            self._cancelled_ids.add(event_id)

    def emit(self, output: Output) -> None:
        self._outputs.append(output)
        if isinstance(output, Webhook):
            self._until_s = self.time_s

    def get_next_event_time(self) -> float:
        """Return the time of the next event; inf if there is none."""
        while self._heap and self._heap[0][1] in self._cancelled_ids:
            self._cancelled_ids.remove(heappop(self._heap)[1])
        return self._heap[0][0] if self._heap else inf

    def advance(self, until_s: float) -> list[Output]:
        """Run the events up to `until_s`, or up to the first instant that emits a Webhook.

        The clock never moves backwards. With an infinite `until_s` it stops at the last event.
        """
        heap, cancelled_ids = self._heap, self._cancelled_ids
        self._until_s = until_s
        while heap and heap[0][0] <= self._until_s:
            time_s, event_id, callback, arguments = heappop(heap)
            if event_id in cancelled_ids:
                cancelled_ids.remove(event_id)
            else:
                self.time_s = time_s
                callback(*arguments)
        if self.time_s < self._until_s < inf:
            self.time_s = self._until_s
        outputs = self._outputs
        self._outputs = []
        return outputs
