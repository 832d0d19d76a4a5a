"""A patch records the moves that a change added and removed, so that it can be undone. Stored as JSON."""

from msgspec import Struct

from cuesta.domain.state import PlanState
from cuesta.domain.timelines import Timeline


class TimelinePatch(Struct, frozen=True):
    added_keys: frozenset[int]
    removed_moves: Timeline = ()

    def __bool__(self) -> bool:
        return bool(self.added_keys or self.removed_moves)


class Patch(Struct, frozen=True):
    herds: dict[str, TimelinePatch] = {}  # The key is the herd key.
    collars: list[tuple[frozenset[str], TimelinePatch]] = []


def compute_patch(before: PlanState, after: PlanState) -> Patch:
    herds = {key: _compare(herd.moves, after.herds[key].moves) for key, herd in before.herds.items()}
    collars = [
        (cohort.dev_euis, _compare(before.get_origin(cohort).individual_moves, cohort.individual_moves))
        for cohort in after.cohorts
    ]
    return Patch({key: patch for key, patch in herds.items() if patch}, [each for each in collars if each[1]])


def build_edit_patch(state: PlanState, edit_id: str) -> Patch:
    """Return the patch of a change that added only the move of `edit_id`."""

    def find_move(timeline: Timeline) -> TimelinePatch:
        return TimelinePatch(
            frozenset(move.key for move in timeline if edit_id in (move.edit_id, move.original_edit_id))
        )

    return Patch(
        {key: patch for key, herd in state.herds.items() if (patch := find_move(herd.moves))},
        [(each.dev_euis, patch) for each in state.cohorts if (patch := find_move(each.individual_moves))],
    )


def _compare(before: Timeline, after: Timeline) -> TimelinePatch:
    keys = frozenset(move.key for move in after if move.key)
    return TimelinePatch(
        keys - {move.key for move in before},
        tuple(move for move in before if move.key and move.key not in keys),
    )
