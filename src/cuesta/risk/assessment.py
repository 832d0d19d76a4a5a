"""The one assessment of risk, for operations, for changes of the map and for plans as they stand."""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence, Set

from cuesta.domain.openings import has_walkable_opening
from cuesta.domain.state import PlanState
from cuesta.geometry.strips import is_strip_of, parse_strip_name
from cuesta.risk.deviations import assess_deviations
from cuesta.risk.exposures import Exposure, list_exposures, list_new_exposures
from cuesta.risk.inputs import Circumstances, MapFeature, MoveContent, RanchMap
from cuesta.risk.walks import AffectedCollars, WalkAssessor, list_hazard_risks
from cuesta.risk.warnings import Finding, MoveReference, Risk


def assess_change(
    before: PlanState, after: PlanState, ranch_map: RanchMap, circumstances: Circumstances
) -> list[Finding]:
    """Return the risks that `after` has and `before` has not, now and at every pending move."""
    return [
        *_evaluate_exposures(
            list_new_exposures(before, after, circumstances.contents), after.now, ranch_map, circumstances
        ),
        *assess_deviations(after, ranch_map.hazards, circumstances, before),
    ]


def assess_plans(plans: PlanState, ranch_map: RanchMap, circumstances: Circumstances) -> list[Finding]:
    """Return all risks that `plans` have."""
    return [
        *_evaluate_exposures(
            list_exposures(plans, circumstances.contents), plans.now, ranch_map, circumstances
        ),
        *assess_deviations(plans, ranch_map.hazards, circumstances),
    ]


def assess_features(
    plans: PlanState,
    saved_features: Sequence[MapFeature],
    deleted_paddock_ids: Set[str],
    circumstances: Circumstances,
) -> list[Finding]:
    """Return the risks of a change of the map. They do not depend on the features that it leaves alone."""
    ranch_map = RanchMap(saved_features)
    paddock_ids = deleted_paddock_ids | ranch_map.paddocks.keys()
    return [
        finding
        for finding in assess_plans(plans, ranch_map, circumstances)
        if finding.risk.hazards
        or finding.risk.code == "leaves_boundary"
        or dict(finding.risk.details).get("paddock_id") in paddock_ids
    ]


def _evaluate_exposures(
    exposures: Sequence[Exposure], now: float, ranch_map: RanchMap, circumstances: Circumstances
) -> list[Finding]:
    walks = WalkAssessor(ranch_map.hazards, circumstances)
    origin_counts = _count_origins(exposures, circumstances)
    findings = []
    # The ids of the individual edits that give some of their collars a handover.
    handover_edit_ids = set()
    for kind, (starts_at, move, is_individual), previous_move, herd, dev_euis, is_whole_herd in exposures:
        content = circumstances.contents[move.edit_id]
        activate_at = starts_at if starts_at > now else None
        if kind == "land":
            risks = _find_land_risks(content, ranch_map, is_pending=activate_at is not None)
            affected = dict.fromkeys(risks, dev_euis)
        elif kind == "walk":
            origin = circumstances.contents[previous_move.edit_id].fence
            affected = walks.assess_pending_move(
                origin, content, dev_euis, origin_counts[starts_at, move.edit_id]
            )
        elif kind == "straggling":
            earlier = circumstances.contents[previous_move.edit_id].fence
            affected = walks.assess_stragglers(earlier, content.fence, dev_euis)
        else:
            affected = walks.assess_due_move(content, dev_euis)
        if (
            kind != "land"
            and is_individual
            and content.requests_handover
            and _has_joined_collar(affected, dev_euis)
        ):
            handover_edit_ids.add(move.edit_id)
        for risk, collars in affected.items():
            # What collars hold and can do differs between them, so those warnings always name them.
            names_collars = kind == "arrival" or collars is not dev_euis
            reference = MoveReference(move.key, activate_at, content.paddock_name, move.edit_id)
            findings.append(
                Finding(risk, herd.herd_id, reference, collars, is_whole_herd and not names_collars)
            )
    return [
        finding._replace(risk=Risk("no_handover", finding.risk.severity))
        if finding.risk.code == "unfenced_walk" and finding.move and finding.move.edit_id in handover_edit_ids
        else finding
        for finding in findings
    ]


def _count_origins(exposures: Iterable[Exposure], circumstances: Circumstances) -> Counter[tuple[float, str]]:
    """Count the different joining fences that precede each pending move, by its time and edit id."""
    contents = circumstances.contents
    walks = {
        (exposure.step.starts_at, exposure.step.move.edit_id, contents[exposure.previous_move.edit_id].fence)
        for exposure in exposures
        if exposure.kind == "walk"
    }
    return Counter(
        (time, edit_id)
        for time, edit_id, origin in walks
        if has_walkable_opening(origin, contents[edit_id].fence)
    )


def _has_joined_collar(affected: AffectedCollars, dev_euis: frozenset[str]) -> bool:
    return bool(
        dev_euis.difference(
            *(affected_collars for risk, affected_collars in affected.items() if risk.code == "unfenced_walk")
        )
    )


def _find_land_risks(content: MoveContent, ranch_map: RanchMap, *, is_pending: bool) -> Iterator[Risk]:
    overlapping, nearby = ranch_map.hazards.find_near_fence(content.fence)
    yield from list_hazard_risks("hazard_overlap", "danger", overlapping)
    yield from list_hazard_risks("hazard_nearby", "caution", nearby)
    if ranch_map.boundary and (position := ranch_map.boundary.find_outside_position(content.fence)):
        yield Risk("leaves_boundary", "caution", locations=(position,))
    if content.paddock_id is None or not is_pending:
        return
    paddock = ranch_map.paddocks.get(content.paddock_id)
    if paddock is None:
        yield Risk(
            "paddock_deleted", "caution", (("paddock_id", content.paddock_id), ("name", content.paddock_name))
        )
    elif paddock.fence != content.fence:
        details = ("paddock_id", content.paddock_id), ("name", paddock.name)
        if parse_strip_name(content.paddock_name) is None or content.paddock_name == paddock.name:
            yield Risk("paddock_changed", "caution", details)
        elif not is_strip_of(content.fence, paddock.fence):
            yield Risk("strip_outside_paddock", "caution", details)
