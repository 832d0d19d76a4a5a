"""The metrics of each ranch's animals and notifications, which its owner exports.

They need the database, so they are measured in the background, and a scrape reads only the latest results.
"""

import time
from collections.abc import Iterator
from math import inf

from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from cuesta.domain.clock import Clock
from cuesta.node.ranches.registry import LoadedRanch, Ranches
from cuesta.storage.connection.batches import iterate_batches
from cuesta.storage.connection.database import Database
from cuesta.storage.cooperative.health import check_health

# One ranch is checked in each interval, which bounds the load on the database at any size of the fleet.
HEALTH_INTERVAL_S = 1.0
_MIN_RANCH_INTERVAL_S = 5.0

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
    def __init__(self, database: Database, ranches: Ranches, clock: Clock) -> None:
        self._database = database
        self._ranches = ranches
        self._clock = clock
        self._checked_at: dict[str, float] = {}  # This maps each ranch id to a time on the monotonic clock.
        self._values: dict[str, dict[str, int]] = {}  # The keys are the ranch id and then the metric name.

    async def check_next_ranch(self) -> None:
        """Check the ranch that has waited longest. A ranch whose check fails does not block the others."""
        owned = {ranch.ranch_id: ranch for ranch in self._ranches.list_owned()}
        self._checked_at = {ranch_id: self._checked_at.get(ranch_id, -inf) for ranch_id in owned}
        self._values = {ranch_id: values for ranch_id, values in self._values.items() if ranch_id in owned}
        ranch_id = min(owned, key=self._checked_at.__getitem__, default=None)
        if ranch_id is not None and time.monotonic() >= self._checked_at[ranch_id] + _MIN_RANCH_INTERVAL_S:
            self._checked_at[ranch_id] = time.monotonic()
            self._values[ranch_id] = await self._measure_ranch(owned[ranch_id])

    def collect(self) -> Iterator[GaugeMetricFamily]:
        for name, description in _DESCRIPTIONS.items():
            family = GaugeMetricFamily(f"cuesta_{name}", description, labels=["ranch"])
            for ranch_id, values in self._values.items():
                family.add_metric([ranch_id], values[name])
            yield family

    async def _measure_ranch(self, ranch: LoadedRanch) -> dict[str, int]:
        now = self._clock.get_time(ranch.ranch_id)

        def estimate_completion(version: int) -> float | None:
            estimate = ranch.reconciler.estimator.estimate_version(version, now)
            return now + estimate.last_s if estimate else None

        health = await check_health(self._database, ranch.ranch_id, now, estimate_completion)
        roster = ranch.reconciler.groups.roster
        member_count = joined_count = 0
        async for dev_euis in iterate_batches(list(roster.members)):
            for collar in filter(None, map(roster.collars.get, dev_euis)):
                member_count += 1
                joined_count += roster.find_joined_member(collar) is not None
        return {
            "escaped_animals": health.escaped_count,
            "unfenced_animals": health.unfenced_count,
            "overdue_animals": health.overdue_count,
            "delayed_herds": health.delayed_herd_count,
            "failing_recipients": health.failing_recipient_count,
            "suspended_destinations": health.suspended_destination_count,
            "group_members": member_count,
            "joined_group_members": joined_count,
        }
