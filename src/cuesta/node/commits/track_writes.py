"""Writes the positions of this node's ranches."""

import time

from cuesta.domain.clock import Clock
from cuesta.node.ranches.registry import Ranches
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.tracks.writing import append_positions

CHECK_INTERVAL_S = 1.0
WRITE_INTERVAL_S = 9.0  # With one check interval, no position waits over 10 s.


class TrackWrites:
    def __init__(self, database: Database, ranches: Ranches, clock: Clock) -> None:
        self._database = database
        self._ranches = ranches
        self._clock = clock
        self._written_at = time.monotonic()

    async def write_due_positions(self) -> None:
        """A write that has failed is still due at the next call."""
        if (now := time.monotonic()) >= self._written_at + WRITE_INTERVAL_S:
            await self.write_positions()
            self._written_at = now

    async def write_positions(self) -> None:
        """The positions of a write that fails remain for the next call."""
        buffer = self._ranches.unwritten_positions
        for batch in buffer.take_batches():
            try:
                rows = {key: (self._clock.get_time(key), entries) for key, entries in batch.items()}
                await append_positions(self._database, rows)
            except StoreUnavailableError:
                for ranch_id, entries in batch.items():
                    buffer.add_entries(ranch_id, entries)
                raise
