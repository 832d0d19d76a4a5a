"""Writes the positions of this node's ranches, and has each ranch's packed and erased."""

from zlib import crc32

from cuesta.domain.clock import Clock
from cuesta.node.ranches.registry import Ranches
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.tracks.blocks import HOUR_S
from cuesta.storage.tracks.packing import (
    erase_transferred_positions,
    list_ranches_with_erasures,
    pack_positions,
)
from cuesta.storage.tracks.writing import append_positions

WRITE_INTERVAL_S = 10.0
PACKING_INTERVAL_S = 60.0


class TrackWrites:
    def __init__(self, database: Database, ranches: Ranches, clock: Clock) -> None:
        self._database = database
        self._ranches = ranches
        self._clock = clock
        self._packed_hours: dict[str, float] = {}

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

    async def pack_due_ranches(self) -> None:
        """Each ranch is due at its own time of the hour, which spreads the work."""
        for ranch in self._ranches.list_owned():
            ranch_id, now = ranch.ranch_id, self._clock.get_time(ranch.ranch_id)
            hour = (now - crc32(ranch_id.encode()) % HOUR_S) // HOUR_S
            if hour != self._packed_hours.setdefault(ranch_id, hour):
                self._packed_hours[ranch_id] = hour  # A ranch that fails must not delay the others.
                await pack_positions(self._database.background, ranch_id, now)

    async def erase_transferred_positions(self) -> None:
        database = self._database.background
        owned_ids = {ranch.ranch_id for ranch in self._ranches.list_owned()}
        for ranch_id in sorted(owned_ids and owned_ids & await list_ranches_with_erasures(database)):
            await erase_transferred_positions(database, ranch_id)
