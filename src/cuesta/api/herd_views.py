"""Reads herds in their public form."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from functools import lru_cache
from itertools import repeat
from typing import Any, NamedTuple

import msgspec
from msgspec import Raw

from cuesta.api.context import ApiContext
from cuesta.api.drafts import LASTING_DRAFT_CODES
from cuesta.api.edit_views import convert_edit, encode_edit, fetch_estimates
from cuesta.api.live_view import RanchView
from cuesta.domain.state import HerdNotFoundError
from cuesta.risk.warnings import Finding, MoveReference, Risk, build_marks, build_warnings
from cuesta.schema.herds import Herd, Plan
from cuesta.storage.plans.change_records import ChangeHeader, fetch_last_changes
from cuesta.storage.plans.edit_records import Edit, fetch_planned_edits
from cuesta.storage.plans.loading import load_plans
from cuesta.storage.progress.edit_progress import EditStatus, update_previous_fences
from cuesta.storage.progress.herd_states import HerdStatus, list_herd_ids, summarize_herds
from cuesta.storage.ranches.transactions import RanchSnapshot
from cuesta.storage.risks.assessments import StandingRisks, assess_herds
from cuesta.storage.risks.holdings import fetch_herd_collars

_ESTIMATED_COUNT = 2  # Only the due fence and the next move can be in delivery.


class HerdRecord(NamedTuple):
    status: HerdStatus
    edits: Sequence[EditStatus | None]  # The due edit is first.
    last_change: ChangeHeader | None
    risks: StandingRisks


async def read_herds(
    context: ApiContext,
    ranch_id: str,
    move_limit: int | None,
    *,
    herd_id: str | None = None,
    after: str | None = None,
    limit: int = 1,
) -> list[HerdRecord]:
    """Return the herd `herd_id`, or a page of herds."""
    async with context.read_ranch(ranch_id, reuses_plans=True) as ranch:
        herd_ids = [herd_id] if herd_id else await list_herd_ids(ranch, after=after, limit=limit)
        records = await fetch_herd_records(ranch, herd_ids, move_limit)
    if herd_id and not records:
        raise HerdNotFoundError(herd_id)
    return records


async def fetch_herd_records(
    ranch: RanchSnapshot, herd_ids: Sequence[str], move_limit: int | None = None
) -> list[HerdRecord]:
    """Return the herds of `herd_ids` that exist, in the order of their ids."""
    plans = await load_plans(ranch, herd_ids, with_collars=False)
    holdings, animal_groups = await fetch_herd_collars(ranch, herd_ids)
    statuses = await summarize_herds(ranch, plans, animal_groups)
    move_lists = [
        [
            (move, status.count_progress(move))
            for move in (status.due_move, *status.pending_moves[:move_limit])
        ]
        for status in statuses
    ]
    edits = await fetch_planned_edits(ranch, {move.edit_id for moves in move_lists for move, _ in moves})
    changes = await fetch_last_changes(ranch, [status.herd.key for status in statuses])
    risks = await assess_herds(ranch, plans, holdings)
    edit_statuses = await update_previous_fences(
        ranch,
        [
            EditStatus(edits[move.edit_id], progress)
            for moves in move_lists
            for move, progress in moves
            if move.edit_id
        ],
    )
    remaining = iter(edit_statuses)
    return [
        HerdRecord(
            status,
            _mark_edits(
                [next(remaining) if move.edit_id else None for move, _ in moves], risks[status.herd.herd_id]
            ),
            changes.get(status.herd.key),
            risks[status.herd.herd_id],
        )
        for status, moves in zip(statuses, move_lists, strict=True)
    ]


def _mark_edits(statuses: Sequence[EditStatus | None], risks: StandingRisks) -> list[EditStatus | None]:
    """Give each edit the warnings that it has now, instead of those that it got on saving."""
    findings: defaultdict[str, list[Finding]] = defaultdict(list)
    for finding in risks.findings:
        if finding.move:
            findings[finding.move.edit_id].append(finding)

    def mark_edit(status: EditStatus) -> EditStatus:
        return EditStatus(_mark_edit(status.edit, findings[status.edit.edit_id]), status.progress)

    return [status and mark_edit(status) for status in statuses]


def _mark_edit(edit: Edit, findings: Sequence[Finding]) -> Edit:
    """Findings that name collars are not cached, because they change with each report."""
    if all(finding.is_whole_herd for finding in findings):
        return _mark_herd_edit(
            edit, tuple((finding.risk, finding.herd_id, finding.move) for finding in findings)
        )
    return _replace_warnings(edit, findings)


@lru_cache(maxsize=2048)
def _mark_herd_edit(edit: Edit, risks: tuple[tuple[Risk, str | None, MoveReference | None], ...]) -> Edit:
    """The key is the whole input, so no entry can be stale."""
    findings = [Finding(risk, herd_id, move, is_whole_herd=True) for risk, herd_id, move in risks]
    return _replace_warnings(edit, findings)


def _replace_warnings(edit: Edit, findings: Sequence[Finding]) -> Edit:
    warnings = msgspec.to_builtins(build_marks(findings))
    warnings += [warning for warning in edit.warnings if warning["code"] in LASTING_DRAFT_CODES]
    return edit if warnings == edit.warnings else replace(edit, warnings=warnings)


async def fetch_herd_estimates(
    context: ApiContext, ranch_id: str, records: Sequence[HerdRecord]
) -> RanchView | None:
    delivered = (edit for record in records for edit in record.edits[:_ESTIMATED_COUNT] if edit)
    return await fetch_estimates(context.live_view, ranch_id, delivered)


def convert_plan(record: HerdRecord, view: RanchView | None) -> Plan:
    herd = record.status.herd
    current_edit, *moves = (edit and convert_edit(edit, view) for edit in record.edits)
    return Plan.model_validate(
        {
            "herd_id": herd.herd_id,
            "version": herd.version,
            "current_edit": current_edit,
            "moves": moves,
            "warnings": build_warnings(record.risks.findings),
            "suspended_moves": record.risks.suspended_moves,
            "stored_until": record.status.stored_until,
        }
    )


async def describe_herds(
    context: ApiContext, ranch_id: str, records: Sequence[HerdRecord]
) -> list[dict[str, Any]]:
    """Return each `Herd` as a value for `msgspec.json`, which can embed edits that are already encoded."""
    view, later_moves = await asyncio.gather(
        fetch_herd_estimates(context, ranch_id, records),
        asyncio.to_thread(
            lambda: [_encode_edits(record.edits[_ESTIMATED_COUNT:], None) for record in records]
        ),
    )
    return await asyncio.to_thread(lambda: list(map(describe_herd, records, later_moves, repeat(view))))


def _encode_edits(edits: Sequence[EditStatus | None], view: RanchView | None) -> list[Raw]:
    return [encode_edit(edit, view) for edit in edits if edit]


def describe_herd_counts(status: HerdStatus) -> dict[str, Any]:
    """Return the fields of `HerdCounts`."""
    counts = status.readiness_counts
    return {
        "id": status.herd.herd_id,
        "readiness": status.readiness,
        "collar_count": counts.total(),
        "ready_count": counts["ready"],
        "waiting_count": counts["waiting"],
        "attention_count": counts["needs_attention"],
        "synced_count": status.synced_count,
        "penned_count": status.penned_count,
        "inside_count": status.animal_counts["inside"],
        "previous_count": status.animal_counts["previous"],
        "unfenced_count": status.animal_counts["unfenced"],
        "escaped_count": status.animal_counts["escaped"],
        "stored_until": status.stored_until,
    }


def describe_herd(record: HerdRecord, later_moves: list[Raw], view: RanchView | None) -> dict[str, Any]:
    status, edits, last_change, risks = record
    warnings = build_warnings(risks.findings)
    switching = {
        dev_eui for warning in warnings if warning.code == "may_still_switch" for dev_eui in warning.dev_euis
    }
    herd = Herd.model_validate(
        {
            **describe_herd_counts(status),
            "may_still_switch_count": len(switching),
            "warnings": warnings,
            "suspended_moves": risks.suspended_moves,
            "key": status.herd.key,
            "is_released": status.due_move.release_id is not None,
            "version": status.herd.version,
            "last_change": last_change and last_change._asdict(),
            "current_edit": edits[0] and convert_edit(edits[0], view),
            "scheduled_count": len(status.pending_moves),
            "scheduled_edits": [],
        }
    )
    encoded_edits = _encode_edits(edits[1:_ESTIMATED_COUNT], view) + later_moves
    return herd.model_dump(mode="json") | {"scheduled_edits": encoded_edits}
