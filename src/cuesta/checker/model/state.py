"""A ranch's timelines, and the fence that they make due for each collar."""

from collections.abc import Iterable, Iterator
from copy import copy
from dataclasses import dataclass, field
from math import inf
from typing import NamedTuple, Self

# A fence is a tuple of shape names: none for no fence, and several for a transit fence that joins them.
Fence = tuple[str, ...]


class RefusalError(Exception):
    """The manual requires a refusal. The argument is its `code`."""


class UnspecifiedError(Exception):
    """The operation names something that does not exist, or the manual does not define its result."""


class Move(NamedTuple):
    name: str = ""
    fence: Fence = ()
    paddock_name: str | None = None
    time_s: float = -inf
    sequence: int = 0  # This gives the order in which moves were saved.
    author: str = ""
    is_scheduled: bool = False
    allows_handover: bool = True
    until_s: float = inf
    ends_at_herd_move: bool = False
    destination_s: float | None = None  # Set only for a transit fence.
    release_label: str | None = None  # Set only for the move of a release.


NO_MOVE = Move()
Timeline = tuple[Move, ...]


class Collar(NamedTuple):
    herd_key: str
    timeline_key: str  # The key of the collar's individual moves. A replacement collar inherits it.
    animal_id: str | None
    joined_s: float = 0.0
    animal_key: str = ""
    fitted_s: float = 0.0  # The collar was put on its animal at this time.


class Delta(NamedTuple):
    added: Timeline
    dropped: Timeline


class Suspension(NamedTuple):
    """Moves of one timeline that a release has suspended."""

    release_label: str
    timeline_key: str
    moves: Timeline


class Change(NamedTuple):
    sequence: int
    author: str
    deltas: dict[str, Delta]  # The key is the timeline key.
    is_undoable: bool
    is_individual: bool
    is_plan: bool
    is_undo: bool
    suspended_drops: tuple[Suspension, ...]


@dataclass
class RanchModel:
    now_s: float = 0.0
    author: str = ""  # The author of the operation that is being applied.
    herd_keys: dict[str, str] = field(default_factory=dict)  # This maps each herd id to its timeline key.
    collars: dict[str, Collar] = field(default_factory=dict)  # This holds only the active collars.
    retired_dev_euis: set[str] = field(default_factory=set)
    animal_keys: dict[str, str] = field(default_factory=dict)  # This maps each animal's last ear tag to it.
    corrected_ear_tags: dict[str, str] = field(default_factory=dict)  # This maps earlier ones likewise.
    herd_names: set[tuple[str, str]] = field(default_factory=set)  # Each is an id so far, and its herd's key.
    # This maps a DevEUI and the key of an animal without an ear tag to the time of their last replacement.
    untagged_replacements_s: dict[tuple[str, str], float] = field(default_factory=dict)
    timelines: dict[str, Timeline] = field(default_factory=dict)
    changes: dict[str, Change] = field(default_factory=dict)  # The key is the change's label.
    paddock_shapes: dict[str, str] = field(default_factory=dict)
    # This maps a move's name to the sequence and the author of the latest undo or cancellation that saved
    # this due move as a new edit. For a timeline without a due move, the key is the timeline key.
    reassigning_authors: dict[str, tuple[int, str]] = field(default_factory=dict)
    reassigned_moves: set[tuple[str, str]] = field(default_factory=set)  # Each is a timeline key and a name.
    # The API has shown, since the latest operation, that all collars of these herds have these due moves.
    delivered_moves: frozenset[tuple[str, str]] = frozenset()
    suspended_drops: tuple[Suspension, ...] = ()  # The operation that is being applied has dropped these.
    # It has replaced these suspended moves by others. The key is the timeline key.
    suspended_deltas: dict[str, Delta] = field(default_factory=dict)
    # This maps a transit fence's name to the time of its postponed destination, once that is replaced.
    postponed_destinations_s: dict[str, float] = field(default_factory=dict)
    max_move_count: int = 0  # The highest move count of any timeline so far.

    def copy(self) -> Self:
        return type(self)(**{name: copy(value) for name, value in vars(self).items()})

    def advance_time(self, time_s: float) -> Self:
        """Return a copy at `time_s`. Time does not step back, because what has become due stays due."""
        ranch = self.copy()
        ranch.now_s = max(self.now_s, time_s)
        ranch.drop_ended_moves(ranch.collars.values())
        return ranch

    def drop_ended_moves(self, collars: Iterable[Collar]) -> None:
        """Drop each individual move that has ended, with all the earlier ones."""
        for collar in collars:
            moves = self.timelines[collar.timeline_key]
            for index, move in enumerate(moves):
                if self.get_end_time(collar, move) <= self.now_s:
                    self.timelines[collar.timeline_key] = moves[index + 1 :]

    def get_herd_key(self, herd_id: str) -> str:
        if herd_id not in self.herd_keys:
            raise RefusalError("not_found")
        return self.herd_keys[herd_id]

    def get_herd_id(self, collar: Collar) -> str:
        return next(herd_id for herd_id, key in self.herd_keys.items() if key == collar.herd_key)

    def get_collar(self, dev_eui: str) -> Collar:
        if dev_eui not in self.collars:
            raise UnspecifiedError(f"collar {dev_eui} is not active")
        return self.collars[dev_eui]

    def list_members(self, herd_id: str) -> list[str]:
        key = self.get_herd_key(herd_id)
        return [dev_eui for dev_eui, collar in self.collars.items() if collar.herd_key == key]

    def create_move(self, name: str, shape: str | None, time_s: float) -> Move:
        fence = (shape,) if shape else ()
        return Move(name, fence, shape, time_s, len(self.changes), self.author, time_s > self.now_s)

    def add_moves(self, key: str, moves: Iterable[Move]) -> None:
        merged = {move.name: move for move in (*self.timelines[key], *moves)}
        self.timelines[key] = tuple(sorted(merged.values(), key=lambda move: (move.time_s, move.sequence)))

    def drop_moves(self, key: str, moves: Iterable[Move]) -> None:
        names = {move.name for move in moves}
        self.timelines[key] = tuple(move for move in self.timelines[key] if move.name not in names)

    def list_pending_moves(self, key: str) -> list[Move]:
        return [move for move in self.timelines[key] if move.time_s > self.now_s]

    def get_latest_move(self, key: str, time_s: float) -> Move:
        return next((move for move in reversed(self.timelines[key]) if move.time_s <= time_s), NO_MOVE)

    def get_current_move(self, key: str) -> Move:
        return self.get_latest_move(key, self.now_s)

    def is_released_by(self, label: str) -> bool:
        return any(self.get_current_move(key).release_label == label for key in self.herd_keys.values())

    def list_live_moves(self, key: str) -> list[Move]:
        return [move for move in (self.get_current_move(key), *self.list_pending_moves(key)) if move.name]

    def get_individual_move(self, collar: Collar, time_s: float) -> Move | None:
        move = self.get_latest_move(collar.timeline_key, time_s)
        return move if move.name and time_s < self.get_end_time(collar, move) else None

    def get_due_move(self, collar: Collar, time_s: float) -> Move:
        return self.get_individual_move(collar, time_s) or self.get_latest_move(collar.herd_key, time_s)

    def get_due_fence(self, dev_eui: str) -> Fence:
        return self.get_due_move(self.collars[dev_eui], self.now_s).fence if dev_eui in self.collars else ()

    def list_future_moves(self, collar: Collar) -> list[Move]:
        """Return the moves that will become due for `collar`, each with the time at which it does."""
        individual_moves = self.timelines[collar.timeline_key]
        if not individual_moves:
            return self.list_pending_moves(collar.herd_key)
        times_s = {move.time_s for move in individual_moves + self.timelines[collar.herd_key]}
        times_s |= {move.until_s for move in individual_moves}
        moves = [self.get_due_move(collar, self.now_s)]
        for time_s in sorted(time_s for time_s in times_s if self.now_s < time_s < inf):
            if (move := self.get_due_move(collar, time_s)).name != moves[-1].name:
                moves.append(move._replace(time_s=time_s))
        return moves[1:]

    def get_end_time(self, collar: Collar, move: Move) -> float:
        if not move.ends_at_herd_move:
            return move.until_s
        times_s = (
            herd_move.time_s for herd_move in self.timelines[collar.herd_key] if herd_move.is_scheduled
        )
        return next((time_s for time_s in times_s if time_s > max(move.time_s, collar.joined_s)), inf)


def pair_plans(first: RanchModel, second: RanchModel) -> Iterator[tuple[list[Move], list[Move] | None]]:
    """Yield the future moves of each herd and collar of `first`, with those that it has in `second`."""
    for key in first.herd_keys.values():
        yield (
            first.list_pending_moves(key),
            second.list_pending_moves(key) if key in second.timelines else None,
        )
    for dev_eui, collar in first.collars.items():
        other = second.collars.get(dev_eui)
        yield first.list_future_moves(collar), second.list_future_moves(other) if other else None
