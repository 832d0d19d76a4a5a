"""A schedule: the versions under which a collar was assigned its due fence and its pending moves."""

from collections.abc import Sequence
from typing import NamedTuple

# A ranch can issue this many versions at once after a restore. That is a year of daily moves for 50 herds.
VERSION_BURST = 20_000
MAX_VERSION_LEAD = 1_000_000  # Repeated restores take the versions at most this far above their ceiling.

MOVE_HORIZON = 32  # This exceeds the number of pending moves that a collar stores.
MIN_MOVE_HORIZON = 4
# The cohorts of a herd that cannot share its versions have about this many in all, which bounds the work of
# an operation. Up to 64 cohorts have the full horizon.
_OWN_VERSION_BUDGET = 2048

_UNKNOWN_MOVE_KEY = -1
OVERTAKEN_MOVE_KEY = -2  # The collar holds a higher version of another database, so it can share no version.


def is_due(starts_at: float | None, plan_time: float) -> bool:
    """Return whether a move's time has come. None is the time of a move that applies at once.

    `plan_time` is the highest reading of the backend's clock so far, never a network server's timestamp.
    """
    return starts_at is None or starts_at <= plan_time


class Schedule(NamedTuple):
    """Parallel sequences, one item for each of a plan's first steps. Version 0 has no fence."""

    versions: Sequence[int]
    start_times: Sequence[float]
    move_keys: Sequence[int]

    def advance(self, now: float) -> "Schedule":
        """Return the schedule whose first step is the one that is due at `now`."""
        index = sum(is_due(starts_at, now) for starts_at in self.start_times[1:])
        return Schedule(self.versions[index:], self.start_times[index:], self.move_keys[index:])


def compute_horizon(cohort_count: int) -> int:
    """Return the number of pending moves for which each of a herd's cohorts gets versions of its own."""
    return min(max(_OWN_VERSION_BUDGET // cohort_count, MIN_MOVE_HORIZON), MOVE_HORIZON)


def invalidate_versions(schedule: Schedule, floor: int) -> Schedule:
    """Require new versions for the steps whose version is above `floor`."""
    pairs = zip(schedule.versions, schedule.move_keys, strict=True)
    return schedule._replace(
        move_keys=[OVERTAKEN_MOVE_KEY if version > floor else key for version, key in pairs]
    )


def build_unknown_schedule(highest_version: int) -> Schedule:
    """Return the schedule of a collar that needs its whole plan under versions above `highest_version`."""
    return Schedule([highest_version], [0.0], [_UNKNOWN_MOVE_KEY if highest_version else 0])
