"""Limits the wait of a transaction, so that a backlog cannot stop all commits (journal/fault-runs.md)."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

# The fractions of a timeout that may pass in a queue. Without a bound, each transaction of a
# backlog starts just before its timeout, and none commits.
MAX_QUEUE_FRACTION = 0.6
MAX_QUEUE_FRACTION_AFTER_TIMEOUT = 0.1


def compute_queue_deadline(timeout_s: float | None) -> float | None:
    return asyncio.get_running_loop().time() + MAX_QUEUE_FRACTION * timeout_s if timeout_s else None


class WriteQueue:
    """Serializes transactions. After a timeout it refuses all that have waited, since they have less time."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._has_timed_out = False

    @asynccontextmanager
    async def acquire(self, started_at: float, timeout_s: float) -> AsyncIterator[None]:
        """`started_at` is the start of the transaction's timeout, on the event loop's clock."""
        loop = asyncio.get_running_loop()
        margin_s = MAX_QUEUE_FRACTION_AFTER_TIMEOUT * timeout_s
        async with asyncio.timeout_at(started_at + MAX_QUEUE_FRACTION * timeout_s):
            await self._lock.acquire()
        try:
            if self._has_timed_out and loop.time() - started_at > margin_s:
                raise TimeoutError
            try:
                yield
            finally:
                self._has_timed_out = loop.time() - started_at > timeout_s - margin_s
        finally:
            self._lock.release()
