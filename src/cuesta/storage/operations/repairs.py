"""Reissues the plan of a collar that cannot reach its due fence with the versions that it has."""

from collections.abc import Mapping
from dataclasses import replace

from cuesta.domain.schedules import build_unknown_schedule
from cuesta.domain.status import LATE_ACTIVATION_S
from cuesta.protocol.records import StorageLoss
from cuesta.storage.connection.database import Database
from cuesta.storage.operations.saving import save_reissue
from cuesta.storage.plans.loading import load_collar_plans
from cuesta.storage.ranches.transactions import LockedRanch, RanchSnapshot, write_ranch

# Two idle report intervals minus their jitter. One report can be a delayed webhook from before the
# move.
_MIN_LATE_REPORT_SPAN_S = 500


async def reissue_plans(ranch: LockedRanch, spent_versions: Mapping[str, int]) -> None:
    """Assign their plans again to the collars whose due version is at most that of `spent_versions`."""
    before = await load_collar_plans(ranch, list(spent_versions))
    dev_euis = {
        dev_eui
        for cohort in before.cohorts
        for dev_eui in cohort.dev_euis & spent_versions.keys()
        if cohort.schedule.versions[0] <= spent_versions[dev_eui]
    }
    selected, cohorts = before.partition_cohorts(dev_euis)
    cohorts += (
        replace(cohort, schedule=build_unknown_schedule(cohort.schedule.versions[-1])) for cohort in selected
    )
    if selected:
        await save_reissue(ranch, before, replace(before, cohorts=cohorts))


async def record_storage_loss(database: Database, ranch_id: str, loss: StorageLoss) -> None:
    """Flag a collar that has lost its fences, and reissue its plan unless it still accepts all of it.

    This is a compare-and-set: a new loss acts once per confirmed version, and a reissue is above the versions
    that caused it.
    """
    async with write_ranch(database, ranch_id, loss.received_at) as ranch:
        spent_version = await ranch.connection.fetchval(
            """
            UPDATE collars
            SET lost_version = CASE WHEN $7 THEN nullif($3, 0) ELSE lost_version END,
                held_versions = '{}', held_fingerprints = '{}', revision = $4
            WHERE ranch_id = $1 AND dev_eui = $2 AND retired_at IS NULL AND confirmed_version = $3
                AND (lost_version IS DISTINCT FROM $3 OR NOT $5)
            RETURNING greatest(stored_version, confirmed_version, $6)
            """,
            ranch_id,
            loss.dev_eui,
            loss.confirmed_version,
            ranch.revision,
            loss.is_new,
            loss.spent_version,
            loss.is_proven,
        )
        if spent_version is not None:
            await reissue_plans(ranch, {loss.dev_eui: spent_version})


async def record_wrong_clocks(ranch: LockedRanch, spent_versions: Mapping[str, int]) -> None:
    """Flag collars that activate moves at the wrong time, and give them the fence that is due."""
    await ranch.connection.execute(
        """
        UPDATE collars SET has_wrong_clock = true, revision = $3 WHERE dev_eui = ANY (ARRAY(
            SELECT dev_eui FROM collars WHERE ranch_id = $1 AND dev_eui = ANY ($2)
            ORDER BY dev_eui FOR NO KEY UPDATE
        ))
        """,
        ranch.ranch_id,
        list(spent_versions),
        ranch.revision,
    )
    await reissue_plans(ranch, spent_versions)


async def find_slow_clocks(ranch: RanchSnapshot) -> dict[str, int]:
    """Return the due version of each collar that has reported it as stored long after its time."""
    rows = await ranch.connection.fetch(
        f"""
        SELECT dev_eui, stored_version
        FROM collars c JOIN contacts USING (dev_eui) JOIN cohorts USING (cohort_id)
        WHERE c.ranch_id = $1 AND stored_version > confirmed_version AND stored_version = versions[1]
            AND reported_stored_version = stored_version AND reported_version < stored_version
            AND seen_at > start_times[1] + CASE WHEN has_wrong_clock THEN 0 ELSE {LATE_ACTIVATION_S} END
            AND (has_wrong_clock OR late_activation_s >= {_MIN_LATE_REPORT_SPAN_S})
            AND has_valid_time IS NOT FALSE
        """,
        ranch.ranch_id,
    )
    return {row["dev_eui"]: row["stored_version"] for row in rows}
