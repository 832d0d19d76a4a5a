"""Routes that read edits and their progress."""

import asyncio
from typing import Annotated

from fastapi import Query

from cuesta.api.collar_views import convert_collar_progress
from cuesta.api.context import Context
from cuesta.api.edit_views import convert_edit, fetch_estimates
from cuesta.api.paging import Cursor, Limit, build_page
from cuesta.api.route_class import create_router
from cuesta.protocol.fence import MAX_VERSION
from cuesta.schema.base import DEFAULT_PAGE_SIZE, MAX_EDIT_PAGE_SIZE, Page, RanchId, ResourceId
from cuesta.schema.edits import AssignmentState, CollarProgress, Edit
from cuesta.storage.plans.change_records import find_change
from cuesta.storage.progress import edit_progress as progress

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
    async with context.read_ranch(ranch_id) as ranch:
        statuses = await progress.list_edits(ranch, herd_id=herd_id, after=cursor, limit=limit + 1)
    view = await fetch_estimates(context.live_view, ranch_id, statuses)
    items = await asyncio.to_thread(lambda: [convert_edit(status, view) for status in statuses])
    return build_page(items, limit, lambda edit: edit.version)


@router.get("/edits/{edit_id}")
async def get_edit(context: Context, ranch_id: RanchId, edit_id: ResourceId) -> Edit:
    """Return the edit with its progress and completion estimate, which exist as soon as it is saved."""
    async with context.read_ranch(ranch_id, reuses_plans=True) as ranch:
        status = await progress.fetch_edit_status(ranch, edit_id)
        change = await find_change(ranch, status.edit.change_id)
    return convert_edit(status, await fetch_estimates(context.live_view, ranch_id, [status]), change)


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
    async with context.read_ranch(ranch_id) as ranch:
        entries = await progress.list_collar_progress(
            ranch, edit_id, states=state, may_still_switch=may_still_switch, after=cursor, limit=limit + 1
        )
    items = await asyncio.to_thread(lambda: [convert_collar_progress(entry) for entry in entries])
    return build_page(items, limit, lambda item: item.dev_eui)
