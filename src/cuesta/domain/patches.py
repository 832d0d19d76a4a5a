"""Computes the patch of a change, and amends stored ones."""

from collections.abc import Callable

from msgspec import structs

from cuesta.domain.state import PlanState
from cuesta.domain.timelines import Patch, Timeline, TimelinePatch

_EMPTY_PART = TimelinePatch(frozenset())


def compute_patch(before: PlanState, after: PlanState) -> Patch:
    herds = {key: _compare(herd.moves, after.herds[key].moves) for key, herd in before.herds.items()}
    for key, part in after.suspended_drops.herds.items():
        moves = herds[key].removed_moves + part.removed_moves
        herds[key] = TimelinePatch(herds[key].added_keys | part.added_keys, moves, part.suspended_keys)
    collars = after.suspended_drops.collars + [
        (cohort.dev_euis, _compare(before.get_origin(cohort).individual_moves, cohort.individual_moves))
        for cohort in after.cohorts
    ]
    return Patch(
        {key: patch for key, patch in herds.items() if patch}, [collar for collar in collars if collar[1]]
    )


def amend_individual_moves(
    patch: Patch, dev_euis: frozenset[str], amend: Callable[[Timeline], Timeline]
) -> Patch:
    """Apply `amend` to the individual moves that an undo of `patch` restores for each of `dev_euis`."""
    unlisted = dev_euis.difference(*(members for members, _ in patch.collars))
    collars = []
    for members, part in [*patch.collars, (unlisted, _EMPTY_PART)]:
        if (selected := members & dev_euis) and (moves := amend(part.removed_moves)) != part.removed_moves:
            collars += [(selected, structs.replace(part, removed_moves=moves)), (members - selected, part)]
        else:
            collars.append((members, part))
    return Patch(patch.herds, [(members, part) for members, part in collars if members and part])


def build_edit_patch(state: PlanState, edit_id: str) -> Patch:
    """Return the patch of a change that added only the move of `edit_id`."""

    def find_move(timeline: Timeline) -> TimelinePatch:
        return TimelinePatch(
            frozenset(move.key for move in timeline if edit_id in (move.edit_id, move.original_edit_id))
        )

    return Patch(
        {key: patch for key, herd in state.herds.items() if (patch := find_move(herd.moves))},
        [
            (cohort.dev_euis, patch)
            for cohort in state.cohorts
            if (patch := find_move(cohort.individual_moves))
        ],
    )


def _compare(before: Timeline, after: Timeline) -> TimelinePatch:
    keys = frozenset(move.key for move in after if move.key)
    return TimelinePatch(
        keys - {move.key for move in before},
        tuple(move for move in before if move.key and move.key not in keys),
    )
