"""Periodic writes of the events that may be late: those of rollouts, and of lasting conditions."""

import asyncio

from cuesta.domain.clock import Clock
from cuesta.node.ranches.registry import Ranches
from cuesta.node.runtime.ranch_slots import RanchSlots
from cuesta.service import overload
from cuesta.service.runtime.loop_monitor import LoopMonitor
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.database import Database
from cuesta.storage.delivery.rollouts import check_rollouts, list_ranches_to_check
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.notifications.conditions import announce_conditions
from cuesta.storage.notifications.moves_at_risk import announce_moves_at_risk
from cuesta.storage.notifications.off_plan_collars import announce_off_plan_collars

ROLLOUT_INTERVAL_S = 2.0
CONDITION_PASS_DURATION_S = 59.0
MAX_CHECKED_COLLARS_PER_S = 500  # This lengthens the pass of a node with over 30,000 collars.
CONDITION_INTERVAL_S = 1.0  # This is the interval between passes.


class PeriodicWrites:
    def __init__(
        self,
        database: Database,
        ranches: Ranches,
        tasks: BackgroundTasks,
        loop_monitor: LoopMonitor,
        clock: Clock,
    ) -> None:
        self._clock = clock
        self._database = database
        self._ranches = ranches
        self._tasks = tasks
        self._loop_monitor = loop_monitor
        self._check_slots = RanchSlots()
        self._checked_ranch_ids: set[str] = set()  # These ranches have a check in progress.

    async def write_rollout_events(self) -> None:
        times = {ranch.ranch_id: self._clock.get_time(ranch.ranch_id) for ranch in self._ranches.list_owned()}
        for ranch_id in set(await list_ranches_to_check(self._database, times)) - self._checked_ranch_ids:
            self._checked_ranch_ids.add(ranch_id)
            self._tasks.start(self._check_rollouts(ranch_id))

    async def _check_rollouts(self, ranch_id: str) -> None:
        try:
            async with self._check_slots.acquire(ranch_id):
                await check_rollouts(self._database, ranch_id, self._clock.get_time(ranch_id))
        except Exception as error:
            self._tasks.record_failure("check_rollouts", error, ranch_id=ranch_id)
        finally:
            self._checked_ranch_ids.remove(ranch_id)

    async def write_condition_events(self) -> None:
        """A pass reads every collar. In one burst, it would delay the commits of all nodes."""
        ranches = self._ranches.list_owned()
        min_duration_s = sum(ranch.reconciler.collar_count for ranch in ranches) / MAX_CHECKED_COLLARS_PER_S
        for ranch in ranches:
            is_overloaded = self._loop_monitor.is_overloaded
            pass_duration_s = overload.MAX_CONTACT_DEFERRAL_S if is_overloaded else CONDITION_PASS_DURATION_S
            await asyncio.sleep(max(pass_duration_s, min_duration_s) / len(ranches))
            if not ranch.is_active:
                continue
            now = self._clock.get_time(ranch.ranch_id)
            try:
                await announce_conditions(self._database, ranch.ranch_id, now)
                await announce_off_plan_collars(self._database, ranch.ranch_id, now)
                if versions := ranch.reconciler.estimator.list_versions_at_risk(now):
                    await announce_moves_at_risk(self._database, ranch.ranch_id, versions, now)
            except StoreUnavailableError:
                raise
            except Exception as error:
                self._tasks.record_failure("announce_conditions", error, ranch_id=ranch.ranch_id)
