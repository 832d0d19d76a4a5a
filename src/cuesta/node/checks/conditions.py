"""Raises the events of states that last: of collars, of lagging herds and of moves at risk."""

import asyncio
from collections.abc import Sequence
from functools import partial

from cuesta.domain.clock import Clock
from cuesta.node.checks import screening
from cuesta.node.ranches.registry import LoadedRanch, Ranches
from cuesta.service import overload
from cuesta.service.runtime.loop_monitor import LoopMonitor
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.database import Database
from cuesta.storage.gateways.links import SILENCE_S
from cuesta.storage.notifications.conditions import announce_conditions
from cuesta.storage.notifications.moves_at_risk import announce_moves_at_risk
from cuesta.storage.notifications.off_plan_collars import announce_off_plan_collars, poll_lagging_collars

PASS_DURATION_S = 60.0


class ConditionChecks:
    def __init__(
        self,
        database: Database,
        ranches: Ranches,
        tasks: BackgroundTasks,
        loop_monitor: LoopMonitor,
        clock: Clock,
    ) -> None:
        self._database = database
        self._ranches = ranches
        self._tasks = tasks
        self._loop_monitor = loop_monitor
        self._clock = clock
        self._rotation = screening.RanchRotation(ranches, PASS_DURATION_S - screening.STEP_INTERVAL_S)
        # These ranches had no state in progress at their latest check, and have kept their term since.
        self._clear_term_ids: dict[str, str] = {}

    async def check_conditions(self) -> None:
        ranches = self._rotation.take_ranches()
        try:
            read_count = await self._check_ranches(ranches)
        except Exception:
            if len(ranches) == 1 or not self._ranches.is_store_available:
                raise
            read_count = 0
            for ranch in ranches:  # One that keeps failing must not block the others.
                try:
                    read_count += await self._check_ranches([ranch])
                except Exception as error:
                    self._tasks.record_failure("check_conditions", error, ranch_id=ranch.ranch_id)
        step_duration_s = read_count / screening.MAX_READ_COLLARS_PER_S
        if self._loop_monitor.is_overloaded:
            step_duration_s += screening.STEP_INTERVAL_S * overload.MAX_CONTACT_DEFERRAL_S / PASS_DURATION_S
        await asyncio.sleep(max(step_duration_s - screening.STEP_INTERVAL_S, 0))

    async def _check_ranches(self, ranches: Sequence[LoadedRanch]) -> int:
        """Return the number of collars that were read."""
        times = {ranch.ranch_id: self._clock.get_time(ranch.ranch_id) for ranch in ranches}
        read_count = await self._announce_conditions(ranches, times)
        lagging = {
            ranch.ranch_id: await screening.screen_collars(ranch, screening.may_lag) for ranch in ranches
        }
        for ranch_id, herd_ids in (await poll_lagging_collars(self._database, times, lagging)).items():
            await announce_off_plan_collars(self._database, ranch_id, herd_ids, times[ranch_id])
        for ranch in ranches:
            now = times[ranch.ranch_id]
            if versions := ranch.reconciler.estimator.list_versions_at_risk(now):
                await announce_moves_at_risk(self._database, ranch.ranch_id, versions, now)
        return read_count

    async def _announce_conditions(self, ranches: Sequence[LoadedRanch], times: dict[str, float]) -> int:
        selections, term_ids, read_count = {}, {}, 0
        for ranch in ranches:
            must_read = partial(screening.may_have_condition, times[ranch.ranch_id] - SILENCE_S)
            dev_euis = await screening.screen_collars(ranch, must_read)
            if dev_euis != [] or self._clear_term_ids.get(ranch.ranch_id) != ranch.term_id:
                self._clear_term_ids.pop(ranch.ranch_id, None)
                selections[ranch.ranch_id], term_ids[ranch.ranch_id] = dev_euis, ranch.term_id
                read_count += ranch.reconciler.collar_count if dev_euis is None else len(dev_euis)
        if selections:
            remaining_ids = await announce_conditions(self._database, times, selections)
            self._clear_term_ids |= {key: term_ids[key] for key in term_ids.keys() - remaining_ids}
        return read_count
