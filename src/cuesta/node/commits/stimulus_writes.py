"""Writes the stimulus readings of this node's ranches in batches.

The counters are cumulative, so a collar's next reading makes up for one that a crash has lost.
"""

from collections import defaultdict

from cuesta.node.ranches.registry import Ranches
from cuesta.protocol.stimulus_records import StimulusReading
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.welfare.writing import write_stimuli

WRITE_INTERVAL_S = 1.0
_BATCH_SIZE = 200  # Dividing a batch between days blocks the event loop for about three milliseconds.
_MAX_UNWRITTEN_COUNT = 200_000  # In a database outage, this lasts 100,000 collars for about two hours.


class StimulusWrites:
    def __init__(self, database: Database, ranches: Ranches) -> None:
        self._database = database
        self._ranches = ranches
        self._unwritten: list[tuple[str, StimulusReading]] = []  # Each has its ranch id.

    async def write_readings(self) -> None:
        """The readings of a write that finds no database remain for the next call."""
        for ranch in self._ranches.list_all():
            if readings := ranch.reconciler.stimulus_readings:
                self._unwritten += [(ranch.ranch_id, reading) for reading in readings]
                readings.clear()
        del self._unwritten[:-_MAX_UNWRITTEN_COUNT]
        while batch := self._unwritten[:_BATCH_SIZE]:
            by_ranch = defaultdict(list)
            for ranch_id, reading in batch:
                by_ranch[ranch_id].append(reading)
            try:
                await write_stimuli(self._database, by_ranch)
            except StoreUnavailableError:
                raise
            except Exception:
                del self._unwritten[:_BATCH_SIZE]  # A batch that keeps failing must not block the later ones.
                raise
            del self._unwritten[:_BATCH_SIZE]
