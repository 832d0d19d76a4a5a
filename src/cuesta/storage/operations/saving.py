"""Saves the result of any operation on plans."""

from collections import Counter
from collections.abc import Collection, Mapping
from dataclasses import replace
from typing import get_args

from msgspec import structs

from cuesta.domain.change_sets import ChangeKind, ChangeSet, UndoableKind, compare_states
from cuesta.domain.issuing import Issue
from cuesta.domain.patches import compute_patch
from cuesta.domain.reverting import HistoryUnavailableError
from cuesta.domain.state import PlanState
from cuesta.risk.warnings import Finding, build_warnings
from cuesta.storage.connection.database import set_plan_reuse
from cuesta.storage.connection.write_batches import WriteBatch
from cuesta.storage.operations.handovers import fetch_affected_holdings, prepare_issue
from cuesta.storage.operations.herd_names import check_new_herd_ids
from cuesta.storage.operations.restored_fences import protect_entering_collars, protect_lost_versions
from cuesta.storage.operations.reviews import add_reviewed_risks, check_reviewed_changes
from cuesta.storage.operations.submissions import Outcome, Submission, record_outcome
from cuesta.storage.operations.writing import finish_writes, write_plans
from cuesta.storage.plans.announcements import record_announcements
from cuesta.storage.plans.change_records import (
    ChangeHeader,
    ChangeRecord,
    ChangeSummary,
    EditSummary,
    insert_change,
    update_patches,
)
from cuesta.storage.plans.contents import cache_contents
from cuesta.storage.plans.edit_records import Edit, copy_edits, fetch_edits
from cuesta.storage.plans.loading import load_plans
from cuesta.storage.plans.queue import check_queue, fits_queue_bound
from cuesta.storage.ranches.activation import start_rollouts
from cuesta.storage.ranches.transactions import LockedRanch
from cuesta.storage.risks.assessments import assess_operation
from cuesta.storage.risks.edit_warnings import attach_warnings, list_draft_findings, list_loss_findings
from cuesta.storage.risks.retired_collars import update_retired_collars

SYSTEM_AUTHOR = "cuesta"
# A reused query plan searches an array of DevEUIs linearly for each row, where a new one would hash it.
_MAX_PLAN_REUSE_COLLAR_COUNT = 1000
_EDIT_KINDS = "edit", "transit", "plan"


async def save_change(
    ranch: LockedRanch,
    submission: Submission,
    kind: ChangeKind,
    before: PlanState,
    after: PlanState,
    details: ChangeSummary | None = None,
    known_findings: Collection[Finding] = (),
) -> Outcome:
    """Save `after`, which an operation derived from `before`. `details` has what only the caller knows."""
    collar_count = max(sum(len(cohort.dev_euis) for cohort in state.cohorts) for state in (before, after))
    reuses_plans = collar_count <= _MAX_PLAN_REUSE_COLLAR_COUNT
    if reuses_plans != submission.reuses_plans:
        await set_plan_reuse(ranch.connection, reuses_plans)
    is_sole_change = submission.is_sole_change and not ranch.has_due_moves
    await check_new_herd_ids(ranch, before, after)
    change_set = compare_states(before, after)
    await check_reviewed_changes(ranch, change_set, submission.expected_digest)
    await copy_edits(ranch, after)
    issue = await prepare_issue(ranch, before, after)
    restore_findings = await protect_lost_versions(ranch, before, after, issue, kind, change_set)
    edit_ids = change_set.list_edit_ids()
    known_edits = await fetch_edits(ranch, edit_ids | {edit.source_edit_id for edit in issue.edits})
    cache_contents(known_edits.values())
    edits = _build_edits(after, issue, submission.author, known_edits)
    known_edits |= {edit.edit_id: edit for edit in edits}
    if not edit_ids <= known_edits.keys():
        raise HistoryUnavailableError
    is_urgent = any(edit.urgent for edit in edits)
    queued_count = None
    if _needs_admission(kind, change_set) and not (is_sole_change and fits_queue_bound(ranch, issue)):
        queued_count = await check_queue(ranch, before, issue, is_urgent)

    holdings = await fetch_affected_holdings(ranch, issue, before if kind == "release" else None)
    map_revision = ranch.map_revision if is_sole_change else None
    findings = [
        *await assess_operation(ranch, kind, before, after, edits, holdings, map_revision),
        *list_draft_findings(edits),
        *restore_findings,
        *known_findings,
    ]
    await protect_entering_collars(ranch, after, issue, findings)
    findings += await update_retired_collars(ranch, kind, before, after, edits)
    if kind in ("edit", "transit"):
        findings += list_loss_findings(change_set, edits[0].herd_id, known_edits)
    warnings = build_warnings(findings)
    edits = attach_warnings(edits, findings, warnings, is_plan=kind == "plan")
    change_set = add_reviewed_risks(change_set, warnings, submission.expected_digest)

    writes = WriteBatch(ranch.connection)
    previous_fences = await write_plans(ranch, writes, before, issue, edits, holdings)
    _start_rollouts(ranch, writes, issue, {move.edit_id for move in change_set.dropped_moves})
    edits = [replace(edit, previous_fence=previous_fences.get(edit.version)) for edit in edits]
    summary = structs.replace(
        details or ChangeSummary(),
        change_set=change_set,
        edits={edit_id: _summarize_edit(known_edits[edit_id]) for edit_id in edit_ids},
        is_urgent=is_urgent,
        warnings=warnings,
    )
    header = ChangeHeader(after.change_id, kind, submission.author, after.now)
    outcome = Outcome(ChangeRecord(header, ranch.revision, summary), edits)
    patch = compute_patch(before, after) if kind in get_args(UndoableKind) else None
    insert_change(writes, ranch.ranch_id, outcome.change, patch)
    record_announcements(writes, ranch.ranch_id, after.change_id, findings)
    record_outcome(writes, ranch.ranch_id, submission, outcome)
    await finish_writes(
        ranch,
        writes,
        before,
        issue,
        is_rate_limited=not is_urgent,
        queued_count=queued_count,
        is_herd_edit=is_sole_change and kind in _EDIT_KINDS,
    )
    amended = [item for item in after.release_patches.items() if item[1] != before.release_patches[item[0]]]
    await update_patches(ranch, amended)
    if reuses_plans != submission.reuses_plans:
        await set_plan_reuse(ranch.connection, submission.reuses_plans)
    return outcome


async def save_reissue(
    ranch: LockedRanch, before: PlanState, after: PlanState, *, is_rate_limited: bool = True
) -> None:
    """Save a state that differs from `before` only in the versions that collars need."""
    issue = await prepare_issue(ranch, before, after)
    await protect_lost_versions(ranch, before, after, issue)
    edits = _build_edits(after, issue, SYSTEM_AUTHOR, {})
    holdings = await fetch_affected_holdings(ranch, issue)
    writes = WriteBatch(ranch.connection)
    await write_plans(ranch, writes, before, issue, edits, holdings)
    _start_rollouts(ranch, writes, issue, set())
    await finish_writes(ranch, writes, before, issue, is_rate_limited=is_rate_limited)


async def extend_schedules(ranch: LockedRanch, herd_keys: Collection[str]) -> None:
    """Issue the versions that have come within the horizon of the cohorts of `herd_keys`."""
    query = "SELECT array_agg(herd_id) FROM herds WHERE herd_key = ANY ($1)"
    plans = await load_plans(ranch, await ranch.connection.fetchval(query, herd_keys))
    # Every request on the ranch waits for this, so nothing may refuse it.
    await save_reissue(ranch, plans, plans, is_rate_limited=False)


def _start_rollouts(ranch: LockedRanch, writes: WriteBatch, issue: Issue, dropped_edit_ids: set[str]) -> None:
    # The rollout of an edit that no collar has any more ends at once, with its event.
    edit_ids = dropped_edit_ids.difference(*(cohort.edit_ids for cohort in issue.cohorts))
    edit_ids.update(cohort.edit_ids[0] for cohort in issue.cohorts if cohort.has_new_due_version)
    start_rollouts(writes, edit_ids, ranch.plan_time)


def _build_edits(state: PlanState, issue: Issue, author: str, sources: Mapping[str, Edit]) -> list[Edit]:
    collar_counts: Counter[str] = Counter()
    for cohort in issue.cohorts:
        collar_counts.update(dict.fromkeys(issue.edit_versions.keys() & cohort.edit_ids, cohort.collar_count))
    edits = []
    for edit_id, draft, _, herd_key, source_edit_id in issue.edits:
        values = vars(draft)
        if source_edit_id:
            if (source := sources.get(source_edit_id)) is None:
                raise HistoryUnavailableError
            values = values | {
                name: getattr(source, name) for name in ("fence", "paddock_name", "paddock_id")
            }
        edit = Edit(
            **values,
            edit_id=edit_id,
            change_id=state.change_id,
            version=issue.edit_versions[edit_id],
            herd_key=herd_key,
            herd_id=herd_key and state.herds[herd_key].herd_id,
            author=author,
            saved_at=state.now,
            collar_count=collar_counts[edit_id],
        )
        edits.append(edit)
    return edits


def _needs_admission(kind: ChangeKind, change_set: ChangeSet) -> bool:
    if kind == "undo":
        return any(fence.after.fence_digest and not fence.before.release_id for fence in change_set.fences)
    digests = [fence.after.fence_digest for fence in change_set.fences]
    digests += [move.fence_digest for move in change_set.added_moves]
    return kind in _EDIT_KINDS and any(digests)


def _summarize_edit(edit: Edit) -> EditSummary:
    return EditSummary(edit.kind, edit.paddock_name, edit.fence.to_bytes())
