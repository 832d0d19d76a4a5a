"""Routes with which the staff release the herds of an area or of several ranches, and follow that."""

import asyncio
import hashlib
import time
import uuid
from contextlib import suppress
from typing import Annotated, Any

from fastapi import Depends, Query, Request, Response

from cuesta.api.access import OPERATOR_ONLY, STAFF_ONLY, StaffCaller
from cuesta.api.attempts import KeyedAttempt
from cuesta.api.context import ApiContext, Context
from cuesta.api.operations import DryRun
from cuesta.api.paging import Cursor, Limit, build_page
from cuesta.api.releases import views
from cuesta.api.releases.applier import wait_for_tasks
from cuesta.api.route_class import FILE_BODY, UploadRoute, create_router
from cuesta.geometry.areas import Area
from cuesta.geometry.files.maps.items import import_area
from cuesta.schema.base import DEFAULT_PAGE_SIZE, Name, Page, RanchId, ResourceId
from cuesta.schema.releases import (
    CooperativeRelease,
    CooperativeReleaseRequest,
    FencedCollar,
    ImportedArea,
    ReleaseSummary,
    ReleaseTarget,
)
from cuesta.storage.connection.database import BULK_TIMEOUT_S
from cuesta.storage.errors import OutcomeUnknownError, StoreUnavailableError
from cuesta.storage.ranches.ranch_records import fetch_ranch
from cuesta.storage.releases import progress, records, requests
from cuesta.storage.releases.records import ReleaseRecord

router = create_router("releases", "/releases")
file_router = create_router("releases", "/imports", UploadRoute)

_WRITE: dict[str, Any] = {
    "status_code": 201,
    "responses": {200: {"model": CooperativeRelease}},
    "dependencies": OPERATOR_ONLY,
}


async def _describe_request(context: Context, caller: StaffCaller, attempt: KeyedAttempt) -> requests.Request:
    # Requests of the staff share no ranch, so one that overtakes another does not make it stale.
    return requests.Request(caller.name, attempt._replace(is_send_time_binding=False), context.clock.get_time)


_StaffRequest = Annotated[requests.Request, Depends(_describe_request)]


@router.post("", **_WRITE)
async def start_release(
    context: Context,
    request: _StaffRequest,
    body: CooperativeReleaseRequest,
    response: Response,
    dry_run: DryRun = False,
) -> CooperativeRelease:
    """Release the selected herds urgently, suspend their plans, and make the area a hazard."""
    if not dry_run and (
        release_id := await requests.find_answered_release(context.database, request.attempt)
    ):
        return await _finish_request(context, release_id)
    selection = await requests.select_herds(context.database, await _parse_target(body), request.get_time)
    if dry_run:
        response.status_code = 200
        record = ReleaseRecord(str(uuid.uuid4()), body.name, request.author, time.time(), False, *[None] * 4)
        return await views.preview_selection(record, selection)
    digest = hashlib.sha256(body.model_dump_json().encode()).digest()
    release_id = await requests.save_release(context.database, request, body.name, digest, selection)
    return views.add_approach_warning(await _finish_request(context, release_id), selection)


@router.get("", dependencies=STAFF_ONLY)
async def list_releases(
    context: Context, cursor: Cursor = None, limit: Limit = DEFAULT_PAGE_SIZE
) -> Page[ReleaseSummary]:
    """List the releases across ranches, newest first."""
    releases = await records.list_releases(context.database, cursor, limit + 1)
    return build_page(list(map(ReleaseSummary.model_validate, releases)), limit, lambda each: each.id)


@router.get("/{release_id}", dependencies=STAFF_ONLY)
async def get_cooperative_release(context: Context, release_id: ResourceId) -> CooperativeRelease:
    return await views.read_release(context, release_id)


@router.get("/{release_id}/collars", dependencies=STAFF_ONLY)
async def list_fenced_collars(
    context: Context,
    release_id: ResourceId,
    ranch_id: RanchId | None = None,
    cursor: Cursor = None,
    limit: Limit = DEFAULT_PAGE_SIZE,
) -> Page[FencedCollar]:
    """List the collars of the release's herds that may still hold their animals, and why."""
    get_time = context.clock.get_time
    async with context.database.read(BULK_TIMEOUT_S) as connection:
        await records.fetch_release(connection, release_id)
        if ranch_id:  # For a misspelled ranch, an empty list would mean that all its collars are released.
            await fetch_ranch(connection, ranch_id)
        herds = (await progress.fetch_progress(connection, release_id, get_time)).herds
        herds = [herd for herd in herds if herd.state != "resumed" and ranch_id in (None, herd.ranch_id)]
        entries = await progress.list_fenced_collars(connection, herds, get_time, cursor or "", limit + 1)
        silent_ids = await progress.find_silent_gateways(
            connection, [collar for _, collar in entries], get_time
        )
    items = await asyncio.to_thread(
        lambda: [views.convert_fenced_collar(*entry, silent_ids) for entry in entries]
    )
    return build_page(items, limit, lambda each: each.dev_eui)


@router.post("/{release_id}/extend", **_WRITE)
async def extend_release(
    context: Context,
    request: _StaffRequest,
    release_id: ResourceId,
    body: ReleaseTarget,
    response: Response,
    dry_run: DryRun = False,
) -> CooperativeRelease:
    """Add land, ranches or herds to the release, and repeat it in the ranches where it has failed."""
    target = await _parse_target(body)
    try:
        selection = await requests.select_herds(context.database, target, request.get_time, release_id)
    except requests.ReleaseUndoneError:
        if dry_run or not await requests.find_answered_release(context.database, request.attempt):
            raise
        return await _finish_request(context, release_id)
    if dry_run:
        response.status_code = 200
        async with context.database.read() as connection:
            release = await records.fetch_release(connection, release_id)
        return await views.preview_selection(release, selection)
    await requests.extend_release(context.database, request, release_id, selection)
    return views.add_approach_warning(await _finish_request(context, release_id), selection)


@router.post("/{release_id}/undo", **_WRITE)
async def undo_cooperative_release(
    context: Context,
    request: _StaffRequest,
    release_id: ResourceId,
    response: Response,
    dry_run: DryRun = False,
) -> CooperativeRelease:
    """Resume the plans of the herds that are still under this release. The area stays a hazard."""
    if dry_run:
        response.status_code = 200
        return await views.read_release(context, release_id, is_undo=True)
    await requests.undo_release(context.database, request, release_id)
    return await _finish_request(context, release_id, is_undo=True)


@router.post("/{release_id}/end", dependencies=OPERATOR_ONLY)
async def end_release_hazard(
    context: Context, request: _StaffRequest, release_id: ResourceId
) -> CooperativeRelease:
    """End the hazard. No collar's fence changes."""
    await requests.end_hazard(context.database, request, release_id)
    return await views.read_release(context, release_id)


@file_router.post("/release-area", openapi_extra=FILE_BODY, dependencies=OPERATOR_ONLY)
async def import_release_area(
    request: Request, filename: Annotated[Name, Query(description="Its extension gives the format.")]
) -> ImportedArea:
    """Convert a map file to the `geometry` of a release. Nothing is saved."""
    return ImportedArea.model_validate(await asyncio.to_thread(import_area, await request.body(), filename))


async def _parse_target(body: ReleaseTarget) -> requests.Target:
    area = None if body.geometry is None else await asyncio.to_thread(Area.parse, body.geometry)
    return requests.Target(area, body.ranch_ids, [(herd.ranch_id, herd.herd_id) for herd in body.herds])


async def _finish_request(
    context: ApiContext, release_id: str, *, is_undo: bool = False
) -> CooperativeRelease:
    """Apply the tasks, with the help of all other nodes, and report those that remain."""
    context.release_applier.start_passes(context.database, context.clock, context.tasks)
    with suppress(StoreUnavailableError):
        await wait_for_tasks(context.database, release_id)
    try:
        return await views.read_release(context, release_id, is_undo=is_undo)
    except StoreUnavailableError as error:
        raise OutcomeUnknownError(f"the request is saved, but its result cannot be read: {error}") from error
