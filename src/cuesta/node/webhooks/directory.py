"""Finds the ranch of a collar whose webhook does not name it.

The database is authoritative. While it is unavailable, the ranches in the live nodes' memory stand in for it.
"""

import asyncio
import sys
from collections.abc import Sequence
from contextlib import suppress

from cuesta.node.ranches.registry import Ranches
from cuesta.node.runtime.batching import Batcher
from cuesta.service.membership.peers import Peers
from cuesta.service.overload import LOOKUP_TIMEOUT_S
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.collars.collar_states import find_ranch_ids
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import StoreUnavailableError

LOOKUP_PROCEDURE = "find_collars"
MIN_LOOKUP_INTERVAL_S = 0.01
NOT_REGISTERED = ""


class Directory:
    def __init__(self, database: Database, ranches: Ranches, peers: Peers, tasks: BackgroundTasks) -> None:
        self._database = database
        self._ranches = ranches
        self._peers = peers
        self._lookups = Batcher(self._look_up_batch, tasks, MIN_LOOKUP_INTERVAL_S)
        self._cache: dict[str, str] = {}

    def get_cached(self, dev_eui: str) -> str | None:
        return self._cache.get(dev_eui)

    async def look_up(self, dev_eui: str) -> str | None:
        """Return the collar's ranch id, `NOT_REGISTERED`, or None if that cannot be determined now."""
        ranch_id = await asyncio.shield(self._lookups.submit(dev_eui, dev_eui))
        if ranch_id:
            self._cache[dev_eui] = sys.intern(ranch_id)
        else:
            self._cache.pop(dev_eui, None)
        return ranch_id

    def find_in_memory(self, dev_euis: Sequence[str]) -> dict[str, str]:
        return {
            dev_eui: ranch.ranch_id
            for ranch in self._ranches.list_all()
            for dev_eui in filter(ranch.has_collar, dev_euis)
        }

    async def _look_up_batch(self, dev_euis: list[str]) -> Sequence[str | None]:
        if self._ranches.is_store_available:
            with suppress(StoreUnavailableError, TimeoutError):
                found = await asyncio.wait_for(find_ranch_ids(self._database, dev_euis), LOOKUP_TIMEOUT_S)
                return [found.get(dev_eui, NOT_REGISTERED) for dev_eui in dev_euis]
        found = self.find_in_memory(dev_euis)
        if len(found) < len(dev_euis):
            replies = await self._peers.call_reachable(
                LOOKUP_PROCEDURE, dev_euis, dict[str, str], LOOKUP_TIMEOUT_S
            )
            for ranch_ids in replies.values():
                found.update(ranch_ids)
        return [found.get(dev_eui) for dev_eui in dev_euis]
