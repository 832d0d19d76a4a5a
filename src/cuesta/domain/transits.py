"""When a transit fence starts, and when it has lost its purpose."""

import math
from typing import NamedTuple

from cuesta.domain.errors import ConflictError
from cuesta.domain.timelines import NO_MOVE, Move, Timeline, get_due_move, list_due_moves

DEFAULT_TRANSIT_S = 3600


class TransitBasis(NamedTuple):
    """What a transit fence and its start were derived from, before the transaction that saves them."""

    herd_version: int
    origin_digest: str


class TransitOutdatedError(ConflictError):
    def __init__(self) -> None:
        super().__init__("the herd's plan changed while the transit fence was built", "plan_changed")


def choose_transit_start(timeline: Timeline, now: float, destination_time: float) -> int | None:
    """Return the default start of a transit fence. None means now."""
    previous_time = _get_preceding_move(timeline, destination_time).starts_at
    if previous_time <= now:
        return None
    return math.ceil(max(destination_time - DEFAULT_TRANSIT_S, (previous_time + destination_time) / 2))


def get_transit_origin(timeline: Timeline, now: float, starts_at: float) -> Move:
    origin = _get_preceding_move(timeline, starts_at) if starts_at > now else get_due_move(timeline, now)
    if not origin.fence_digest:
        raise ConflictError("the herd has no fence to start a transit from", "no_current_fence")
    return origin


def drop_stale_transits(timeline: Timeline, now: float) -> Timeline:
    # Removing a transit fence changes the neighbours of the others, and can make an earlier one due again.
    while (index := _find_stale_transit(timeline, now)) is not None:
        timeline = timeline[:index] + timeline[index + 1 :]
    return timeline


def _find_stale_transit(timeline: Timeline, now: float) -> int | None:
    due_index = len(list_due_moves(timeline, now)) - 1
    for index, move in enumerate(timeline):
        if move.transit is None or index < due_index:
            continue
        previous = timeline[index - 1] if index else NO_MOVE
        following = timeline[index + 1] if index + 1 < len(timeline) else NO_MOVE
        has_destination = following.fence_digest == move.transit.destination_digest
        if index == due_index:
            is_valid = has_destination or now < following.starts_at <= move.transit.ends_at or move.is_oldest
        else:
            is_valid = has_destination and previous.fence_digest == move.transit.origin_digest
        if not is_valid:
            return index
    return None


def _get_preceding_move(timeline: Timeline, time: float) -> Move:
    return get_due_move(timeline, math.nextafter(time, 0))
