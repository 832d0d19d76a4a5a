"""A group commit for all of a node's ranches, in which a ranch with locked rows delays no other.

The shared transaction waits for a lock only briefly. After a lock timeout its ranches are halved until the
locked one is alone, and that ranch gets batches of its own until one of them commits. A transaction for each
ranch would multiply the work just when the database is slow.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Hashable, Sequence
from functools import partial
from itertools import zip_longest
from typing import Generic

from cuesta.node.runtime.batching import Batcher, Item, Result, resolve_future
from cuesta.node.runtime.ranch_slots import RanchSlots
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.database import TIMEOUT_S
from cuesta.storage.errors import LockTimeoutError, StoreUnavailableError

BATCH_LOCK_TIMEOUT_S = 0.05
RETRY_INTERVAL_S = 0.1


def halve_ranch_ids(ranch_ids: set[str]) -> tuple[set[str], set[str]]:
    ordered_ids = sorted(ranch_ids)
    return set(ordered_ids[::2]), set(ordered_ids[1::2])


class RanchBatcher(Generic[Item, Result]):
    """`commit_batch` returns one result per item. It must be idempotent and use `BATCH_LOCK_TIMEOUT_S`.

    `on_failure` receives the item count of each batch that is abandoned because the store is unavailable.
    """

    def __init__(
        self,
        commit_batch: Callable[[list[Item]], Awaitable[Sequence[Result]]],
        tasks: BackgroundTasks,
        min_interval_s: float,
        on_failure: Callable[[int], None] = lambda _: None,
    ) -> None:
        self._commit_batch = commit_batch
        self._tasks = tasks
        self._min_interval_s = min_interval_s
        self._on_failure = on_failure
        self._shared_batcher: Batcher[tuple[str, Hashable, Item], Result] = Batcher(
            self._commit_shared_batch, tasks, min_interval_s
        )
        self._ranch_batchers: dict[str, Batcher[Item, Result]] = {}
        self._split_lock = asyncio.Lock()
        self._slots = RanchSlots()  # Locked ranches must not exhaust the connection pool.

    def submit(self, ranch_id: str, key: Hashable, item: Item) -> asyncio.Future[Result | None]:
        """See `Batcher.submit`."""
        if ranch_id in self._slots.failing_ranch_ids:
            return self._submit_isolated(ranch_id, key, item)
        return self._shared_batcher.submit(key, (ranch_id, key, item))

    def _submit_isolated(self, ranch_id: str, key: Hashable, item: Item) -> asyncio.Future[Result | None]:
        if ranch_id not in self._ranch_batchers:
            commit_batch = partial(self._commit_ranch_batch, ranch_id)
            self._ranch_batchers[ranch_id] = Batcher(commit_batch, self._tasks, self._min_interval_s)
        return self._ranch_batchers[ranch_id].submit(key, item)

    async def _commit_shared_batch(
        self, batch: list[tuple[str, Hashable, Item]]
    ) -> Sequence[Result | asyncio.Future[Result | None]]:
        try:
            return await self._commit_batch([item for _, _, item in batch])
        except LockTimeoutError:
            return self._split_batch(batch)
        except StoreUnavailableError:
            self._on_failure(len(batch))
            return ()

    def _split_batch(self, batch: list[tuple[str, Hashable, Item]]) -> list[asyncio.Future[Result | None]]:
        ranch_ids = {ranch_id for ranch_id, _, _ in batch}
        if len(ranch_ids) <= 2:
            return [self._submit_isolated(ranch_id, key, item) for ranch_id, key, item in batch]
        futures: list[asyncio.Future[Result | None]] = [asyncio.Future() for _ in batch]
        for half in halve_ranch_ids(ranch_ids):
            entries = {
                future: entry for future, entry in zip(futures, batch, strict=True) if entry[0] in half
            }
            self._tasks.start(self._commit_half(entries))
        return futures

    async def _commit_half(
        self, entries: dict[asyncio.Future[Result | None], tuple[str, Hashable, Item]]
    ) -> None:
        results: Sequence[Result | asyncio.Future[Result | None]] = ()
        try:
            async with self._split_lock:
                results = await self._commit_shared_batch(list(entries.values()))
        finally:
            for future, result in zip_longest(entries, results):
                resolve_future(future, result)

    async def _commit_ranch_batch(self, ranch_id: str, items: list[Item]) -> Sequence[Result]:
        deadline = time.monotonic() + TIMEOUT_S
        while time.monotonic() < deadline:
            try:
                async with self._slots.acquire(ranch_id):
                    return await self._commit_batch(items)
            except LockTimeoutError:
                await asyncio.sleep(RETRY_INTERVAL_S)
            except StoreUnavailableError:
                break
        self._on_failure(len(items))
        return ()
