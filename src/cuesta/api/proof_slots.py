"""Bounds the memory and the database connections of proofs, so that one ranch's requests delay no other."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager

from cuesta.api.problems import ProblemError
from cuesta.service.overload import MAX_CONCURRENT_PROOFS, PROOF_QUEUE_TIMEOUT_S


class ProofSlots:
    """A request takes its ranch's only slot first, so the ranches get the node's slots in turn."""

    def __init__(self) -> None:
        self._node_semaphore = asyncio.Semaphore(MAX_CONCURRENT_PROOFS)
        self._ranch_semaphores: defaultdict[str, asyncio.Semaphore] = defaultdict(asyncio.Semaphore)

    def acquire_ranch_slot(self, ranch_id: str) -> AbstractAsyncContextManager[None]:
        return _acquire_slot(self._ranch_semaphores[ranch_id], f"other proofs of ranch {ranch_id!r}")

    def acquire_node_slot(self) -> AbstractAsyncContextManager[None]:
        return _acquire_slot(self._node_semaphore, "other proofs")


@asynccontextmanager
async def _acquire_slot(semaphore: asyncio.Semaphore, holders: str) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(PROOF_QUEUE_TIMEOUT_S):
            await semaphore.acquire()
    except TimeoutError:
        headers = {"Retry-After": f"{PROOF_QUEUE_TIMEOUT_S:.0f}"}
        raise ProblemError(429, "too_many_requests", f"the node is busy with {holders}", headers) from None
    try:
        yield
    finally:
        semaphore.release()
