"""Operations on the moves that an emergency release has suspended.

Those moves are in the release's patch. Herds that were split during the release share one part of it, so a
herd records its dropped moves in its copy of the release's move. Individual moves are amended in the patch.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence, Set
from dataclasses import replace
from functools import partial

from msgspec import structs

from cuesta.domain.editing import ScheduledMovePolicy
from cuesta.domain.patches import amend_individual_moves
from cuesta.domain.regrouping import list_regrouped_collars, regroup_patch
from cuesta.domain.reverting import is_superseded, list_cancelled_keys, revert_patch, select_herd_part
from cuesta.domain.state import PlanState
from cuesta.domain.suspensions import resume_plans
from cuesta.domain.timelines import Patch, Timeline, TimelinePatch, list_pending_moves, sort_moves

_KeySelector = Callable[[Timeline], Set[int]]


def cancel_suspended_move(state: PlanState, edit_id: str) -> PlanState:
    select_keys = partial(list_cancelled_keys, edit_id=edit_id, now=state.now)
    state = _drop_herd_moves(state, state.herds, select_keys)
    dev_euis = frozenset[str]().union(*(cohort.dev_euis for cohort in state.cohorts))
    return _drop_individual_moves(state, dev_euis, select_keys)


def drop_suspended_plan(state: PlanState, herd_key: str, kept_times: Set[float]) -> PlanState:
    """Drop the herd's suspended moves whose time is in the future, and is not one of `kept_times`."""

    def select_keys(moves: Timeline) -> set[int]:
        return {move.key for move in list_pending_moves(moves, state.now) if move.starts_at not in kept_times}

    return _drop_herd_moves(state, [herd_key], select_keys)


def drop_suspended_pens(state: PlanState, dev_euis: Set[str]) -> PlanState:
    cohorts, _ = resume_plans(state).partition_cohorts(dev_euis)
    penned = frozenset[str]().union(*(cohort.dev_euis for cohort in cohorts if cohort.individual_moves))
    return _drop_individual_moves(state, penned, _list_keys)


def regroup_suspended_pens(before: PlanState, after: PlanState) -> PlanState:
    """Move suspended pens into the release of their collars' new herd, or resume them if it is fenced."""
    if not (before.release_patches and (dev_euis := list_regrouped_collars(before, after))):
        return after
    former = resume_plans(before)
    patches = {key: regroup_patch(patch, former, dev_euis) for key, patch in after.release_patches.items()}
    after = replace(after, release_patches=patches)
    old_ids, new_ids = _list_active_releases(before), _list_active_releases(after)
    for cohort in after.partition_cohorts(dev_euis)[0]:
        source_ids, target_ids = old_ids[before.get_origin(cohort).herd_key], new_ids[cohort.herd_key]
        # What these releases suspended has resumed or was dropped, so their undo must not restore it.
        for release_id in set(target_ids).difference(source_ids):
            after, _ = _take_individual_moves(after, release_id, cohort.dev_euis, _list_keys)
        for release_id in [source_id for source_id in source_ids if source_id not in target_ids]:
            after, parts = _take_individual_moves(after, release_id, cohort.dev_euis, _list_keys)
            if target_ids:
                for members, part in parts:
                    after = _suspend_individual_moves(after, target_ids[0], members, part.removed_moves)
            elif after.list_herd_steps(after.get_herd_of(cohort))[0].move.fence_digest:
                after = revert_patch(after, Patch(collars=parts), set(), "keep")
    return after


def revert_change(
    state: PlanState, patch: Patch, herd_keys: Set[str], policy: ScheduledMovePolicy | None
) -> PlanState:
    """Act like `revert_patch`, but suspend again what was suspended, as long as the release lasts."""
    release_ids = _list_active_releases(state)
    state = _revert_suspended_herd_moves(state, patch, herd_keys, release_ids)
    state = _revert_suspended_pens(state, patch, release_ids)
    herds = dict(patch.herds)
    for key in herd_keys & herds.keys() & state.herds.keys():
        part, herd = herds[key], state.herds[key]
        if part.suspended_keys and release_ids[key] and not is_superseded(herd.moves, part, state.now):
            moves = tuple(move for move in part.removed_moves if move.key in part.suspended_keys)
            state = _suspend_herd_moves(state, key, release_ids[key], moves)
            herds[key] = structs.replace(
                part, removed_moves=_remove_keys(part.removed_moves, part.suspended_keys)
            )
    collars = []
    for dev_euis, part in patch.collars:
        remaining = dev_euis
        for cohort in state.partition_cohorts(dev_euis)[0] if part.suspended_keys else ():
            for release_id in release_ids[cohort.herd_key][:1]:
                state = _suspend_individual_moves(state, release_id, cohort.dev_euis, part.removed_moves)
                remaining -= cohort.dev_euis
        collars.append((remaining, part))
    return revert_patch(state, Patch(herds, collars), herd_keys, policy)


def is_revertible(state: PlanState, patch: Patch) -> bool:
    """Return whether an undo of `patch` would change a due, pending or suspended move."""
    reverted = revert_change(state, patch, patch.herds.keys(), "keep")
    return (reverted.herds, reverted.release_patches) != (state.herds, state.release_patches) or any(
        cohort.individual_moves != state.get_origin(cohort).individual_moves for cohort in reverted.cohorts
    )


def _revert_suspended_herd_moves(
    state: PlanState, patch: Patch, herd_keys: Set[str], release_ids: Mapping[str, Sequence[str]]
) -> PlanState:
    """Undo `patch` in the release that has suspended all the moves that it added to a herd."""
    resumed = resume_plans(state)
    parts = {}
    for key in sorted(herd_keys & state.herds.keys()):
        added_keys = state.herds[key].find_part(patch)[1].added_keys
        if not is_superseded(state.herds[key].moves, TimelinePatch(added_keys), state.now):
            continue
        for release_id in release_ids[key]:
            suspended, copies = select_herd_part(state.release_patches[release_id], state.herds[key])
            if not added_keys <= _list_keys(suspended.removed_moves):
                continue
            old_keys = _list_keys(resumed.herds[key].moves)
            new_keys = _list_keys(revert_patch(resumed, Patch(patch.herds), {key}, "keep").herds[key].moves)
            if old_keys - new_keys != added_keys:
                continue  # The change is superseded, or a later transit fence depends on it.
            part, restored_copies = select_herd_part(patch, state.herds[key])
            restored = _select_keys(part.removed_moves, new_keys - old_keys)
            state = replace(state, edit_copies=(*state.edit_copies, *copies, *restored_copies))
            state = _toggle_dropped_keys(state, key, release_id, added_keys)
            # The change can have dropped these from an earlier release, whose undo alone may resume them.
            former_keys = patch.herds.get(key, part).suspended_keys
            state = _suspend_herd_moves(state, key, release_ids[key], _select_keys(restored, former_keys))
            state = _suspend_herd_moves(state, key, [release_id], _remove_keys(restored, former_keys))
            parts[key] = _build_reverted_part(_select_keys(suspended.removed_moves, added_keys), restored)
    return replace(state, suspended_drops=Patch(parts))


def _revert_suspended_pens(
    state: PlanState, patch: Patch, release_ids: Mapping[str, Sequence[str]]
) -> PlanState:
    """Undo `patch` in the release that has suspended all the individual moves that it added to a collar."""
    if patch.herds or not state.release_patches:
        return state
    resumed = resume_plans(state)
    reverted = revert_patch(resumed, patch, set(), "keep")
    candidates = [
        (release_id, cohort, part, _select_keys(suspended.removed_moves, part.added_keys))
        for dev_euis, part in patch.collars
        for release_id, release in state.release_patches.items()
        for members, suspended in release.collars
        if part.added_keys and part.added_keys <= _list_keys(suspended.removed_moves)
        for cohort in resumed.partition_cohorts(dev_euis & members)[0]
        if release_id in release_ids[cohort.herd_key]
        and is_superseded(state.get_origin(cohort).individual_moves, part, state.now)
    ]
    parts = []
    for release_id, old, part, dropped in candidates:
        for new in reverted.partition_cohorts(old.dev_euis)[0]:
            if new.individual_moves != old.individual_moves:
                restored = _remove_keys(new.individual_moves, _list_keys(old.individual_moves))
                state = _amend_release(
                    state, release_id, new.dev_euis, partial(_remove_keys, keys=part.added_keys)
                )
                state = _suspend_individual_moves(state, release_id, new.dev_euis, restored)
                parts.append((new.dev_euis, _build_reverted_part(dropped, restored)))
    return replace(state, suspended_drops=Patch(collars=parts))


def _build_reverted_part(dropped: Timeline, restored: Timeline) -> TimelinePatch:
    """An undo of this part puts `dropped` wherever `restored` is by then, if there is such a move."""
    return TimelinePatch(_list_keys(restored), dropped) if restored else _build_suspended_part(dropped)


def _suspend_herd_moves(
    state: PlanState, herd_key: str, release_ids: Sequence[str], moves: Timeline
) -> PlanState:
    """Return `moves` to those of `release_ids` from which they were dropped, or else to the first."""
    for release in (move for move in state.herds[herd_key].moves if move.release_id in release_ids):
        release_id = release.release_id or ""
        state = _toggle_dropped_keys(
            state, herd_key, release_id, _list_keys(moves) & set(release.dropped_keys)
        )
        part, _ = select_herd_part(state.release_patches[release_id], state.herds[herd_key])
        moves = _remove_keys(moves, _list_keys(part.removed_moves + state.herds[herd_key].moves))
    if not moves:
        return state
    patch = state.release_patches[release_ids[0]]
    part, copies = select_herd_part(patch, state.herds[herd_key])
    part = structs.replace(
        part, removed_moves=sort_moves(patch.herds.get(herd_key, part).removed_moves + moves)
    )
    for key, herd in state.herds.items():
        if herd_key in herd.source_keys and key not in patch.herds:  # It shares `part`, but not these moves.
            state = _toggle_dropped_keys(state, key, release_ids[0], _list_keys(moves))
    patch = Patch({**patch.herds, herd_key: part}, patch.collars)
    patches = {**state.release_patches, release_ids[0]: patch}
    return replace(state, release_patches=patches, edit_copies=(*state.edit_copies, *copies))


def _list_active_releases(state: PlanState) -> Mapping[str, list[str]]:
    """Return, by herd key, the ids of the releases that `resume_plans` undoes, the earliest first."""
    resumed = resume_plans(state)
    return {
        key: [
            move.release_id for move in herd.moves if move.release_id and move not in resumed.herds[key].moves
        ]
        for key, herd in state.herds.items()
    }


def _drop_herd_moves(state: PlanState, herd_keys: Iterable[str], select_keys: _KeySelector) -> PlanState:
    release_ids = _list_active_releases(state)
    parts = {}
    for herd_key in herd_keys:
        dropped: Timeline = ()
        for release_id in release_ids[herd_key]:
            part, copies = select_herd_part(state.release_patches[release_id], state.herds[herd_key])
            if keys := select_keys(part.removed_moves):
                dropped += tuple(move for move in part.removed_moves if move.key in keys)
                state = _toggle_dropped_keys(state, herd_key, release_id, keys)
                state = replace(state, edit_copies=(*state.edit_copies, *copies))
        if dropped:
            parts[herd_key] = _build_suspended_part(dropped)
    return replace(state, suspended_drops=Patch(parts, state.suspended_drops.collars))


def _toggle_dropped_keys(state: PlanState, herd_key: str, release_id: str, keys: Set[int]) -> PlanState:
    herd = state.herds[herd_key]
    moves = tuple(
        structs.replace(move, dropped_keys=tuple(sorted(keys ^ set(move.dropped_keys))))
        if move.release_id == release_id
        else move
        for move in herd.moves
    )
    return state.put_herds([replace(herd, moves=moves)])


def _drop_individual_moves(state: PlanState, dev_euis: Set[str], select_keys: _KeySelector) -> PlanState:
    release_ids = _list_active_releases(state)
    dropped = []
    for cohort in state.partition_cohorts(dev_euis)[0]:
        for release_id in release_ids[cohort.herd_key]:
            state, parts = _take_individual_moves(state, release_id, cohort.dev_euis, select_keys)
            dropped += parts
    return replace(state, suspended_drops=Patch(state.suspended_drops.herds, dropped))


def _take_individual_moves(
    state: PlanState, release_id: str, dev_euis: frozenset[str], select_keys: _KeySelector
) -> tuple[PlanState, list[tuple[frozenset[str], TimelinePatch]]]:
    """Remove the selected moves of `dev_euis` from the patch of `release_id`, and also return them."""
    parts = []
    for members, part in state.release_patches[release_id].collars:
        if (selected := members & dev_euis) and (keys := select_keys(part.removed_moves)):
            moves = tuple(move for move in part.removed_moves if move.key in keys)
            parts.append((selected, _build_suspended_part(moves)))
            state = _amend_release(state, release_id, selected, partial(_remove_keys, keys=keys))
    return state, parts


def _suspend_individual_moves(
    state: PlanState, release_id: str, dev_euis: frozenset[str], moves: Timeline
) -> PlanState:
    def add_moves(present: Timeline) -> Timeline:
        return sort_moves(present + _remove_keys(moves, _list_keys(present)))

    return _amend_release(state, release_id, dev_euis, add_moves)


def _amend_release(
    state: PlanState, release_id: str, dev_euis: frozenset[str], amend: Callable[[Timeline], Timeline]
) -> PlanState:
    patch = amend_individual_moves(state.release_patches[release_id], dev_euis, amend)
    return replace(state, release_patches={**state.release_patches, release_id: patch})


def _build_suspended_part(moves: Timeline) -> TimelinePatch:
    return TimelinePatch(frozenset(), moves, _list_keys(moves))


def _list_keys(moves: Timeline) -> frozenset[int]:
    return frozenset(move.key for move in moves)


def _remove_keys(moves: Timeline, keys: Set[int]) -> Timeline:
    return tuple(move for move in moves if move.key not in keys)


def _select_keys(moves: Timeline, keys: Set[int]) -> Timeline:
    return tuple(move for move in moves if move.key in keys)
