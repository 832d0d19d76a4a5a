"""Runs a process's share of the pending tasks of releases."""

import asyncio

from cuesta.domain.clock import Clock
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.releases.claims import Pass, count_pending_tasks

# Two transactions keep the process busy, and leave connections for its requests.
_FREE_CONCURRENCY = 2
_POLL_INTERVAL_S = 0.05
MAX_WAIT_S = 3.0
MAX_STALL_S = 1.0


class ReleaseApplier:
    """The free ranches have their own pass, so that they never wait behind a locked one."""

    def __init__(self) -> None:
        self._free_pass: asyncio.Task[None] | None = None
        self._busy_pass: asyncio.Task[None] | None = None
        self._is_requested = False

    def start_passes(self, database: Database, clock: Clock, tasks: BackgroundTasks) -> None:
        async def run_pass(visit: Pass) -> None:
            while True:
                cursor = visit.cursor
                try:
                    if not await visit.apply_next_ranch():
                        return
                except Exception as error:
                    tasks.record_failure("apply_releases", error, ranch_id=visit.cursor)
                    if isinstance(error, StoreUnavailableError) or visit.cursor == cursor:
                        return  # The node's next poll starts another pass.

        async def run_free_passes() -> None:
            while self._is_requested:
                self._is_requested = False
                visit = Pass(database, clock.get_time, waits_for_locks=False)
                await asyncio.gather(*(run_pass(visit) for _ in range(_FREE_CONCURRENCY)))
            if not self._busy_pass or self._busy_pass.done():
                self._busy_pass = tasks.start(run_pass(Pass(database, clock.get_time, waits_for_locks=True)))

        self._is_requested = True
        if not self._free_pass or self._free_pass.done():
            self._free_pass = tasks.start(run_free_passes())


async def wait_for_tasks(database: Database, release_id: str) -> None:
    """Wait until no task is pending, for at most MAX_WAIT_S, and at most MAX_STALL_S without progress."""
    get_time = asyncio.get_running_loop().time
    deadline = get_time() + MAX_WAIT_S
    previous_count, progressed_at = 0, 0.0
    while count := await count_pending_tasks(database, release_id):
        if count != previous_count:
            previous_count, progressed_at = count, get_time()
        if get_time() >= min(deadline, progressed_at + MAX_STALL_S):
            return
        await asyncio.sleep(_POLL_INTERVAL_S)
