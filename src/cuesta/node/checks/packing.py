"""Packs the older receipts of the ranches that this node owns."""

import zlib

from cuesta.domain.clock import Clock
from cuesta.node.ranches.registry import Ranches
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.database import Database
from cuesta.storage.maintenance.receipt_packing import pack_receipts

INTERVAL_S = 600.0
_INTERVALS_PER_PASS = 144  # A collar with daily moves fills a block in a month.


class ReceiptPacking:
    def __init__(self, database: Database, ranches: Ranches, tasks: BackgroundTasks, clock: Clock) -> None:
        self._database = database
        self._ranches = ranches
        self._tasks = tasks
        self._clock = clock

    async def pack_due_ranches(self) -> None:
        """Each ranch has its own time of day, so neither a restart nor a new owner postpones it for long."""
        for ranch_id in [ranch.ranch_id for ranch in self._ranches.list_owned()]:
            interval_index = int(self._clock.get_time(ranch_id) // INTERVAL_S)
            if (interval_index + zlib.crc32(ranch_id.encode())) % _INTERVALS_PER_PASS == 0:
                try:
                    await pack_receipts(self._database, ranch_id)
                except Exception as error:
                    self._tasks.record_failure("pack_receipts", error, ranch_id=ranch_id)
