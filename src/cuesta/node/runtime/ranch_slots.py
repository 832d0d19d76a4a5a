"""Bounds one kind of background work, so that a ranch whose work keeps failing delays no other ranch."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, nullcontext

SHARED_SLOT_COUNT = 2  # With two slots, one slow ranch does not block the others before it has failed.


class RanchSlots:
    """Ranches whose latest run failed take turns in one further slot, until a run succeeds."""

    def __init__(self, shared_count: int = SHARED_SLOT_COUNT) -> None:
        self.shared_count = shared_count
        self.failing_ranch_ids: set[str] = set()
        self._shared_slots = asyncio.Semaphore(shared_count)
        self._bulk_turns = asyncio.Semaphore(shared_count)
        self._retry_slot = asyncio.Semaphore(1)

    @asynccontextmanager
    async def acquire(self, ranch_id: str, is_bulk: bool = False) -> AsyncIterator[None]:
        """Bulk runs wait in a queue of their own first, so that any other run gets the next free slot."""
        is_failing = ranch_id in self.failing_ranch_ids
        async with (
            self._bulk_turns if is_bulk and not is_failing else nullcontext(),
            self._retry_slot if is_failing else self._shared_slots,
        ):
            try:
                yield
            except Exception:
                self.failing_ranch_ids.add(ranch_id)
                raise
            self.failing_ranch_ids.discard(ranch_id)
