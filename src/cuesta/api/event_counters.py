"""Wakes the idle event streams of all ranches with one poll of their counters."""

import asyncio
from collections import defaultdict
from contextlib import suppress

from cuesta.storage.connection.database import Database
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.ranches.event_log import poll_last_sequences

POLL_INTERVAL_S = 1.0


class EventCounters:
    def __init__(self) -> None:
        # Each ranch id has its waiters, each with the last sequence number that it has.
        self._waiters: defaultdict[str, dict[asyncio.Event, int]] = defaultdict(dict)
        self._polls: asyncio.Task[None] | None = None

    async def wait_for_event(self, database: Database, ranch_id: str, after: int, timeout_s: float) -> bool:
        """Return whether the ranch may have an event above `after`, which it may if the poll has failed."""
        if self._polls is None or self._polls.done():
            self._polls = asyncio.create_task(self._poll_counters(database))
        self._waiters[ranch_id][wakeup := asyncio.Event()] = after
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    await wakeup.wait()
            return wakeup.is_set()
        finally:
            del self._waiters[ranch_id][wakeup]
            if not self._waiters[ranch_id]:
                del self._waiters[ranch_id]

    async def _poll_counters(self, database: Database) -> None:
        await asyncio.sleep(POLL_INTERVAL_S)
        while self._waiters:
            sequences = None
            with suppress(StoreUnavailableError):
                sequences = await poll_last_sequences(database, list(self._waiters))
            for ranch_id, waiters in self._waiters.items():
                for wakeup, after in waiters.items():
                    if sequences is None or sequences.get(ranch_id, 0) > after:
                        wakeup.set()
            await asyncio.sleep(POLL_INTERVAL_S)
