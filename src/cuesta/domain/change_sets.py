"""What an operation changes, in a farmer's terms. Stored as JSON."""

import hashlib
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from typing import Literal, NamedTuple

import msgspec
from msgspec import Struct

from cuesta.domain.state import Herd, PlanState
from cuesta.domain.timelines import Move, Step, list_live_keys

UndoableKind = Literal["edit", "transit", "plan", "cancellation", "rejoin", "release", "undo"]
ChangeKind = Literal[
    UndoableKind,
    "registration",
    "replacement",
    "retirement",
    "transfer",
    "herd_creation",
    "regrouping",
    "merge",
    "rename",
    "herd_deletion",
]


class FenceChange(Struct, frozen=True):
    herd_id: str
    dev_euis: list[str]
    before: Move
    after: Move


class MoveChange(Struct, frozen=True, order=True):
    starts_at: float
    herd_id: str
    fence_digest: str
    collar_count: int
    edit_id: str


class ChangeSet(Struct, frozen=True):
    digest: str = ""
    herd_keys: list[str] = []  # The change affects these herds.
    herd_ids: dict[str, str] = {}  # These were their ids at the time, by key. Release 0.3.0 stored none.
    fences: list[FenceChange] = []
    added_moves: list[MoveChange] = []
    dropped_moves: list[MoveChange] = []
    penned_dev_euis: list[str] = []
    unpenned_dev_euis: list[str] = []
    created_herds: list[tuple[str, str | None]] = []  # Each new herd is paired with the herd that it copies.

    def list_edit_ids(self) -> set[str]:
        moves: list[Move | MoveChange] = [*self.added_moves, *self.dropped_moves]
        moves += [move for fence in self.fences for move in (fence.before, fence.after)]
        return {move.edit_id for move in moves if move.edit_id}


class _Subject(NamedTuple):
    """Some collars, or a herd's timeline by itself, before and after the operation."""

    dev_euis: frozenset[str]
    old_herd: Herd
    new_herd: Herd
    old_steps: Sequence[Step]
    new_steps: Sequence[Step]


def compare_states(before: PlanState, after: PlanState) -> ChangeSet:
    fence_groups: defaultdict[tuple[str, str, str], list[_Subject]] = defaultdict(list)
    added: Counter[tuple[float, str, str, str]] = Counter()
    dropped = added.copy()
    penned: list[str] = []
    unpenned: list[str] = []
    herd_keys = before.herds.keys() ^ after.herds.keys()
    for subject in _list_subjects(before, after):
        dev_euis, old_herd, new_herd, (old, *old_pending), (new, *new_pending) = subject
        gained = _list_missing_steps(new_herd, new_pending, old_pending)
        lost = _list_missing_steps(old_herd, old_pending, new_pending)
        added.update(dict.fromkeys(gained, len(dev_euis)))
        dropped.update(dict.fromkeys(lost, len(dev_euis)))
        # A collar that leaves service is sent nothing, so it keeps its fence.
        if old.move.key != new.move.key and new_herd.key:
            fence_groups[new_herd.herd_id, old.move.edit_id, new.move.edit_id].append(subject)
        is_changed = gained or lost or old.move.key != new.move.key or old_herd.herd_id != new_herd.herd_id
        if (
            is_changed
            or before.list_suspended_herd_keys(old_herd) != after.list_suspended_herd_keys(new_herd)
            or before.list_suspended_keys(dev_euis) != after.list_suspended_keys(dev_euis)
        ):
            herd_keys |= {old_herd.key, new_herd.key} - {""}
        if old.is_individual and not new.is_individual:
            unpenned += dev_euis
        elif old.is_individual and old.move.key == new.move.key and _differ(old_herd, new_herd, after.now):
            penned += dev_euis

    fences = [_merge_subjects(herd_id, subjects) for (herd_id, _, _), subjects in fence_groups.items()]
    created_herds = [
        (herd.herd_id, before.herds[herd.source_keys[0]].herd_id if herd.source_keys else None)
        for key, herd in after.herds.items()
        if key not in before.herds
    ]
    change_set = ChangeSet(
        herd_keys=sorted(herd_keys),
        herd_ids={key: (after.herds.get(key) or before.herds[key]).herd_id for key in sorted(herd_keys)},
        fences=sorted(fences, key=lambda each: (each.herd_id, -len(each.dev_euis), each.dev_euis)),
        added_moves=_list_move_changes(added),
        dropped_moves=_list_move_changes(dropped),
        penned_dev_euis=sorted(penned),
        unpenned_dev_euis=sorted(unpenned),
        created_herds=created_herds,
    )
    return msgspec.structs.replace(change_set, digest=_compute_digest(before, change_set))


def _list_subjects(before: PlanState, after: PlanState) -> Iterator[_Subject]:
    for key, herd in before.herds.items():
        steps = before.list_herd_steps(herd)
        if key in after.herds:
            new_steps = after.list_herd_steps(after.herds[key])
        else:  # A merge loses no move of which the remaining herd has a copy.
            keys = {move.key for new_herd in after.herds.values() for move in new_herd.moves}
            new_steps = [steps[0], *(step for step in steps[1:] if step.move.key in keys)]
        yield _Subject(frozenset(), herd, after.herds.get(key, herd), steps, new_steps)
    for cohort in after.cohorts:
        origin = before.get_origin(cohort)
        herds = before.get_herd_of(origin), after.get_herd_of(cohort)
        reused: defaultdict[Move, set[str]] = defaultdict(set)
        for dev_eui in cohort.dev_euis.intersection(after.former_moves):
            reused[after.former_moves[dev_eui]].add(dev_eui)
        for move, members in reused.items():
            yield _Subject(frozenset(members), *herds, [Step(before.now, move)], after.list_steps(cohort))
        if dev_euis := cohort.dev_euis.difference(after.former_moves):
            yield _Subject(dev_euis, *herds, before.list_steps(origin), after.list_steps(cohort))


def _list_missing_steps(
    herd: Herd, steps: Sequence[Step], others: Sequence[Step]
) -> list[tuple[float, str, str, str]]:
    if steps == others:
        return []
    present = {(step.starts_at, step.move.key) for step in others}
    return [
        (float(starts_at), herd.herd_id, move.fence_digest, move.edit_id)
        for starts_at, move, _ in steps
        if (starts_at, move.key) not in present
    ]


def _differ(herd: Herd, other: Herd, now: float) -> bool:
    return herd.key != other.key or list_live_keys(herd.moves, now) != list_live_keys(other.moves, now)


def _merge_subjects(herd_id: str, subjects: Sequence[_Subject]) -> FenceChange:
    dev_euis = sorted(dev_eui for subject in subjects for dev_eui in subject.dev_euis)
    return FenceChange(herd_id, dev_euis, subjects[0].old_steps[0].move, subjects[0].new_steps[0].move)


def _list_move_changes(counts: Counter[tuple[float, str, str, str]]) -> list[MoveChange]:
    return sorted(
        MoveChange(starts_at, herd_id, fence_digest, count, edit_id)
        for (starts_at, herd_id, fence_digest, edit_id), count in counts.items()
    )


def _compute_digest(before: PlanState, change_set: ChangeSet) -> str:
    """Omit what differs between a dry run and the save: new ids, new keys and the present time."""
    content = [
        [(key, before.herds[key].version) for key in change_set.herd_keys if key in before.herds],
        [
            (fence.herd_id, fence.dev_euis, fence.before.key, fence.after.fence_digest)
            for fence in change_set.fences
        ],
        [msgspec.structs.replace(move, edit_id="") for move in change_set.added_moves],
        change_set.dropped_moves,
        change_set.penned_dev_euis,
        change_set.created_herds,
    ]
    return hashlib.sha256(msgspec.json.encode(content)).hexdigest()[:32]
