"""Limits the API's share of the CPUs in an overload, and until the requests that it delayed are served.

Every request in progress competes with the node through a worker and a database session, and requests
multiply as they slow down. A timeout costs a TLS handshake, so a prompt refusal is far cheaper
(journal/overload-on-few-cores.md).
"""

import asyncio
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager, nullcontext

from starlette.types import Scope

from cuesta.service import overload


class _RequestSlot:
    """Runs one request at a time. A slow one gives up the slot, since it may wait for a lock or a client."""

    def __init__(self) -> None:
        self.refusals = overload.ApiRefusals()
        self._lock = asyncio.Lock()
        self._running_counts: Counter[str] = Counter()  # The key is the ranch id.
        self._waiting_counts: Counter[str] = Counter()  # The key is the ranch id.

    @asynccontextmanager
    async def acquire(self, ranch_id: str, is_bulk: bool) -> AsyncIterator[None]:
        """A bulk request, such as an event stream, lasts long at any load, so it never counts as slow."""
        self._check_capacity(ranch_id)
        self._waiting_counts[ranch_id] += 1
        try:
            await self._lock.acquire()
        finally:
            self._waiting_counts -= Counter([ranch_id])
        holding = asyncio.create_task(asyncio.sleep(overload.MAX_API_SLOT_TIME_S))
        holding.add_done_callback(lambda _: self._lock.release())
        running = Counter({ranch_id: int(not is_bulk)})
        self._running_counts += running
        started_at = time.monotonic()
        try:
            yield
        finally:
            self._running_counts -= running
            idle_time_s = overload.API_SLOT_IDLE_RATIO * (time.monotonic() - started_at)
            asyncio.get_running_loop().call_later(idle_time_s, holding.cancel)

    def _check_capacity(self, ranch_id: str) -> None:
        if (
            max(len(self._running_counts), self._running_counts[ranch_id]) >= overload.MAX_SLOW_API_REQUESTS
            or self._waiting_counts.total() >= overload.MAX_WAITING_API_REQUESTS
            or self._waiting_counts[ranch_id] >= overload.MAX_WAITING_API_REQUESTS_PER_RANCH
        ):
            raise self.refusals.build_error()


class ApiAdmission:
    """The functions return the latest monotonic time of late receipts, and of shed webhooks."""

    def __init__(
        self,
        get_late_receipt_time: Callable[[], float],
        get_overload_time: Callable[[], float],
    ) -> None:
        self._get_late_receipt_time = get_late_receipt_time
        self._get_overload_time = get_overload_time
        self._read_slot = _RequestSlot()
        self._write_slot = _RequestSlot()

    def admit_request(
        self, ranch_id: str, scope: Scope, is_urgent: bool, running_count: int
    ) -> AbstractAsyncContextManager[None]:
        """Entering the result waits for the request's turn, or raises HttpError.

        `running_count` is the number of requests in the interactive workers.
        """
        if is_urgent or not (self._is_limited(running_count) and overload.is_sheddable_request(scope)):
            return nullcontext()
        slot = self._read_slot if scope["method"] in ("GET", "HEAD") else self._write_slot
        return slot.acquire(ranch_id, overload.is_bulk_request(scope))

    def _is_limited(self, running_count: int) -> bool:
        now = time.monotonic()
        since = now - overload.API_LIMIT_DURATION_S
        if self._get_late_receipt_time() > since:
            return True
        overloaded_at = self._get_overload_time()
        refused_at = max(self._read_slot.refusals.refused_at, self._write_slot.refusals.refused_at)
        expects_repetitions = min(overloaded_at, refused_at) > now - overload.MAX_RETRY_AFTER_S
        if expects_repetitions:  # The slots admit less than an ordinary load, so idle workers need no limit.
            return running_count >= overload.MAX_SLOW_API_REQUESTS
        return overloaded_at > since and running_count >= overload.MAX_API_BACKLOG
