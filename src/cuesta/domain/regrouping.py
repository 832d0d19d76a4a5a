"""Operations that change which herds exist and which collars are in them."""

import uuid
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence, Set
from dataclasses import dataclass, replace
from functools import partial

from msgspec import structs

from cuesta.domain.errors import ConflictError, InvalidInputError
from cuesta.domain.patches import amend_individual_moves
from cuesta.domain.schedules import build_unknown_schedule
from cuesta.domain.state import NO_HERD, Cohort, EditCopy, Herd, PlanState
from cuesta.domain.timelines import Move, Patch, Timeline, fix_past_end, list_live_moves
from cuesta.plurals import format_count


@dataclass(frozen=True)
class Regrouping:
    """The farmer's answers to the questions that joining a herd can raise."""

    copy_plan_from: str | None = None
    confirm_fence_removal: bool = False


class FenceRemovalError(ConflictError):
    def __init__(self, herd_id: str, collar_count: int) -> None:
        super().__init__(
            f"herd {herd_id!r} has no fence, so {format_count(collar_count, 'collar')} would lose a fence; "
            "that requires confirm_fence_removal",
            "fence_removal",
            herd_id=herd_id,
            count=collar_count,
        )


def add_collars(state: PlanState, highest_versions: Mapping[str, int]) -> PlanState:
    """Add collars that are not in service, given with their highest version. They must then join a herd."""
    cohorts = list(state.cohorts)
    for is_used in (False, True):
        versions = {key: version for key, version in highest_versions.items() if bool(version) == is_used}
        if versions:
            schedule = build_unknown_schedule(max(versions.values()))
            cohorts.append(Cohort(None, NO_HERD.key, frozenset(versions), schedule))
    return replace(state, cohorts=cohorts)


def remove_collar(state: PlanState, dev_eui: str) -> PlanState:
    selected, others = state.partition_cohorts({dev_eui})
    removed = [replace(cohort, herd_key=NO_HERD.key, individual_moves=()) for cohort in selected]
    return replace(state, cohorts=others + removed)


def replace_collar(state: PlanState, dev_eui: str, new_dev_eui: str) -> PlanState:
    [old], cohorts = state.partition_cohorts({dev_eui})
    [new], cohorts = replace(state, cohorts=cohorts).partition_cohorts({new_dev_eui})
    new = replace(new, herd_key=old.herd_key, individual_moves=old.individual_moves)
    return replace(state, cohorts=[*cohorts, new], replaced_dev_euis={new_dev_eui: dev_eui})


def has_due_fence(state: PlanState, dev_eui: str) -> bool:
    return any(_is_fenced(state, cohort) for cohort in state.cohorts if dev_eui in cohort.dev_euis)


def refuse_fence_removal(before: PlanState, after: PlanState) -> None:
    """Raise if a collar has a due fence in `before` and none in `after`, which can be another ranch's."""
    fenced = frozenset[str]().union(
        *(cohort.dev_euis for cohort in before.cohorts if _is_fenced(before, cohort))
    )
    removal_counts: Counter[str] = Counter()
    for cohort in after.cohorts:
        if not _is_fenced(after, cohort):
            removal_counts[after.get_herd_of(cohort).herd_id] += len(cohort.dev_euis & fenced)
    if removal_counts := +removal_counts:
        raise FenceRemovalError(*min(removal_counts.items()))


def list_regrouped_collars(before: PlanState, after: PlanState) -> frozenset[str]:
    """Return the collars that are in one herd in `before`, and in another in `after`."""
    cohorts = (
        cohort
        for cohort in after.cohorts
        if cohort.cohort_id and cohort.herd_key not in (NO_HERD.key, before.get_origin(cohort).herd_key)
    )
    return frozenset[str]().union(*(cohort.dev_euis for cohort in cohorts))


def regroup_patch(patch: Patch, former: PlanState, dev_euis: frozenset[str]) -> Patch:
    """Apply the change of herd of `dev_euis` to the individual moves that an undo of `patch` restores.

    A move that has already ended by its herd's timeline in `former` stays ended.
    """

    def regroup_moves(herd_moves: Timeline, moves: Timeline) -> Timeline:
        return tuple(
            _follow_new_herd(fix_past_end(move, herd_moves, former.now), former.now) for move in moves
        )

    for cohort in former.partition_cohorts(dev_euis)[0]:
        amend = partial(regroup_moves, former.get_herd_of(cohort).moves)
        patch = amend_individual_moves(patch, cohort.dev_euis, amend)
    return patch


def join_herds(state: PlanState, herd_ids: Mapping[str, str], options: Regrouping) -> PlanState:
    """Put each collar into the herd that `herd_ids` gives for its DevEUI. Missing herds are created."""
    cohorts: list[Cohort] = []
    joining: defaultdict[str, list[Cohort]] = defaultdict(list)
    for cohort in state.cohorts:
        own_herd_id = state.get_herd_of(cohort).herd_id
        dev_euis_by_herd = defaultdict(list)
        for dev_eui in cohort.dev_euis:
            dev_euis_by_herd[herd_ids.get(dev_eui, own_herd_id)].append(dev_eui)
        for herd_id, dev_euis in dev_euis_by_herd.items():
            part = replace(cohort, dev_euis=frozenset(dev_euis))
            (cohorts if herd_id == own_herd_id else joining[herd_id]).append(part)

    founders = {herd_id: parts for herd_id, parts in joining.items() if herd_id not in state.herds_by_id}
    state = _create_herds(state, founders, options)
    for herd_id, parts in sorted(joining.items()):
        for part in parts:
            moves = tuple(_follow_new_herd(move, state.now) for move in part.individual_moves)
            cohorts.append(replace(part, herd_key=state.get_herd(herd_id).key, individual_moves=moves))
    return replace(state, cohorts=cohorts)


def create_herd(state: PlanState, herd_id: str, dev_euis: Iterable[str], options: Regrouping) -> PlanState:
    _require_unused_id(state, herd_id)
    state = join_herds(state, dict.fromkeys(dev_euis, herd_id), options)
    return state if herd_id in state.herds_by_id else _create_herds(state, {herd_id: []}, options)


def merge_herds(state: PlanState, herd_id: str, source_ids: Set[str]) -> PlanState:
    if state.get_herd(herd_id).herd_id in source_ids:
        raise InvalidInputError(f"herd {herd_id!r} cannot be merged into itself")
    keys = {state.get_herd(source_id).key for source_id in source_ids}
    herd_ids = {
        dev_eui: herd_id for cohort in state.cohorts if cohort.herd_key in keys for dev_eui in cohort.dev_euis
    }
    state = join_herds(state, herd_ids, Regrouping())
    for source_id in source_ids:
        state = delete_herd(state, source_id)
    return state


def rename_herd(state: PlanState, herd_id: str, new_herd_id: str) -> PlanState:
    herd = state.get_herd(herd_id)
    if new_herd_id != herd_id:
        _require_unused_id(state, new_herd_id)
    return state.put_herds([replace(herd, herd_id=new_herd_id)])


def delete_herd(state: PlanState, herd_id: str) -> PlanState:
    herd = state.get_herd(herd_id)
    if count := sum(len(cohort.dev_euis) for cohort in state.cohorts if cohort.herd_key == herd.key):
        message = f"herd {herd_id!r} has {count} active collars; move or retire them first"
        raise ConflictError(message, "herd_not_empty", herd_id=herd_id, count=count)
    return replace(
        state, herds={key: other_herd for key, other_herd in state.herds.items() if key != herd.key}
    )


def copy_moves(moves: Timeline, herd_key: str) -> tuple[Timeline, list[EditCopy]]:
    """Give `moves` edits of their own in another herd. A release belongs to the whole ranch."""
    edit_ids = {
        move.edit_id: str(uuid.uuid5(uuid.UUID(herd_key), move.edit_id))
        for move in moves
        if not move.release_id
    }
    return (
        tuple(
            structs.replace(move, edit_id=edit_ids.get(move.edit_id, move.edit_id), original_edit_id="")
            for move in moves
        ),
        [EditCopy(edit_id, source_edit_id, herd_key) for source_edit_id, edit_id in edit_ids.items()],
    )


def _create_herds(
    state: PlanState, founders: Mapping[str, Sequence[Cohort]], options: Regrouping
) -> PlanState:
    herds = []
    edit_copies = list(state.edit_copies)
    for herd_id, cohorts in sorted(founders.items()):
        source = _choose_source(state, herd_id, cohorts, options)
        key = state.derive_id(f"herd {herd_id}")
        moves, copies = copy_moves(source.moves, key)
        source_keys = [source.key, *source.source_keys] if source.key else []
        herds.append(Herd(key, herd_id, moves, source.version, source_keys))
        edit_copies += copies
    return replace(state, edit_copies=tuple(edit_copies)).put_herds(herds)


def _choose_source(state: PlanState, herd_id: str, cohorts: Sequence[Cohort], options: Regrouping) -> Herd:
    if options.copy_plan_from is not None:
        if options.copy_plan_from not in state.herds_by_id:
            raise InvalidInputError(f"copy_plan_from: the ranch has no herd {options.copy_plan_from!r}")
        return state.get_herd(options.copy_plan_from)
    source_ids = sorted({state.get_herd_of(cohort).herd_id for cohort in cohorts if cohort.herd_key})
    sources = [state.get_herd(source_id) for source_id in source_ids]
    if len({_summarize_plan(source, state.now) for source in sources}) > 1:
        raise ConflictError(
            f"the collars of the new herd {herd_id!r} come from herds with different plans "
            f"({', '.join(map(repr, source_ids))}); name one in copy_plan_from",
            "plans_differ",
            herd_id=herd_id,
            herd_ids=source_ids,
        )
    return sources[0] if sources else NO_HERD


def _summarize_plan(herd: Herd, now: float) -> tuple[object, ...]:
    due_move, *pending_moves = list_live_moves(herd.moves, now)
    suspended_plan = due_move.release_id and herd.key
    return (
        suspended_plan,
        due_move.fence_digest,
        *((move.starts_at, move.fence_digest) for move in pending_moves),
    )


def _follow_new_herd(move: Move, now: float) -> Move:
    """The new herd's past moves must not end an individual move."""
    return structs.replace(move, ends_after=max(move.ends_after, now)) if move.ends_after else move


def _is_fenced(state: PlanState, cohort: Cohort) -> bool:
    return bool(state.list_steps(cohort)[0].move.fence_digest)


def _require_unused_id(state: PlanState, herd_id: str) -> None:
    if herd_id in state.herds_by_id:
        raise ConflictError(f"herd {herd_id!r} already exists", "herd_exists", herd_id=herd_id)
