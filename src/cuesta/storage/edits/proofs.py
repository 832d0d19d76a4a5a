"""Reads the assignments and receipts that a proof of arrival states."""

from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from functools import cache
from typing import NamedTuple

from cuesta.domain.handovers import Handover
from cuesta.domain.history import (
    CohortVersion,
    Interval,
    Membership,
    Period,
    list_enforced_versions,
    list_intervals,
)
from cuesta.storage.collars.history import fetch_periods
from cuesta.storage.connection.batches import iterate_batches
from cuesta.storage.edits.edit_records import Edit, fetch_edit, fetch_edits
from cuesta.storage.edits.progress import fetch_assignment_groups
from cuesta.storage.errors import InvalidInputError
from cuesta.storage.plans.versions import fetch_version_fences
from cuesta.storage.ranches.transactions import RanchSnapshot

MAX_ASSIGNMENT_COUNT = 50_000

# The receipts up to $4, from the version that each collar had confirmed at $3.
_SELECT_HELD_VERSIONS = """
    SELECT dev_eui, r.version, kind, received_at, edit_id, activate_at FROM unnest($2::text[]) AS c (dev_eui),
    LATERAL (
        SELECT version, kind, received_at FROM receipts
        WHERE dev_eui = c.dev_eui AND ranch_id || '' = $1 AND received_at <= $4 AND version >= coalesce((
            SELECT max(version) FROM receipts
            WHERE dev_eui = c.dev_eui AND kind = 'confirmed' AND received_at <= $3
        ), 0) ORDER BY version
    ) r, find_assignment(dev_eui, r.version) LIMIT $5
"""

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
    previous_fingerprint: int | None  # If the tag covers only this one of the version's set of predecessors.


class AssignmentEvidence(NamedTuple):
    period: Period
    interval: Interval
    receipts: list[ReceiptEvidence]
    replaced_at: float | None
    handover: Handover


@dataclass(frozen=True, slots=True)
class Evidence:
    periods: list[Period]
    edits: list[Edit]
    assignments: list[AssignmentEvidence]


async def fetch_period_evidence(
    ranch: RanchSnapshot, periods: Sequence[Period], start: float, end: float
) -> Evidence:
    """Return what was due, stored, enforced or cancelled in `periods` between `start` and `end`."""
    periods = [each for each in periods if each.started_at <= end and each.ended_at > start]
    rows = await ranch.connection.fetch(
        _SELECT_HELD_VERSIONS,
        *(ranch.ranch_id, {period.dev_eui for period in periods}, start, end, 4 * MAX_ASSIGNMENT_COUNT + 4),
    )
    _check_size(len(rows) // 4)
    get_intervals = await _load_intervals(ranch, periods, {row["version"] for row in rows}, start, end)
    held = defaultdict(list)
    for row in rows:
        held[row["dev_eui"], row["kind"]].append(row)

    selected: list[tuple[Period, Interval]] = []
    select_scheduled = cache(
        lambda memberships: {
            version: each
            for version, each in get_intervals(memberships).items()
            if each.was_due(start, end) or each.was_cancelled(start, min(end, memberships[-1].ended_at))
        }
    )
    for period in periods:
        first, last = max(start, period.started_at), min(end, period.ended_at)
        confirmed = {row["version"]: row for row in held[period.dev_eui, "confirmed"]}
        confirmations = [(version, row["received_at"]) for version, row in confirmed.items()]
        receipts = [confirmed[version] for version in list_enforced_versions(confirmations, first, last)]
        receipts += [row for row in held[period.dev_eui, "stored"] if first <= row["received_at"] <= last]
        intervals = dict(select_scheduled(period.memberships))
        for _, version, _, _, edit_id, activate_at in receipts:
            earlier = Interval(version, edit_id, activate_at)
            intervals[version] = get_intervals(period.memberships).get(version, earlier)
        selected += [(period, interval) for _, interval in sorted(intervals.items())]
        _check_size(len(selected))

    assignments = [
        each._replace(
            receipts=[receipt for receipt in each.receipts if receipt.received_at <= each.period.ended_at]
        )
        for each in await _add_receipts(ranch, selected)
    ]
    edits = await fetch_edits(ranch, {interval.edit_id for _, interval in selected})
    return Evidence(
        periods, sorted(edits.values(), key=lambda edit: (edit.version, edit.is_copy)), assignments
    )


async def fetch_edit_evidence(ranch: RanchSnapshot, edit_id: str) -> Evidence:
    """Return, for each collar of an edit, the version that counts for its progress and any that was due."""
    edit = await fetch_edit(ranch, edit_id)
    groups = await fetch_assignment_groups(ranch, [edit_id], with_dev_euis=True)
    versions = {dev_eui: group.version for group in groups for dev_eui in group.dev_euis}
    periods = await fetch_periods(ranch, "dev_eui = ANY ($2)", list(versions), ignored_reasons=["regrouped"])
    query = "SELECT ARRAY(SELECT DISTINCT version FROM versions WHERE edit_id = $1 ORDER BY 1)"
    edit_versions = await ranch.connection.fetchval(query, edit_id)
    get_intervals = await _load_intervals(ranch, periods, edit_versions)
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
    periods = list(dict.fromkeys(each.period for each in assignments.values()))
    return Evidence(periods, [edit], list(assignments.values()))


async def _load_intervals(
    ranch: RanchSnapshot,
    periods: Collection[Period],
    required_versions: Collection[int],
    start: float = 0,
    end: float = 0,
) -> Callable[[tuple[Membership, ...]], dict[int, Interval]]:
    """Return a cached function, because most collars of a herd have the same memberships.

    Of the withdrawn versions, it knows `required_versions` and those timed between `start` and `end`.
    """
    rows = await ranch.connection.fetch(
        f"""
        SELECT cohort_id, {", ".join(CohortVersion._fields)} FROM versions WHERE cohort_id = ANY ($1) AND (
            withdrawn_at = 'Infinity' OR version = ANY ($2) OR activate_at::float8 BETWEEN $3 AND $4
        )
        """,
        {membership.cohort_id for period in periods for membership in period.memberships},
        *(required_versions, start, end),
    )
    versions = defaultdict(list)
    async for batch in iterate_batches(rows):
        for cohort_id, *values in batch:
            versions[cohort_id].append(CohortVersion(*values))
    return cache(lambda memberships: list_intervals(memberships, versions))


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
        for (period, interval), (receipts, replaced_at) in zip(selected, rows, strict=True)
    ]


def _check_size(assignment_count: int) -> None:
    if assignment_count > MAX_ASSIGNMENT_COUNT:
        message = (
            f"the proof would have more than {MAX_ASSIGNMENT_COUNT} assignments; choose a shorter period"
        )
        raise InvalidInputError(message, "proof_too_large", limit=MAX_ASSIGNMENT_COUNT)
