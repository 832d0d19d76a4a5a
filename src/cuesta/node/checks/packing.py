"""Packs the positions and the older receipts of the ranches that this node owns, and erases tracks."""

from collections.abc import Awaitable, Callable
from typing import NamedTuple
from zlib import crc32

from cuesta.domain.clock import Clock
from cuesta.node.ranches.registry import Ranches
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.database import Database
from cuesta.storage.maintenance.receipt_packing import pack_receipts
from cuesta.storage.tracks.blocks import HOUR_S
from cuesta.storage.tracks.packing import (
    erase_transferred_positions,
    list_ranches_with_erasures,
    pack_positions,
)

INTERVAL_S = 60.0


class _Job(NamedTuple):
    name: str
    period_s: int
    pack_ranch: Callable[[Database, str, float], Awaitable[object]]  # It gets a ranch's id and time.


_JOBS = (
    _Job("pack_positions", HOUR_S, pack_positions),
    # A collar with daily moves fills a block in a month.
    _Job("pack_receipts", 24 * HOUR_S, lambda database, ranch_id, _now: pack_receipts(database, ranch_id)),
)


class Packing:
    def __init__(self, database: Database, ranches: Ranches, tasks: BackgroundTasks, clock: Clock) -> None:
        self._database = database
        self._ranches = ranches
        self._tasks = tasks
        self._clock = clock
        self._period_indexes: dict[tuple[str, str], float] = {}  # The key is a job's name and a ranch id.

    async def pack_due_ranches(self) -> None:
        """Each ranch has its own fixed time in a job's period, which spreads the work.

        A ranch that fails is left for the next period, so that it does not delay the others.
        """
        for ranch_id in [ranch.ranch_id for ranch in self._ranches.list_owned()]:
            for job in _JOBS:
                key, now = (job.name, ranch_id), self._clock.get_time(ranch_id)
                index = (now - crc32(ranch_id.encode()) % job.period_s) // job.period_s
                if index != self._period_indexes.setdefault(key, index):
                    self._period_indexes[key] = index
                    try:
                        await job.pack_ranch(self._database, ranch_id, now)
                    except Exception as error:
                        self._tasks.record_failure(job.name, error, ranch_id=ranch_id)

    async def erase_transferred_positions(self) -> None:
        owned_ids = {ranch.ranch_id for ranch in self._ranches.list_owned()}
        for ranch_id in sorted(owned_ids and owned_ids & await list_ranches_with_erasures(self._database)):
            try:
                await erase_transferred_positions(self._database, ranch_id)
            except Exception as error:
                self._tasks.record_failure("erase_transferred_positions", error, ranch_id=ranch_id)
