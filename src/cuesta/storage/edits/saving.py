"""Saves edits. The checks run in this order: idempotency key, version, scheduled moves, queue."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace

from cuesta.storage.connection.database import Database
from cuesta.storage.edits.admission import LockedTarget, Target, check_queue, lock_target, select_kept_moves
from cuesta.storage.edits.assignments import PlanWriter
from cuesta.storage.edits.edit_records import Edit, EditDraft, insert_edit
from cuesta.storage.edits.idempotency import Submission, save_once
from cuesta.storage.edits.plans import Plan, get_current_step, insert_step
from cuesta.storage.edits.versions import LockedRanch, lock_ranch


async def save_edits(
    database: Database, ranch_id: str, submission: Submission, target: Target, drafts: Sequence[EditDraft]
) -> list[Edit]:
    """Save `drafts`, given in activation order, atomically. The queue admits them as one edit."""
    return await save_once(
        database, ranch_id, submission, lambda ranch: _apply_drafts(ranch, submission.author, target, drafts)
    )


async def preview_edits(
    database: Database, ranch_id: str, target: Target, drafts: Sequence[EditDraft]
) -> list[Edit]:
    """Run `save_edits` and roll it back. The ids and versions in the result are not reserved."""
    async with database.write(lock_key=ranch_id) as connection:
        await connection.execute("SAVEPOINT preview")
        edits = await _apply_drafts(await lock_ranch(connection, ranch_id), "", target, drafts)
        await connection.execute("ROLLBACK TO preview")
    return edits


async def _apply_drafts(
    ranch: LockedRanch, author: str, target: Target, drafts: Sequence[EditDraft]
) -> list[Edit]:
    edits: list[Edit] = []
    for draft in drafts:
        locked = await lock_target(ranch, replace(target, expected_version=None) if edits else target)
        now = locked.get_time(ranch.plan_time)
        kept_edit_ids = select_kept_moves(locked, max(draft.activate_at or 0, now), target.scheduled_moves)
        if draft.fence.rings and not edits:
            await check_queue(ranch, locked, draft.urgent)
        edits.append(await apply_draft(ranch, author, locked, draft, now, kept_edit_ids))
    return edits


async def apply_draft(
    ranch: LockedRanch,
    author: str,
    target: LockedTarget,
    draft: EditDraft,
    now: float,
    kept_edit_ids: set[str],
) -> Edit:
    """Store an admitted edit and assign it. Of the moves scheduled after it, only `kept_edit_ids` remain."""
    activate_at = max(draft.activate_at or 0, now)
    herd = target.herd
    dev_euis_by_plan: defaultdict[Plan, list[str]] = defaultdict(list)
    for collar in target.collars:
        dev_euis_by_plan[collar.plan].append(collar.dev_eui)

    edit = await insert_edit(
        *(ranch, draft, author, len(target.collars)),
        herd_id=herd.herd_id if herd else None,
        replaced_dev_euis=_list_individually_fenced(dev_euis_by_plan, activate_at) if herd else (),
    )
    changes = {
        plan: insert_step(plan, edit.version, activate_at, now, kept_edit_ids) for plan in target.plans
    }
    writer = await PlanWriter.create(ranch, changes.values())
    if herd:
        await writer.update_herd(herd.herd_id, changes[herd.plan])
    await writer.update_collars(
        [(dev_euis, changes[plan]) for plan, dev_euis in dev_euis_by_plan.items()], edit.version
    )
    return edit


def _list_individually_fenced(dev_euis_by_plan: dict[Plan, list[str]], time: float) -> list[str]:
    return sorted(
        dev_eui
        for plan, dev_euis in dev_euis_by_plan.items()
        if (step := get_current_step(plan, time)) and step.is_individual and step.has_fence
        for dev_eui in dev_euis
    )
