"""Converts stored evidence to the statement of a proof."""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import Any

from cuesta.domain.handovers import Handover
from cuesta.geometry.surroundings import select_surroundings
from cuesta.protocol.fence import Fence
from cuesta.protocol.report import Containment
from cuesta.schema.proof import ProofAssignment, ProofSubject, Statement
from cuesta.storage.proofs.proof_incidents import AnimalIncident
from cuesta.storage.proofs.proofs import AssignmentEvidence, Evidence, ReceiptEvidence
from cuesta.storage.ranches.features import FeatureRecord
from cuesta.storage.ranches.ranch_records import RanchRecord
from cuesta.storage.welfare.reading import AnimalDay


def build_statement(
    ranch: RanchRecord,
    subject: ProofSubject,
    evidence: Evidence,
    features: Sequence[FeatureRecord],
    start: float | None,
    end: float,
    now: float,
    stimuli: Sequence[AnimalDay] | None = None,
) -> Statement:
    assignments = defaultdict(list)
    previous_fences: defaultdict[str, list[tuple[int, Fence]]] = defaultdict(list)
    for assignment in evidence.assignments:
        fences = _list_stated_predecessors(assignment)
        previous_fences[assignment.interval.edit_id] += (
            (assignment.interval.version, fence) for fence in fences
        )
        assignments[assignment.interval.edit_id].append(
            ProofAssignment(**_describe_assignment(assignment, now))
        )
    periods = [
        period._asdict() | {"started_at": period.started_at, "ended_at": _omit_future(period.ended_at, now)}
        for period in evidence.periods
    ]
    edits = [
        vars(edit)
        | {"id": edit.edit_id, "created_at": edit.saved_at, "rings": edit.fence.rings}
        | {
            "handovers": [
                {"version": version, "rings": fence.rings}
                for version, fence in dict.fromkeys(previous_fences[edit.edit_id])
            ]
        }
        | {"assignments": assignments[edit.edit_id]}
        for edit in evidence.edits
    ]
    first_time = evidence.edits[0].saved_at if subject.edit_id else start or 0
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
            "periods_without_collar": [
                {"started_at": span.start, "ended_at": span.end} for span in evidence.spans_without_collar
            ],
            "edits": edits,
            "incidents": [_describe_incident(part, now) for part in evidence.incidents],
            "incidents_since": ranch.incidents_since if first_time < (ranch.incidents_since or 0) else None,
            "features": _describe_features(features, evidence),
            "stimuli": stimuli,
        }
    )


def _describe_incident(part: AnimalIncident, now: float) -> dict[str, Any]:
    period, incident = part
    if incident.ended_at > now:  # A clock that was ahead can have dated its end.
        incident = incident._replace(end_position=None, end_containment=None)
    containment = incident.end_containment
    return {
        **incident._asdict(),
        "animal_key": period.animal_key,
        "animal_id": period.animal_id,
        "is_truncated": part.is_truncated and incident.ended_at <= now,
        "ended_at": _omit_future(incident.ended_at, now),
        "ended_as": None if containment is None else Containment(containment).name.lower(),
    }


def _describe_features(features: Sequence[FeatureRecord], evidence: Evidence) -> list[dict[str, Any]]:
    points = {corner for edit in evidence.edits for ring in edit.fence.rings for corner in ring}
    points.update(
        (incident.position[0], incident.position[1])
        for _, incident in evidence.incidents
        if incident.position
    )
    return [
        {"kind": features[index].kind, "name": features[index].name, "shape": shape, "rings": rings}
        for index, shape, rings in select_surroundings([feature.geometry for feature in features], points)
    ]


def _describe_assignment(assignment: AssignmentEvidence, now: float) -> dict[str, Any]:
    period, interval, span = assignment.period, assignment.interval, assignment.possible_span
    was_due = interval.was_due(0, now)
    # An earlier period's version that the collar still held has no due time, and was not pending.
    has_left = not was_due and period.has_left_service and interval.due_from < math.inf
    withdrawn_at = min(interval.withdrawn_at, period.ended_at) if has_left else interval.withdrawn_at
    return {
        "dev_eui": period.dev_eui,
        "animal_key": period.animal_key,
        "animal_id": period.animal_id,
        "herd_id": period.herd_id,
        "version": interval.version,
        "activate_at": interval.activate_at,
        "due_from": interval.due_from if was_due else None,
        "due_until": _omit_future(interval.due_until, now) if was_due else None,
        "withdrawn_at": _omit_future(withdrawn_at, now),
        "replaced_at": assignment.replaced_at,
        "possible_from": span and span.start,
        "possible_until": span.end if span and span.end < math.inf else None,
        "receipts": [_describe_receipt(receipt, assignment.handover) for receipt in assignment.receipts],
    }


def _list_stated_predecessors(assignment: AssignmentEvidence) -> list[Fence]:
    """Return the version's previous fence, and any other predecessor that one of the receipts covers."""
    handover = assignment.handover
    fences = [fence for receipt in assignment.receipts for fence in _list_covered_fences(receipt, handover)]
    return [handover.previous_fence, *fences] if handover.previous_fence else fences


def _list_covered_fences(receipt: ReceiptEvidence, handover: Handover) -> list[Fence]:
    if not receipt.has_handover:
        return []
    return [
        fence for fence in handover.predecessors if receipt.previous_fingerprint in (None, fence.fingerprint)
    ]


def _describe_receipt(receipt: ReceiptEvidence, handover: Handover) -> dict[str, Any]:
    values = receipt._asdict()
    values["predecessors"] = [fence.fingerprint for fence in _list_covered_fences(receipt, handover)]
    if values.pop("previous_fingerprint") is None and receipt.has_handover and handover.needs_set:
        values["handover_form"] = "correction" if handover.is_correction else "set"
    return values


def _omit_future(time: float, now: float) -> float | None:
    return time if time <= now else None
