"""Assigns due fences again after an undo, a cancellation or a rejoin."""

from collections.abc import Set
from dataclasses import replace

from cuesta.domain import reverting
from cuesta.domain.holdings import is_handover_requested
from cuesta.domain.state import EditDraft, PlanState
from cuesta.storage.plans.versions import fetch_version_fences
from cuesta.storage.ranches.transactions import LockedRanch
from cuesta.storage.risks.holdings import fetch_holdings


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
    if not any(due.urgent or due.requested_handover is False for due in versions.values()):
        return after
    edits = {edit.edit_id: edit for edit in after.new_edits}
    # These collars get another due move, or have yet to complete a handover into the same one.
    awaiting_handover = {cohort.dev_euis for cohort in after.cohorts}
    awaiting_handover -= {cohort.dev_euis for _, cohort in unchanged}
    for edit_id, cohort in unchanged:
        if (due := versions.get(cohort.schedule.versions[0])) is None:
            continue
        for holding in (await fetch_holdings(ranch, cohort.dev_euis)).group_collars(cohort.dev_euis):
            if not (other_fences := set(holding.present_fences) - {due.fence}):
                continue
            inherited = edits[edit_id].draft
            if due.urgent:
                inherited = replace(inherited, urgent=True)
            if is_handover_requested(due.requested_handover, due.urgent, due.kind):
                awaiting_handover.add(cohort.dev_euis)
            elif holding.is_heard and any(fence.rings for fence in other_fences):
                inherited = replace(inherited, handover=False)
            edits[edit_id] = edits[edit_id]._replace(draft=inherited)
    return _keep_handovers(replace(after, new_edits=tuple(edits.values())), awaiting_handover)


def _keep_handovers(state: PlanState, awaiting_handover: Set[frozenset[str]]) -> PlanState:
    """Give the cohorts with the members `awaiting_handover` a separate edit if theirs has no handover."""
    edits = {edit.edit_id: edit for edit in state.new_edits}
    cohorts = []
    for cohort in state.cohorts:
        edit_id = cohort.restated_edit_id
        if (
            edit_id
            and cohort.dev_euis in awaiting_handover
            and (edit := edits[edit_id]).draft.handover is False
        ):
            edit_id = state.derive_id(f"handover {edit_id}")
            draft = replace(edit.draft, handover=None)
            edits[edit_id] = edit._replace(edit_id=edit_id, draft=draft, herd_key=None)
        cohorts.append(replace(cohort, restated_edit_id=edit_id))
    return replace(state, cohorts=cohorts, new_edits=tuple(edits.values()))
