"""Derives stays from periods and versions, so that no operation on plans has to record them."""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence, Set
from typing import NamedTuple

from asyncpg import Record

from cuesta.domain.grazing import Land, Stay, iterate_stays
from cuesta.domain.history import CohortVersion, Membership, Span, list_intervals
from cuesta.protocol.fence import MAX_VERSION
from cuesta.storage.connection.threads import compute_in_transaction
from cuesta.storage.ranches.transactions import LockedRanch, RanchSnapshot

_SELECT_PRUNED_TIME = "SELECT coalesce(pruned_until, 0) FROM ranches WHERE ranch_id = $1"
# A collar that release 0.1.0 transferred has no herd in its former ranch.
_SELECT_MEMBERSHIPS = """
    SELECT cohort_id, coalesce(herd_key, ''), started_at, ended_at, count(*) FROM periods
    WHERE ranch_id = $1 AND ended_at > $2 AND started_at < $3 GROUP BY 1, 2, 3, 4
"""
_SELECT_VERSIONS = f"""
    SELECT cohort_id, {", ".join(CohortVersion._fields)} FROM versions
    WHERE ranch_id = $1 AND withdrawn_at = 'Infinity' AND coalesce(activate_at, 0) <= $2::float8
"""
_SELECT_EDITS = """
    SELECT fence, paddock_id, paddock_name, kind, CASE kind WHEN 'undo' THEN saved_at END, array_agg(edit_id)
    FROM unnest($1::text[]) AS ids (id), LATERAL (SELECT * FROM edits WHERE edit_id = id OFFSET 0) AS edit
    GROUP BY 1, 2, 3, 4, 5
"""
_SELECT_UNRECEIVED_VERSIONS = """
    SELECT * FROM unnest($1::text[], $2::integer[]) AS v (cohort_id, version) WHERE NOT EXISTS (
        SELECT FROM (
            SELECT dev_eui FROM periods
            WHERE cohort_id = v.cohort_id AND v.version BETWEEN first_version AND last_version OFFSET 0
        ) p, find_receipts(p.dev_eui, v.version, v.version) OFFSET 0
    )
"""
_INSERT_STAYS = """
    INSERT INTO archived_stays SELECT $1, * FROM unnest(
        $2::float8[], $3::float8[], $4::text[], $5::integer[], $6::bytea[], $7::text[], $8::text[], $9::bool[]
    )
"""
_SELECT_ARCHIVED_STAYS = f"""
    SELECT {", ".join([*Stay._fields[:-1], *Land._fields])} FROM archived_stays WHERE ranch_id = $1
"""


class _Step(NamedTuple):
    due_from: float
    version: int
    land: Land
    kind: str
    undone_at: float | None  # The time at which the edit was saved, if it is an undo

    @property
    def is_undo(self) -> bool:
        """A collar can also get an undo's edit later, as when its pen ends."""
        return self.undone_at is not None and self.due_from <= self.undone_at


async def fetch_stays(ranch: RanchSnapshot, end: float) -> list[Stay]:
    """Return all stays of the ranch in time order. Those that last end at `end`."""
    pruned_until = await ranch.connection.fetchval(_SELECT_PRUNED_TIME, ranch.ranch_id)
    stays = await _derive_stays(ranch, Span(pruned_until, end))
    rows = await ranch.connection.fetch(_SELECT_ARCHIVED_STAYS, ranch.ranch_id)
    stays += (Stay._make((*row[:4], Land._make(row[4:]))) for row in rows)
    return sorted(stays, key=lambda stay: (*stay[:4], stay.land.fence))


async def archive_stays(ranch: LockedRanch, cutoff: float) -> None:
    """Call this in the transaction that raises the ranch's `pruned_until` to `cutoff`, before it does so."""
    pruned_until = await ranch.connection.fetchval(_SELECT_PRUNED_TIME, ranch.ranch_id)
    if cutoff > pruned_until and (stays := await _derive_stays(ranch, Span(pruned_until, cutoff))):
        columns = zip(*((*stay[:4], *stay.land) for stay in stays), strict=True)
        await ranch.connection.execute(_INSERT_STAYS, ranch.ranch_id, *columns)


async def _derive_stays(ranch: RanchSnapshot, span: Span) -> list[Stay]:
    connection = ranch.connection
    memberships = await connection.fetch(_SELECT_MEMBERSHIPS, ranch.ranch_id, *span)
    versions = await connection.fetch(_SELECT_VERSIONS, ranch.ranch_id, ranch.plan_time)
    edits = await connection.fetch(_SELECT_EDITS, list({row["edit_id"] for row in versions}))
    timelines = await compute_in_transaction(connection, _build_timelines, versions, edits)
    unreceived = set()
    if undone := [
        (key, version) for key, steps in timelines.items() for version in _list_undone_versions(steps)
    ]:
        rows = await connection.fetch(_SELECT_UNRECEIVED_VERSIONS, *zip(*undone, strict=True))
        unreceived = {(row[0], row[1]) for row in rows}
    return await compute_in_transaction(connection, _build_stays, memberships, timelines, unreceived, span)


def _build_timelines(version_rows: Sequence[Record], edit_rows: Sequence[Record]) -> dict[str, list[_Step]]:
    """Return the versions that became due in each cohort, in time order."""
    contents = {
        edit_id: (Land(fence, paddock_id, name, kind == "transit"), kind, undone_at)
        for fence, paddock_id, name, kind, undone_at, edit_ids in edit_rows
        for edit_id in edit_ids
    }
    versions = defaultdict(list)
    for cohort_id, *values in version_rows:
        versions[cohort_id].append(CohortVersion(*values))
    return {
        cohort_id: sorted(
            _Step(interval.due_from, interval.version, *contents[interval.edit_id])
            for interval in list_intervals(
                [Membership(cohort_id, 0, MAX_VERSION, 0, math.inf)], versions
            ).values()
            if interval.due_from < interval.due_until
        )
        for cohort_id in versions
    }


def _list_undone_versions(steps: Sequence[_Step]) -> list[int]:
    """Return the versions that an undo replaced by the fence before them."""
    previous_fences = [b"", *(step.land.fence for step in steps)]
    return [
        step.version
        for previous_fence, step, following in zip(previous_fences, steps, steps[1:], strict=False)
        if following.is_undo
        and step.kind != "release"
        and step.land.fence != following.land.fence == previous_fence
    ]


def _build_stays(
    memberships: Sequence[Record],
    timelines: Mapping[str, Sequence[_Step]],
    skipped_versions: Set[tuple[str, int]],
    span: Span,
) -> list[Stay]:
    count_changes: defaultdict[tuple[str, str], defaultdict[float, int]] = defaultdict(
        lambda: defaultdict(int)
    )
    for cohort_id, herd_key, started_at, ended_at, collar_count in memberships:
        count_changes[cohort_id, herd_key][started_at] += collar_count
        count_changes[cohort_id, herd_key][ended_at] -= collar_count
    stays: list[Stay] = []
    for (cohort_id, herd_key), changes in count_changes.items():
        steps = timelines.get(cohort_id, ())
        lands = {
            step.due_from: step.land for step in steps if (cohort_id, step.version) not in skipped_versions
        }
        stays += iterate_stays(herd_key, changes, lands, span)
    return stays
