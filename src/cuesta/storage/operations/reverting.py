"""Saves undo, cancellation and rejoining. In each result, the edits of herds come first."""

from collections.abc import Collection, Set

from cuesta.domain import amending, reverting
from cuesta.domain.change_sets import compare_states
from cuesta.domain.editing import ScheduledMovePolicy
from cuesta.domain.patches import build_edit_patch
from cuesta.domain.state import NO_HERD, EditDraft, PlanState
from cuesta.domain.suspensions import resume_plans
from cuesta.domain.timelines import Patch, list_live_moves, list_pending_moves
from cuesta.risk.warnings import Finding, MoveReference, Risk
from cuesta.storage.collars.ear_tags import resolve_collars
from cuesta.storage.connection.database import Database
from cuesta.storage.connection.preemption import Priority
from cuesta.storage.errors import ConflictError, InvalidInputError
from cuesta.storage.operations.editing import check_herd_version, release_herds
from cuesta.storage.operations.restating import restate_due_fences
from cuesta.storage.operations.saving import save_change
from cuesta.storage.operations.submissions import Outcome, Submission
from cuesta.storage.plans.change_records import (
    ChangeSummary,
    build_conflict,
    fetch_change,
    fetch_change_headers,
    fetch_patches,
    list_changes_to_undo,
)
from cuesta.storage.plans.edit_records import Edit, fetch_edit
from cuesta.storage.plans.loading import load_collar_plans, load_plans
from cuesta.storage.ranches.transactions import LockedRanch

# If release 0.1.0 or data retention has left no record of the undone change, every edit counts as later.
_SELECT_LATER_EDITS = """
    SELECT edit_id, e.author, paddock_name, coalesce(herd_keys, ARRAY[herd_key])
    FROM edits e LEFT JOIN changes USING (change_id)
    WHERE edit_id = ANY ($1) AND e.author <> $2 AND NOT EXISTS (
        SELECT FROM changes u WHERE u.change_id = $3 AND (u.revision < changes.revision) IS NOT TRUE
    )
"""


async def cancel_edit(
    ranch: LockedRanch, submission: Submission, edit_id: str, expected_version: int | None = None
) -> Outcome:
    edit, before = await _load_edit(ranch, edit_id, expected_version)
    draft = EditDraft(kind="cancellation", urgent=edit.urgent, reverted_edit_id=edit_id)
    after = reverting.cancel_move(amending.cancel_suspended_move(before, edit_id), edit_id)
    after = await restate_due_fences(ranch, before, after, draft)
    return await save_change(ranch, submission, "cancellation", before, after)


async def rejoin_herds(ranch: LockedRanch, submission: Submission, names: list[str]) -> Outcome:
    dev_euis = await resolve_collars(ranch, names)
    before = await load_collar_plans(ranch, dev_euis)
    after = reverting.rejoin_herds(amending.drop_suspended_pens(before, dev_euis), dev_euis)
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
    if patch == Patch():
        patch = build_edit_patch(resume_plans(before), edit_id)
    herd_keys = {edit.herd_key} if edit.is_copy and edit.herd_key else _select_herds(before, patch, edit.kind)
    is_reviewed = expected_version is not None
    if reverting.has_undone_release(patch):
        herd_keys = herd_keys if edit.is_copy else await _add_split_herds(ranch, before, change_id, herd_keys)
        return await _repeat_release(ranch, submission, before, change_id, patch, herd_keys, is_reviewed)
    if edit.kind == "release":
        scheduled_moves = scheduled_moves or "keep"
    after = amending.revert_change(before, patch, herd_keys, scheduled_moves)
    lost_moves = _list_lost_transits(before, after)
    if scheduled_moves == "cancel":
        lost_moves += [(move.edit_id, move.starts_at) for move in compare_states(before, after).dropped_moves]
    findings = await _protect_later_moves(ranch, submission, edit.change_id, lost_moves, is_reviewed)
    is_pending = (edit.activate_at or 0) > before.now
    draft = EditDraft(
        kind="cancellation" if is_pending else "undo", urgent=edit.urgent, reverted_edit_id=edit_id
    )
    return await _save_undo(ranch, submission, before, after, draft, [change_id], findings)


async def undo_change(
    ranch: LockedRanch, submission: Submission, change_id: str, herd_ids: list[str] | None = None
) -> Outcome:
    """Undo the change for `herd_ids`, or for all herds."""
    change = await fetch_change(ranch, change_id)
    if (patch := (await fetch_patches(ranch, [change_id])).get(change_id)) is None:
        raise ConflictError(f"a change of kind {change.header.kind} cannot be undone", "not_undoable")
    before = await load_plans(ranch, herd_ids)
    if reverting.has_undone_release(patch):
        herd_keys = await _add_split_herds(ranch, before, change_id, patch.herds.keys())
        return await _repeat_release(ranch, submission, before, change_id, patch, herd_keys)
    after = amending.revert_change(before, patch, _select_herds(before, patch, change.header.kind), "keep")
    findings = await _protect_later_moves(ranch, submission, change_id, _list_lost_transits(before, after))
    draft = EditDraft(kind="undo", urgent=change.summary.is_urgent)
    return await _save_undo(ranch, submission, before, after, draft, [change_id], findings)


async def undo_herd_change(ranch: LockedRanch, submission: Submission, herd_id: str) -> Outcome:
    """Undo the herd's latest change that still applies to it."""
    plans = await load_plans(ranch, [herd_id])
    for change_id in await list_changes_to_undo(ranch, plans.get_herd(herd_id).key):
        patch = (await fetch_patches(ranch, [change_id]))[change_id]
        if amending.is_revertible(plans, patch):
            return await undo_change(ranch, submission, change_id, [herd_id])
    raise ConflictError(f"herd {herd_id!r} has no change to undo", "nothing_to_undo")


async def undo_release(ranch: LockedRanch, submission: Submission) -> Outcome:
    before = await load_plans(ranch)
    if not reverting.find_release_id(before):
        raise ConflictError("no herd of the ranch is released", "not_released")
    return await revert_releases(ranch, submission, before)


async def revert_releases(
    ranch: LockedRanch,
    submission: Submission,
    before: PlanState,
    herd_keys: Set[str] | None = None,
    release_ids: Set[str] | None = None,
) -> Outcome:
    """Undo the changes `release_ids` for `herd_keys`, or by default all releases for all herds."""
    after = reverting.revert_releases(before, herd_keys, release_ids)
    reverted_ids = {
        move.release_id
        for key, herd in before.herds.items()
        for move in herd.moves
        if move.release_id and move not in after.herds[key].moves
    }
    return await _save_undo(
        ranch, submission, before, after, EditDraft(kind="undo", urgent=True), reverted_ids
    )


async def fetch_undo_priority(database: Database, ranch_id: str, target_id: str) -> Priority:
    """Return the priority for an undo of the edit or the change `target_id`.

    That undo can revert a release, or save one again. It then has the priority of that operation.
    """
    query = """
        SELECT kind FROM changes
        WHERE ranch_id = $1 AND change_id IN ($2, (SELECT change_id FROM edits WHERE edit_id = $2))
            AND (kind = 'release' OR kind = 'undo' AND strpos(patch::text, '"release_id"') > 0)
    """
    if rows := await database.fetch(query, ranch_id, target_id):
        return "urgent_bulk" if rows[0]["kind"] == "release" else "urgent"
    return "preemptible"


async def protect_urgent_changes(ranch: LockedRanch, since_version: int, herd_id: str | None) -> None:
    """Raise if a release, or an urgent edit that can concern `herd_id`, is above `since_version`."""
    query = """
        SELECT true FROM edits WHERE ranch_id = $1 AND version > $2 AND NOT is_copy
            AND (kind = 'release' OR urgent AND coalesce(herd_id, $3) = $3)
    """
    if await ranch.connection.fetchval(query, ranch.ranch_id, since_version, herd_id):
        raise ConflictError("an urgent change was saved during the undo; nothing was undone", "plan_changed")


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


async def _add_split_herds(
    ranch: LockedRanch, state: PlanState, change_id: str, herd_keys: Set[str]
) -> Set[str]:
    """Return those of `herd_keys` that exist, and the herds that were split from them after `change_id`."""
    query = """
        SELECT DISTINCT unnest(herd_keys) FROM changes
        WHERE ranch_id = $1 AND revision < (SELECT revision FROM changes WHERE change_id = $2)
    """
    older_keys = {
        *herd_keys,
        *(row[0] for row in await ranch.connection.fetch(query, ranch.ranch_id, change_id)),
    }
    return {
        key
        for key, herd in state.herds.items()
        if next((herd_key for herd_key in (key, *herd.source_keys) if herd_key in older_keys), None)
        in herd_keys
    }


async def _repeat_release(
    ranch: LockedRanch,
    submission: Submission,
    before: PlanState,
    undo_id: str,
    patch: Patch,
    herd_keys: Set[str],
    is_reviewed: bool = False,
) -> Outcome:
    released_keys = reverting.list_herds_to_release(before, patch, herd_keys)
    lost_moves = _list_moves_to_suspend(before, released_keys)
    findings = await _protect_later_moves(ranch, submission, undo_id, lost_moves, is_reviewed)
    query = "SELECT count(*) FROM herds WHERE ranch_id = $1"
    is_whole_ranch = len(released_keys) == await ranch.connection.fetchval(query, ranch.ranch_id)
    details = (
        {} if is_whole_ranch else {"herd_ids": sorted(before.herds[key].herd_id for key in released_keys)}
    )
    return await release_herds(ranch, submission, before, released_keys, findings, details)


def _list_moves_to_suspend(state: PlanState, herd_keys: Set[str]) -> list[tuple[str, float]]:
    """Return the edit id and the start time of each move that a release of `herd_keys` would suspend."""
    timelines = [list_pending_moves(state.herds[key].moves, state.now) for key in herd_keys]
    timelines += (
        list_live_moves(cohort.individual_moves, state.now)
        for cohort in state.cohorts
        if cohort.herd_key in herd_keys
    )
    return [(move.original_edit_id or move.edit_id, move.starts_at) for moves in timelines for move in moves]


def _list_lost_transits(before: PlanState, after: PlanState) -> list[tuple[str, float]]:
    """Return the edit id and the start time of each due or pending transit fence that `after` lacks."""
    return [
        (move.original_edit_id or move.edit_id, move.starts_at)
        for key, herd in before.herds.items()
        for move in list_live_moves(herd.moves, before.now)
        if move.transit and move not in after.herds[key].moves
    ]


async def _protect_later_moves(
    ranch: LockedRanch,
    submission: Submission,
    change_id: str | None,
    lost_moves: Collection[tuple[str, float]],
    is_reviewed: bool = False,
) -> list[Finding]:
    """Warn of the `lost_moves` that another author saved after `change_id`. Without a review, refuse."""
    if not lost_moves:
        return []
    edit_ids = [edit_id for edit_id, _ in lost_moves]
    rows = await ranch.connection.fetch(_SELECT_LATER_EDITS, edit_ids, submission.author, change_id)
    if rows and not (is_reviewed or submission.is_dry_run or submission.expected_digest):
        edit_id, author, _, herd_keys = rows[0]
        message = f"the undo would cancel move {edit_id} of {author}; review it with a dry run"
        raise await build_conflict(ranch, herd_keys, "plan_changed", message)
    paddock_names = {row["edit_id"]: row["paddock_name"] for row in rows}
    return [
        Finding(Risk("drops_moves", "caution"), None, MoveReference(0, starts_at, paddock_names[edit_id]))
        for edit_id, starts_at in lost_moves
        if edit_id in paddock_names
    ]


async def _save_undo(
    ranch: LockedRanch,
    submission: Submission,
    before: PlanState,
    after: PlanState,
    draft: EditDraft,
    reverted_ids: Collection[str],
    findings: Collection[Finding] = (),
) -> Outcome:
    details = ChangeSummary(reverted_changes=await fetch_change_headers(ranch, reverted_ids))
    after = await restate_due_fences(ranch, before, after, draft)
    return await save_change(ranch, submission, "undo", before, after, details, findings)
