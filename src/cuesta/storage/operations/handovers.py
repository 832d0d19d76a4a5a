"""Issues versions whose handovers follow what collars hold. Tags cover a handover, so it never changes."""

from collections.abc import Collection

from cuesta.domain.handovers import Handover, choose_handovers, covers_holding
from cuesta.domain.holdings import Holdings
from cuesta.domain.issuing import MISSED_MOVE_LIMIT, Issue, issue_versions
from cuesta.domain.state import PlanState
from cuesta.protocol.fence import Fence
from cuesta.storage.connection.threads import compute_in_transaction
from cuesta.storage.connection.write_batches import WriteBatch, encode_bytea
from cuesta.storage.plans.versions import fetch_version_fences
from cuesta.storage.ranches.transactions import LockedRanch
from cuesta.storage.risks.holdings import fetch_holdings
from cuesta.storage.risks.release_holdings import fetch_release_holdings

# For this many pairs of a version and a holding, a thread costs more than the choice of the handovers.
_MAX_INLINE_PAIR_COUNT = 8

_UPDATE_HANDOVERS = """
    handovers AS (
        SELECT * FROM json_to_recordset($2)
            AS new (version integer, previous_fence bytea, predecessors bytea[], is_correction boolean)
    ), inserted_sets AS (
        INSERT INTO predecessor_sets
        SELECT $1, version, predecessors FROM handovers WHERE predecessors NOTNULL
    ), updated_versions AS (
        UPDATE versions v SET (previous_fence, predecessor_set_id, is_correction)
            = (h.previous_fence, CASE WHEN predecessors NOTNULL THEN h.version END, h.is_correction)
        FROM handovers h, LATERAL (
            SELECT ctid FROM versions WHERE ranch_id = $1 AND version = h.version OFFSET 0
        ) AS found WHERE v.ctid = found.ctid
    )
"""


async def prepare_issue(ranch: LockedRanch, before: PlanState, after: PlanState) -> Issue:
    """Issue versions. A collar shares those of a herd that it joins only if they give it its handover."""
    issue = issue_versions(before, after, ranch.version_floor)
    adopted = {route.dev_euis: route.versions[: MISSED_MOVE_LIMIT + 1] for route in issue.adopted_routes}
    fences = await fetch_version_fences(ranch, set[int]().union(*adopted.values()))
    holdings = await fetch_holdings(ranch, set[str]().union(*adopted))
    unserved_dev_euis: set[str] = set()
    for dev_euis, versions in adopted.items():
        for holding, members in holdings.group_collars(dev_euis).items():
            if not all(covers_holding(fences[version], holding) for version in versions if version in fences):
                unserved_dev_euis |= members
    return (
        issue_versions(before, after, ranch.version_floor, unserved_dev_euis) if unserved_dev_euis else issue
    )


async def fetch_affected_holdings(
    ranch: LockedRanch, issue: Issue, released_plans: PlanState | None = None
) -> Holdings:
    """Return the holdings of the collars whose versions change. Call this before writing `issue`.

    If `issue` is that of a release, `released_plans` are the plans before it.
    """
    dev_euis = [dev_eui for cohort in issue.cohorts for dev_eui in cohort.changed_dev_euis]
    if released_plans:
        return await fetch_release_holdings(ranch, released_plans, dev_euis)
    return await fetch_holdings(ranch, dev_euis)


async def write_handovers(
    ranch: LockedRanch, writes: WriteBatch, issue: Issue, new_versions: Collection[int], holdings: Holdings
) -> dict[int, Fence]:
    """Complete `new_versions`, which this transaction has inserted, and return their previous fences."""
    usual_predecessors: dict[int, int] = {}
    needed_versions: set[int] = set()
    for route in issue.routes:
        for index, version in enumerate(route.versions):
            if version in new_versions:
                predecessor = issue.predecessors.get(version)
                usual_predecessors[version] = predecessor.version if predecessor else 0
                needed_versions.update(route.versions[max(index - MISSED_MOVE_LIMIT - 1, 0) : index + 1])
                needed_versions.add(route.origin_version)
    if not usual_predecessors:
        return {}
    versions = await fetch_version_fences(ranch, needed_versions)
    arguments = versions, usual_predecessors, issue.routes, holdings
    if len(versions) * max(len(holdings.groups), 1) <= _MAX_INLINE_PAIR_COUNT:
        handovers = choose_handovers(*arguments)
    else:
        handovers = await compute_in_transaction(ranch.connection, choose_handovers, *arguments)
    rows = [_describe_handover(*each) for each in handovers.items()]
    writes.add(_UPDATE_HANDOVERS, ranch.ranch_id, rows)
    return {version: each.previous_fence for version, each in handovers.items() if each.previous_fence}


def _describe_handover(version: int, handover: Handover) -> dict[str, object]:
    previous_fence = encode_bytea(handover.previous_fence.to_bytes()) if handover.previous_fence else None
    predecessors = [encode_bytea(fence.to_bytes()) for fence in handover.predecessors]
    return {
        "version": version,
        "previous_fence": previous_fence,
        "predecessors": None if predecessors == [previous_fence] else predecessors,
        "is_correction": handover.is_correction,
    }
