"""When a transit fence starts, and when it has lost its purpose."""

import math
from itertools import takewhile
from typing import NamedTuple

from msgspec import structs

from cuesta.domain.errors import ConflictError
from cuesta.domain.timelines import (
    NO_MOVE,
    Move,
    Timeline,
    Transit,
    get_due_move,
    list_due_moves,
    list_pending_moves,
)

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


def find_destination(timeline: Timeline, move: Move) -> Move | None:
    """Return the destination of `move` if that is a transit fence, unless a later edit has replaced it."""
    if move.transit is None:
        return None
    for later in takewhile(lambda each: not each.transit, list_pending_moves(timeline, move.starts_at)):
        if later.is_destination and later.fence_digest == move.transit.destination_digest:
            return later
    # The two moves of one transit request have consecutive keys.
    destination = move.key + 1, move.transit.destination_digest
    return next((each for each in timeline if (each.key, each.fence_digest) == destination), None)


def link_transits(due_move: Move, former_moves: Timeline, moves: Timeline) -> Timeline:
    """Return a plan's pending `moves` with the transit moves of `former_moves`, whichever part is new.

    A new move with the outline of a transit fence is an ordinary one, unless it is between the joined fences.
    """
    former_keys = {move.key for move in former_moves}
    destinations = {find_destination(former_moves, move) for move in former_moves}
    joined_digests = [
        (move.fence_digest, {move.transit.origin_digest, move.transit.destination_digest})
        for move in former_moves
        if move.transit
    ]
    linked = [due_move, *moves]
    for index in range(1, len(moves)):
        previous, move, following = linked[index - 1 : index + 2]
        if (move.fence_digest, {previous.fence_digest, following.fence_digest}) not in joined_digests:
            continue
        if move.key not in former_keys:
            transit = Transit(previous.fence_digest, following.fence_digest, following.starts_at)
            linked[index] = structs.replace(move, transit=transit)
        if following in destinations or following.key not in former_keys:
            linked[index + 1] = structs.replace(following, is_destination=True)
    return tuple(linked[1:])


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
