"""Saves undo, cancellation and rejoining. In each result, the edits of herds come first."""

from collections.abc import Collection, Set

from cuesta.domain import reverting
from cuesta.domain.change_sets import compare_states
from cuesta.domain.editing import ScheduledMovePolicy
from cuesta.domain.patches import Patch, build_edit_patch
from cuesta.domain.state import NO_HERD, EditDraft, PlanState
from cuesta.storage.collars.ear_tags import resolve_collars
from cuesta.storage.edits.edit_records import Edit, fetch_edit, fetch_edits
from cuesta.storage.errors import ConflictError, InvalidInputError
from cuesta.storage.plans.change_records import (
    ChangeSummary,
    build_conflict,
    fetch_change,
    fetch_change_headers,
    fetch_patches,
    list_changes_to_undo,
)
from cuesta.storage.plans.editing import check_herd_version
from cuesta.storage.plans.loading import load_collar_plans, load_plans
from cuesta.storage.plans.restating import restate_due_fences
from cuesta.storage.plans.saving import save_change
from cuesta.storage.plans.submissions import Outcome, Submission
from cuesta.storage.ranches.transactions import LockedRanch


async def cancel_edit(
    ranch: LockedRanch, submission: Submission, edit_id: str, expected_version: int | None = None
) -> Outcome:
    edit, before = await _load_edit(ranch, edit_id, expected_version)
    draft = EditDraft(kind="cancellation", urgent=edit.urgent, reverted_edit_id=edit_id)
    after = await restate_due_fences(ranch, before, reverting.cancel_move(before, edit_id), draft)
    return await save_change(ranch, submission, "cancellation", before, after)


async def rejoin_herds(ranch: LockedRanch, submission: Submission, names: list[str]) -> Outcome:
    dev_euis = await resolve_collars(ranch, names)
    before = await load_collar_plans(ranch, dev_euis)
    after = reverting.rejoin_herds(before, dev_euis)
    after = await restate_due_fences(ranch, before, after, EditDraft(kind="rejoin"))
    return await save_change(ranch, submission, "rejoin", before, after)


async def undo_edit(
    ranch: LockedRanch,
    submission: Submission,
    edit_id: str,
    scheduled_moves: ScheduledMovePolicy | None = None,
    expected_version: int | None = None,
) -> Outcome:
    edit, before = await _load_edit(ranch, edit_id, expected_version)
    query = "SELECT change_id FROM changes WHERE change_id = $1 AND kind <> 'plan'"
    change_id = await ranch.connection.fetchval(query, edit.change_id)
    patch = (await fetch_patches(ranch, [change_id])).get(change_id) or build_edit_patch(before, edit_id)
    if edit.kind == "release":
        scheduled_moves = scheduled_moves or "keep"
    herd_keys = {edit.herd_key} if edit.is_copy and edit.herd_key else _select_herds(before, patch, edit.kind)
    after = reverting.revert_patch(before, patch, herd_keys, scheduled_moves)
    if scheduled_moves == "cancel" and expected_version is None and submission.expected_digest is None:
        await _protect_later_moves(ranch, submission.author, edit, before, after)
    is_pending = (edit.activate_at or 0) > before.now
    draft = EditDraft(
        kind="cancellation" if is_pending else "undo", urgent=edit.urgent, reverted_edit_id=edit_id
    )
    return await _save_undo(ranch, submission, before, after, draft, [change_id])


async def undo_change(
    ranch: LockedRanch, submission: Submission, change_id: str, herd_ids: list[str] | None = None
) -> Outcome:
    """Undo the change for `herd_ids`, or for all herds."""
    change = await fetch_change(ranch, change_id)
    if (patch := (await fetch_patches(ranch, [change_id])).get(change_id)) is None:
        raise ConflictError(f"a change of kind {change.header.kind} cannot be undone", "not_undoable")
    before = await load_plans(ranch, herd_ids)
    after = reverting.revert_patch(before, patch, _select_herds(before, patch, change.header.kind), "keep")
    return await _save_undo(
        ranch, submission, before, after, EditDraft(kind="undo", urgent=change.summary.is_urgent), [change_id]
    )


async def undo_herd_change(ranch: LockedRanch, submission: Submission, herd_id: str) -> Outcome:
    """Undo the herd's latest change that still applies to it."""
    plans = await load_plans(ranch, [herd_id])
    for change_id in await list_changes_to_undo(ranch, plans.get_herd(herd_id).key):
        patch = (await fetch_patches(ranch, [change_id]))[change_id]
        if reverting.is_revertible(plans, patch):
            return await undo_change(ranch, submission, change_id, [herd_id])
    raise ConflictError(f"herd {herd_id!r} has no change to undo", "nothing_to_undo")


async def undo_release(ranch: LockedRanch, submission: Submission) -> Outcome:
    before = await load_plans(ranch)
    if not (change_ids := reverting.list_release_ids(before)):
        raise ConflictError("no herd of the ranch is released", "not_released")
    after = reverting.revert_releases(before, await fetch_patches(ranch, change_ids))
    reverted_ids = {
        move.release_id
        for key, herd in before.herds.items()
        for move in herd.moves
        if move.release_id and move not in after.herds[key].moves
    }
    return await _save_undo(
        ranch, submission, before, after, EditDraft(kind="undo", urgent=True), reverted_ids
    )


async def _load_edit(
    ranch: LockedRanch, edit_id: str, expected_version: int | None
) -> tuple[Edit, PlanState]:
    edit = await fetch_edit(ranch, edit_id)
    state = await load_plans(ranch)
    if edit.herd_key is not None:
        await check_herd_version(ranch, state.herds.get(edit.herd_key, NO_HERD), expected_version)
    elif expected_version is not None:
        raise InvalidInputError(
            f"edit {edit_id} has no herd; use expected_changes instead of expected_version"
        )
    return edit, state


def _select_herds(state: PlanState, patch: Patch, kind: str) -> Set[str]:
    return state.herds.keys() if kind == "release" else patch.herds.keys()


async def _protect_later_moves(
    ranch: LockedRanch, author: str, undone: Edit, before: PlanState, after: PlanState
) -> None:
    change_set = compare_states(before, after)
    dropped = await fetch_edits(ranch, [move.edit_id for move in change_set.dropped_moves])
    for edit in dropped.values():
        if edit.author != author and edit.version > undone.version and edit.change_id != undone.change_id:
            message = f"the undo would cancel move {edit.edit_id} of {edit.author}; review it with a dry run"
            raise await build_conflict(ranch, change_set.herd_keys, "plan_changed", message)


async def _save_undo(
    ranch: LockedRanch,
    submission: Submission,
    before: PlanState,
    after: PlanState,
    draft: EditDraft,
    reverted_ids: Collection[str],
) -> Outcome:
    details = ChangeSummary(reverted_changes=await fetch_change_headers(ranch, reverted_ids))
    after = await restate_due_fences(ranch, before, after, draft)
    return await save_change(ranch, submission, "undo", before, after, details)
