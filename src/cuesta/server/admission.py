"""Admits a few webhooks in each iteration of the event loop, and queues the others fairly by ranch.

Without a limit, one iteration handles every waiting webhook. An edit or a receipt needs an iteration for each
of its database round trips, so under overload they would time out while idle reports succeed.
"""

import asyncio
from collections import OrderedDict, deque
from http import HTTPStatus

from cuesta.server.asgi import HttpError

WEBHOOKS_PER_ITERATION = 16  # About 1 ms of work.
MAX_QUEUE_LENGTH = 8192  # Under 1 s of work, and above what three load balancers admit.


class AdmissionQueue:
    def __init__(self) -> None:
        self.length = 0
        self._free_slot_count = WEBHOOKS_PER_ITERATION
        self._waiters: OrderedDict[str, deque[asyncio.Future[None]]] = OrderedDict()

    def request_slot(self, ranch_id: str) -> asyncio.Future[None] | None:
        """Return None if the caller may proceed, or else a future to await. Raise HttpError if full."""
        if self._free_slot_count:
            self._take_slot()
            return None
        if self.length >= MAX_QUEUE_LENGTH:
            raise HttpError(
                HTTPStatus.SERVICE_UNAVAILABLE, "overloaded", f"{self.length} webhooks are queued"
            )
        waiter: asyncio.Future[None] = asyncio.Future()
        self._waiters.setdefault(ranch_id, deque()).append(waiter)
        self.length += 1
        return waiter

    def _take_slot(self) -> None:
        if self._free_slot_count == WEBHOOKS_PER_ITERATION:
            asyncio.get_running_loop().call_soon(self._admit_waiters)
        self._free_slot_count -= 1

    def _admit_waiters(self) -> None:
        self._free_slot_count = WEBHOOKS_PER_ITERATION
        while self._waiters and self._free_slot_count:
            ranch_id, waiters = self._waiters.popitem(last=False)
            waiter = waiters.popleft()
            self.length -= 1
            if waiters:
                self._waiters[ranch_id] = waiters
            if not waiter.cancelled():
                waiter.set_result(None)
                self._take_slot()
