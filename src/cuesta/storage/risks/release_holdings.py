"""A cheaper form of `fetch_holdings` for an emergency release (journal/releases-across-ranches.md).

A collar that has confirmed a fence, and has no later version, loses that fence and can store no move. No
report changes that result, so its contact is not read.
"""

from collections.abc import Collection

from cuesta.domain.holdings import Holding, HoldingGroup, Holdings
from cuesta.domain.state import PlanState
from cuesta.protocol.capabilities import NO_CAPABILITIES
from cuesta.storage.plans.contents import fetch_contents
from cuesta.storage.ranches.transactions import RanchSnapshot
from cuesta.storage.risks.holdings import fetch_holdings

_SELECT_UNSETTLED_COLLARS = """
    SELECT string_agg(dev_eui, ' ')
    FROM unnest($2::text[], $3::text[], $4::integer[]) AS cohort (herd_id, cohort_id, version), LATERAL (
        SELECT dev_eui FROM collars c
        WHERE ranch_id = $1 AND c.herd_id = cohort.herd_id AND c.cohort_id = cohort.cohort_id
            AND (confirmed_version <> version OR desired_version <> version)
        OFFSET 0
    ) AS unsettled
"""


async def fetch_release_holdings(
    ranch: RanchSnapshot, before: PlanState, dev_euis: Collection[str]
) -> Holdings:
    """The holdings of settled collars have only their active fence, so they suit no other operation."""
    remaining = set(dev_euis)
    # Pens are left to the full path, because each would scan its whole herd again.
    cohorts = [
        cohort
        for cohort in before.cohorts
        if len(cohort.schedule.versions) == 1
        and not cohort.individual_moves
        and before.list_steps(cohort)[0].move.fence_digest
        and cohort.dev_euis <= remaining
    ]
    if not cohorts:
        return await fetch_holdings(ranch, remaining)
    text = await ranch.connection.fetchval(
        _SELECT_UNSETTLED_COLLARS,
        ranch.ranch_id,
        [before.get_herd_of(cohort).herd_id for cohort in cohorts],
        [cohort.cohort_id for cohort in cohorts],
        [cohort.schedule.versions[0] for cohort in cohorts],
    )
    unsettled = frozenset((text or "").split())
    edit_ids = [before.list_steps(cohort)[0].move.edit_id for cohort in cohorts]
    contents = await fetch_contents(ranch.connection, edit_ids)
    groups = []
    for cohort, edit_id in zip(cohorts, edit_ids, strict=True):
        if (fence := contents[edit_id].fence).rings and (settled := cohort.dev_euis - unsettled):
            holding = Holding(fence, capabilities=NO_CAPABILITIES, is_heard=True)
            groups.append(HoldingGroup(holding, cohort.cohort_id, settled))
            remaining -= settled
    others = await fetch_holdings(ranch, remaining)
    return Holdings([*groups, *others.groups], others.positions)
