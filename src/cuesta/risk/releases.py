"""The risk that the moves which an emergency release has suspended will not resume."""

from collections.abc import Iterator

from cuesta.domain.state import Herd, PlanState
from cuesta.domain.timelines import get_due_move, list_live_moves
from cuesta.risk.inputs import Circumstances
from cuesta.risk.warnings import Finding, Risk

_DROPS_MOVES = Risk("drops_suspended_moves", "caution")
_REMOVES_FENCE = Risk("fence_removed", "caution", (("is_suspended", True),))


def find_lost_suspended_moves(
    before: PlanState, after: PlanState, circumstances: Circumstances
) -> Iterator[Finding]:
    """Find the moves that the undo of a release would have resumed in `before`, and will not in `after`."""
    for herd_id, dev_euis, move, removes_fence in circumstances.forfeited_moves:
        yield Finding(_DROPS_MOVES, herd_id, circumstances.refer_to_move(move, after.now), dev_euis)
        if removes_fence:
            yield Finding(_REMOVES_FENCE, herd_id, None, dev_euis)
    for herd_key, moves in circumstances.suspended_moves.items():
        herd = before.herds[herd_key]
        later_herd = after.herds.get(herd_key)
        if later_herd and _get_release_end(later_herd, after.now) >= _get_release_end(herd, before.now):
            continue
        if not later_herd and any(each.herd_key == herd_key for each in before.cohorts):
            continue  # The herd is merged, so `forfeited_moves` has what its collars lose.
        timelines = [each.individual_moves for each in after.cohorts if each.herd_key == herd_key]
        timelines.append(later_herd.moves if later_herd else ())
        resumed_keys = {move.key for timeline in timelines for move in timeline}
        for move in moves:
            if move.key not in resumed_keys:
                reference = circumstances.refer_to_move(move, after.now)
                yield Finding(_DROPS_MOVES, herd.herd_id, reference)


def _get_release_end(herd: Herd, now: float) -> float:
    """Return the time from which the herd is no longer released."""
    if not get_due_move(herd.moves, now).release_id:
        return now
    return min((move.starts_at for move in list_live_moves(herd.moves, now)[1:]), default=float("inf"))
