"""Selects, from the owner's memory, the few collars whose rows a periodic check has to read.

A collar is left out only if reports that this node has handled show that nothing is amiss.
"""

import time
from collections.abc import Callable
from math import ceil, inf

from cuesta.node.ranches.registry import LoadedRanch, Ranches
from cuesta.protocol.report import Containment, HandoverState
from cuesta.protocol.v3.report import Condition
from cuesta.reconciler.collars.state import CollarState
from cuesta.reports.trackers import get_counter_order
from cuesta.storage.connection.batches import BATCH_SIZE, iterate_with_pauses
from cuesta.storage.notifications.conditions import LOW_BATTERY_PERCENT

STEP_INTERVAL_S = 5.0
_STEPS_PER_PASS = 12
_MIN_RANCHES_PER_STEP = 5
# After a takeover, every collar has to be read until it has reported.
MAX_READ_COLLARS_PER_S = 500


class RanchRotation:
    """Divides the owned ranches between the steps of a pass that lasts a minute."""

    def __init__(self, ranches: Ranches, min_interval_s: float) -> None:
        self._ranches = ranches
        self._min_interval_s = min_interval_s
        self._taken_at: dict[str, float] = {}  # By ranch id, on the monotonic clock

    def take_ranches(self) -> list[LoadedRanch]:
        """Return those that have waited longest, and for at least `min_interval_s`."""
        now = time.monotonic()
        owned = {ranch.ranch_id: ranch for ranch in self._ranches.list_owned()}
        self._taken_at = {ranch_id: self._taken_at.get(ranch_id, -inf) for ranch_id in owned}
        due_ids = [key for key, taken_at in self._taken_at.items() if now >= taken_at + self._min_interval_s]
        due_ids.sort(key=self._taken_at.__getitem__)
        del due_ids[max(ceil(len(owned) / _STEPS_PER_PASS), _MIN_RANCHES_PER_STEP) :]
        self._taken_at |= dict.fromkeys(due_ids, now)
        return [owned[ranch_id] for ranch_id in due_ids]


async def screen_collars(ranch: LoadedRanch, must_read: Callable[[CollarState], bool]) -> list[str] | None:
    """Return the DevEUIs for which `must_read` is true, or None if the ranch's copy is not current."""
    if ranch.is_stale or ranch.unapplied_records or not ranch.is_active:
        return None
    collars = ranch.reconciler.list_collars()
    return [
        collar.record.dev_eui
        async for start in iterate_with_pauses(range(0, len(collars), BATCH_SIZE))
        for collar in filter(must_read, collars[start : start + BATCH_SIZE])
    ]


def may_have_condition(unheard_before: float, collar: CollarState) -> bool:
    """Return whether one of the states of `storage.notifications.conditions` can start."""
    observation = collar.observation
    return collar.contact_at > 0 and (
        collar.contact_at < unheard_before
        or (observation.battery_percent or 0) <= LOW_BATTERY_PERCENT
        or observation.containment in (None, Containment.NOT_ENTERED)
        or (observation.handover is not HandoverState.NONE and collar.is_protocol_2)
    )


def may_lag(collar: CollarState) -> bool:
    """Return whether the collar has a version that it has neither stored nor confirmed."""
    record = collar.record
    return bool(record.assignments) and record.assignments[-1].version > record.stored_version


def may_be_uncontained(collar: CollarState) -> bool:
    """Return whether the animal can have escaped, or be unfenced although a fence is due."""
    record, containment = collar.record, collar.observation.containment
    if record.is_escaped or containment is Containment.ESCAPED:
        return True
    if containment is Containment.CONTAINED:
        order = get_counter_order(collar)
        return bool(order and order.condition and Condition.from_int(order.condition).is_pulse_limit_reached)
    if record.assignments:
        return True
    return record.confirmed_version > 0 and not (record.confirmed_fence and not record.confirmed_fence.rings)
