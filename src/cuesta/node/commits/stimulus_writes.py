"""Writes the stimulus readings of this node's ranches in batches.

The counters are cumulative, so a collar's next reading makes up for one that a crash has lost.
"""

from collections import defaultdict, deque

from cuesta.node.ranches.registry import Ranches
from cuesta.protocol.stimulus_records import StimulusReading
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.welfare.writing import write_stimuli

WRITE_INTERVAL_S = 1.0
_BATCH_SIZE = 200  # Dividing a batch between days blocks the event loop for about three milliseconds.
_MAX_UNWRITTEN_COUNT = 200_000  # In a database outage, this lasts 100,000 collars for about two hours.
_MAX_FAILED_RETRY_COUNT = 8  # This applies to each call.

_Batch = list[tuple[str, StimulusReading]]  # Each reading has its ranch id.


class StimulusWrites:
    def __init__(self, database: Database, ranches: Ranches) -> None:
        self._database = database
        self._ranches = ranches
        self._unwritten: _Batch = []
        self._failed_batches: deque[_Batch] = deque()

    async def write_readings(self) -> None:
        """The readings of a write that fails remain for the next call.

        After an unexpected error, the halves of a batch are retried apart and after the new readings. So a
        reading that always fails blocks no other. The call then raises the first such error.
        """
        for ranch in self._ranches.list_all():
            if readings := ranch.reconciler.stimulus_readings:
                self._unwritten += [(ranch.ranch_id, reading) for reading in readings]
                readings.clear()
        self._discard_excess()
        errors: list[Exception] = []
        retry_count = len(self._failed_batches)
        while batch := self._unwritten[:_BATCH_SIZE]:
            await self._write_batch(batch, errors)
            del self._unwritten[:_BATCH_SIZE]
        max_error_count = len(errors) + _MAX_FAILED_RETRY_COUNT
        while retry_count and len(errors) < max_error_count:
            await self._write_batch(self._failed_batches[0], errors)
            self._failed_batches.popleft()
            retry_count -= 1
        if errors:
            raise errors[0]

    def _discard_excess(self) -> None:
        del self._unwritten[:-_MAX_UNWRITTEN_COUNT]
        count = len(self._unwritten) + sum(map(len, self._failed_batches))
        while count > _MAX_UNWRITTEN_COUNT:
            count -= len(self._failed_batches.popleft())

    async def _write_batch(self, batch: _Batch, errors: list[Exception]) -> None:
        by_ranch = defaultdict(list)
        for ranch_id, reading in batch:
            by_ranch[ranch_id].append(reading)
        try:
            await write_stimuli(self._database, by_ranch)
        except StoreUnavailableError:
            raise
        except Exception as error:
            errors.append(error)
            middle = len(batch) // 2
            self._failed_batches.extend(filter(None, (batch[:middle], batch[middle:])))
