"""Limits the wait of a transaction, so that a backlog cannot stop all commits (journal/fault-runs.md)."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

# These are the fractions of a timeout that may pass in a queue. Without a bound, each transaction of a
# backlog starts just before its timeout, and none commits.
MAX_QUEUE_FRACTION = 0.6
MAX_QUEUE_FRACTION_AFTER_TIMEOUT = 0.1


def compute_queue_deadline(timeout_s: float | None) -> float | None:
    return asyncio.get_running_loop().time() + MAX_QUEUE_FRACTION * timeout_s if timeout_s else None


@asynccontextmanager
async def acquire_before(
    lock: asyncio.Lock | asyncio.Semaphore, deadline: float | None
) -> AsyncIterator[None]:
    """Hold `lock`, or raise TimeoutError if it is not free by `deadline` on the event loop's clock."""
    async with asyncio.timeout_at(deadline):
        await lock.acquire()
    try:
        yield
    finally:
        lock.release()


class WriteQueue:
    """Serializes transactions. After a timeout, it refuses all that have already waited.

    A timeout discards the connection with its prepared statements, so the successor needs even more time.
    """

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._has_timed_out = False

    @asynccontextmanager
    async def acquire(self, started_at: float, timeout_s: float) -> AsyncIterator[None]:
        """`started_at` is the start of the transaction's timeout, on the event loop's clock."""
        loop = asyncio.get_running_loop()
        margin_s = MAX_QUEUE_FRACTION_AFTER_TIMEOUT * timeout_s
        async with acquire_before(self._lock, started_at + MAX_QUEUE_FRACTION * timeout_s):
            if self._has_timed_out and loop.time() - started_at > margin_s:
                raise TimeoutError
            try:
                yield
            finally:
                self._has_timed_out = loop.time() - started_at > timeout_s - margin_s
