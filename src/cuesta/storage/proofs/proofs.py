"""Reads the assignments, receipts and incidents that a proof of arrival states."""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cache
from itertools import groupby
from operator import itemgetter
from typing import Any, NamedTuple

from cuesta.domain.handovers import Handover
from cuesta.domain.history import Interval, Period, Span, list_uncovered_spans
from cuesta.storage.connection.batches import iterate_batches, iterate_with_pauses
from cuesta.storage.connection.threads import compute_in_transaction
from cuesta.storage.plans.edit_records import Edit, fetch_edit, fetch_edits
from cuesta.storage.plans.versions import fetch_version_fences
from cuesta.storage.progress.edit_progress import fetch_assignment_groups
from cuesta.storage.proofs.history import fetch_periods
from cuesta.storage.proofs.intervals import (
    CollarHistory,
    check_entry_count,
    fetch_histories,
    load_intervals,
)
from cuesta.storage.proofs.proof_incidents import AnimalIncident, fetch_period_incidents
from cuesta.storage.ranches.transactions import RanchSnapshot

# This selects each collar's receipts for the versions $3 to $4, and its next confirmation after those.
_SELECT_RECEIPTS = """
    SELECT dev_eui, ARRAY(
        SELECT (
            version, ranch_id = $1, kind, encode(tag, 'hex'), received_at, gateway_ids, has_handover,
            previous_fingerprint
        ) FROM find_receipts(c.dev_eui, first_version, last_version) WHERE kind <> 'settled'
        ORDER BY version, received_at, kind DESC
    ), (
        SELECT CASE WHEN ranch_id = $1 THEN received_at END
        FROM find_next_confirmations(c.dev_eui, last_version, '-Infinity', 1)
    ) FROM unnest($2::text[], $3::integer[], $4::integer[]) AS c (dev_eui, first_version, last_version)
"""

# A collar whose clock is ahead can activate the versions $2 before their time $3. It then confirms one of
# them, or confirms a later version before that version's own time. $4 has the collars of those versions.
_SELECT_FIRST_CONFIRMATION = """
    WITH v AS (
        SELECT DISTINCT version, activate_at FROM versions
        WHERE ranch_id = $1 AND version >= ($2::integer[])[1]
            AND (version = ANY ($2) OR (assigned_at <= $3::float8 AND activate_at NOTNULL))
    )
    SELECT min(received_at) FROM v JOIN (
        SELECT version, received_at FROM receipts
        WHERE ranch_id = $1 AND version = ANY (ARRAY(SELECT version FROM v)) AND kind = 'confirmed'
        UNION ALL
        SELECT version, received_at FROM packed_receipts
        WHERE dev_eui = ANY ($4) AND kind = 'confirmed' AND last_version >= ($2::integer[])[1]
            AND first_version <= (SELECT max(version) FROM v)
    ) r USING (version) WHERE version = ANY ($2) OR received_at < activate_at
"""

_SELECT_RECEIPT_VERSIONS = """
    SELECT dev_eui, version FROM receipts WHERE ranch_id = $1 AND version = ANY ($2)
    UNION ALL
    SELECT dev_eui, version FROM packed_receipts WHERE dev_eui = ANY (ARRAY(
        SELECT dev_eui FROM periods WHERE ranch_id = $1 AND (
            cohort_id IN (SELECT cohort_id FROM versions WHERE edit_id = $3)
            OR build_retired_cohort_id(dev_eui) IN (SELECT cohort_id FROM versions WHERE edit_id = $3)
        )
    )) AND kind IN ('confirmed', 'stored') AND last_version >= ($2::integer[])[1]
        AND first_version <= ($2::integer[])[cardinality($2)] AND version = ANY ($2) AND ranch_id = $1
"""

_HAS_EDIT = """(
    dev_eui = ANY ($2)
    OR build_retired_cohort_id(dev_eui) IN (SELECT cohort_id FROM versions WHERE edit_id = $3)
)"""


class _Entry(NamedTuple):
    period: Period
    interval: Interval
    possible_span: Span | None


class ReceiptEvidence(NamedTuple):
    kind: str
    tag: str
    received_at: float
    gateway_ids: list[str]
    has_handover: bool
    # Set if the tag covers only one fingerprint of the version's set of predecessors.
    previous_fingerprint: int | None


@dataclass(slots=True)
class AssignmentEvidence:
    period: Period
    interval: Interval
    possible_span: Span | None  # The collar can have enforced the version during this part of the period.
    receipts: list[ReceiptEvidence]
    replaced_at: float | None
    handover: Handover


@dataclass(frozen=True, slots=True)
class Evidence:
    periods: list[Period]
    edits: list[Edit]
    assignments: list[AssignmentEvidence]
    incidents: list[AnimalIncident]
    spans_without_collar: Sequence[Span] = ()


async def fetch_period_evidence(
    ranch: RanchSnapshot, periods: Sequence[Period], start: float, end: float
) -> Evidence:
    """Return what was due, stored, cancelled or possibly enforced in `periods` from `start` to `end`."""
    periods = [period for period in periods if period.started_at <= end and period.ended_at > start]
    end_times = {period.dev_eui: end for period in periods}
    all_periods = await fetch_periods(ranch, "dev_eui = ANY ($2)", list(end_times))
    histories = await fetch_histories(ranch, all_periods, start, end_times)
    known_versions = {
        version
        for history in histories.values()
        for version in (*history.activation_times, *history.stored_times)
    }
    lookup = await load_intervals(ranch, periods, known_versions, start, end)
    entries: list[_Entry] = []
    select_scheduled = cache(
        lambda memberships: {
            version
            for version, interval in lookup.get_intervals(memberships).items()
            if interval.was_due(start, end)
            or interval.was_cancelled(start, min(end, memberships[-1].ended_at))
        }
    )

    def select_entries() -> None:
        for period in periods:
            first, last = max(start, period.started_at), min(end, period.ended_at)
            history = histories[period.dev_eui]
            spans = history.list_possible_spans(period, end)
            versions = {version for version, time in history.stored_times.items() if first <= time <= last}
            versions.update(
                version for version, span in spans.items() if span.start <= last and span.end > first
            )
            versions.update(select_scheduled(period.memberships))
            entries.extend(
                _list_entries(period, versions, lookup.get_intervals(period.memberships), history, spans)
            )
            check_entry_count(len(entries))

    await compute_in_transaction(ranch.connection, select_entries)
    edits = await fetch_edits(ranch, {entry.interval.edit_id for entry in entries})
    return Evidence(
        periods,
        sorted(edits.values(), key=lambda edit: (edit.version, edit.is_copy)),
        await _add_receipts(ranch, entries),
        await fetch_period_incidents(ranch, dict.fromkeys(periods, Span(start, end))),
        list_uncovered_spans(periods, start, end),
    )


async def fetch_edit_evidence(ranch: RanchSnapshot, edit_id: str) -> Evidence:
    """Return an edit's versions in each period in which they were due or possibly enforced.

    Any other version that has a receipt, or counts for the edit's progress, is stated in its last period.
    """
    edit = await fetch_edit(ranch, edit_id)
    now = ranch.plan_time
    query = "SELECT ARRAY(SELECT DISTINCT version FROM versions WHERE edit_id = $1 ORDER BY 1)"
    edit_versions = await ranch.connection.fetchval(query, edit_id)
    required_versions = await _fetch_required_versions(ranch, edit_id, edit_versions)
    periods = await fetch_periods(ranch, _HAS_EDIT, list(required_versions), edit_id)
    intervals = await _fetch_edit_intervals(ranch, periods, edit_id, edit_versions)
    start = await ranch.connection.fetchval(
        _SELECT_FIRST_CONFIRMATION,
        ranch.ranch_id,
        edit_versions,
        edit.activate_at,
        {period.dev_eui for period in periods},
    )
    start = min(start or now, now)
    end_times: defaultdict[str, float] = defaultdict(float)
    for period, own_intervals in intervals.items():
        for interval in own_intervals.values():
            start = min(start, interval.due_from)
            end_times[period.dev_eui] = max(end_times[period.dev_eui], min(interval.due_from, now))
    histories = await fetch_histories(ranch, periods, math.nextafter(start, 0), end_times)
    entries: list[_Entry] = []
    incident_spans: dict[Period, Span] = {}

    def select_entries() -> None:
        for period, own_intervals in reversed(intervals.items()):
            history = histories[period.dev_eui]
            spans = history.list_possible_spans(period, now)
            versions = spans.keys() & edit_versions | required_versions[period.dev_eui] & own_intervals.keys()
            versions.update(
                version for version, interval in own_intervals.items() if interval.was_due(0, now)
            )
            for entry in reversed(_list_entries(period, versions, own_intervals, history, spans)):
                required_versions[period.dev_eui].discard(entry.interval.version)
                entries.append(entry._replace(interval=entry.interval._replace(edit_id=edit_id)))
                if span := entry.possible_span:
                    known = incident_spans.get(period, span)
                    incident_spans[period] = Span(min(known.start, span.start), max(known.end, span.end))
            check_entry_count(len(entries))
        entries.reverse()

    await compute_in_transaction(ranch.connection, select_entries)
    return Evidence(
        list(dict.fromkeys(entry.period for entry in entries)),
        [edit],
        await _add_receipts(ranch, entries),
        await fetch_period_incidents(ranch, incident_spans),
    )


async def _fetch_required_versions(
    ranch: RanchSnapshot, edit_id: str, edit_versions: Sequence[int]
) -> defaultdict[str, set[int]]:
    """Return each collar's version that counts for the edit's progress, and those that have a receipt."""
    versions = defaultdict(set)
    for group in await fetch_assignment_groups(ranch, [edit_id], with_dev_euis=True):
        for dev_eui in group.dev_euis:
            versions[dev_eui].add(group.version)
    rows = await ranch.connection.fetch(_SELECT_RECEIPT_VERSIONS, ranch.ranch_id, edit_versions, edit_id)
    for dev_eui, version in rows:
        versions[dev_eui].add(version)
    return versions


async def _fetch_edit_intervals(
    ranch: RanchSnapshot, periods: Sequence[Period], edit_id: str, edit_versions: Sequence[int]
) -> dict[Period, dict[int, Interval]]:
    """Return the intervals of `edit_versions` in each period since its collar was assigned the edit.

    A copy of an edit shares its versions. So these continue in a copy, but a copy has no earlier periods.
    """
    lookup = await load_intervals(ranch, periods, edit_versions)
    assigned_dev_euis = set()
    result = {}
    for period in periods:
        intervals = lookup.list_with_releases(period)
        intervals = {version: intervals[version] for version in edit_versions if version in intervals}
        if any(interval.edit_id == edit_id for interval in intervals.values()):
            assigned_dev_euis.add(period.dev_eui)
        if period.dev_eui in assigned_dev_euis:
            result[period] = intervals
    return result


def _list_entries(
    period: Period,
    versions: set[int],
    own_intervals: Mapping[int, Interval],
    history: CollarHistory,
    possible_spans: Mapping[int, Span],
) -> list[_Entry]:
    """Return those of `versions` that were assigned in `period`, or before it and are then never due."""
    entries = []
    for version in sorted(versions):
        if interval := own_intervals.get(version):
            entries.append(_Entry(period, interval, possible_spans.get(version)))
        elif (interval := history.intervals.get(version)) and interval.assigned_at < period.ended_at:
            entries.append(_Entry(period, interval._replace(due_from=math.inf), possible_spans.get(version)))
    return entries


async def _add_receipts(ranch: RanchSnapshot, entries: Sequence[_Entry]) -> list[AssignmentEvidence]:
    versions: defaultdict[str, set[int]] = defaultdict(set)
    for entry in entries:
        versions[entry.period.dev_eui].add(entry.interval.version)
    bounds = [list(map(select_bound, versions.values())) for select_bound in (min, max)]
    rows = await ranch.connection.fetch(_SELECT_RECEIPTS, ranch.ranch_id, list(versions), *bounds)
    receipts = {
        dev_eui: _group_receipts(versions[dev_eui], *values)
        async for dev_eui, *values in iterate_with_pauses(rows)
    }
    fences = await fetch_version_fences(ranch, set[int]().union(*versions.values()))
    return [
        AssignmentEvidence(
            *entry,
            [receipt for receipt in own_receipts if receipt.received_at <= entry.period.reassigned_at],
            replaced_at,
            fences[entry.interval.version].handover,
        )
        async for batch in iterate_batches(entries)
        for entry in batch
        for own_receipts, replaced_at in [receipts[entry.period.dev_eui][entry.interval.version]]
    ]


def _group_receipts(
    versions: set[int], rows: Sequence[tuple[Any, ...]], replaced_at: float | None
) -> dict[int, tuple[list[ReceiptEvidence], float | None]]:
    """Return each version's receipts, and the time of the next confirmation if that is for this ranch.

    `rows` and `replaced_at` are the values of `_SELECT_RECEIPTS` for one collar.
    """
    rows_by_version = {version: list(group) for version, group in groupby(rows, itemgetter(0))}
    result = {}
    for version in sorted(versions | rows_by_version.keys(), reverse=True):
        own_rows = rows_by_version.get(version, ())
        result[version] = [ReceiptEvidence._make(row[2:]) for row in own_rows], replaced_at
        for _, is_own_ranch, kind, _, received_at, *_ in own_rows:
            if kind == "confirmed":
                replaced_at = received_at if is_own_ranch else None
    return result
