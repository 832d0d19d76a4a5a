"""Writes the herds, cohorts, versions and collars that an operation has changed."""

from collections.abc import Sequence

from cuesta.domain.holdings import Holdings
from cuesta.domain.issuing import Issue, IssuedCohort, NewVersion
from cuesta.domain.state import PlanState
from cuesta.domain.timelines import list_pending_moves
from cuesta.protocol.fence import Fence
from cuesta.storage.operations.collar_rows import lock_collars
from cuesta.storage.operations.handovers import write_handovers
from cuesta.storage.operations.periods import update_periods
from cuesta.storage.ranches.transactions import LockedRanch

_UPSERT_HERD = """
    INSERT INTO herds (ranch_id, herd_key, herd_id, moves, version, source_keys, awaits_ready)
    VALUES ($1, $2, $3, $4, $5, $6,
        EXISTS (SELECT FROM herds WHERE herd_key = ($6::text[])[1] AND awaits_ready))
    ON CONFLICT (herd_key) DO UPDATE SET (herd_id, moves, version) = ($3, $4, $5)
"""

# The statement returns the new versions that have no handover to take over from an existing one.
_UPSERT_COHORT = """
    WITH cohort AS (
        INSERT INTO cohorts VALUES ($2, $1, $3, $4, $5, $6, $7)
        ON CONFLICT (cohort_id) DO UPDATE
        SET (individual_moves, versions, start_times, move_keys) = ($4, $5, $6, $7)
    ), withdrawn AS (
        UPDATE versions SET withdrawn_at = $8 WHERE cohort_id = $2 AND version = ANY ($9)
    ), assigned AS (
        SELECT new.version, coalesce(nullif(new.edit_id, ''), old.edit_id) AS edit_id,
            CASE WHEN old.version = new.version THEN old.activate_at ELSE new.activate_at END AS activate_at,
            CASE WHEN old.version = new.version THEN assigned_at ELSE $8 END AS assigned_at,
            coalesce(new.preceding_key, old.preceding_key) AS preceding_key,
            previous_fence, predecessor_set_id, is_correction,
            old.version = new.version OR old.preceding_key = new.preceding_key AS is_repeated
        FROM json_to_recordset($10) AS new (
            version integer, edit_id text, activate_at bigint, preceding_key integer, old_version integer
        ) LEFT JOIN LATERAL (
            SELECT * FROM versions WHERE ranch_id = $1 AND version = old_version LIMIT 1
        ) AS old ON true
    ), inserted AS (
        INSERT INTO versions (
            ranch_id, cohort_id, version, edit_id, activate_at, assigned_at, preceding_key,
            previous_fence, predecessor_set_id, is_correction
        )
        SELECT $1, $2, version, edit_id, activate_at, assigned_at, preceding_key,
            CASE WHEN is_repeated THEN previous_fence END, CASE WHEN is_repeated THEN predecessor_set_id END,
            (is_repeated AND is_correction) IS TRUE
        FROM assigned
    )
    SELECT version FROM assigned WHERE is_repeated IS NOT TRUE
"""

# An assignment is not progress, so it does not renew `queued_at`.
_UPDATE_COLLARS = """
    UPDATE collars SET cohort_id = $2, herd_id = $3, revision = $4, desired_version = $5,
        edit_version = coalesce($6,
            CASE WHEN cohort_id IS NULL OR herd_id <> $3 THEN $7 ELSE edit_version END),
        cohort_version = CASE WHEN cohort_id = $2 THEN cohort_version ELSE $10 END,
        queued_at = CASE
            WHEN desired_version = $5 OR (stored_version > confirmed_version AND stored_version = ANY ($8))
            THEN queued_at ELSE coalesce(queued_at, $9)
        END
    WHERE dev_eui = ANY (string_to_array($1, ','))
"""


async def write_plans(
    ranch: LockedRanch, before: PlanState, issue: Issue, holdings: Holdings
) -> dict[int, Fence]:
    """Return the handovers that were chosen anew, as the previous fence of each version."""
    await _write_herds(ranch, before, issue)
    versions = await _write_cohorts(ranch, before, issue)
    fences = await write_handovers(ranch, issue, versions, holdings)
    if cohorts := [cohort for cohort in issue.cohorts if cohort.changed_dev_euis]:
        await _write_collars(ranch, before, issue, cohorts)
    return fences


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


async def _write_cohorts(ranch: LockedRanch, before: PlanState, issue: Issue) -> set[int]:
    stored_moves = {
        each.cohort_id: each.individual_moves for each in before.cohorts if not each.has_dropped_moves
    }

    def describe_version(new: NewVersion) -> dict[str, object]:
        _, preceding_key, old_version = issue.predecessors.get(new.version, (None, None, None))
        return new._asdict() | {"preceding_key": preceding_key, "old_version": old_version or new.version}

    arguments = [
        (
            ranch.ranch_id,
            each.cohort_id,
            each.herd_key,
            each.individual_moves,
            *each.schedule,
            before.now,
            each.withdrawn_versions,
            list(map(describe_version, each.new_versions)),
        )
        for each in issue.cohorts
        if each.new_versions or each.individual_moves != stored_moves.get(each.cohort_id)
    ]
    return {row["version"] for row in await ranch.connection.fetchmany(_UPSERT_COHORT, arguments)}


async def _write_collars(
    ranch: LockedRanch, before: PlanState, issue: Issue, cohorts: Sequence[IssuedCohort]
) -> None:
    await lock_collars(
        ranch.connection, [dev_eui for cohort in cohorts for dev_eui in cohort.changed_dev_euis]
    )
    herds = {herd.key: herd for herd in issue.herds}
    members = {cohort.cohort_id: cohort.dev_euis for cohort in before.cohorts}
    updates = []
    moved_dev_euis = set[str]()
    for cohort in cohorts:
        herd = herds[cohort.herd_key]
        versions = cohort.schedule.versions
        edit_version = max(issue.edit_versions.get(edit_id, 0) for edit_id in cohort.edit_ids) or None
        kept_versions = [version for version in versions if version <= before.last_version]
        cohort_version = max(versions[0], before.last_version + 1)
        updates.append(
            (
                ",".join(cohort.changed_dev_euis),
                cohort.cohort_id,
                herd.herd_id,
                ranch.revision,
                versions[-1],
                edit_version,
                herd.version,
                kept_versions,
                ranch.now,
                cohort_version,
            )
        )
        moved_dev_euis |= set(cohort.changed_dev_euis).difference(members.get(cohort.cohort_id, ()))
    await ranch.connection.executemany(_UPDATE_COLLARS, updates)
    if moved_dev_euis:
        await update_periods(ranch, moved_dev_euis)
