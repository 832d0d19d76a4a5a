"""Converts stored evidence to the statement of a proof."""

from collections import defaultdict
from typing import Any

from cuesta.schema.proof import ProofSubject, Statement
from cuesta.storage.edits.proofs import AssignmentEvidence, Evidence
from cuesta.storage.ranches.ranch_records import RanchRecord


def build_statement(
    ranch: RanchRecord, subject: ProofSubject, evidence: Evidence, start: float | None, end: float, now: float
) -> Statement:
    assignments = defaultdict(list)
    previous_rings: defaultdict[str, dict[int, object]] = defaultdict(dict)
    for each in evidence.assignments:
        if each.previous_fence:
            previous_rings[each.interval.edit_id][each.interval.version] = each.previous_fence.rings
        assignments[each.interval.edit_id].append(_describe_assignment(each, now))
    periods = [
        period._asdict() | {"started_at": period.started_at, "ended_at": _omit_future(period.ended_at, now)}
        for period in evidence.periods
    ]
    edits = [
        vars(edit)
        | {"id": edit.edit_id, "created_at": edit.saved_at, "rings": edit.fence.rings}
        | {
            "handovers": [
                {"version": key, "rings": rings} for key, rings in previous_rings[edit.edit_id].items()
            ]
        }
        | {"assignments": assignments[edit.edit_id]}
        for edit in evidence.edits
    ]
    return Statement.model_validate(
        {
            "ranch_id": ranch.ranch_id,
            "ranch_name": ranch.name,
            "time_zone": ranch.time_zone,
            "issued_at": now,
            "subject": subject,
            "start": start,
            "end": end,
            "recorded_since": ranch.recorded_since,
            "periods": periods,
            "edits": edits,
        }
    )


def _describe_assignment(assignment: AssignmentEvidence, now: float) -> dict[str, Any]:
    period, interval, receipts, replaced_at, _ = assignment
    was_due = interval.was_due(0, now)
    has_left = not was_due and period.end_reason in ("retired", "replaced", "transferred")
    withdrawn_at = min(interval.withdrawn_at, period.ended_at) if has_left else interval.withdrawn_at
    return {
        **period._asdict(),
        **interval._asdict(),
        "due_from": interval.due_from if was_due else None,
        "due_until": _omit_future(interval.due_until, now) if was_due else None,
        "withdrawn_at": _omit_future(withdrawn_at, now),
        "replaced_at": replaced_at,
        "receipts": [receipt._asdict() for receipt in receipts],
    }


def _omit_future(time: float, now: float) -> float | None:
    return time if time <= now else None
