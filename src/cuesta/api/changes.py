"""Routes that list and revert changes, and the emergency release."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import Annotated, Any, get_args

from fastapi import Query

from cuesta.api.attempts import IdempotencyKey
from cuesta.api.change_views import convert_change, convert_warnings
from cuesta.api.context import Context
from cuesta.api.edit_views import convert_edit, convert_reversal, convert_saved_edit, fetch_estimates
from cuesta.api.operations import Operation, PlanOperation
from cuesta.api.paging import Limit
from cuesta.api.route_class import create_router
from cuesta.domain.change_sets import UndoableKind
from cuesta.domain.timelines import get_due_move
from cuesta.schema.base import DEFAULT_PAGE_SIZE, MAX_EDIT_PAGE_SIZE, Page, RanchId, ResourceId
from cuesta.schema.changes import DepartedCollar, RecordedChange
from cuesta.schema.edits import RejoinRequest, Reversal, SavedEdit, ScheduledMovePolicy
from cuesta.schema.herds import Release, ReleaseRequest
from cuesta.storage.connection.database import BULK_TIMEOUT_S
from cuesta.storage.errors import PreemptedError
from cuesta.storage.operations import editing, reverting
from cuesta.storage.operations.submissions import Outcome, Submission
from cuesta.storage.plans import change_records
from cuesta.storage.plans.loading import load_plans
from cuesta.storage.progress.release_status import fetch_release_status
from cuesta.storage.proofs.history import fetch_herd_departures
from cuesta.storage.ranches.attempts import pin_version
from cuesta.storage.ranches.transactions import LockedRanch

router = create_router("changes")

ExpectedVersion = Annotated[int | None, Query(ge=0, description="The `version` of the edit's herd.")]
_REVERSAL: dict[str, Any] = {"status_code": 201, "responses": {200: {"model": Reversal}}}


@router.post("/edits/{edit_id}/undo", **_REVERSAL)
async def undo_edit(
    operation: Operation,
    edit_id: ResourceId,
    scheduled_moves: Annotated[ScheduledMovePolicy | None, Query(description="As in an edit.")] = None,
    expected_version: ExpectedVersion = None,
    key: IdempotencyKey = None,
) -> Reversal:
    """Revert the change that saved the edit."""
    operation = await _prepare_undo(operation.bind_key(key, ["undo", edit_id, scheduled_moves]), edit_id)
    return convert_reversal(
        await operation.run(reverting.undo_edit, edit_id, scheduled_moves, expected_version)
    )


@router.post("/edits/{edit_id}/cancel", **_REVERSAL)
async def cancel_edit(
    operation: Operation,
    edit_id: ResourceId,
    expected_version: ExpectedVersion = None,
    key: IdempotencyKey = None,
) -> Reversal:
    """Drop a pending move, and assign the due fence again under a new version."""
    operation = operation.bind_key(key, ["cancel", edit_id])
    return convert_reversal(await operation.run(reverting.cancel_edit, edit_id, expected_version))


@router.post("/rejoin", **_REVERSAL)
async def rejoin_herds(operation: Operation, request: RejoinRequest) -> Reversal:
    """Remove the individual fences and moves of collars, so that they follow their herds."""
    return convert_reversal(await operation.run(reverting.rejoin_herds, request.dev_euis))


@router.get("/changes")
async def list_changes(
    context: Context,
    ranch_id: RanchId,
    herd_id: ResourceId | None = None,
    cursor: Annotated[int | None, Query(ge=-(2**63), lt=2**63)] = None,
    limit: Limit = DEFAULT_PAGE_SIZE,
) -> Page[RecordedChange]:
    """List the ranch's changes, newest first."""
    limit = min(limit, MAX_EDIT_PAGE_SIZE)
    async with context.read_ranch(ranch_id) as ranch:
        records = await change_records.list_changes(ranch, herd_id=herd_id, after=cursor, limit=limit + 1)
        herd_key = next(iter((await load_plans(ranch, [herd_id], with_collars=False)).herds), "")
        times = {record.header.created_at for record in records if _can_remove_collars(record)}
        departures = await fetch_herd_departures(ranch, herd_key, times) if herd_key and times else {}
    items = await asyncio.to_thread(
        lambda: [_convert_record(record, herd_key, herd_id, departures) for record in records[:limit]]
    )
    return Page(items=items, next_cursor=str(records[limit - 1].revision) if records[limit:] else None)


@router.post("/changes/{change_id}/undo", **_REVERSAL)
async def undo_change(operation: Operation, change_id: ResourceId) -> Reversal:
    """Revert a change. Pending moves that it did not add are kept."""
    operation = await _prepare_undo(operation, change_id)
    return convert_reversal(await operation.run(reverting.undo_change, change_id))


@router.post("/herds/{herd_id}/undo", **_REVERSAL)
async def undo_herd_change(operation: Operation, herd_id: ResourceId) -> Reversal:
    """Revert, for this herd alone, its latest change that is not undone. Repeat it to go further back."""
    return await _undo_latest_change(operation, partial(reverting.undo_herd_change, herd_id=herd_id), herd_id)


@router.post("/release", status_code=201, responses={200: {"model": SavedEdit}})
async def release_ranch(operation: Operation, request: ReleaseRequest | None = None) -> SavedEdit:
    """Remove every fence of the ranch urgently, and suspend every plan."""
    operation = _extend_timeout(operation).set_priority("urgent").set_plan_reuse(True)
    outcome = await operation.run(editing.release_ranch)
    return convert_saved_edit(outcome.edits[0], outcome.change)


@router.post("/release/undo", **_REVERSAL)
async def undo_release(operation: Operation) -> Reversal:
    """Resume the plans of the herds that are still released."""
    operation = operation.set_priority("urgent_bulk")
    return await _undo_latest_change(operation, reverting.undo_release)


@router.get("/release")
async def get_release(context: Context, ranch_id: RanchId) -> Release:
    async with context.read_ranch(ranch_id) as ranch:
        plans = await load_plans(ranch, with_collars=False)
        herd_ids = [
            herd.herd_id for herd in plans.herds.values() if get_due_move(herd.moves, plans.now).release_id
        ]
        if not herd_ids:
            return Release(herd_ids=[], edit=None)
        status = await fetch_release_status(ranch, plans)
    view = await fetch_estimates(context.live_view, ranch_id, [status])
    return Release(herd_ids=herd_ids, edit=convert_edit(status, view))


def _extend_timeout(operation: PlanOperation) -> PlanOperation:
    """The work of a release or an undo grows with the plans, however small its request is."""
    return replace(operation, timeout_s=BULK_TIMEOUT_S)


async def _prepare_undo(operation: PlanOperation, target_id: str) -> PlanOperation:
    priority = await reverting.fetch_undo_priority(operation.context.database, operation.ranch_id, target_id)
    return _extend_timeout(operation).set_priority(priority)


async def _undo_latest_change(
    operation: PlanOperation,
    save_undo: Callable[[LockedRanch, Submission], Awaitable[Outcome]],
    herd_id: str | None = None,
) -> Reversal:
    """Run an undo that names no change. No restart or repetition of it reverts a later urgent change."""
    version = await pin_version(operation.context.database, operation.ranch_id, operation.submission.attempt)

    async def save_unless_overtaken(ranch: LockedRanch, submission: Submission) -> Outcome:
        await reverting.protect_urgent_changes(ranch, version, herd_id)
        return await save_undo(ranch, submission)

    while True:
        with suppress(PreemptedError):
            return convert_reversal(await _extend_timeout(operation).run(save_unless_overtaken))


def _can_remove_collars(record: change_records.ChangeRecord) -> bool:
    return record.header.kind not in get_args(UndoableKind)


def _convert_record(
    record: change_records.ChangeRecord,
    herd_key: str,
    herd_id: str | None,
    departures: Mapping[float, list[dict[str, str | None]]],
) -> RecordedChange:
    departed_collars = departures.get(record.header.created_at, []) if _can_remove_collars(record) else []
    return RecordedChange(
        **dict(convert_change(record)),
        herd_id=record.summary.change_set.herd_ids.get(herd_key, herd_id),
        warnings=convert_warnings(record.summary.warnings),
        departed_collars=list(map(DepartedCollar.model_validate, departed_collars)),
    )
