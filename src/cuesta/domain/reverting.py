"""Operations that remove or restore moves: cancellation, rejoining and undo."""

from collections.abc import Callable, Set
from dataclasses import replace
from operator import attrgetter

from msgspec import structs

from cuesta.domain.editing import ScheduledMoveError, ScheduledMovePolicy, set_moves
from cuesta.domain.errors import ConflictError
from cuesta.domain.regrouping import copy_moves
from cuesta.domain.state import Cohort, EditCopy, EditDraft, Herd, NewEdit, PlanState
from cuesta.domain.timelines import (
    NO_MOVE,
    Move,
    Patch,
    Timeline,
    TimelinePatch,
    drop_ended_moves,
    get_due_move,
    list_live_keys,
    list_pending_moves,
    sort_moves,
)
from cuesta.domain.transits import drop_stale_transits, find_destination


class HistoryUnavailableError(ConflictError):
    def __init__(self) -> None:
        message = "the fence to return to is too far back, or was deleted by data retention"
        super().__init__(message, "history_unavailable")


class SupersededError(ConflictError):
    def __init__(self) -> None:
        message = "the change no longer applies: it was superseded or undone, or a release has suspended it"
        super().__init__(message, "superseded")


def list_cancelled_keys(timeline: Timeline, edit_id: str, now: float) -> set[int]:
    """Return the keys of the moves that a cancellation of `edit_id` drops."""
    keys = set[int]()
    for move in list_pending_moves(timeline, now):
        parts = move, find_destination(timeline, move) or move
        if any(part.edit_id == edit_id for part in parts):
            keys.update(part.key for part in parts)
    return keys


def cancel_move(state: PlanState, edit_id: str) -> PlanState:
    """The suspended moves of `edit_id` must already be dropped in `state`."""

    def drop_move(timeline: Timeline) -> Timeline:
        keys = list_cancelled_keys(timeline, edit_id, state.now)
        return tuple(move for move in timeline if move.key not in keys) if keys else timeline

    cohorts = [
        replace(cohort, individual_moves=drop_move(cohort.individual_moves)) for cohort in state.cohorts
    ]
    result = replace(state, cohorts=cohorts)
    for herd in state.herds.values():
        if (moves := drop_move(herd.moves)) is not herd.moves:
            result = set_moves(result, herd, moves)
    if result == state and state.suspended_drops == Patch():
        raise ConflictError(f"edit {edit_id} is not a pending scheduled move; undo it instead", "not_pending")
    return result


def rejoin_herds(state: PlanState, dev_euis: Set[str]) -> PlanState:
    """The suspended individual moves of `dev_euis` must already be dropped in `state`."""
    selected, others = state.partition_cohorts(dev_euis)
    if not (state.suspended_drops.collars or any(cohort.individual_moves for cohort in selected)):
        raise ConflictError("none of the collars has an individual fence or move", "not_penned")
    return replace(state, cohorts=others + [replace(cohort, individual_moves=()) for cohort in selected])


def select_herd_part(patch: Patch, herd: Herd) -> tuple[TimelinePatch, list[EditCopy]]:
    """Return the herd's own part of `patch`, or a copy of an ancestor's, with the edits that this needs."""
    key, part = herd.find_part(patch)
    moves, copies = (part.removed_moves, []) if key == herd.key else copy_moves(part.removed_moves, herd.key)
    return structs.replace(part, removed_moves=moves), copies


def has_undone_release(patch: Patch) -> bool:
    return any(move.release_id for part in patch.herds.values() for move in part.removed_moves)


def list_herds_to_release(state: PlanState, patch: Patch, herd_keys: Set[str]) -> set[str]:
    """Return those of `herd_keys` whose due move is from before the release that `patch` undid."""
    released_keys = {
        key
        for key in herd_keys & state.herds.keys()
        for move in state.herds[key].find_part(patch)[1].removed_moves
        if move.release_id and get_due_move(state.herds[key].moves, state.now).key < move.key
    }
    if not released_keys:
        raise SupersededError
    return released_keys


def revert_patch(
    state: PlanState, patch: Patch, herd_keys: Set[str], policy: ScheduledMovePolicy | None
) -> PlanState:
    """Undo `patch` where it still applies. Each herd of `herd_keys` takes its own part, or an ancestor's."""
    now = state.now
    reverted_keys = set()
    for herd in [herd for key, herd in state.herds.items() if key in herd_keys]:
        part, copies = select_herd_part(patch, herd)
        moves = _revert(herd.moves, part, now, policy, drop_stale_transits) if part else herd.moves
        if moves is not herd.moves:
            state = replace(set_moves(state, herd, moves), edit_copies=(*state.edit_copies, *copies))
            reverted_keys.add(herd.key)

    def revert_cohort(cohort: Cohort, part: TimelinePatch) -> Cohort:
        if patch.herds and cohort.herd_key not in reverted_keys:
            return cohort
        herd_moves = state.get_herd_of(cohort).moves
        moves = _revert(
            cohort.individual_moves,
            part,
            now,
            policy,
            lambda timeline, time: drop_ended_moves(herd_moves, timeline, time),
        )
        return replace(cohort, individual_moves=moves)

    for dev_euis, part in patch.collars:
        selected, others = state.partition_cohorts(dev_euis)
        state = replace(state, cohorts=others + [revert_cohort(cohort, part) for cohort in selected])
    return state


def is_superseded(timeline: Timeline, patch: TimelinePatch, now: float) -> bool:
    """Return whether `patch` added moves, none of which is due or pending any more."""
    return bool(patch.added_keys) and patch.added_keys.isdisjoint(list_live_keys(timeline, now))


def find_release_move(state: PlanState) -> Move:
    """Return the latest release that is the due move of a herd, or `NO_MOVE`."""
    moves = [get_due_move(herd.moves, state.now) for herd in state.herds.values()]
    return max((move for move in moves if move.release_id), key=attrgetter("key"), default=NO_MOVE)


def find_release_id(state: PlanState) -> str | None:
    return find_release_move(state).release_id


def list_release_ids(state: PlanState) -> set[str]:
    """Return the releases whose patches `revert_releases` can need. There are none if no herd is released."""
    if not find_release_id(state):
        return set()
    return {move.release_id for herd in state.herds.values() for move in herd.moves if move.release_id}


def revert_releases(
    state: PlanState, herd_keys: Set[str] | None = None, release_ids: Set[str] | None = None
) -> PlanState:
    """Undo releases, the latest first, until none of `release_ids` is due for a herd of `herd_keys`.

    None stands for all herds, and for all releases.
    """
    keys = state.herds.keys() if herd_keys is None else herd_keys

    def find_next_id(plans: PlanState) -> str | None:
        moves = [get_due_move(plans.herds[key].moves, plans.now) for key in keys]
        moves = [
            move for move in moves if move.release_id and (not release_ids or move.release_id in release_ids)
        ]
        return max(moves, key=attrgetter("key"), default=NO_MOVE).release_id

    while release_id := find_next_id(state):
        reverted = revert_patch(state, state.release_patches.get(release_id, Patch()), keys, "keep")
        if find_next_id(reverted) == release_id:
            raise HistoryUnavailableError
        state = reverted
    return state


def restate_due_fences(before: PlanState, after: PlanState, draft: EditDraft) -> PlanState:
    """Assign the due fence again wherever the plan has changed, as new edits that are otherwise `draft`.

    The progress of those edits tells the farmer which collars have received the change.
    """
    now = after.now
    edits: dict[tuple[str | None, str], NewEdit] = {}

    def create_edit(herd_key: str | None, source_edit_id: str) -> str:
        edit = NewEdit(after.derive_id(f"restated {len(edits)}"), draft, now, herd_key, source_edit_id)
        return edits.setdefault((herd_key, source_edit_id), edit).edit_id

    herds = []
    for herd in sorted(after.herds.values(), key=lambda herd: herd.herd_id):
        if after.summarize_herd_plan(herd) != before.summarize_herd_plan(before.herds[herd.key]):
            due_move = get_due_move(herd.moves, now)
            restated = structs.replace(
                due_move,
                edit_id=create_edit(herd.key, due_move.edit_id),
                original_edit_id=due_move.original_edit_id or due_move.edit_id,
            )
            moves = sort_moves([restated, *(move for move in herd.moves if move is not due_move)])
            herds.append(replace(herd, moves=moves))
    after = after.put_herds(herds)
    restated_keys = {herd.key for herd in herds}

    cohorts = []
    for cohort in after.cohorts:
        edit_id = None
        origin = replace(before.get_origin(cohort), dev_euis=cohort.dev_euis)
        if _summarize_plan(after, cohort) != _summarize_plan(before, origin):
            step = after.list_steps(cohort)[0]
            is_restated = cohort.herd_key in restated_keys and not step.is_individual
            edit_id = step.move.edit_id if is_restated else create_edit(None, step.move.edit_id)
        cohorts.append(replace(cohort, restated_edit_id=edit_id))
    if not edits:
        raise SupersededError
    return replace(after, cohorts=cohorts, new_edits=tuple(edits.values()))


def _summarize_plan(state: PlanState, cohort: Cohort) -> object:
    steps = [(step.starts_at, step.move.key) for step in state.list_steps(cohort)]
    suspensions = (
        state.list_suspended_keys(cohort.dev_euis),
        state.list_suspended_herd_keys(state.get_herd_of(cohort)),
    )
    return steps, list_live_keys(cohort.individual_moves, state.now), suspensions


def _revert(
    timeline: Timeline,
    patch: TimelinePatch,
    now: float,
    policy: ScheduledMovePolicy | None,
    normalize: Callable[[Timeline, float], Timeline],
) -> Timeline:
    """Return `timeline` itself if no due or pending move would change."""
    live_keys = list_live_keys(timeline, now)
    if is_superseded(timeline, patch, now):
        return timeline
    if any(move.is_oldest and move.key in patch.added_keys for move in timeline):
        raise HistoryUnavailableError
    kept = tuple(move for move in timeline if move.key not in patch.added_keys)
    other_moves = list_pending_moves(kept, now)
    keys, times = {move.key for move in kept}, {move.starts_at for move in other_moves}
    restored = (move for move in patch.removed_moves if move.key not in keys and move.starts_at not in times)
    result = normalize(sort_moves([*kept, *restored]), now)
    if list_live_keys(result, now) == live_keys:
        return timeline
    if other_moves and policy != "keep" and get_due_move(result, now).key != live_keys[0]:
        if policy is None:
            raise ScheduledMoveError(other_moves)
        return tuple(move for move in result if move.starts_at not in times)
    return result
