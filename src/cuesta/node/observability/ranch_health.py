"""The metrics of each ranch's animals and notifications, which its owner exports, and its delayed moves.

They need the database, so they are measured in the background, and a scrape reads only the latest results.
"""

import asyncio
from collections.abc import Iterator
from functools import partial

from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from cuesta.domain.clock import Clock
from cuesta.node.checks import screening
from cuesta.node.ranches.registry import LoadedRanch, Ranches
from cuesta.service.runtime.tasks import BackgroundTasks
from cuesta.storage.connection.batches import iterate_batches
from cuesta.storage.connection.database import Database
from cuesta.storage.cooperative.health import Delays, RanchHealth, check_delays, poll_health

_DESCRIPTIONS = {
    "escaped_animals": "Animals that have left their fence.",
    "unfenced_animals": "Animals that have a due fence, and that no fence holds.",
    "overdue_animals": "Animals whose collar has not confirmed a fence within an hour.",
    "delayed_herds": "Herds whose move will take over an hour, or waits for a silent gateway.",
    "failing_recipients": "Notification recipients whose latest message has failed or was withheld.",
    "suspended_destinations": "Notification destinations that a restore has suspended.",
    "group_members": "Collars that have been assigned to a group.",
    "joined_group_members": "Collars that report in the bursts of a group.",
}


class RanchHealthMonitor(Collector):
    def __init__(self, database: Database, ranches: Ranches, tasks: BackgroundTasks, clock: Clock) -> None:
        self._database = database
        self._ranches = ranches
        self._tasks = tasks
        self._clock = clock
        self._rotation = screening.RanchRotation(ranches, min_interval_s=0.0)
        self._values: dict[str, dict[str, int]] = {}  # The keys are the ranch id and then the metric name.

    async def measure_health(self) -> None:
        """Measure the ranches that have waited longest. One whose check fails does not block the others."""
        self._values = {key: values for key, values in self._values.items() if self._ranches.is_owned(key)}
        if not (ranches := {ranch.ranch_id: ranch for ranch in self._rotation.take_ranches()}):
            return
        selections = {
            ranch_id: await screening.screen_collars(ranch, screening.may_be_uncontained)
            for ranch_id, ranch in ranches.items()
        }
        times = {ranch_id: self._clock.get_time(ranch_id) for ranch_id in ranches}
        for ranch_id, health in (await poll_health(self._database, times, selections)).items():
            try:
                self._values[ranch_id] = await self._measure_ranch(ranches[ranch_id], health, times[ranch_id])
            except Exception as error:
                self._tasks.record_failure("measure_health", error, ranch_id=ranch_id)
        read_count = sum(len(dev_euis or ()) for dev_euis in selections.values())
        await asyncio.sleep(max(read_count / screening.MAX_READ_COLLARS_PER_S - screening.STEP_INTERVAL_S, 0))

    def collect(self) -> Iterator[GaugeMetricFamily]:
        for name, description in _DESCRIPTIONS.items():
            family = GaugeMetricFamily(f"cuesta_{name}", description, labels=["ranch"])
            for ranch_id, values in self._values.items():
                family.add_metric([ranch_id], values[name])
            yield family

    async def _measure_ranch(self, ranch: LoadedRanch, health: RanchHealth, now: float) -> dict[str, int]:
        await asyncio.sleep(0)  # An estimate blocks the event loop for milliseconds.
        estimate_completion = partial(_estimate_completion, ranch, now)
        delays = Delays()
        if edit_ids := health.list_suspect_edits(now, estimate_completion):
            delays = await check_delays(self._database, ranch.ranch_id, edit_ids, now, estimate_completion)
        roster = ranch.reconciler.groups.roster
        member_count = joined_count = 0
        async for dev_euis in iterate_batches(list(roster.members)):
            for collar in filter(None, map(roster.collars.get, dev_euis)):
                member_count += 1
                joined_count += roster.find_joined_member(collar) is not None
        return {
            "escaped_animals": health.animal_counts["escaped"],
            "unfenced_animals": health.animal_counts["unfenced"],
            "overdue_animals": delays.overdue_count,
            "delayed_herds": delays.delayed_herd_count,
            "failing_recipients": health.failing_recipient_count,
            "suspended_destinations": health.suspended_destination_count,
            "group_members": member_count,
            "joined_group_members": joined_count,
        }


def _estimate_completion(ranch: LoadedRanch, now: float, version: int) -> float | None:
    estimate = ranch.reconciler.estimator.estimate_version(version, now)
    return now + estimate.last_s if estimate else None
