"""The risks of moves that a plan no longer has: collars can still make them, or a release suspended them."""

from collections import defaultdict
from collections.abc import Iterator

from cuesta.domain.holdings import Holding, ScheduledFence
from cuesta.domain.openings import has_walkable_opening
from cuesta.domain.state import Cohort, Herd, PlanState
from cuesta.domain.timelines import digest_fence, get_due_move, list_live_moves
from cuesta.geometry.hazards import HazardIndex
from cuesta.geometry.polygons import is_covered
from cuesta.protocol.fence import Fence
from cuesta.risk.inputs import Circumstances
from cuesta.risk.walks import find_open_fence_risks, list_hazard_risks
from cuesta.risk.warnings import Finding, MoveReference, Risk

# A collar in coverage gets a change of its plan well within this time.
_DELIVERY_TIME_S = 3600


def find_held_moves(
    plans: PlanState, circumstances: Circumstances, before: PlanState | None = None
) -> Iterator[Finding]:
    """Find the moves that collars may hold although `plans` lacks them, if given only those of `before`."""
    for cohort in plans.cohorts:
        if not (cohort.herd_key and (held_moves := _collect_held_moves(cohort, circumstances))):
            continue
        planned = _list_planned_moves(plans, cohort)
        formerly_planned = _list_planned_moves(before, before.get_origin(cohort)) if before else None
        for (activate_at, fence), groups in held_moves.items():
            key = activate_at, digest_fence(fence)
            if key in planned or (formerly_planned is not None and key not in formerly_planned):
                continue
            is_imminent = activate_at is not None and activate_at < plans.now + _DELIVERY_TIME_S
            yield Finding(
                Risk("may_still_switch", "danger" if is_imminent else "note"),
                plans.get_herd_of(cohort).herd_id,
                MoveReference(0, activate_at, circumstances.paddock_names.get(fence)),
                frozenset[str]().union(*groups),
            )


def find_held_hazards(
    plans: PlanState, hazards: HazardIndex, circumstances: Circumstances, *, include_unheard: bool
) -> Iterator[Finding]:
    """Find the hazards in the fences that collars may enforce until their plan has reached them."""
    for cohort in plans.cohorts:
        steps = plans.list_steps(cohort)
        herd_id = plans.get_herd_of(cohort).herd_id
        due_move = steps[0].move
        due_fence = circumstances.contents[due_move.edit_id].fence
        reference = circumstances.refer_to_move(due_move, plans.now)
        for holding, dev_euis in circumstances.group_by_holding(cohort.dev_euis).items():
            if not (holding.is_heard or include_unheard):
                continue
            planned = _list_planned_moves(plans, cohort) if holding.scheduled else set()
            fences = [holding.active, *holding.open_fences, *holding.unconfirmed]
            route_risks: list[Risk] = []
            for move in holding.scheduled:
                if (move.activate_at, digest_fence(move.fence)) not in planned:
                    fences.append(move.fence)
                    route_risks += _find_route_risks(hazards, holding, move)
            for risk in (*find_open_fence_risks(hazards, fences, due_fence), *dict.fromkeys(route_risks)):
                yield Finding(risk, herd_id, reference, dev_euis)


def _find_route_risks(hazards: HazardIndex, holding: Holding, dropped_move: ScheduledFence) -> Iterator[Risk]:
    """Find the hazards on an unfenced walk into `dropped_move` from a fence that can precede it."""
    earlier_moves = [move for move in holding.scheduled if move.activate_at < dropped_move.activate_at]
    origins = [move.fence for move in earlier_moves if move.activate_at == earlier_moves[-1].activate_at]
    fence = dropped_move.fence
    for origin in origins or (holding.active, *holding.unconfirmed):
        if not (origin.rings and fence.rings) or is_covered(origin, fence):
            continue
        if not (holding.supports_handover and has_walkable_opening(origin, fence)):
            yield from list_hazard_risks(
                "hazard_on_route", "danger", hazards.find_between_fences(origin, fence)
            )


def _collect_held_moves(
    cohort: Cohort, circumstances: Circumstances
) -> dict[tuple[int | None, Fence], list[frozenset[str]]]:
    """Return the groups of DevEUIs that can activate each time and fence. A time that has come is None."""
    held_moves: defaultdict[tuple[int | None, Fence], list[frozenset[str]]] = defaultdict(list)
    for holding, dev_euis in circumstances.group_by_holding(cohort.dev_euis).items():
        if holding.is_heard:  # A collar receives only after it was heard.
            for move in holding.scheduled:
                held_moves[move].append(dev_euis)
            for fence in holding.unconfirmed:
                held_moves[None, fence].append(dev_euis)
    return held_moves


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


def _list_planned_moves(plans: PlanState, cohort: Cohort) -> set[tuple[float | None, str]]:
    """Return the time and the fence digest of each of the cohort's moves. A due one has the time None."""
    due_step, *pending_steps = plans.list_steps(cohort)
    moves = [due_step.move, *plans.get_herd_of(cohort).moves, *cohort.individual_moves]
    return {
        *((None, move.fence_digest) for move in moves if move.starts_at <= plans.now),
        *((step.starts_at, step.move.fence_digest) for step in pending_steps),
    }
