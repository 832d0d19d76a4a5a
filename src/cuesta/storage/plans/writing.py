"""Writes the herds, cohorts, versions and collars that an operation has changed."""

from collections.abc import Sequence

from cuesta.domain.issuing import Issue, IssuedCohort
from cuesta.domain.state import PlanState
from cuesta.domain.timelines import list_pending_moves
from cuesta.storage.collars.periods import update_periods
from cuesta.storage.ranches.transactions import LockedRanch

_UPSERT_HERD = """
    INSERT INTO herds (ranch_id, herd_key, herd_id, moves, version, source_keys)
    VALUES ($1, $2, $3, $4, $5, $6)
    ON CONFLICT (herd_key) DO UPDATE SET (herd_id, moves, version) = ($3, $4, $5)
"""

_UPSERT_COHORT = """
    WITH withdrawn AS (
        UPDATE versions SET withdrawn_at = $8 WHERE cohort_id = $2 AND version = ANY ($9)
    ), assigned AS (
        INSERT INTO versions (ranch_id, cohort_id, version, edit_id, activate_at, assigned_at, previous_fence)
        SELECT $1, $2, new.version, coalesce(nullif(new.edit_id, ''), old.edit_id),
            CASE WHEN old.version IS NULL THEN new.activate_at ELSE old.activate_at END,
            coalesce(old.assigned_at, $8), old.previous_fence
        FROM unnest($10::integer[], $11::text[], $12::bigint[]) AS new (version, edit_id, activate_at)
        LEFT JOIN LATERAL (
            SELECT * FROM versions WHERE ranch_id = $1 AND version = new.version LIMIT 1
        ) AS old ON true
    )
    INSERT INTO cohorts (ranch_id, cohort_id, herd_key, individual_moves, versions, start_times, move_keys)
    VALUES ($1, $2, $3, $4, $5, $6, $7)
    ON CONFLICT (cohort_id) DO UPDATE
    SET (individual_moves, versions, start_times, move_keys) = ($4, $5, $6, $7)
"""

# An assignment is not progress, so it does not renew `queued_at`.
_UPDATE_COLLARS = """
    UPDATE collars SET cohort_id = $2, herd_id = $3, revision = $4, desired_version = $5,
        edit_version = coalesce($6,
            CASE WHEN cohort_id IS NULL OR herd_id <> $3 THEN $7 ELSE edit_version END),
        queued_at = CASE
            WHEN desired_version = $5 OR (stored_version > confirmed_version AND stored_version = ANY ($8))
            THEN queued_at ELSE coalesce(queued_at, $9)
        END
    WHERE dev_eui = ANY ($1)
"""


async def write_plans(ranch: LockedRanch, before: PlanState, issue: Issue) -> None:
    await _write_herds(ranch, before, issue)
    await _write_cohorts(ranch, before, issue)
    if cohorts := [cohort for cohort in issue.cohorts if cohort.changed_dev_euis]:
        await _write_collars(ranch, before, issue, cohorts)


async def _write_herds(ranch: LockedRanch, before: PlanState, issue: Issue) -> None:
    await ranch.connection.executemany(
        _UPSERT_HERD,
        [
            (ranch.ranch_id, herd.key, herd.herd_id, herd.moves, herd.version, herd.source_keys)
            for herd in issue.herds
            if herd != before.herds.get(herd.key)
        ],
    )
    times = [time for cohort in issue.cohorts for time in cohort.schedule.start_times[1:2]]
    times += [
        move.starts_at for herd in issue.herds for move in list_pending_moves(herd.moves, before.now)[:1]
    ]
    await ranch.connection.execute(
        """
        WITH deleted_herds AS (DELETE FROM herds WHERE herd_key = ANY ($3)),
        deleted_cohorts AS (DELETE FROM cohorts WHERE cohort_id = ANY ($4)),
        moved_herds AS (UPDATE herds SET awaits_ready = true WHERE herd_key = ANY ($5))
        UPDATE ranches SET next_due_at = $2 WHERE ranch_id = $1 AND $2 < coalesce(next_due_at, 'Infinity')
        """,
        ranch.ranch_id,
        min(times, default=None),
        before.herds.keys() - {herd.key for herd in issue.herds},
        {cohort.cohort_id for cohort in before.cohorts} - {cohort.cohort_id for cohort in issue.cohorts},
        {cohort.herd_key for cohort in issue.cohorts if cohort.has_new_due_version},
    )


async def _write_cohorts(ranch: LockedRanch, before: PlanState, issue: Issue) -> None:
    """Write even the unchanged ones, because loading drops the individual moves that have ended."""
    await ranch.connection.executemany(
        _UPSERT_COHORT,
        [
            (
                *(
                    ranch.ranch_id,
                    cohort.cohort_id,
                    cohort.herd_key,
                    cohort.individual_moves,
                    *cohort.schedule,
                ),
                *(before.now, cohort.withdrawn_versions),
                *(list(zip(*cohort.new_versions, strict=True)) or [(), (), ()]),
            )
            for cohort in issue.cohorts
        ],
    )


async def _write_collars(
    ranch: LockedRanch, before: PlanState, issue: Issue, cohorts: Sequence[IssuedCohort]
) -> None:
    await ranch.connection.execute(
        "SELECT FROM collars WHERE dev_eui = ANY ($1) ORDER BY dev_eui FOR NO KEY UPDATE",
        [dev_eui for cohort in cohorts for dev_eui in cohort.changed_dev_euis],
    )
    herds = {herd.key: herd for herd in issue.herds}
    members = {cohort.cohort_id: cohort.dev_euis for cohort in before.cohorts}
    updates, moved_dev_euis = [], set[str]()
    for cohort in cohorts:
        herd, versions = herds[cohort.herd_key], cohort.schedule.versions
        edit_version = max(issue.edit_versions.get(edit_id, 0) for edit_id in cohort.edit_ids) or None
        kept_versions = [version for version in versions if version <= before.last_version]
        identity = cohort.changed_dev_euis, cohort.cohort_id, herd.herd_id, ranch.revision
        updates.append((*identity, versions[-1], edit_version, herd.version, kept_versions, ranch.now))
        moved_dev_euis |= set(cohort.changed_dev_euis).difference(members.get(cohort.cohort_id, ()))
    await ranch.connection.executemany(_UPDATE_COLLARS, updates)
    if moved_dev_euis:
        await update_periods(ranch, moved_dev_euis)
