"""Assigns due fences again after an undo, a cancellation or a rejoin."""

from dataclasses import replace

from cuesta.domain import reverting
from cuesta.domain.holdings import is_handover_requested
from cuesta.domain.state import EditDraft, PlanState
from cuesta.storage.plans.holdings import fetch_holdings
from cuesta.storage.plans.versions import fetch_version_fences
from cuesta.storage.ranches.transactions import LockedRanch


async def restate_due_fences(
    ranch: LockedRanch, before: PlanState, after: PlanState, draft: EditDraft
) -> PlanState:
    """A move that stays due keeps its urgency, and its lack of a handover, until its collars have it."""
    after = reverting.restate_due_fences(before, after, draft)
    unchanged = [
        (cohort.restated_edit_id, cohort)
        for cohort in after.cohorts
        if cohort.restated_edit_id
        and after.list_steps(cohort)[0].move.key == before.list_steps(before.get_origin(cohort))[0].move.key
    ]
    versions = await fetch_version_fences(ranch, {cohort.schedule.versions[0] for _, cohort in unchanged})
    edits = {edit.edit_id: edit for edit in after.new_edits}
    for edit_id, cohort in unchanged:
        due = versions.get(cohort.schedule.versions[0])
        if due is None or not (due.urgent or due.requested_handover is False):
            continue
        for holding in (await fetch_holdings(ranch, cohort.dev_euis)).group_collars(cohort.dev_euis):
            other_fences = set(holding.present_fences) - {due.fence}
            inherited = edits[edit_id].draft
            if other_fences and due.urgent:
                inherited = replace(inherited, urgent=True)
            has_fence_to_close = holding.is_heard and any(fence.rings for fence in other_fences)
            if has_fence_to_close and not is_handover_requested(due.requested_handover, due.urgent, due.kind):
                inherited = replace(inherited, handover=False)
            edits[edit_id] = edits[edit_id]._replace(draft=inherited)
    return replace(after, new_edits=tuple(edits.values()))
