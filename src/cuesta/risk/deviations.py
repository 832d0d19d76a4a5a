"""The risks of the fences and the transitions that collars can have besides those of their plans."""

from collections import defaultdict
from collections.abc import Iterator

from cuesta.domain.holdings import Holding, Transition
from cuesta.domain.state import PlanState
from cuesta.geometry.hazards import HazardIndex, exclude_hazards
from cuesta.risk.fence_graphs import CohortPlan, FenceGraph, build_fence_graph, is_unfenced
from cuesta.risk.inputs import Circumstances
from cuesta.risk.walks import HANDOVER_OFF, NO_HANDOVER, find_open_fence_risks, list_hazard_risks
from cuesta.risk.warnings import Finding, MoveReference, Risk, Severity


def assess_deviations(
    plans: PlanState, hazards: HazardIndex, circumstances: Circumstances, before: PlanState | None = None
) -> Iterator[Finding]:
    """Assess the fence graph of each collar, without the part that the collar already had in `before`."""
    for cohort in plans.cohorts:
        if not cohort.herd_key:
            continue
        plan = CohortPlan(plans, cohort, circumstances.contents)
        for holding, dev_euis in circumstances.holdings.group_collars(cohort.dev_euis).items():
            graph = build_fence_graph(holding, plan)
            # Nothing was announced for a collar that is entering service, such as one from another ranch.
            if before and cohort.cohort_id:
                former_plan = CohortPlan(before, before.get_origin(cohort), circumstances.contents)
                graph = graph.subtract(build_fence_graph(holding, former_plan))
            for risk, reference in _find_graph_risks(graph, holding, plan, hazards, circumstances):
                yield Finding(risk, plan.herd.herd_id, reference, dev_euis)


def find_imminent_deviations(
    plans: PlanState, circumstances: Circumstances
) -> dict[tuple[str, float], set[str]]:
    """Return, by herd id and time, the collars that can soon make a dropped move or an unplanned walk."""
    deviations: defaultdict[tuple[str, float], set[str]] = defaultdict(set)
    for cohort in plans.cohorts:
        plan = CohortPlan(plans, cohort, circumstances.contents)
        for holding, dev_euis in circumstances.holdings.group_collars(cohort.dev_euis).items():
            graph = build_fence_graph(holding, plan)
            times = {move.activate_at for move in graph.dropped_moves}
            for each in (*graph.late_transitions, *graph.straggling_transitions):
                if (
                    each.activate_at
                    and plan.is_imminent(each.activate_at)
                    and _is_unplanned_walk(each, holding, plan)
                ):
                    times.add(each.activate_at)
            for time in filter(plan.is_imminent, times - {0}):
                deviations[plan.herd.herd_id, time] |= dev_euis
    return deviations


def _is_unplanned_walk(transition: Transition, holding: Holding, plan: CohortPlan) -> bool:
    planned = plan.get_transition(plan.find_index(transition.activate_at))
    return transition != planned and is_unfenced(holding, transition)


def _find_graph_risks(
    graph: FenceGraph, holding: Holding, plan: CohortPlan, hazards: HazardIndex, circumstances: Circumstances
) -> Iterator[tuple[Risk, MoveReference]]:
    for activate_at, fence in graph.dropped_moves:
        risk = Risk("may_still_switch", "danger" if activate_at and plan.is_imminent(activate_at) else "note")
        yield risk, MoveReference(0, activate_at or None, circumstances.paddock_names.get(fence))
    # The fence of a stored move that is still pending has that move's warnings.
    unplanned_fences = {*holding.present_fences, *(move.fence for move in graph.dropped_moves)}
    fences = [fence for fence in graph.fences if fence in unplanned_fences]
    for risk in find_open_fence_risks(hazards, fences, plan.get_fence(0)) if fences else ():
        yield risk, plan.refer_to_step(0)
    severities: dict[Transition, Severity] = {
        transition: "danger" if plan.is_imminent(transition.activate_at) else "note"
        for transition in graph.late_transitions
    }
    severities |= dict.fromkeys(graph.straggling_transitions, "danger")
    for transition, severity in severities.items():
        if _is_unplanned_walk(transition, holding, plan):
            yield from _find_transition_risks(transition, severity, holding, plan, hazards)


def _find_transition_risks(
    transition: Transition, severity: Severity, holding: Holding, plan: CohortPlan, hazards: HazardIndex
) -> Iterator[tuple[Risk, MoveReference]]:
    """Omit the risks that the planned transition into the same move has too."""
    index = plan.find_index(transition.activate_at)
    planned = plan.get_transition(index)
    # A warning about a dropped move belongs to the due fence, and `may_still_switch` announces its walk.
    is_dropped = transition.fence != planned.fence
    reference = plan.refer_to_step(0 if is_dropped else index)
    hits = hazards.find_between_fences(transition.origin, transition.fence)
    if not is_dropped:
        if transition.activate_at == planned.activate_at and is_unfenced(holding, planned):
            hits = exclude_hazards(hits, hazards.find_between_fences(planned.origin, planned.fence))
        elif severity == "danger" or transition.origin in holding.foreign_fences:
            risk = NO_HANDOVER if planned.requests_handover else HANDOVER_OFF
            yield risk._replace(severity=severity), reference
    for risk in list_hazard_risks("hazard_on_route", severity, hits):
        yield risk, reference
