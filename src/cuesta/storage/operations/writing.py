"""Writes the edits, herds, cohorts, versions and collars that an operation has changed."""

from collections.abc import Sequence

from cuesta.domain.holdings import Holdings
from cuesta.domain.issuing import Issue, IssuedCohort, NewVersion
from cuesta.domain.state import PlanState
from cuesta.domain.timelines import list_pending_moves
from cuesta.protocol.fence import MAX_VERSION, Fence
from cuesta.storage.connection.write_batches import WriteBatch
from cuesta.storage.errors import ConflictError, VersionRateError
from cuesta.storage.operations.handovers import write_handovers
from cuesta.storage.operations.periods import update_periods
from cuesta.storage.plans.edit_records import Edit, insert_edits
from cuesta.storage.plans.queue import count_assigned_collars
from cuesta.storage.plans.versions import SELECT_VERSION_LIMIT, VERSION_INTERVAL_S
from cuesta.storage.ranches.transactions import LockedRanch

_UPSERT_HERDS = """
    upserted_herds AS (
        INSERT INTO herds AS h
            (ranch_id, changed_revision, herd_key, herd_id, moves, version, source_keys, awaits_ready)
        SELECT $1, $2, herd_key, herd_id, moves, version, source_keys,
            has_moved OR (SELECT awaits_ready FROM herds WHERE herd_key = new.source_keys[1]) IS TRUE
        FROM json_to_recordset($3) AS new (
            herd_key text, herd_id text, moves json, version integer, source_keys text[], has_moved boolean
        )
        ON CONFLICT (herd_key) DO UPDATE SET (changed_revision, herd_id, moves, version, awaits_ready) = (
            $2, excluded.herd_id, excluded.moves, excluded.version, h.awaits_ready OR h.herd_key = ANY ($4)
        )
    )
"""

_DELETE_HERDS = """
    deleted_herds AS (DELETE FROM herds WHERE herd_key = ANY ($1)),
    deleted_cohorts AS (DELETE FROM cohorts WHERE cohort_id = ANY ($2))
"""

_UPSERT_COHORTS = """
    new_cohorts AS (
        SELECT * FROM json_to_recordset($3) AS new (
            cohort_id text, herd_key text, individual_moves json, versions integer[], start_times float8[],
            move_keys integer[], withdrawn_versions integer[], new_versions json
        )
    ), upserted_cohorts AS (
        INSERT INTO cohorts
        SELECT cohort_id, $1, herd_key, individual_moves, versions, start_times, move_keys FROM new_cohorts
        ON CONFLICT (cohort_id) DO UPDATE SET (individual_moves, versions, start_times, move_keys)
            = (excluded.individual_moves, excluded.versions, excluded.start_times, excluded.move_keys)
    ), withdrawn AS (
        UPDATE versions v SET withdrawn_at = $2 FROM new_cohorts c
        WHERE v.cohort_id = ANY (ARRAY[c.cohort_id]) AND v.version = ANY (withdrawn_versions)
    ), assigned AS (
        SELECT c.cohort_id, new.version, coalesce(nullif(new.edit_id, ''), old.edit_id) AS edit_id,
            CASE WHEN old.version = new.version THEN old.activate_at ELSE new.activate_at END AS activate_at,
            CASE WHEN old.version = new.version THEN assigned_at ELSE $2 END AS assigned_at,
            coalesce(new.preceding_key, old.preceding_key) AS preceding_key,
            previous_fence, predecessor_set_id, is_correction,
            old.version = new.version OR old.preceding_key = new.preceding_key AS is_repeated
        FROM new_cohorts c, json_to_recordset(new_versions) AS new (
            version integer, edit_id text, activate_at bigint, preceding_key integer, old_version integer
        ) LEFT JOIN LATERAL (
            SELECT * FROM versions WHERE ranch_id = $1 AND version = old_version LIMIT 1
        ) AS old ON true
    ), inserted_versions AS (
        INSERT INTO versions (
            ranch_id, cohort_id, version, edit_id, activate_at, assigned_at, preceding_key,
            previous_fence, predecessor_set_id, is_correction
        )
        SELECT $1, cohort_id, version, edit_id, activate_at, assigned_at, preceding_key,
            CASE WHEN is_repeated THEN previous_fence END, CASE WHEN is_repeated THEN predecessor_set_id END,
            (is_repeated AND is_correction) IS TRUE
        FROM assigned
    )
"""
# The new versions that have no handover to take over from an existing one.
_SELECT_UNDECIDED_VERSIONS = "SELECT ARRAY(SELECT version FROM assigned WHERE is_repeated IS NOT TRUE)"

# Only a nested loop can join by ANY, so the rows are locked in the order of `lock_collars`.
# An assignment is not progress, so it does not renew `queued_at`.
_UPDATE_COLLARS = """
    updated_collars AS (
        UPDATE collars c SET cohort_id = new.cohort_id, herd_id = new.herd_id, revision = $1,
            desired_version = new.desired_version,
            edit_version = coalesce(new.edit_version, CASE
                WHEN c.cohort_id IS NULL OR c.herd_id <> new.herd_id THEN herd_version ELSE c.edit_version
            END),
            cohort_version = CASE
                WHEN c.cohort_id = new.cohort_id THEN c.cohort_version ELSE new.cohort_version
            END,
            queued_at = CASE
                WHEN c.desired_version = new.desired_version
                    OR (stored_version > confirmed_version AND stored_version = ANY (kept_versions))
                THEN queued_at ELSE coalesce(queued_at, $2)
            END
        FROM (
            SELECT dev_eui, cohort_id, herd_id, desired_version, edit_version, herd_version, cohort_version,
                kept_versions
            FROM json_to_recordset($3) AS cohort (
                dev_euis text, cohort_id text, herd_id text, desired_version integer, edit_version integer,
                herd_version integer, cohort_version integer, kept_versions integer[]
            ), unnest(string_to_array(dev_euis, ',')) AS dev_eui ORDER BY dev_eui COLLATE "C"
        ) AS new WHERE c.dev_eui = ANY (ARRAY[new.dev_eui])
    )
"""

_UPDATE_RANCH = """
    updated_ranch AS (
        UPDATE ranches SET last_version = coalesce($2, last_version), next_due_at = least(next_due_at, $3),
            queue_bound = coalesce($4, queue_bound) + $5,
            herd_edits_since = CASE
                WHEN NOT $6 OR herd_edits_until = revision - 1 THEN herd_edits_since ELSE revision - 1
            END,
            herd_edits_until = CASE WHEN $6 THEN revision ELSE herd_edits_until END
        WHERE ranch_id = $1
    )
"""


async def write_plans(
    ranch: LockedRanch,
    writes: WriteBatch,
    before: PlanState,
    issue: Issue,
    edits: Sequence[Edit],
    holdings: Holdings,
) -> dict[int, Fence]:
    """Return the handovers that were chosen anew, as the previous fence of each version.

    Some of the writes remain in `writes`, until `finish_writes`.
    """
    if issue.last_version > max(before.last_version, MAX_VERSION):
        raise ConflictError(f"ranch {ranch.ranch_id!r} has used all {MAX_VERSION} versions")
    insert_edits(writes, ranch.ranch_id, edits)
    _write_herds(ranch, writes, before, issue)
    _write_cohorts(ranch, writes, before, issue)
    versions = set(await writes.flush(_SELECT_UNDECIDED_VERSIONS))
    herd_keys = before.herds.keys() - {herd.key for herd in issue.herds}
    cohort_ids = {cohort.cohort_id for cohort in before.cohorts} - {
        cohort.cohort_id for cohort in issue.cohorts
    }
    if herd_keys or cohort_ids:
        writes.add(_DELETE_HERDS, herd_keys, cohort_ids)
        await writes.flush()
    fences = await write_handovers(ranch, writes, issue, versions, holdings)
    if moved_dev_euis := _write_collars(ranch, writes, before, issue):
        await writes.flush()
        await update_periods(ranch, moved_dev_euis)
    return fences


async def finish_writes(
    ranch: LockedRanch,
    writes: WriteBatch,
    before: PlanState,
    issue: Issue,
    *,
    is_rate_limited: bool,
    queued_count: int | None = None,
    is_herd_edit: bool = False,
) -> None:
    """Update the ranch's counters, and flush `writes`.

    `queued_count` is the result of `check_queue`. `is_herd_edit` states that the ranch's revision has no
    other change than `issue`, and that no collar has left its herd.
    """
    due_times = [time for cohort in issue.cohorts for time in cohort.schedule.start_times[1:2]]
    due_times += [
        move.starts_at for herd in issue.herds for move in list_pending_moves(herd.moves, before.now)[:1]
    ]
    has_new_versions = issue.last_version > before.last_version
    writes.add(
        _UPDATE_RANCH,
        ranch.ranch_id,
        issue.last_version if has_new_versions else None,
        min(due_times, default=None),
        queued_count,
        count_assigned_collars(issue),
        is_herd_edit,
    )
    version_limit = await writes.flush(SELECT_VERSION_LIMIT)
    if is_rate_limited and has_new_versions and issue.last_version > version_limit:
        raise VersionRateError(2 * VERSION_INTERVAL_S)


def _write_herds(ranch: LockedRanch, writes: WriteBatch, before: PlanState, issue: Issue) -> None:
    moved_keys = {cohort.herd_key for cohort in issue.cohorts if cohort.has_new_due_version}
    changed_keys = moved_keys | {cohort.herd_key for cohort in issue.cohorts if cohort.changed_dev_euis}
    rows = [
        {
            "herd_key": herd.key,
            "herd_id": herd.herd_id,
            "moves": herd.moves,
            "version": herd.version,
            "source_keys": herd.source_keys,
            "has_moved": herd.key in moved_keys,
        }
        for herd in issue.herds
        if herd.key in changed_keys or herd != before.herds.get(herd.key)
    ]
    writes.add(_UPSERT_HERDS, ranch.ranch_id, ranch.revision, rows, moved_keys)


def _write_cohorts(ranch: LockedRanch, writes: WriteBatch, before: PlanState, issue: Issue) -> None:
    stored_moves = {
        cohort.cohort_id: cohort.individual_moves for cohort in before.cohorts if not cohort.has_dropped_moves
    }

    def describe_version(new: NewVersion) -> dict[str, object]:
        _, preceding_key, old_version = issue.predecessors.get(new.version, (None, None, None))
        return new._asdict() | {"preceding_key": preceding_key, "old_version": old_version or new.version}

    rows = [
        {
            "cohort_id": cohort.cohort_id,
            "herd_key": cohort.herd_key,
            "individual_moves": cohort.individual_moves,
            **cohort.schedule._asdict(),
            "withdrawn_versions": cohort.withdrawn_versions,
            "new_versions": list(map(describe_version, cohort.new_versions)),
        }
        for cohort in issue.cohorts
        if cohort.new_versions or cohort.individual_moves != stored_moves.get(cohort.cohort_id)
    ]
    writes.add(_UPSERT_COHORTS, ranch.ranch_id, before.now, rows)


def _write_collars(ranch: LockedRanch, writes: WriteBatch, before: PlanState, issue: Issue) -> set[str]:
    """Return the collars that change their cohort."""
    herds = {herd.key: herd for herd in issue.herds}
    members = {cohort.cohort_id: cohort.dev_euis for cohort in before.cohorts}
    cohorts = [cohort for cohort in issue.cohorts if cohort.changed_dev_euis]

    def describe_cohort(cohort: IssuedCohort) -> dict[str, object]:
        versions = cohort.schedule.versions
        return {
            "dev_euis": ",".join(cohort.changed_dev_euis),
            "cohort_id": cohort.cohort_id,
            "herd_id": herds[cohort.herd_key].herd_id,
            "desired_version": versions[-1],
            "edit_version": max(issue.edit_versions.get(edit_id, 0) for edit_id in cohort.edit_ids) or None,
            "herd_version": herds[cohort.herd_key].version,
            "cohort_version": max(versions[0], before.last_version + 1),
            "kept_versions": [version for version in versions if version <= before.last_version],
        }

    writes.add(_UPDATE_COLLARS, ranch.revision, ranch.now, list(map(describe_cohort, cohorts)))
    return set[str]().union(
        *(set(cohort.changed_dev_euis).difference(members.get(cohort.cohort_id, ())) for cohort in cohorts)
    )
