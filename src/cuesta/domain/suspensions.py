"""What the undo of an emergency release would bring back."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from msgspec import structs

from cuesta.domain.regrouping import list_regrouped_collars
from cuesta.domain.reverting import HistoryUnavailableError, revert_releases
from cuesta.domain.state import Cohort, PlanState
from cuesta.domain.timelines import Move, list_live_moves, list_pending_moves, sort_moves


class ForfeitedMove(NamedTuple):
    """A suspended move that will not resume for `dev_euis`, which were in the herd `herd_id`."""

    herd_id: str
    dev_euis: frozenset[str]
    move: Move
    removes_fence: bool  # The undo of the release would have given them a fence, and now gives them none.


def resume_plans(state: PlanState) -> PlanState:
    """Return the plans after an undo of the releases, or `state` if data retention prevents that undo."""
    try:
        return revert_releases(state)
    except HistoryUnavailableError:
        return state


def list_suspended_moves(state: PlanState) -> dict[str, list[Move]]:
    """Return, by herd key, the pending moves and the pens that `resume_plans` brings back."""
    resumed = resume_plans(state)
    if resumed is state:
        return {}

    def list_moves(herd_key: str) -> Iterator[Move]:
        yield from list_pending_moves(resumed.herds[herd_key].moves, state.now)
        yield from list_gained_pens(state, resumed, herd_key)

    return {key: _subtract_moves(resumed, list_moves(key), herd.moves) for key, herd in state.herds.items()}


def list_gained_pens(before: PlanState, after: PlanState, herd_key: str) -> Iterator[Move]:
    """Yield the individual moves that a collar of the herd has in `after`, and not in `before`."""
    for cohort in (cohort for cohort in after.cohorts if cohort.herd_key == herd_key):
        keys = {0, *(move.key for move in before.get_origin(cohort).individual_moves)}
        yield from (
            move for move in list_live_moves(cohort.individual_moves, after.now) if move.key not in keys
        )


def list_forfeited_moves(before: PlanState, after: PlanState) -> list[ForfeitedMove]:
    if before is after or not before.release_patches:
        return []
    resumed = resume_plans(before)
    return [
        *_list_dropped_moves(after),
        *_list_moves_of_removed_collars(before, after, resumed),
        *_list_moves_of_regrouped_collars(before, after, resumed),
    ]


def _list_dropped_moves(state: PlanState) -> Iterator[ForfeitedMove]:
    for key, part in state.suspended_drops.herds.items():
        for move in part.removed_moves:
            yield ForfeitedMove(state.herds[key].herd_id, frozenset(), move, False)
    for dev_euis, part in state.suspended_drops.collars:
        for cohort in state.partition_cohorts(dev_euis)[0]:
            for move in _subtract_moves(state, list_live_moves(part.removed_moves, state.now), ()):
                yield ForfeitedMove(state.get_herd_of(cohort).herd_id, cohort.dev_euis, move, False)


def _list_moves_of_removed_collars(
    before: PlanState, after: PlanState, resumed_before: PlanState
) -> Iterator[ForfeitedMove]:
    """Yield the suspended individual moves of the collars that are retired or transferred."""
    for cohort in (cohort for cohort in after.cohorts if not cohort.herd_key):
        for origin in resumed_before.partition_cohorts(cohort.dev_euis)[0]:
            moves = list_live_moves(origin.individual_moves, before.now)
            for move in _subtract_moves(resumed_before, moves, before.get_origin(cohort).individual_moves):
                yield ForfeitedMove(before.get_herd_of(origin).herd_id, origin.dev_euis, move, False)


def _list_moves_of_regrouped_collars(
    before: PlanState, after: PlanState, resumed_before: PlanState
) -> Iterator[ForfeitedMove]:
    if not (dev_euis := list_regrouped_collars(before, after)):
        return
    resumed_after = resume_plans(after)
    for cohort in resumed_after.partition_cohorts(dev_euis)[0]:
        kept_moves = _list_moves(resumed_after, cohort)
        # The change set reports the loss of a move that is not suspended.
        excluded = [*kept_moves, *_list_moves(before, before.get_origin(cohort))]
        for origin in resumed_before.partition_cohorts(cohort.dev_euis)[0]:
            moves = _list_moves(resumed_before, origin)
            removes_fence = bool(moves[0].fence_digest) and not kept_moves[0].fence_digest
            herd_id = before.get_herd_of(origin).herd_id
            for move in _subtract_moves(resumed_before, moves, excluded):
                yield ForfeitedMove(
                    herd_id, origin.dev_euis, move, removes_fence and move.key == moves[0].key
                )


def _list_moves(plans: PlanState, cohort: Cohort) -> list[Move]:
    return [step.move for step in plans.list_steps(cohort)]


def _subtract_moves(resumed: PlanState, moves: Iterable[Move], excluded: Iterable[Move]) -> list[Move]:
    """Return `moves` without `excluded`. Each names a saved edit instead of its unsaved copy in `resumed`."""
    excluded_keys = {0, *(move.key for move in excluded)}
    source_edit_ids = {copy.edit_id: copy.source_edit_id for copy in resumed.edit_copies}
    return [
        structs.replace(move, edit_id=source_edit_ids.get(move.edit_id, move.edit_id))
        for move in sort_moves({move.key: move for move in moves}.values())
        if move.key not in excluded_keys
    ]
