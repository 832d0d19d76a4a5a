"""When a transit fence starts, and when it has lost its purpose."""

import math
from collections import Counter
from collections.abc import Container
from itertools import pairwise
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
    # The two moves of one transit request have consecutive keys.
    key = move.partner_key or move.key + 1
    for later in list_pending_moves(timeline, move.starts_at):
        is_partner = later.key == key or later.partner_key == move.key
        if is_partner and later.fence_digest == move.transit.destination_digest:
            return later
    return None


def mark_transits(due_move: Move, former_moves: Timeline, moves: Timeline) -> Timeline:
    """Set `transit` on those of a plan's pending `moves` that repeat or retime one of `former_moves`."""
    transits = [(move.fence_digest, move.transit) for move in former_moves if move.transit]
    joined_digests = [
        (digest, {transit.origin_digest, transit.destination_digest}) for digest, transit in transits
    ]
    marked = [due_move, *moves, NO_MOVE]
    former_keys = {move.key for move in former_moves}
    new_indexes = [index for index, move in enumerate(moves, 1) if move.key not in former_keys]
    for index in new_indexes:
        previous, move, following = marked[index - 1 : index + 2]
        if (move.fence_digest, {previous.fence_digest, following.fence_digest}) in joined_digests:
            transit = Transit(previous.fence_digest, following.fence_digest, following.starts_at)
            marked[index] = structs.replace(move, transit=transit)

    # A retimed transit fence stays one without its neighbours, so that `drop_stale_transits` removes it.
    missing_counts = Counter(digest for digest, _ in transits)
    missing_counts.subtract(move.fence_digest for move in marked[1:] if move.transit)
    for index in new_indexes:
        move, following = marked[index : index + 2]
        if not move.transit and missing_counts[move.fence_digest] > 0:
            missing_counts[move.fence_digest] -= 1
            transit = structs.replace(dict(transits)[move.fence_digest], ends_at=following.starts_at)
            marked[index] = structs.replace(move, transit=transit)
    return tuple(marked[1:-1])


def link_transits(former_moves: Timeline, timeline: Timeline, new_keys: Container[int]) -> Timeline:
    """Set `partner_key` on each new part of a transit move. An undo would not revert it on a former move."""
    destinations = {find_destination(former_moves, move) for move in former_moves}
    partner_keys = {}
    for move, following in pairwise(timeline):
        is_joined = move.transit and move.transit.destination_digest == following.fence_digest
        if is_joined and (following.key in new_keys or following in destinations):
            partner_keys[move.key], partner_keys[following.key] = following.key, move.key
    return tuple(
        structs.replace(move, partner_key=partner_keys.get(move.key, 0)) if move.key in new_keys else move
        for move in timeline
    )


def extend_due_transit(former: Timeline, timeline: Timeline, now: float) -> Timeline:
    """If `timeline` replaces a destination that was postponed in `former`, record its time in the transit."""
    move = get_due_move(former, now)
    old, new = (next(iter(list_pending_moves(moves, now)), NO_MOVE) for moves in (former, timeline))
    if not (
        move.transit
        and move == get_due_move(timeline, now)
        and old.fence_digest == move.transit.destination_digest != new.fence_digest
        and move.transit.ends_at < new.starts_at <= old.starts_at
    ):
        return timeline
    extended = structs.replace(move, transit=structs.replace(move.transit, ends_at=old.starts_at))
    return tuple(extended if planned_move == move else planned_move for planned_move in timeline)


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
