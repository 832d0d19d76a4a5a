"""Routes for ranches and for the cooperative view."""

from dataclasses import asdict
from datetime import UTC, datetime
from typing import Annotated

from fastapi import Query, Response

from cuesta.api.access import STAFF_ONLY, StaffCaller, check_role, has_role
from cuesta.api.attempts import KeyedAttempt
from cuesta.api.context import Context
from cuesta.api.local_times import list_utc_offsets
from cuesta.api.paging import Cursor, Limit
from cuesta.api.route_class import RANCH_PATH, create_router
from cuesta.schema.base import DEFAULT_PAGE_SIZE, Page, RanchId
from cuesta.schema.ranches import Node, Ranch, RanchDetail, RanchRequest
from cuesta.storage.cooperative.summaries import RanchSummary, get_ranch_summary, list_ranch_summaries
from cuesta.storage.ranches import ranch_records

router = create_router("ranches", prefix="")


@router.put(RANCH_PATH, responses={201: {"model": Ranch}})
async def put_ranch(
    context: Context,
    caller: StaffCaller,
    ranch_id: RanchId,
    request: RanchRequest,
    response: Response,
    attempt: KeyedAttempt,
    create_only: Annotated[bool, Query(description="Refuse to change an existing ranch.")] = False,
) -> Ranch:
    """Create or update a ranch. Creating one, and setting `queue_limit` or a network, require a manager."""
    if request.queue_limit is not None:
        check_role(caller, "manager", "setting queue_limit")
    ends_move = "previous_network_id" in request.model_fields_set
    if request.network_id or ends_move:
        check_role(caller, "manager", "changing the network")
    if not has_role(caller, "manager"):
        await ranch_records.get_ranch(context.database, ranch_id)
    if await ranch_records.put_ranch(
        context.database,
        ranch_id,
        request.name,
        request.queue_limit,
        request.time_zone,
        attempt,
        create_only,
        request.network_id,
        ends_move,
    ):
        response.status_code = 201
    return convert_ranch(await get_ranch_summary(context.database, ranch_id, context.clock))


@router.get(RANCH_PATH)
async def get_ranch(context: Context, ranch_id: RanchId) -> RanchDetail:
    summary = await get_ranch_summary(context.database, ranch_id, context.clock)
    view = await context.live_view.get_ranch(ranch_id)
    now = datetime.fromtimestamp(context.clock.get_time(ranch_id), UTC)
    utc_offsets = list_utc_offsets(summary.time_zone, now.year)
    details: dict[str, object] = {"time": now, "utc_offsets": utc_offsets, "owner": view and view.owner}
    if view:
        details |= {
            "moved_collar_count": view.moved_collar_count,
            "wrong_region_collar_count": view.wrong_region_collar_count,
        }
    return RanchDetail.model_validate(dict(convert_ranch(summary)) | details)


@router.get("/ranches", dependencies=STAFF_ONLY)
async def list_ranches(
    context: Context, cursor: Cursor = None, limit: Limit = DEFAULT_PAGE_SIZE
) -> Page[Ranch]:
    """List the ranches with exact counts. A page ends early once it has counted 50,000 collars."""
    summaries, has_more = await list_ranch_summaries(
        context.database, context.clock, after=cursor, limit=limit
    )
    next_cursor = summaries[-1].ranch_id if has_more else None
    return Page(items=list(map(convert_ranch, summaries)), next_cursor=next_cursor)


@router.get("/nodes", dependencies=STAFF_ONLY)
async def list_nodes(context: Context) -> Page[Node]:
    return Page(
        items=[Node.model_validate(node) for node in await context.live_view.get_nodes()], next_cursor=None
    )


def convert_ranch(summary: RanchSummary) -> Ranch:
    return Ranch(id=summary.ranch_id, **asdict(summary))
