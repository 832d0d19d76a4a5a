"""Timelines of moves, and the fence that they make due for a collar.

docs/reference/plans.md states the rules.
"""

import hashlib
import math
from bisect import bisect_right
from collections.abc import Iterable, Sequence
from itertools import compress, count
from operator import attrgetter
from typing import NamedTuple

from msgspec import Struct, structs

from cuesta.protocol.fence import Fence

UNDO_DEPTH = 10

_is_individual = attrgetter("is_individual")
_get_start_time = attrgetter("starts_at")


class Transit(Struct, frozen=True, gc=False):
    """What a transit fence joins."""

    origin_digest: str
    destination_digest: str
    ends_at: float


class Move(Struct, frozen=True, omit_defaults=True, gc=False):
    """Stored as JSON, so a change of a field's name requires a migration."""

    key: int  # Keys increase in the order of saving. A copy in another herd has the same key.
    edit_id: str
    starts_at: float
    fence_digest: str = ""  # The digest is empty if the move has no fence.
    is_scheduled: bool = False
    is_oldest: bool = False  # If this is true, the moves before this one are no longer stored.
    original_edit_id: str = ""  # Set if `edit_id` is a later edit that assigned the same move again.
    transit: Transit | None = None
    partner_key: int = 0  # If a plan saved this part of a transit move, this is the key of the other part.
    release_id: str | None = None  # This identifies the change that released the ranch.
    dropped_keys: tuple[int, ...] = ()  # The release has suspended these herd moves, and they were dropped.
    # An individual move ends at `ends_at`, or at its herd's first scheduled move after `ends_after`.
    ends_at: float | None = None
    ends_after: float | None = None
    handover: bool | None = None


NO_MOVE = Move(0, "", 0.0)
FORMER_MOVE_KEY = -1  # The move is in no timeline, but a retired collar still has its fence.
Timeline = tuple[Move, ...]  # The moves are in the order of `sort_moves`.


class TimelinePatch(Struct, frozen=True, omit_defaults=True):
    added_keys: frozenset[int]
    removed_moves: Timeline = ()
    suspended_keys: frozenset[int] = frozenset()  # A release had suspended these of `removed_moves`.

    def __bool__(self) -> bool:
        return bool(self.added_keys or self.removed_moves)


class Patch(Struct, frozen=True):
    """The moves that a change added and removed, so that it can be undone. Stored as JSON."""

    herds: dict[str, TimelinePatch] = {}  # The key is the herd key.
    collars: list[tuple[frozenset[str], TimelinePatch]] = []


class Step(NamedTuple):
    """`move` applies to a collar from `starts_at` until the next step."""

    starts_at: float
    move: Move
    is_individual: bool = False


def digest_fence(fence: Fence) -> str:
    return hashlib.sha256(fence.to_bytes()).hexdigest()[:20] if fence.rings else ""


def sort_moves(moves: Iterable[Move]) -> Timeline:
    return tuple(sorted(moves, key=attrgetter("starts_at", "key")))


def list_due_moves(timeline: Timeline, time: float) -> Timeline:
    return timeline[: bisect_right(timeline, time, key=_get_start_time)]


def list_pending_moves(timeline: Timeline, time: float) -> Timeline:
    return timeline[bisect_right(timeline, time, key=_get_start_time) :]


def get_due_move(timeline: Timeline, time: float) -> Move:
    index = bisect_right(timeline, time, key=_get_start_time)
    return timeline[index - 1] if index else NO_MOVE


def list_live_moves(timeline: Timeline, now: float) -> Timeline:
    """Return the latest due move, which may be `NO_MOVE`, and the pending ones."""
    return get_due_move(timeline, now), *list_pending_moves(timeline, now)


def list_live_keys(timeline: Timeline, now: float) -> list[int]:
    return [move.key for move in list_live_moves(timeline, now)]


def find_individual_move(herd_moves: Timeline, individual_moves: Timeline, time: float) -> Move | None:
    """Return the individual move that applies at `time`."""
    move = get_due_move(individual_moves, time)
    return move if move.key and time < _get_end_time(move, herd_moves) else None


def list_herd_steps(herd_moves: Timeline, now: float) -> list[Step]:
    """Return a herd's plan. The first step starts at `now`, and is the one that is due."""
    return [Step(max(move.starts_at, now), move) for move in list_live_moves(herd_moves, now)]


def list_individual_steps(
    herd_moves: Timeline, individual_moves: Timeline, herd_steps: Sequence[Step]
) -> list[Step]:
    """Return the plan of a collar that has `individual_moves`. After those moves, it shares `herd_steps`."""
    now = herd_steps[0].starts_at
    times = {now, *(move.starts_at for move in individual_moves)}
    times |= {_get_end_time(move, herd_moves) for move in individual_moves} - {math.inf}
    shared_index = bisect_right(herd_steps, max(times), key=_get_start_time)
    times.update(step.starts_at for step in herd_steps[:shared_index])
    steps: list[Step] = []
    for time in sorted(time for time in times if time >= now):
        individual_move = find_individual_move(herd_moves, individual_moves, time)
        move = individual_move or get_due_move(herd_moves, time)
        if not steps or steps[-1].move.key != move.key:
            steps.append(Step(time, move, individual_move is not None))
    return steps if steps[-1].is_individual else [*steps, *herd_steps[shared_index:]]


def count_own_steps(steps: Sequence[Step]) -> int:
    """Count the steps up to and including the return to the herd after the last individual move."""
    return max(compress(count(2), map(_is_individual, steps)), default=0)


def drop_ended_moves(herd_moves: Timeline, individual_moves: Timeline, now: float) -> Timeline:
    """Forget individual moves that have ended, so that no change to `herd_moves` revives them."""
    if find_individual_move(herd_moves, individual_moves, now):
        return tuple(fix_past_end(move, herd_moves, now) for move in drop_old_moves(individual_moves, now))
    return list_pending_moves(individual_moves, now)


def drop_old_moves(timeline: Timeline, now: float) -> Timeline:
    """Keep the due moves that undo can return to. Releases do not count: any number can be undone."""
    indexes = [index for index, move in enumerate(list_due_moves(timeline, now)) if not move.release_id]
    if len(indexes) <= UNDO_DEPTH + 1:
        return timeline
    index = indexes[-UNDO_DEPTH - 1]
    return structs.replace(timeline[index], is_oldest=True), *timeline[index + 1 :]


def fix_past_end(move: Move, herd_moves: Timeline, now: float) -> Move:
    """A move can end while a later one hides it, and must stay ended if that one is undone."""
    if move.ends_after is None or (ends_at := _get_end_time(move, herd_moves)) > now:
        return move
    return structs.replace(move, ends_at=ends_at, ends_after=None)


def _get_end_time(move: Move, herd_moves: Timeline) -> float:
    if move.ends_after is None:
        return move.ends_at or math.inf
    later_moves = list_pending_moves(herd_moves, move.ends_after)
    return next((later_move.starts_at for later_move in later_moves if later_move.is_scheduled), math.inf)
