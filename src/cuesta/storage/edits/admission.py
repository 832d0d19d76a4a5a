"""The target of an edit, and the checks that can refuse the edit. They run under the ranch lock."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal

from cuesta.storage.edits.assignments import HerdPlan, LockedCollar, fetch_herd_plans, lock_collars
from cuesta.storage.edits.plans import Plan, get_later_steps, list_edit_ids
from cuesta.storage.edits.versions import LockedRanch
from cuesta.storage.errors import InvalidInputError, QueueFullError, ScheduledMoveError, StaleVersionError

URGENT_LIMIT_PERCENT = 120

ScheduledMovePolicy = Literal["cancel", "keep"]


@dataclass(frozen=True, kw_only=True)
class Target:
    """Exactly one of `herd_id` and `dev_euis` is set."""

    herd_id: str | None = None
    dev_euis: Sequence[str] | None = None
    expected_version: int | None = None
    scheduled_moves: ScheduledMovePolicy | None = None


@dataclass(frozen=True, slots=True)
class LockedTarget:
    herd: HerdPlan | None
    collars: Sequence[LockedCollar]

    @property
    def plans(self) -> set[Plan]:
        return {collar.plan for collar in self.collars} | ({self.herd.plan} if self.herd else set())

    def get_time(self, plan_time: float) -> float:
        """Return `plan_time`, which can lag, or a later time that a confirmed activation proves."""
        activation_times = (
            step.activate_at
            for plan, confirmed_version in {(each.plan, each.confirmed_version) for each in self.collars}
            for step in plan
            if step.version == confirmed_version
        )
        return max([plan_time, *activation_times])

    def list_later_edit_ids(self, time: float) -> list[str]:
        return list_edit_ids(get_later_steps(plan, time) for plan in self.plans)


async def lock_target(ranch: LockedRanch, target: Target) -> LockedTarget:
    """Lock `target`, and check that it exists and has the expected version."""
    collars = await lock_collars(ranch, herd_id=target.herd_id, dev_euis=target.dev_euis)
    herd = None
    if target.herd_id is not None:
        herd = (await fetch_herd_plans(ranch, [target.herd_id])).get(target.herd_id)
        if herd is None:
            raise InvalidInputError(f"ranch {ranch.ranch_id!r} has no herd {target.herd_id!r}")
        latest_versions = [herd.edit_version]
    else:
        if missing := set(target.dev_euis or ()) - {collar.dev_eui for collar in collars}:
            raise InvalidInputError(f"ranch {ranch.ranch_id!r} has no active collar {min(missing)}")
        # A client that has read the collars knows the latest edit by the version that reissued it.
        latest_versions = [
            max(collar.edit_version for collar in collars),
            max(collar.desired_version for collar in collars),
        ]
    if target.expected_version is not None and target.expected_version not in latest_versions:
        raise StaleVersionError(target.expected_version, latest_versions[0])
    return LockedTarget(herd, collars)


def select_kept_moves(target: LockedTarget, time: float, policy: ScheduledMovePolicy | None) -> set[str]:
    """Return the edits scheduled after `time` that `policy` keeps. Any such edit requires a policy."""
    edit_ids = target.list_later_edit_ids(time)
    if edit_ids and policy is None:
        raise ScheduledMoveError(edit_ids)
    return set(edit_ids) if policy == "keep" else set()


async def check_queue(ranch: LockedRanch, target: LockedTarget, is_urgent: bool) -> None:
    """Raise `QueueFullError` unless the ranch's queue admits a new fence for all of `target`."""
    [(queue_length, is_redraw)] = await ranch.connection.fetch(
        "SELECT count(*), bool_or(dev_eui = ANY ($2)) FROM queued_collars WHERE ranch_id = $1",
        ranch.ranch_id,
        _list_collars_awaiting_herd_edit(target),
    )
    added_count = sum(not collar.is_queued for collar in target.collars)
    if is_urgent:
        has_capacity = queue_length * 100 < ranch.queue_limit * URGENT_LIMIT_PERCENT
    else:
        has_capacity = queue_length + added_count <= ranch.queue_limit
    if not (has_capacity or is_redraw or queue_length == 0):
        raise QueueFullError(queue_length, added_count, ranch.queue_limit)


def _list_collars_awaiting_herd_edit(target: LockedTarget) -> list[str]:
    if target.herd is None:
        return []
    return [each.dev_eui for each in target.collars if each.is_queued and not each.plan[-1].is_individual]
