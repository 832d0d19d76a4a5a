"""A retired collar keeps its fence and can still be on its animal, so an emergency release reaches it too.

It has no cohort. Its version of a release is a row of `versions` whose cohort id is derived from its DevEUI.
"""

from collections.abc import Sequence
from dataclasses import replace
from math import inf

from cuesta.domain.change_sets import ChangeKind
from cuesta.domain.reverting import find_release_id
from cuesta.domain.state import PlanState
from cuesta.risk.warnings import Finding, Risk
from cuesta.storage.collars.collar_states import IS_RESTORED, RELEASE_VERSION
from cuesta.storage.plans.edit_records import Edit
from cuesta.storage.plans.loading import load_plans
from cuesta.storage.ranches.transactions import LockedRanch
from cuesta.storage.risks.holdings import fetch_holdings

# All of the ranch's collars are locked at once, because the release goes on to lock the active ones.
# The result is 0 if none is retired.
_LOCK_COLLARS = """
    SELECT count(*) FROM (
        SELECT FROM collars
        WHERE ranch_id = $1 AND EXISTS (SELECT FROM collars WHERE ranch_id = $1 AND retired_at IS NOT NULL)
        ORDER BY dev_eui FOR NO KEY UPDATE
    ) AS locked
"""

# A restore can have lost the fence of any collar that it brought back.
_ASSIGN_RELEASE = f"""
    WITH released AS (
        UPDATE collars c SET desired_version = $2, revision = $3
        WHERE ranch_id = $1 AND retired_at IS NOT NULL AND (dev_eui = $6 OR $6 IS NULL) AND (
            {IS_RESTORED} OR desired_version > 0 AND NOT (confirmed_version = desired_version AND EXISTS (
                SELECT FROM versions v JOIN edits USING (edit_id)
                WHERE v.ranch_id = $1 AND v.version = confirmed_version AND fence = ''
            ))
        ) RETURNING dev_eui
    ), assigned AS (
        INSERT INTO versions (ranch_id, version, cohort_id, edit_id, assigned_at)
        SELECT $1, $2, build_retired_cohort_id(dev_eui), $4, $5 FROM released
    )
    SELECT ARRAY(TABLE released)
"""

_WITHDRAW_RELEASE = """
    WITH withdrawn AS (
        UPDATE versions v SET withdrawn_at = $3 FROM collars c
        WHERE c.ranch_id = $1 AND retired_at IS NOT NULL AND desired_version > confirmed_version
            AND v.cohort_id = build_retired_cohort_id(dev_eui) AND version = desired_version
        RETURNING dev_eui
    )
    UPDATE collars SET revision = $2 WHERE dev_eui IN (TABLE withdrawn)
"""


async def update_retired_collars(
    ranch: LockedRanch, kind: ChangeKind, before: PlanState, after: PlanState, edits: Sequence[Edit]
) -> list[Finding]:
    """Apply a change to the ranch's retired collars, and return what it means for them."""
    if kind == "release":
        return await _release_collars(ranch, edits[0])
    if kind in ("retirement", "replacement"):
        return await _assess_retirement(ranch, before, after)
    if kind == "undo" and find_release_id(before) and not find_release_id(after):
        # A collar that reports next week must not lose its fence to an emergency that is over.
        plans = (await load_plans(ranch, with_collars=False)).put_herds(after.herds.values())
        if not find_release_id(plans) and await ranch.connection.fetchval(_LOCK_COLLARS, ranch.ranch_id):
            await ranch.connection.execute(_WITHDRAW_RELEASE, ranch.ranch_id, ranch.revision, ranch.plan_time)
    return []


async def keep_release(ranch: LockedRanch, before: PlanState, after: PlanState, dev_eui: str) -> PlanState:
    """Assign a due, unconfirmed release again to a collar that was just retired, and count that version."""
    cohorts, _ = before.partition_cohorts({dev_eui})
    if not (cohorts and (release := before.list_steps(cohorts[0])[0].move).release_id):
        return after
    query = "SELECT confirmed_version FROM collars WHERE dev_eui = $1"
    if await ranch.connection.fetchval(query, dev_eui) >= cohorts[0].schedule.versions[0]:
        return after
    version = after.last_version + 1
    await _assign_release(ranch, version, release.edit_id, dev_eui)
    return replace(after, last_version=version)


async def _assign_release(ranch: LockedRanch, version: int, edit_id: str, dev_eui: str | None) -> list[str]:
    """Return the collars that get the release: `dev_eui`, or all retired ones that can have a fence."""
    dev_euis: list[str] = await ranch.connection.fetchval(
        _ASSIGN_RELEASE, ranch.ranch_id, version, ranch.revision, edit_id, ranch.plan_time, dev_eui
    )
    return dev_euis


async def _release_collars(ranch: LockedRanch, release: Edit) -> list[Finding]:
    if not await ranch.connection.fetchval(_LOCK_COLLARS, ranch.ranch_id):
        return []
    return _list_release_findings(await _assign_release(ranch, release.version, release.edit_id, None))


def _list_release_findings(dev_euis: Sequence[str]) -> list[Finding]:
    return (
        [Finding(Risk("releases_retired_collars", "note"), None, None, frozenset(dev_euis))]
        if dev_euis
        else []
    )


async def _assess_retirement(ranch: LockedRanch, before: PlanState, after: PlanState) -> list[Finding]:
    active_dev_euis = [cohort.dev_euis for cohort in after.cohorts if cohort.herd_key]
    retired = (
        frozenset[str]().union(*(cohort.dev_euis for cohort in before.cohorts)).difference(*active_dev_euis)
    )
    query = f"SELECT dev_eui FROM collars c WHERE dev_eui = ANY ($1) AND {RELEASE_VERSION} IS NOT NULL"
    findings = _list_release_findings(
        [row["dev_eui"] for row in await ranch.connection.fetch(query, retired)]
    )
    holdings = await fetch_holdings(ranch, retired)
    for cohort in before.cohorts:
        for holding, dev_euis in holdings.group_collars(cohort.dev_euis).items():
            if holding.is_heard and any(fence.rings for fence in holding.list_possible_fences(inf)):
                herd_id = before.get_herd_of(cohort).herd_id
                findings.append(Finding(Risk("keeps_fence", "caution"), herd_id, None, dev_euis))
    return findings
