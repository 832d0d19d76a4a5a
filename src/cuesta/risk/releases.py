"""What an operation means for the moves that an emergency release has suspended."""

from collections.abc import Iterator

from cuesta.domain.state import PlanState
from cuesta.domain.suspensions import list_gained_pens
from cuesta.domain.timelines import get_due_move
from cuesta.risk.inputs import Circumstances
from cuesta.risk.warnings import Finding, Risk

_DROPS_MOVES = Risk("drops_suspended_moves", "caution")
_KEEPS_MOVES = Risk("keeps_suspended_moves", "caution")
_REMOVES_FENCE = Risk("fence_removed", "caution", (("is_suspended", True),))


def assess_suspended_moves(
    before: PlanState, after: PlanState, circumstances: Circumstances, is_herd_edit: bool
) -> Iterator[Finding]:
    """Find the moves that the undo of a release would have resumed in `before`, and will not in `after`.

    If `is_herd_edit`, also find those that will still resume beside the herd's new plan.
    """
    for herd_id, dev_euis, move, removes_fence in circumstances.forfeited_moves:
        yield Finding(_DROPS_MOVES, herd_id, circumstances.refer_to_move(move, after.now), dev_euis)
        if removes_fence:
            yield Finding(_REMOVES_FENCE, herd_id, None, dev_euis)
    forfeited_keys = {move.move.key for move in circumstances.forfeited_moves}
    for herd_key, moves in circumstances.suspended_moves.items():
        herd = before.herds[herd_key]
        later_herd = after.herds.get(herd_key)
        if later_herd and get_due_move(later_herd.moves, after.now).release_id:
            if is_herd_edit:
                for move in (move for move in moves if move.key not in forfeited_keys):
                    yield Finding(_KEEPS_MOVES, herd.herd_id, circumstances.refer_to_move(move, after.now))
            continue
        if not later_herd and any(cohort.herd_key == herd_key for cohort in before.cohorts):
            continue  # The herd is merged, so `forfeited_moves` has what its collars lose.
        resumed_keys = {move.key for move in list_gained_pens(before, after, herd_key)}
        resumed_keys.update(move.key for move in (later_herd.moves if later_herd else ()))
        for move in moves:
            if move.key not in resumed_keys:
                reference = circumstances.refer_to_move(move, after.now)
                yield Finding(_DROPS_MOVES, herd.herd_id, reference)
