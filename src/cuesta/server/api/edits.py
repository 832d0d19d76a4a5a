"""Routes that save edits, and their dry runs."""

import hashlib
import json
from typing import Annotated

from fastapi import Query

from cuesta.geometry.errors import InputError
from cuesta.schema.base import RanchId, ResourceId
from cuesta.schema.edits import (
    EditPreview,
    EditRequest,
    Reversal,
    SavedEdit,
    ScheduledMovePolicy,
    TransitMove,
    TransitMovePreview,
    TransitMoveRequest,
)
from cuesta.schema.people import Identity
from cuesta.server.api.access import Caller
from cuesta.server.api.context import ApiContext, Context
from cuesta.server.api.drafts import prepare_drafts
from cuesta.server.api.edit_views import convert_preview, convert_saved_edit
from cuesta.server.api.problems import ProblemError
from cuesta.server.api.route_class import IdempotencyKey, create_router
from cuesta.storage.edits import reverts, saving
from cuesta.storage.edits.edit_records import Edit
from cuesta.storage.edits.idempotency import Submission, find_saved_edits

# Loading a larger edit would delay the response by tens of milliseconds. The owner starts that load on the
# change notification, and a read of the edit waits for it (journal/storage-layout.md).
_MAX_AWAITED_COLLAR_COUNT = 500

router = create_router("edits")


@router.post("/edits", status_code=201)
async def save_edit(
    context: Context, caller: Caller, ranch_id: RanchId, request: EditRequest, key: IdempotencyKey = None
) -> SavedEdit:
    """Assign a fence. The same `Idempotency-Key` and body give the same response."""
    (edit,) = await _save_request(context, caller, ranch_id, request, key)
    return edit


@router.post("/edits/dry-run")
async def preview_edit(context: Context, ranch_id: RanchId, request: EditRequest) -> EditPreview:
    """Run every check of an edit and return its warnings, without saving it."""
    (preview,) = await _preview_request(context, ranch_id, request)
    return preview


@router.post("/transit-moves", status_code=201)
async def save_transit_move(
    context: Context,
    caller: Caller,
    ranch_id: RanchId,
    request: TransitMoveRequest,
    key: IdempotencyKey = None,
) -> TransitMove:
    """Atomically save a fence that covers both paddocks, and the scheduled move to the destination."""
    transit, destination = await _save_request(context, caller, ranch_id, request, key)
    return TransitMove(transit=transit, destination=destination)


@router.post("/transit-moves/dry-run")
async def preview_transit_move(
    context: Context, ranch_id: RanchId, request: TransitMoveRequest
) -> TransitMovePreview:
    transit, destination = await _preview_request(context, ranch_id, request)
    return TransitMovePreview(transit=transit, destination=destination)


@router.post("/edits/{edit_id}/undo", status_code=201)
async def undo_edit(
    context: Context,
    caller: Caller,
    ranch_id: RanchId,
    edit_id: ResourceId,
    scheduled_moves: Annotated[ScheduledMovePolicy | None, Query(description="As in an edit.")] = None,
    key: IdempotencyKey = None,
) -> Reversal:
    """Restore the fence that the edit replaced, under a new version."""
    submission = _build_submission(caller, key, ["undo", edit_id, scheduled_moves])
    records = await reverts.undo_edit(context.database, ranch_id, submission, edit_id, scheduled_moves)
    return _build_reversal(await _publish_edits(context, ranch_id, records))


@router.post("/edits/{edit_id}/cancel", status_code=201)
async def cancel_edit(
    context: Context, caller: Caller, ranch_id: RanchId, edit_id: ResourceId, key: IdempotencyKey = None
) -> Reversal:
    """Cancel a scheduled move by assigning the current fence again, under a new version."""
    submission = _build_submission(caller, key, ["cancel", edit_id])
    records = await reverts.cancel_edit(context.database, ranch_id, submission, edit_id)
    return _build_reversal(await _publish_edits(context, ranch_id, records))


async def _save_request(
    context: ApiContext, caller: Identity, ranch_id: str, request: EditRequest, key: str | None
) -> list[SavedEdit]:
    operation = "transit" if isinstance(request, TransitMoveRequest) else "edit"
    # Without defaults, the hash survives an upgrade that adds optional fields.
    submission = _build_submission(caller, key, [operation, request.model_dump(exclude_defaults=True)])
    try:
        target, drafts = await prepare_drafts(context.database, ranch_id, request)
    except (ProblemError, InputError):
        # These checks depend on the time, positions and paddocks, so an earlier attempt may have passed them.
        if not (records := await find_saved_edits(context.database, ranch_id, submission)):
            raise
    else:
        records = await saving.save_edits(context.database, ranch_id, submission, target, drafts)
    return await _publish_edits(context, ranch_id, records)


async def _preview_request(context: ApiContext, ranch_id: str, request: EditRequest) -> list[EditPreview]:
    target, drafts = await prepare_drafts(context.database, ranch_id, request)
    return list(map(convert_preview, await saving.preview_edits(context.database, ranch_id, target, drafts)))


async def _publish_edits(context: ApiContext, ranch_id: str, records: list[Edit]) -> list[SavedEdit]:
    """Have the ranch's owner load small edits, so that the next uplink gets a fragment, and convert them."""
    if sum(record.collar_count for record in records) <= _MAX_AWAITED_COLLAR_COUNT:
        await context.live_view.wait_for_version(ranch_id, max(record.version for record in records))
    return [convert_saved_edit(record) for record in records]


def _build_submission(caller: Identity, key: str | None, content: object) -> Submission:
    text = json.dumps(content, sort_keys=True, default=str)
    return Submission(caller.name, key, hashlib.sha256(text.encode()).digest())


def _build_reversal(saved_edits: list[SavedEdit]) -> Reversal:
    return Reversal(**dict(saved_edits[0]), additional_edits=saved_edits[1:])
