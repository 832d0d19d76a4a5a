"""Reads the assignments, receipts and incidents that a proof of arrival states."""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cache
from typing import NamedTuple

from cuesta.domain.handovers import Handover
from cuesta.domain.history import (
    Interval,
    Period,
)
from cuesta.storage.collars.history import fetch_periods
from cuesta.storage.collars.incidents import Incident, fetch_incidents
from cuesta.storage.connection.batches import iterate_batches
from cuesta.storage.connection.threads import compute_in_transaction
from cuesta.storage.edits.edit_records import Edit, fetch_edit, fetch_edits
from cuesta.storage.edits.intervals import MAX_ENTRY_COUNT, check_entry_count, fetch_histories, load_intervals
from cuesta.storage.edits.progress import fetch_assignment_groups
from cuesta.storage.plans.versions import fetch_version_fences
from cuesta.storage.ranches.transactions import RanchSnapshot

_SELECT_RECEIPTS = """
    SELECT ARRAY(
        SELECT (kind, encode(tag, 'hex'), received_at, gateway_ids, has_handover, previous_fingerprint)
        FROM receipts
        WHERE dev_eui = a.dev_eui AND version = a.version ORDER BY received_at, kind DESC
    ), (
        SELECT CASE WHEN ranch_id = $1 THEN received_at END FROM receipts
        WHERE dev_eui = a.dev_eui AND version > a.version AND kind = 'confirmed' ORDER BY version LIMIT 1
    ) FROM unnest($2::text[], $3::integer[]) WITH ORDINALITY AS a (dev_eui, version, index) ORDER BY index
"""


class ReceiptEvidence(NamedTuple):
    kind: str
    tag: str
    received_at: float
    gateway_ids: list[str]
    has_handover: bool
    # This is set if the tag covers only one fingerprint of the version's set of predecessors.
    previous_fingerprint: int | None


@dataclass(slots=True)
class AssignmentEvidence:
    period: Period
    interval: Interval
    receipts: list[ReceiptEvidence]
    replaced_at: float | None
    handover: Handover
    # This is the earliest time at which the collar can have activated the version.
    possible_from: float | None = None


@dataclass(frozen=True, slots=True)
class Evidence:
    periods: list[Period]
    edits: list[Edit]
    assignments: list[AssignmentEvidence]
    incidents: list[tuple[Period, Incident]]


async def fetch_period_evidence(
    ranch: RanchSnapshot, periods: Sequence[Period], start: float, end: float
) -> Evidence:
    """Return what was due, stored, cancelled or possibly enforced in `periods` from `start` to `end`."""
    periods = [each for each in periods if each.started_at <= end and each.ended_at > start]
    histories, get_intervals = await fetch_histories(ranch, start, {each.dev_eui: end for each in periods})
    selected: list[tuple[Period, Interval]] = []
    select_scheduled = cache(
        lambda memberships: {
            version: each
            for version, each in get_intervals(memberships).items()
            if each.was_due(start, end) or each.was_cancelled(start, min(end, memberships[-1].ended_at))
        }
    )

    def select_intervals() -> None:
        for period in periods:
            first, last = max(start, period.started_at), min(end, period.ended_at)
            history = histories[period.dev_eui]
            own_intervals = get_intervals(period.memberships)
            confirmed_version = history.get_confirmed_version(first)
            versions = {version for version, time in history.stored_times.items() if first <= time <= last}
            versions.update(
                version
                for version, time in history.activation_times.items()
                if version >= confirmed_version and time <= last
            )
            intervals = dict(select_scheduled(period.memberships))
            for version in versions & history.intervals.keys():
                if version in own_intervals:
                    intervals[version] = own_intervals[version]
                elif (earlier := history.intervals[version]).assigned_at < period.ended_at:
                    intervals[version] = earlier._replace(due_from=math.inf)
            selected.extend((period, interval) for _, interval in sorted(intervals.items()))
            check_entry_count(len(selected))

    await compute_in_transaction(ranch.connection, select_intervals)
    assignments = await _add_receipts(ranch, selected)
    for each in assignments:
        each.receipts = [receipt for receipt in each.receipts if receipt.received_at <= each.period.ended_at]
        each.possible_from = histories[each.period.dev_eui].activation_times.get(each.interval.version)
    edits = await fetch_edits(ranch, {interval.edit_id for _, interval in selected})
    return Evidence(
        periods,
        sorted(edits.values(), key=lambda edit: (edit.version, edit.is_copy)),
        assignments,
        await _fetch_incidents(ranch, dict.fromkeys(periods, (start, end))),
    )


async def fetch_edit_evidence(ranch: RanchSnapshot, edit_id: str) -> Evidence:
    """Return, for each collar of an edit, the version that counts for its progress and any that was due."""
    edit = await fetch_edit(ranch, edit_id)
    groups = await fetch_assignment_groups(ranch, [edit_id], with_dev_euis=True)
    versions = {dev_eui: group.version for group in groups for dev_eui in group.dev_euis}
    periods = await fetch_periods(ranch, "dev_eui = ANY ($2)", list(versions), ignored_reasons=["regrouped"])
    query = "SELECT ARRAY(SELECT DISTINCT version FROM versions WHERE edit_id = $1 ORDER BY 1)"
    edit_versions = await ranch.connection.fetchval(query, edit_id)
    get_intervals = await load_intervals(ranch, periods, edit_versions)
    selected = [
        (period, interval._replace(edit_id=edit_id))
        for period in periods
        for interval in filter(None, map(get_intervals(period.memberships).get, edit_versions))
        if interval.version == versions[period.dev_eui] or interval.was_due(0, ranch.plan_time)
    ]
    # A version that outlasts an ear tag is stated once: for the animal that wore it at its last receipt.
    assignments: dict[tuple[str, int], AssignmentEvidence] = {}
    for each in await _add_receipts(ranch, selected):
        key = each.period.dev_eui, each.interval.version
        if key not in assignments or any(item.received_at > each.period.started_at for item in each.receipts):
            assignments[key] = each
    end_times: dict[str, float] = {}
    for (dev_eui, _), each in assignments.items():
        end_times[dev_eui] = max(end_times.get(dev_eui, 0), each.replaced_at or ranch.plan_time)
    start = min(
        (min(each.interval.due_from, end_times[key[0]]) for key, each in assignments.items()), default=0
    )
    histories, _ = await fetch_histories(ranch, math.nextafter(start, 0), end_times)
    spans: dict[Period, tuple[float, float]] = {}
    for (dev_eui, version), each in assignments.items():
        each.possible_from = histories[dev_eui].activation_times.get(version)
        if each.possible_from is not None:
            spans.setdefault(each.period, (each.possible_from, end_times[dev_eui]))
    periods = list(dict.fromkeys(each.period for each in assignments.values()))
    return Evidence(periods, [edit], list(assignments.values()), await _fetch_incidents(ranch, spans))


async def _fetch_incidents(
    ranch: RanchSnapshot, spans: Mapping[Period, tuple[float, float]]
) -> list[tuple[Period, Incident]]:
    """Return the incidents that overlap each period's start and end in `spans`, cut to that period."""
    if not spans:
        return []
    periods = defaultdict(list)
    for period, span in spans.items():
        periods[period.dev_eui].append((period, span))
    start, end = min(span[0] for span in spans.values()), max(span[1] for span in spans.values())
    incidents = await fetch_incidents(
        ranch.connection, list(periods), start, end, ranch.now, MAX_ENTRY_COUNT + 1
    )
    check_entry_count(len(incidents))
    return [
        (period, part)
        async for batch in iterate_batches(incidents)
        for incident in batch
        for period, (first, last) in periods[incident.dev_eui]
        if incident.started_at <= last and incident.ended_at >= first
        if (part := incident.clip_to_period(period))
    ]


async def _add_receipts(
    ranch: RanchSnapshot, selected: Sequence[tuple[Period, Interval]]
) -> list[AssignmentEvidence]:
    dev_euis, versions = [each.dev_eui for each, _ in selected], [each.version for _, each in selected]
    rows = await ranch.connection.fetch(_SELECT_RECEIPTS, ranch.ranch_id, dev_euis, versions)
    fences = await fetch_version_fences(ranch, set(versions))
    return [
        AssignmentEvidence(
            period,
            interval,
            [ReceiptEvidence(*each) for each in receipts],
            replaced_at,
            fences[interval.version].handover,
        )
        async for batch in iterate_batches(list(zip(selected, rows, strict=True)))
        for (period, interval), (receipts, replaced_at) in batch
    ]
