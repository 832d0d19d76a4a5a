"""Loads what the assessment of risk needs, and runs it."""

from collections import defaultdict
from collections.abc import Iterable, Sequence, Set
from dataclasses import replace
from typing import NamedTuple
from uuid import UUID

from cuesta.domain.change_sets import ChangeKind
from cuesta.domain.holdings import HoldingGroup, Holdings
from cuesta.domain.state import PlanState
from cuesta.domain.suspensions import list_forfeited_moves, list_suspended_moves
from cuesta.domain.timelines import Move, list_live_moves
from cuesta.risk.assessment import assess_change, assess_features, assess_plans
from cuesta.risk.inputs import Circumstances, MapFeature, RanchMap
from cuesta.risk.releases import assess_suspended_moves
from cuesta.risk.warnings import Finding, MoveReference
from cuesta.storage.connection.threads import compute_in_transaction
from cuesta.storage.plans.contents import convert_edit, fetch_contents
from cuesta.storage.plans.edit_records import Edit
from cuesta.storage.plans.loading import load_plans
from cuesta.storage.ranches.ranch_maps import load_ranch_map
from cuesta.storage.ranches.transactions import RanchSnapshot
from cuesta.storage.risks.herd_overlaps import find_herd_overlaps
from cuesta.storage.risks.holdings import fetch_herd_collars, fetch_holdings


class StandingRisks(NamedTuple):
    findings: list[Finding]
    suspended_moves: list[MoveReference]


async def assess_operation(
    ranch: RanchSnapshot,
    kind: ChangeKind,
    before: PlanState,
    after: PlanState,
    new_edits: Sequence[Edit],
    holdings: Holdings,
    map_revision: UUID | None = None,
) -> list[Finding]:
    """Return the new risks. `holdings` must include each collar whose plan changes."""
    for dev_eui, replaced_dev_eui in after.replaced_dev_euis.items():
        positions = (await fetch_holdings(ranch, [replaced_dev_eui])).positions
        holdings = holdings.refit_collar(dev_eui, positions.get(replaced_dev_eui))
    circumstances = await _load_circumstances(ranch, [before, after], new_edits, holdings)
    # An emergency release leaves no fence and adds no collar, so it never waits for a large map.
    has_fence = any(move.fence_digest for move in _list_moves(after))
    has_new_collar = any(cohort.cohort_id is None for cohort in after.cohorts)
    ranch_map = await load_ranch_map(ranch, map_revision) if has_fence or has_new_collar else RanchMap()
    findings = await compute_in_transaction(
        ranch.connection, assess_change, before, after, ranch_map, circumstances
    )
    findings += await find_herd_overlaps(ranch, after, new_edits)
    is_herd_edit = kind in ("plan", "transit") or (kind == "edit" and bool(new_edits[0].herd_key))
    return [*findings, *assess_suspended_moves(before, after, circumstances, is_herd_edit)]


async def assess_map_change(
    ranch: RanchSnapshot, saved_features: Sequence[MapFeature], deleted_paddock_ids: Set[str]
) -> list[Finding]:
    plans = await load_plans(ranch, with_collars=False)
    if not any(feature.kind in ("hazard", "boundary") for feature in saved_features):
        paddock_ids = deleted_paddock_ids | {feature.feature_id for feature in saved_features}
        if not (herd_ids := await _find_herds_with_paddocks(ranch, plans, paddock_ids)):
            return []
        plans = await load_plans(ranch, herd_ids, with_collars=False)
    holdings, _ = await fetch_herd_collars(ranch, list(plans.herds_by_id))
    plans, circumstances = await load_assessment_inputs(ranch, plans, holdings)
    return await compute_in_transaction(
        ranch.connection, assess_features, plans, saved_features, deleted_paddock_ids, circumstances
    )


async def _find_herds_with_paddocks(
    ranch: RanchSnapshot, plans: PlanState, paddock_ids: Set[str]
) -> set[str]:
    """Return the ids of the herds of which a collar has a move into one of `paddock_ids`."""
    moves = [
        (plans.get_herd_of(cohort).herd_id, move.edit_id)
        for cohort in plans.cohorts
        for move in cohort.individual_moves
    ]
    moves += [(herd.herd_id, move.edit_id) for herd in plans.herds.values() for move in herd.moves]
    contents = await fetch_contents(ranch.connection, {edit_id for _, edit_id in moves})
    return {herd_id for herd_id, edit_id in moves if contents[edit_id].paddock_id in paddock_ids}


async def assess_herds(
    ranch: RanchSnapshot, plans: PlanState, holdings: Holdings
) -> dict[str, StandingRisks]:
    """Return the risks that last, by herd id. The cohorts of `plans` need no DevEUIs."""
    plans, circumstances = await load_assessment_inputs(ranch, plans, holdings)
    ranch_map = await load_ranch_map(ranch)
    risks = {herd_id: StandingRisks([], []) for herd_id in plans.herds_by_id}
    for finding in await compute_in_transaction(
        ranch.connection, assess_plans, plans, ranch_map, circumstances
    ):
        risks[finding.herd_id or ""].findings.append(finding)
    for key, moves in circumstances.suspended_moves.items():
        references = (circumstances.refer_to_move(move, plans.now) for move in moves)
        risks[plans.herds[key].herd_id].suspended_moves.extend(references)
    return risks


async def load_assessment_inputs(
    ranch: RanchSnapshot, plans: PlanState, holdings: Holdings
) -> tuple[PlanState, Circumstances]:
    """Return `plans` with the collars of `holdings` as the members of its cohorts, which saves a scan."""
    members: defaultdict[str | None, list[frozenset[str]]] = defaultdict(list)
    for group in holdings.groups:
        members[group.cohort_id].append(group.dev_euis)
    cohorts = [
        replace(cohort, dev_euis=frozenset().union(*members[cohort.cohort_id])) for cohort in plans.cohorts
    ]
    plans = replace(plans, cohorts=cohorts)
    return plans, await _load_circumstances(ranch, [plans], (), holdings)


async def _load_circumstances(
    ranch: RanchSnapshot, states: Sequence[PlanState], new_edits: Iterable[Edit], holdings: Holdings
) -> Circumstances:
    """The first of `states` is the stored one."""
    suspended_moves = list_suspended_moves(states[0])
    forfeited_moves = list_forfeited_moves(states[0], states[-1])
    contents = {edit.edit_id: convert_edit(edit) for edit in new_edits}
    edit_ids = {move.edit_id for plans in states for move in _list_moves(plans)}
    edit_ids.update(move.edit_id for moves in suspended_moves.values() for move in moves)
    edit_ids.update(move.move.edit_id for move in forfeited_moves)
    contents |= await fetch_contents(ranch.connection, edit_ids - contents.keys())
    return Circumstances(
        contents=contents,
        holdings=holdings,
        suspended_moves=suspended_moves,
        forfeited_moves=forfeited_moves,
        uncertain_dev_euis=await _find_uncertain_collars(ranch, holdings.groups),
    )


async def _find_uncertain_collars(ranch: RanchSnapshot, groups: Sequence[HoldingGroup]) -> frozenset[str]:
    query = """
        SELECT EXISTS (SELECT FROM contacts WHERE capabilities IS NULL) AND EXISTS (
            SELECT FROM collars c
            WHERE ranch_id = $1 AND (SELECT capabilities IS NULL FROM contacts WHERE dev_eui = c.dev_eui)
        )
    """
    unheard = frozenset[str]().union(
        *(group.dev_euis for group in groups if group.holding.capabilities is None)
    )
    return unheard if unheard and await ranch.connection.fetchval(query, ranch.ranch_id) else frozenset()


def _list_moves(plans: PlanState) -> list[Move]:
    moves = [move for herd in plans.herds.values() for move in list_live_moves(herd.moves, plans.now)]
    return moves + [move for cohort in plans.cohorts for move in cohort.individual_moves]
