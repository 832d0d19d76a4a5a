"""The plans of some of a ranch's herds. An operation is a function from one `PlanState` to the next."""

import uuid
from collections.abc import Iterable, Mapping, Sequence, Set
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Any, Literal, NamedTuple

from cuesta.domain.errors import NotFoundError
from cuesta.domain.schedules import Schedule
from cuesta.domain.timelines import (
    Move,
    Patch,
    Step,
    Timeline,
    TimelinePatch,
    drop_ended_moves,
    drop_old_moves,
    list_herd_steps,
    list_individual_steps,
    list_live_keys,
)
from cuesta.protocol.fence import NO_FENCE, Fence

EditKind = Literal["fence", "removal", "undo", "cancellation", "transit", "rejoin", "release"]


@dataclass(frozen=True, kw_only=True)
class EditDraft:
    kind: EditKind
    fence: Fence = NO_FENCE  # The fence after snapping to the grid.
    submitted_geometry: Any = None  # A JSON value.
    activate_at: int | None = None
    urgent: bool = False
    handover: bool | None = None  # None selects the default.
    warnings: Sequence[Any] = ()  # JSON values.
    paddock_name: str | None = None
    paddock_id: str | None = None  # The paddock whose outline the fence copied.
    reverted_edit_id: str | None = None


class NewEdit(NamedTuple):
    edit_id: str
    draft: EditDraft
    starts_at: float
    herd_key: str | None = None
    source_edit_id: str = ""  # If set, the fence and the paddock name are that edit's.


class EditCopy(NamedTuple):
    edit_id: str
    source_edit_id: str
    herd_key: str


@dataclass(frozen=True)
class Herd:
    key: str  # The key stays the same when the herd is renamed.
    herd_id: str
    moves: Timeline = ()
    version: int = 0
    # The herds from which this herd's timeline descends, the nearest first.
    source_keys: Sequence[str] = ()

    def find_part(self, patch: Patch) -> tuple[str, TimelinePatch]:
        """Return the key and the part of this herd in `patch`, or an ancestor's, without dropped moves."""
        for key in (self.key, *self.source_keys):
            if part := patch.herds.get(key):
                dropped_keys = {
                    dropped_key
                    for move in self.moves
                    if move.key in part.added_keys
                    for dropped_key in move.dropped_keys
                }
                moves = tuple(move for move in part.removed_moves if move.key not in dropped_keys)
                return key, TimelinePatch(part.added_keys, moves)
        return self.key, TimelinePatch(frozenset())


NO_HERD = Herd("", "")  # The herd of collars that are not in service.


@dataclass(frozen=True)
class Cohort:
    """Collars of one herd with the same individual moves and the same schedule."""

    cohort_id: str | None  # The collars' stored cohort, or None if they are entering service.
    herd_key: str
    dev_euis: frozenset[str]
    schedule: Schedule
    individual_moves: Timeline = ()
    restated_edit_id: str | None = None  # The due fence is to be assigned again, as this new edit.
    has_dropped_moves: bool = False  # The stored cohort still has individual moves that are past.


class HerdNotFoundError(NotFoundError):
    def __init__(self, herd_id: str) -> None:
        super().__init__(f"the ranch has no herd {herd_id!r}", herd_id=herd_id)


@dataclass(frozen=True)
class PlanState:
    """Contains all cohorts of each herd that it contains."""

    change_id: str  # A new UUID, from which the ids of new objects are derived.
    now: float
    last_version: int
    herds: Mapping[str, Herd]  # The key is `Herd.key`.
    cohorts: Sequence[Cohort]
    new_edits: tuple[NewEdit, ...] = ()
    edit_copies: tuple[EditCopy, ...] = ()
    # The fences that collars which are entering service have from an earlier use, by DevEUI.
    former_moves: Mapping[str, Move] = field(default_factory=dict)
    # This maps the DevEUI of a replacement collar to that of the collar which it replaces.
    replaced_dev_euis: Mapping[str, str] = field(default_factory=dict)
    # While a herd is released, these are the releases' patches, by change id. They hold what is suspended.
    release_patches: Mapping[str, Patch] = field(default_factory=dict)
    suspended_drops: Patch = field(default_factory=Patch)  # The operation did this to suspended moves.

    @cached_property
    def herds_by_id(self) -> dict[str, Herd]:
        return {herd.herd_id: herd for herd in self.herds.values()}

    @cached_property
    def _cohorts_by_id(self) -> dict[str | None, Cohort]:
        return {cohort.cohort_id: cohort for cohort in self.cohorts}

    @cached_property
    def _step_cache(self) -> dict[tuple[str, Timeline], list[Step]]:
        return {}

    def get_herd(self, herd_id: str) -> Herd:
        if herd_id not in self.herds_by_id:
            raise HerdNotFoundError(herd_id)
        return self.herds_by_id[herd_id]

    def get_herd_of(self, cohort: Cohort) -> Herd:
        return self.herds.get(cohort.herd_key, NO_HERD)

    def get_origin(self, later_cohort: Cohort) -> Cohort:
        """Return the cohort to which the collars of a later state's cohort belong in this state."""
        if later_cohort.cohort_id is None:
            return replace(later_cohort, herd_key=NO_HERD.key, individual_moves=())
        return self._cohorts_by_id[later_cohort.cohort_id]

    def list_steps(self, cohort: Cohort) -> list[Step]:
        return self.list_herd_steps(self.get_herd_of(cohort), cohort.individual_moves)

    def list_herd_steps(self, herd: Herd, individual_moves: Timeline = ()) -> list[Step]:
        key = herd.key, individual_moves
        if key not in self._step_cache:
            self._step_cache[key] = (
                list_individual_steps(herd.moves, individual_moves, self.list_herd_steps(herd))
                if individual_moves
                else list_herd_steps(herd.moves, self.now)
            )
        return self._step_cache[key]

    def derive_id(self, name: str) -> str:
        return str(uuid.uuid5(uuid.UUID(self.change_id), name))

    def put_herds(self, herds: Iterable[Herd]) -> "PlanState":
        return replace(self, herds={**self.herds, **{herd.key: herd for herd in herds}})

    def partition_cohorts(self, dev_euis: Set[str]) -> tuple[list[Cohort], list[Cohort]]:
        """Return the cohorts of `dev_euis` and those of all other collars."""
        selected, others = [], []
        for cohort in self.cohorts:
            if common := cohort.dev_euis & dev_euis:
                selected.append(replace(cohort, dev_euis=common))
            if len(common) < len(cohort.dev_euis):
                others.append(replace(cohort, dev_euis=cohort.dev_euis - common) if common else cohort)
        return selected, others

    def list_suspended_keys(self, dev_euis: Set[str]) -> set[tuple[str, str, int]]:
        """Return a release id, a DevEUI and a key for each move of `dev_euis` in `release_patches`."""
        return {
            (release_id, dev_eui, move.key)
            for release_id, patch in self.release_patches.items()
            for members, part in patch.collars
            for dev_eui in members & dev_euis
            for move in part.removed_moves
        }

    def summarize_herd_plan(self, herd: Herd) -> object:
        """Return a value that changes with the herd's due, pending and suspended moves."""
        return list_live_keys(herd.moves, self.now), self.list_suspended_herd_keys(herd)

    def list_suspended_herd_keys(self, herd: Herd) -> set[tuple[str, int]]:
        """Return a release id and a key for each of the herd's moves in `release_patches`."""
        return {
            (release_id, move.key)
            for release_id, patch in self.release_patches.items()
            if any(move.release_id == release_id for move in herd.moves)
            for move in herd.find_part(patch)[1].removed_moves
        }

    def drop_past_moves(self) -> "PlanState":
        cohorts = []
        for each in self.cohorts:
            moves = drop_ended_moves(self.get_herd_of(each).moves, each.individual_moves, self.now)
            is_same = moves == each.individual_moves
            cohorts.append(each if is_same else replace(each, individual_moves=moves, has_dropped_moves=True))
        herds = (replace(herd, moves=drop_old_moves(herd.moves, self.now)) for herd in self.herds.values())
        return replace(self, cohorts=cohorts).put_herds(herds)
