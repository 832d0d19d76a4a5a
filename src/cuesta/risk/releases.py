"""The risk that the moves which an emergency release has suspended will not resume."""

from collections.abc import Iterator

from cuesta.domain.state import Herd, PlanState
from cuesta.domain.timelines import get_due_move, list_live_moves
from cuesta.risk.inputs import Circumstances
from cuesta.risk.warnings import Finding, Risk


def find_lost_suspended_moves(
    before: PlanState, after: PlanState, circumstances: Circumstances
) -> Iterator[Finding]:
    """Find the moves that the undo of a release would have resumed in `before`, and will not in `after`."""
    for herd_key, moves in circumstances.suspended_moves.items():
        herd = before.herds[herd_key]
        later_herd = after.herds.get(herd_key)
        if later_herd and _get_release_end(later_herd, after.now) >= _get_release_end(herd, before.now):
            continue
        timelines = [each.individual_moves for each in after.cohorts if each.herd_key == herd_key]
        timelines.append(later_herd.moves if later_herd else ())
        resumed_keys = {move.key for timeline in timelines for move in timeline}
        for move in moves:
            if move.key not in resumed_keys:
                reference = circumstances.refer_to_move(move, after.now)
                yield Finding(Risk("drops_suspended_moves", "caution"), herd.herd_id, reference)


def _get_release_end(herd: Herd, now: float) -> float:
    """Return the time from which the herd is no longer released."""
    if not get_due_move(herd.moves, now).release_id:
        return now
    return min((move.starts_at for move in list_live_moves(herd.moves, now)[1:]), default=float("inf"))
