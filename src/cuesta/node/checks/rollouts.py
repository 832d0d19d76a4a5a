"""Checks a ranch's rollouts after a change that can end one, and at the deadlines that the database names."""

import time
from math import inf

from cuesta.domain.clock import Clock
from cuesta.node.ranches.registry import Ranches
from cuesta.node.runtime.ranch_slots import RanchSlots
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.database import Database
from cuesta.storage.delivery.rollouts import check_rollouts, poll_check_times

INTERVAL_S = 2.0
# All ranches are polled this often, in case another node has committed a receipt.
REPAIR_INTERVAL_S = 30.0


class RolloutChecks:
    def __init__(self, database: Database, ranches: Ranches, tasks: BackgroundTasks, clock: Clock) -> None:
        self._database = database
        self._ranches = ranches
        self._tasks = tasks
        self._clock = clock
        self._slots = RanchSlots()
        self._poll_times: dict[str, float] = {}  # By ranch id, on the ranch's clock. Idle ranches have none.
        self._running_ranch_ids: set[str] = set()
        self._repair_at = 0.0

    def request_poll(self, ranch_id: str) -> None:
        self._poll_times[ranch_id] = -inf

    async def poll_due_ranches(self) -> None:
        if time.monotonic() >= self._repair_at:
            self._repair_at = time.monotonic() + REPAIR_INTERVAL_S
            self._poll_times = {ranch.ranch_id: -inf for ranch in self._ranches.list_owned()}
        if not (times := self._take_due_ranches()):
            return
        try:
            check_times = await poll_check_times(self._database, times)
        except Exception:
            self._poll_times |= dict.fromkeys(times, -inf)
            raise
        for ranch_id, check_at in check_times.items():
            self._poll_times.setdefault(ranch_id, check_at)  # A request during the poll remains.
            if check_at <= times[ranch_id]:
                self._running_ranch_ids.add(ranch_id)
                self._tasks.start(self._check_ranch(ranch_id))

    def _take_due_ranches(self) -> dict[str, float]:
        """Return their present times, by ranch id. A ranch that this node gains is loaded, and so polled."""
        self._poll_times = {key: at for key, at in self._poll_times.items() if self._ranches.is_owned(key)}
        times = {
            ranch_id: now
            for ranch_id, poll_at in self._poll_times.items()
            if ranch_id not in self._running_ranch_ids and (now := self._clock.get_time(ranch_id)) >= poll_at
        }
        for ranch_id in times:
            del self._poll_times[ranch_id]
        return times

    async def _check_ranch(self, ranch_id: str) -> None:
        try:
            async with self._slots.acquire(ranch_id):
                await check_rollouts(self._database, ranch_id, self._clock.get_time(ranch_id))
        except Exception as error:
            self._tasks.record_failure("check_rollouts", error, ranch_id=ranch_id)
        finally:
            self._running_ranch_ids.remove(ranch_id)
