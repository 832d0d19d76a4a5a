"""Edits with the progress of their rollouts."""

from collections import Counter
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

from cuesta.domain import status
from cuesta.domain.schedules import is_due
from cuesta.domain.status import AssignmentState, CollarFacts
from cuesta.storage.collars.collar_states import (
    FACT_COLUMNS,
    FACT_NAMES,
    Collar,
    fetch_collar_plans,
    select_collars,
)
from cuesta.storage.plans.edit_records import EDIT_COLUMNS, Edit, decode_fence, fetch_edit, parse_edit
from cuesta.storage.plans.loading import load_plans
from cuesta.storage.ranches.transactions import RanchSnapshot

# The state of an assignment depends on no other fact. Computing and sorting all took a fifth of the time.
_DELIVERY_FACTS = (
    "confirmed_version", "stored_version", "unknown_version", "version_floor", "is_silent", "condition",
    "has_lost_stored_move",
)  # fmt: skip
_DELIVERY_FACT_NAMES = ", ".join(_DELIVERY_FACTS)
_NO_FACTS = CollarFacts(0, 0, 0, 0, 0, False, False, None, False, False)

# This selects, for each edit, the collars that were assigned it, with the highest version that each was
# assigned and the highest that it confirmed. OFFSET 0 keeps each lookup an index scan, whatever the
# statistics say.
_SELECT_GROUPS = f"""
    SELECT edit_id, edit_versions, groups.* FROM unnest($3::text[]) AS e (edit_id), LATERAL (
        SELECT array_agg(DISTINCT version) AS edit_versions FROM versions WHERE edit_id = e.edit_id
    ) AS all_versions, LATERAL (
        SELECT count(*), array_agg(dev_eui) FILTER (WHERE $4), assigned_version, receipt_version, cohort_id,
            {_DELIVERY_FACT_NAMES}
        FROM (
            SELECT dev_eui, max(assigned) AS assigned_version, max(confirmed) AS unpacked_version FROM (
                SELECT dev_eui, versions[width_bucket(last_version, versions)] AS assigned, NULL AS confirmed
                FROM (
                    SELECT cohort_id, array_agg(version ORDER BY version) AS versions,
                        max(withdrawn_at) AS withdrawn_at
                    FROM versions WHERE edit_id = e.edit_id GROUP BY cohort_id
                ) v, LATERAL (SELECT * FROM periods WHERE cohort_id = v.cohort_id OFFSET 0) p
                WHERE started_at <= withdrawn_at
                    AND versions[width_bucket(last_version, versions)] >= first_version
                UNION ALL
                SELECT dev_eui, NULL, version FROM receipts
                WHERE ranch_id = $1 AND version = ANY (edit_versions) AND kind = 'confirmed'
            ) AS entries GROUP BY dev_eui HAVING max(assigned) IS NOT NULL
        ) a, LATERAL (
            SELECT CASE WHEN c.ranch_id = $1 THEN cohort_id END AS cohort_id, {FACT_COLUMNS},
                greatest(unpacked_version, CASE WHEN packed_version >= edit_versions[1] THEN (
                    SELECT max(version) FROM packed_receipts r
                    WHERE dev_eui = a.dev_eui AND kind = 'confirmed' AND last_version >= edit_versions[1]
                        AND first_version <= edit_versions[cardinality(edit_versions)]
                        AND version = ANY (edit_versions) AND r.ranch_id = $1
                ) END) AS receipt_version
            FROM collars c LEFT JOIN LATERAL (  -- No contact changes the state of a confirmed version.
                SELECT * FROM contacts
                WHERE dev_eui = c.dev_eui AND edit_versions <> ARRAY[c.confirmed_version] OFFSET 0
            ) AS contacts USING (dev_eui) WHERE c.dev_eui = a.dev_eui OFFSET 0
        ) AS facts GROUP BY assigned_version, receipt_version, cohort_id, {_DELIVERY_FACT_NAMES}
    ) AS groups
"""
_SELECT_COHORT_GROUPS = f"""
    SELECT cohort_id, array_agg(dev_eui), {FACT_NAMES} FROM (
        SELECT cohort_id, dev_eui, {FACT_COLUMNS} FROM collars c LEFT JOIN contacts USING (dev_eui)
        WHERE c.ranch_id = $1 AND cohort_id = ANY ($3)
    ) AS facts GROUP BY cohort_id, {FACT_NAMES}
"""


@dataclass(frozen=True, slots=True)
class Progress:
    counts: Counter[AssignmentState] = field(default_factory=Counter)
    versions: set[int] = field(default_factory=set)  # The collars were counted by these versions.

    def add(self, state: AssignmentState, version: int, collar_count: int) -> None:
        self.counts[state] += collar_count
        if version:
            self.versions.add(version)


class EditStatus(NamedTuple):
    edit: Edit
    progress: Progress


class AssignmentGroup(NamedTuple):
    """Collars that are in the same state in one edit."""

    edit_id: str
    collar_count: int
    dev_euis: list[str]
    version: int
    is_due: bool
    state: AssignmentState
    # For a scheduled move, this is true if the collars may hold it although it was withdrawn.
    may_still_switch: bool
    cohort_id: str | None


class CollarProgress(NamedTuple):
    dev_eui: str
    version: int
    state: AssignmentState
    may_still_switch: bool
    stored_at: float | None
    confirmed_at: float | None
    collar: Collar | None  # None if the collar now belongs to another ranch.


async def fetch_edit_status(ranch: RanchSnapshot, edit_id: str) -> EditStatus:
    [edit_status] = await _fetch_statuses(ranch, [await fetch_edit(ranch, edit_id)])
    return edit_status


async def list_edits(
    ranch: RanchSnapshot, *, herd_id: str | None = None, after: int | None = None, limit: int
) -> list[EditStatus]:
    """Return edits, newest first. `after` is the version of the previous page's last edit."""
    rows = await ranch.connection.fetch(
        f"""
        SELECT {EDIT_COLUMNS} FROM edits WHERE (version < $3 OR $3 IS NULL) AND CASE
            WHEN $2::text IS NULL THEN ranch_id = $1 AND NOT is_copy
            ELSE herd_key = (SELECT herd_key FROM herds WHERE ranch_id = $1 AND herd_id = $2)
        END ORDER BY version DESC LIMIT $4
        """,
        ranch.ranch_id,
        herd_id,
        after,
        limit,
    )
    return await _fetch_statuses(ranch, [parse_edit(row) for row in rows])


async def fetch_assignment_groups(
    ranch: RanchSnapshot, edit_ids: Collection[str], *, with_dev_euis: bool
) -> list[AssignmentGroup]:
    """Among a collar's versions of an edit, one in its schedule counts first, then a confirmed one."""
    rows = await ranch.connection.fetch(_SELECT_GROUPS, ranch.ranch_id, ranch.now, edit_ids, with_dev_euis)
    plans = await fetch_collar_plans(ranch.connection, {row["cohort_id"] for row in rows})
    groups = []
    for edit_id, edit_versions, count, dev_euis, assigned, confirmed, cohort_id, *values in rows:
        facts = _build_delivery_facts(values)
        versions = plans[cohort_id].versions
        if version := min(set(edit_versions).intersection(versions), default=0):
            state = status.get_delivery_state(facts, version, version == versions[0])
            may_switch = False
        else:
            version, state = (confirmed, "confirmed") if confirmed else (assigned, "superseded")
            may_switch = status.may_still_switch(facts, assigned, versions)
        groups.append(
            AssignmentGroup(
                edit_id, count, dev_euis or [], version, version == versions[0], state, may_switch, cohort_id
            )
        )
    return groups


def _build_delivery_facts(values: Sequence[Any]) -> CollarFacts:
    return _NO_FACTS._replace(**dict(zip(_DELIVERY_FACTS, values, strict=True)))


async def _fetch_progress_groups(
    ranch: RanchSnapshot, edits: Sequence[Edit], *, with_dev_euis: bool
) -> list[AssignmentGroup]:
    """Also return, with version 0, the collars for which a move lies beyond the horizon of their schedule."""
    groups = await fetch_assignment_groups(
        ranch, [edit.edit_id for edit in edits], with_dev_euis=with_dev_euis
    )
    pending_ids = {edit.edit_id for edit in edits if not is_due(edit.activate_at, ranch.plan_time)}
    unissued = await _find_unissued_moves(ranch, pending_ids) if pending_ids else {}
    if not unissued:
        return groups
    groups = [group for group in groups if group.edit_id not in unissued.get(group.cohort_id, ())]
    rows = await ranch.connection.fetch(_SELECT_COHORT_GROUPS, ranch.ranch_id, ranch.now, list(unissued))
    for cohort_id, dev_euis, *facts in rows:
        state = status.get_delivery_state(CollarFacts(*facts), 0, is_due=False)
        groups += (
            AssignmentGroup(edit_id, len(dev_euis), dev_euis, 0, False, state, False, cohort_id)
            for edit_id in unissued[cohort_id]
        )
    return groups


async def _find_unissued_moves(ranch: RanchSnapshot, edit_ids: set[str]) -> dict[str | None, set[str]]:
    """Return those of `edit_ids` that apply to a cohort and have no version in it yet, by cohort id."""
    query = "SELECT DISTINCT herds.herd_id FROM edits JOIN herds USING (herd_key) WHERE edit_id = ANY ($1)"
    herd_ids = [row["herd_id"] for row in await ranch.connection.fetch(query, edit_ids)]
    plans = await load_plans(ranch, herd_ids, with_collars=False)
    unissued = {}
    for cohort in plans.cohorts:
        steps = plans.list_steps(cohort)[len(cohort.schedule.versions) :]
        if selected_ids := edit_ids.intersection(step.move.edit_id for step in steps):
            unissued[cohort.cohort_id] = selected_ids
    return unissued


async def list_collar_progress(
    ranch: RanchSnapshot,
    edit_id: str,
    *,
    states: Sequence[AssignmentState] | None = None,
    may_still_switch: bool | None = None,
    after: str | None = None,
    limit: int,
) -> list[CollarProgress]:
    """Return an edit's collars in DevEUI order."""
    edit = await fetch_edit(ranch, edit_id)
    is_scheduled = edit.activate_at is not None
    entries = sorted(
        (dev_eui, group.version, group.state, is_scheduled and group.may_still_switch)
        for group in await _fetch_progress_groups(ranch, [edit], with_dev_euis=True)
        if group.state in (states or [group.state])
        and may_still_switch in (None, is_scheduled and group.may_still_switch)
        for dev_eui in group.dev_euis
        if dev_eui > (after or "")
    )[:limit]
    dev_euis, versions = [entry[0] for entry in entries], [entry[1] for entry in entries]
    rows = await ranch.connection.fetch(
        """
        SELECT r.dev_eui, kind, received_at
        FROM unnest($1::text[], $2::integer[]) AS entry (dev_eui, version)
        CROSS JOIN find_receipts(entry.dev_eui, entry.version, entry.version) r
        """,
        dev_euis,
        versions,
    )
    times = {(dev_eui, kind): received_at for dev_eui, kind, received_at in rows}
    collars = {
        collar.dev_eui: collar for collar in await select_collars(ranch, "dev_eui = ANY ($3)", dev_euis)
    }
    return [
        CollarProgress(*entry, times.get((key, "stored")), times.get((key, "confirmed")), collars.get(key))
        for key, entry in zip(dev_euis, entries, strict=True)
    ]


async def _fetch_statuses(ranch: RanchSnapshot, edits: Sequence[Edit]) -> list[EditStatus]:
    statuses = {edit.edit_id: EditStatus(edit, Progress()) for edit in edits}
    for group in await _fetch_progress_groups(ranch, edits, with_dev_euis=False):
        statuses[group.edit_id].progress.add(group.state, group.version, group.collar_count)
    return await update_previous_fences(ranch, statuses.values())


async def update_previous_fences(ranch: RanchSnapshot, statuses: Collection[EditStatus]) -> list[EditStatus]:
    """Give each edit the handover that it has now. A reissued move can follow another fence than at first."""
    versions = [min(progress.versions, default=edit.version) for edit, progress in statuses]
    reissued = {
        version for version, (edit, _) in zip(versions, statuses, strict=True) if version != edit.version
    }
    query = "SELECT version, previous_fence FROM versions WHERE ranch_id = $1 AND version = ANY ($2)"
    rows = await ranch.connection.fetch(query, ranch.ranch_id, reissued) if reissued else []
    fences = {version: fence and decode_fence(fence) for version, fence in rows}
    return [
        EditStatus(edit if fence == edit.previous_fence else replace(edit, previous_fence=fence), progress)
        for version, (edit, progress) in zip(versions, statuses, strict=True)
        for fence in [fences.get(version, edit.previous_fence)]
    ]
