"""Admits a few webhooks in each iteration of the event loop, and queues the others.

Without a limit, one iteration handles every waiting webhook. An edit or a receipt needs an iteration for each
of its database round trips, so under overload they would time out while idle reports succeed.

The queue is FIFO with a limit per ranch. Round-robin would give the largest ranch the whole backlog, and its
timeouts would make the load balancer mark the node as failed (journal/overload.md).
"""

import asyncio
from collections import Counter, deque
from http import HTTPStatus

from cuesta.server.asgi import HttpError

WEBHOOKS_PER_ITERATION = 16  # About 2 ms of work.
MAX_QUEUE_LENGTH = 8192  # About 1 s of work, and above what three load balancers admit.
MAX_QUEUED_PER_RANCH = 512  # One ranch's flood delays the others by about 60 ms.
# After this wait, an uplink without a new acknowledgement is refused. A limit on length does not bound the
# wait, because a webhook with an enqueue costs several times the mean. A refusal also costs CPU time,
# so this exceeds the 0.9 s of work that three load balancers admit. With the commit timeout of 1.5 s, it must
# not exceed their read timeout of 2.5 s.
MAX_QUEUE_DELAY_S = 1.0


class AdmissionQueue:
    def __init__(self) -> None:
        self._free_slot_count = WEBHOOKS_PER_ITERATION
        self._waiters: deque[tuple[str, asyncio.Future[None]]] = deque()
        self._counts_by_ranch: Counter[str] = Counter()

    @property
    def length(self) -> int:
        return len(self._waiters)

    def request_slot(self, ranch_id: str) -> asyncio.Future[None] | None:
        """Return None if the caller may proceed, or else a future to await. Raise HttpError if full.

        An empty `ranch_id` stands for any number of ranches, so only the total limit applies to it.
        """
        if self._free_slot_count:
            self._take_slot()
            return None
        ranch_count = self._counts_by_ranch[ranch_id]
        if len(self._waiters) >= MAX_QUEUE_LENGTH or (ranch_id and ranch_count >= MAX_QUEUED_PER_RANCH):
            detail = f"{len(self._waiters)} webhooks are queued, {ranch_count} of them for this URL"
            raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, "overloaded", detail)
        waiter: asyncio.Future[None] = asyncio.Future()
        self._waiters.append((ranch_id, waiter))
        self._counts_by_ranch[ranch_id] = ranch_count + 1
        return waiter

    def _take_slot(self) -> None:
        if self._free_slot_count == WEBHOOKS_PER_ITERATION:
            asyncio.get_running_loop().call_soon(self._admit_waiters)
        self._free_slot_count -= 1

    def _admit_waiters(self) -> None:
        self._free_slot_count = WEBHOOKS_PER_ITERATION
        while self._waiters and self._free_slot_count:
            ranch_id, waiter = self._waiters.popleft()
            if remaining_count := self._counts_by_ranch.pop(ranch_id) - 1:
                self._counts_by_ranch[ranch_id] = remaining_count
            if not waiter.cancelled():
                waiter.set_result(None)
                self._take_slot()
