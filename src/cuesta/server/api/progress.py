"""Routes that read edits, their progress, and the herds' current and scheduled fences."""

import asyncio
from typing import Annotated

from fastapi import Query

from cuesta.protocol.fence import MAX_VERSION
from cuesta.schema.base import DEFAULT_PAGE_SIZE, MAX_EDIT_PAGE_SIZE, Page, RanchId, ResourceId
from cuesta.schema.edits import AssignmentState, CollarProgress, Edit
from cuesta.schema.herds import Herd
from cuesta.server.api.collar_views import convert_collar_progress
from cuesta.server.api.context import Context
from cuesta.server.api.edit_views import convert_edit, fetch_estimates
from cuesta.server.api.paging import Cursor, Limit, build_page
from cuesta.server.api.route_class import create_router
from cuesta.server.ranches.live_view import LiveView
from cuesta.storage.edits import herds, progress

router = create_router("progress")


@router.get("/edits")
async def list_edits(
    context: Context,
    ranch_id: RanchId,
    herd_id: ResourceId | None = None,
    cursor: Annotated[int | None, Query(ge=0, le=MAX_VERSION)] = None,
    limit: Limit = DEFAULT_PAGE_SIZE,
) -> Page[Edit]:
    """List the edit history, newest first."""
    limit = min(limit, MAX_EDIT_PAGE_SIZE)
    statuses = await progress.list_edits(
        context.database, ranch_id, herd_id=herd_id, after=cursor, limit=limit + 1
    )
    view = await fetch_estimates(context.live_view, ranch_id, statuses)
    items = await asyncio.to_thread(lambda: [convert_edit(status, view) for status in statuses])
    return build_page(items, limit, lambda edit: edit.version)


@router.get("/edits/{edit_id}")
async def get_edit(context: Context, ranch_id: RanchId, edit_id: ResourceId) -> Edit:
    """Return the edit with its progress and completion estimate, which exist as soon as it is saved."""
    status = await progress.get_edit(context.database, ranch_id, edit_id)
    return convert_edit(status, await fetch_estimates(context.live_view, ranch_id, [status]))


@router.get("/edits/{edit_id}/collars")
async def list_edit_collars(
    context: Context,
    ranch_id: RanchId,
    edit_id: ResourceId,
    state: Annotated[list[AssignmentState] | None, Query()] = None,
    may_still_switch: bool | None = None,
    cursor: Cursor = None,
    limit: Limit = DEFAULT_PAGE_SIZE,
) -> Page[CollarProgress]:
    entries = await progress.list_collar_progress(
        context.database,
        ranch_id,
        edit_id,
        states=state,
        may_still_switch=may_still_switch,
        after=cursor,
        limit=limit + 1,
    )
    items = await asyncio.to_thread(lambda: [convert_collar_progress(entry) for entry in entries])
    return build_page(items, limit, lambda item: item.dev_eui)


@router.get("/herds")
async def list_herds(
    context: Context, ranch_id: RanchId, cursor: Cursor = None, limit: Limit = DEFAULT_PAGE_SIZE
) -> Page[Herd]:
    limit = min(limit, MAX_EDIT_PAGE_SIZE)
    records = await herds.list_herds(context.database, ranch_id, after=cursor, limit=limit + 1)
    return build_page(await _convert_herds(context.live_view, ranch_id, records), limit, lambda herd: herd.id)


@router.get("/herds/{herd_id}")
async def get_herd(context: Context, ranch_id: RanchId, herd_id: ResourceId) -> Herd:
    record = await herds.get_herd(context.database, ranch_id, herd_id)
    (herd,) = await _convert_herds(context.live_view, ranch_id, [record])
    return herd


async def _convert_herds(live_view: LiveView, ranch_id: str, records: list[herds.Herd]) -> list[Herd]:
    statuses = [status for herd in records for status in (herd.current_edit, *herd.scheduled_edits) if status]
    view = await fetch_estimates(live_view, ranch_id, statuses)
    return [
        Herd(
            id=herd.herd_id,
            collar_count=herd.collar_count,
            synced_count=herd.synced_count,
            version=herd.edit_version,
            current_edit=convert_edit(herd.current_edit, view) if herd.current_edit else None,
            scheduled_edits=[convert_edit(status, view) for status in herd.scheduled_edits],
        )
        for herd in records
    ]
