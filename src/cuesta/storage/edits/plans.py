"""Plans: the live assignments of a collar or a herd. No I/O.

A plan is the current fence followed by the pending scheduled moves. A collar that accepts a version drops all
lower ones, so version order must equal activation order. A move that has to follow a newer version is
therefore reissued: the same edit is assigned again under a higher version.
"""

from collections.abc import Iterable
from typing import NamedTuple


class Step(NamedTuple):
    previous_version: int  # The fence that applies until this step, and that an undo restores; 0 for none.
    version: int
    edit_id: str
    activate_at: int  # 0 activates on arrival.
    is_individual: bool  # The edit named collars, and not a herd.
    has_fence: bool


Plan = tuple[Step, ...]


class PlanChange(NamedTuple):
    """A new plan: `retained`, then `added_version` if there is one, then `reissued`."""

    retained: Plan = ()
    added_version: int | None = None
    reissued: Plan = ()
    replaced_version: int = 0  # The current version before the change.

    @property
    def previous_version(self) -> int:
        """The fence before the first step of the new plan."""
        if self.retained or self.added_version is None:
            return (self.retained or self.reissued)[0].previous_version
        return self.replaced_version


def get_current_step(plan: Plan, now: float) -> Step | None:
    return next((step for step in reversed(plan) if step.activate_at <= now), None)


def get_current_version(plan: Plan, now: float) -> int:
    step = get_current_step(plan, now)
    return step.version if step else 0


def get_previous_version(plan: Plan, now: float) -> int:
    step = get_current_step(plan, now)
    return step.previous_version if step else 0


def get_later_steps(plan: Plan, time: float) -> Plan:
    return tuple(step for step in plan if step.activate_at > time)


def drop_expired_steps(plan: Plan, now: float) -> Plan:
    current_version = get_current_version(plan, now)
    return tuple(step for step in plan if step.version >= current_version)


def list_edit_ids(plans: Iterable[Plan]) -> list[str]:
    """Return the distinct edits of `plans`, in activation order."""
    steps = sorted(
        {step for plan in plans for step in plan}, key=lambda step: (step.activate_at, step.version)
    )
    return list(dict.fromkeys(step.edit_id for step in steps))


def insert_step(
    plan: Plan, version: int, activate_at: float, now: float, kept_edit_ids: set[str]
) -> PlanChange:
    """Add `version` at `activate_at` >= `now`. It replaces the step of that time, and later ones not kept."""
    retained = (
        tuple(step for step in drop_expired_steps(plan, now) if step.activate_at < activate_at)
        if activate_at > now
        else ()
    )
    reissued = tuple(step for step in get_later_steps(plan, activate_at) if step.edit_id in kept_edit_ids)
    return PlanChange(retained, version, reissued, get_current_version(plan, now))
