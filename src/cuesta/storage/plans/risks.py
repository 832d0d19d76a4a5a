"""Loads what the assessment of risk needs, and runs it."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence, Set
from contextlib import suppress
from dataclasses import replace
from itertools import chain
from typing import NamedTuple

from cachetools import LRUCache

from cuesta.domain.holdings import HoldingGroup, is_handover_requested
from cuesta.domain.reverting import HistoryUnavailableError, list_release_ids, list_suspended_moves
from cuesta.domain.state import PlanState
from cuesta.domain.timelines import Move, list_live_moves
from cuesta.protocol.capabilities import NO_CAPABILITIES
from cuesta.protocol.fence import Point
from cuesta.risk.assessment import assess_change, assess_features, assess_plans
from cuesta.risk.inputs import Circumstances, MapFeature, MoveContent, RanchMap
from cuesta.risk.warnings import Finding, MoveReference
from cuesta.storage.connection.threads import compute_in_transaction
from cuesta.storage.edits.edit_records import Edit, decode_fence
from cuesta.storage.plans.change_records import fetch_patches
from cuesta.storage.plans.holdings import CollarHolding, fetch_herd_holdings
from cuesta.storage.plans.loading import load_plans
from cuesta.storage.ranches.ranch_maps import load_ranch_map
from cuesta.storage.ranches.transactions import RanchSnapshot

# Edits never change, and each read of a herd needs those of its whole plan.
_contents: LRUCache[str, MoveContent] = LRUCache(16_384)


class StandingRisks(NamedTuple):
    findings: list[Finding]
    suspended_moves: list[MoveReference]


async def assess_operation(
    ranch: RanchSnapshot,
    before: PlanState,
    after: PlanState,
    new_edits: Iterable[Edit],
    holdings: Mapping[str, CollarHolding],
    former_holdings: Mapping[str, CollarHolding],
) -> list[Finding]:
    """Return the new risks. `holdings` must include each collar whose plan changes."""
    positions = {dev_eui: position for dev_eui, (_, position) in holdings.items() if position}
    groups = _group_holdings(holdings)
    circumstances = await _load_circumstances(ranch, before, after, new_edits, groups, positions)
    # No handover leads from the fence of another ranch, and the animal's position there is not disclosed.
    circumstances = replace(
        circumstances,
        former_holding_groups=[
            HoldingGroup(group.holding._replace(capabilities=NO_CAPABILITIES), group.dev_euis)
            for group in _group_holdings(former_holdings)
        ],
    )
    # An emergency release leaves no fence, so it never waits for a large map.
    has_fence = any(move.fence_digest for move in _list_moves(after))
    ranch_map = await load_ranch_map(ranch) if has_fence else RanchMap()
    return await compute_in_transaction(
        ranch.connection, assess_change, before, after, ranch_map, circumstances
    )


async def assess_map_change(
    ranch: RanchSnapshot, saved_features: Sequence[MapFeature], deleted_paddock_ids: Set[str]
) -> list[Finding]:
    plans, circumstances = await _load_collars(ranch, await load_plans(ranch, with_collars=False))
    return await compute_in_transaction(
        ranch.connection, assess_features, plans, saved_features, deleted_paddock_ids, circumstances
    )


async def assess_herds(ranch: RanchSnapshot, plans: PlanState) -> dict[str, StandingRisks]:
    """Return the risks that last, by herd id. The cohorts of `plans` need no DevEUIs."""
    plans, circumstances = await _load_collars(ranch, plans)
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


async def _load_collars(ranch: RanchSnapshot, plans: PlanState) -> tuple[PlanState, Circumstances]:
    """Return `plans` with the members of each cohort. They come with the holdings, which saves a scan."""
    cohort_groups, positions = await fetch_herd_holdings(ranch, list(plans.herds_by_id))
    cohorts = []
    for cohort in plans.cohorts:
        members = (group.dev_euis for group in cohort_groups.get(cohort.cohort_id, ()))
        cohorts.append(replace(cohort, dev_euis=frozenset[str]().union(*members)))
    plans = replace(plans, cohorts=cohorts)
    groups = list(chain.from_iterable(cohort_groups.values()))
    return plans, await _load_circumstances(ranch, plans, plans, (), groups, positions)


def _group_holdings(holdings: Mapping[str, CollarHolding]) -> list[HoldingGroup]:
    """`fetch_holdings` gives the collars of a group the same object."""
    members: defaultdict[int, list[str]] = defaultdict(list)
    for dev_eui, (holding, _) in holdings.items():
        members[id(holding)].append(dev_eui)
    return [HoldingGroup(holdings[dev_euis[0]].holding, frozenset(dev_euis)) for dev_euis in members.values()]


async def _load_circumstances(
    ranch: RanchSnapshot,
    before: PlanState,
    after: PlanState,
    new_edits: Iterable[Edit],
    groups: Sequence[HoldingGroup],
    positions: Mapping[str, Point],
) -> Circumstances:
    suspended_moves: dict[str, list[Move]] = {}
    if release_ids := list_release_ids(before):
        with suppress(HistoryUnavailableError):
            suspended_moves = list_suspended_moves(before, await fetch_patches(ranch, release_ids))
    contents = {edit.edit_id: _convert_edit(edit) for edit in new_edits}
    edit_ids = {move.edit_id for move in _list_moves(before) + _list_moves(after)}
    edit_ids.update(move.edit_id for moves in suspended_moves.values() for move in moves)
    contents |= await _fetch_contents(ranch, edit_ids - contents.keys())
    return Circumstances(
        contents=contents,
        holding_groups=groups,
        positions=positions,
        suspended_moves=suspended_moves,
        uncertain_dev_euis=await _find_uncertain_collars(ranch, groups),
    )


async def _find_uncertain_collars(ranch: RanchSnapshot, groups: Sequence[HoldingGroup]) -> frozenset[str]:
    query = """
        SELECT EXISTS (
            SELECT FROM collars c JOIN contacts USING (dev_eui) WHERE c.ranch_id = $1 AND capabilities IS NULL
        )
    """
    unheard = frozenset[str]().union(*(each.dev_euis for each in groups if each.holding.capabilities is None))
    return unheard if unheard and await ranch.connection.fetchval(query, ranch.ranch_id) else frozenset()


def _list_moves(plans: PlanState) -> list[Move]:
    moves = [move for herd in plans.herds.values() for move in list_live_moves(herd.moves, plans.now)]
    return moves + [move for cohort in plans.cohorts for move in cohort.individual_moves]


async def _fetch_contents(ranch: RanchSnapshot, edit_ids: Collection[str]) -> dict[str, MoveContent]:
    """An id without an edit, such as the empty one of a herd that never had a fence, gets no fence."""
    contents = {edit_id: _contents.get(edit_id) for edit_id in edit_ids}
    missing_ids = [edit_id for edit_id, content in contents.items() if content is None and edit_id]
    query = """
        SELECT edit_id, fence, handover, urgent, kind, paddock_name, paddock_id
        FROM edits WHERE edit_id = ANY ($1)
    """
    rows = await ranch.connection.fetch(query, missing_ids) if missing_ids else []
    for edit_id, fence, handover, urgent, kind, paddock_name, paddock_id in rows:
        content = MoveContent(
            decode_fence(fence), is_handover_requested(handover, urgent, kind), paddock_name, paddock_id
        )
        contents[edit_id] = _contents[edit_id] = content
    return {edit_id: content or MoveContent() for edit_id, content in contents.items()}


def _convert_edit(edit: Edit) -> MoveContent:
    requests_handover = is_handover_requested(edit.handover, edit.urgent, edit.kind)
    return MoveContent(edit.fence, requests_handover, edit.paddock_name, edit.paddock_id)
