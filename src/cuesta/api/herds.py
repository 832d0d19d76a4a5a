"""Routes for herds and their plans."""

import asyncio
from contextlib import suppress
from dataclasses import replace
from operator import itemgetter
from typing import Annotated

from fastapi import Query, Response

from cuesta.api.change_views import describe_result
from cuesta.api.context import Context
from cuesta.api.drafts import prepare_plan
from cuesta.api.herd_views import (
    HerdRecord,
    convert_plan,
    describe_herds,
    fetch_herd_estimates,
    fetch_herd_records,
    read_herds,
)
from cuesta.api.operations import Operation
from cuesta.api.paging import Cursor, Limit, build_page, encode_response
from cuesta.api.route_class import create_router
from cuesta.domain.regrouping import Regrouping
from cuesta.domain.state import EditDraft, HerdNotFoundError
from cuesta.schema.base import DEFAULT_PAGE_SIZE, MAX_EDIT_PAGE_SIZE, Page, RanchId, ResourceId
from cuesta.schema.changes import ChangeResult
from cuesta.schema.herds import (
    Herd,
    HerdCreation,
    HerdJoin,
    HerdMerge,
    HerdRename,
    Plan,
    PlanRequest,
    SavedPlan,
)
from cuesta.storage.operations import editing, herds
from cuesta.storage.operations.submissions import Outcome, Submission
from cuesta.storage.plans.change_records import find_changed_herd_id
from cuesta.storage.ranches.transactions import LockedRanch

router = create_router("herds")

_TIMEOUT_PER_MOVE_S = 0.02  # Deciding a handover takes up to 5 ms.

MoveLimit = Annotated[int | None, Query(ge=0, description="The most `scheduled_edits` to return for a herd.")]


@router.get("/herds", response_model=Page[Herd])
async def list_herds(
    context: Context,
    ranch_id: RanchId,
    move_limit: MoveLimit = None,
    cursor: Cursor = None,
    limit: Limit = DEFAULT_PAGE_SIZE,
) -> Response:
    limit = min(limit, MAX_EDIT_PAGE_SIZE)
    records = await read_herds(context, ranch_id, move_limit, after=cursor, limit=limit + 1)
    items = await describe_herds(context, ranch_id, records)
    return encode_response(dict(build_page(items, limit, itemgetter("id"))))


@router.get("/herds/{herd_id}", response_model=Herd)
async def get_herd(
    context: Context, ranch_id: RanchId, herd_id: ResourceId, move_limit: MoveLimit = None
) -> Response:
    records = await read_herds(context, ranch_id, move_limit, herd_id=herd_id)
    [herd] = await describe_herds(context, ranch_id, records)
    return encode_response(herd)


@router.post("/herds", status_code=201, responses={200: {"model": ChangeResult}})
async def create_herd(operation: Operation, request: HerdCreation) -> ChangeResult:
    """Create a herd. With `dev_euis` this is a split: the new herd copies their timeline."""
    options = Regrouping(request.copy_plan_from, request.confirm_fence_removal)
    return _convert_outcome(
        await operation.run(herds.create_herd, request.id, request.dev_euis or [], options)
    )


@router.patch("/herds/{herd_id}")
async def rename_herd(operation: Operation, herd_id: ResourceId, request: HerdRename) -> ChangeResult:
    return _convert_outcome(await operation.run(herds.rename_herd, herd_id, request.id))


@router.delete("/herds/{herd_id}")
async def delete_herd(operation: Operation, herd_id: ResourceId) -> ChangeResult:
    """Delete a herd that has no active collars."""
    return _convert_outcome(await operation.run(herds.delete_herd, herd_id))


@router.post("/herds/{herd_id}/collars")
async def join_herd(operation: Operation, herd_id: ResourceId, request: HerdJoin) -> ChangeResult:
    options = Regrouping(confirm_fence_removal=request.confirm_fence_removal)
    return _convert_outcome(await operation.run(herds.join_herd, herd_id, request.dev_euis, options))


@router.post("/herds/{herd_id}/merge")
async def merge_herds(operation: Operation, herd_id: ResourceId, request: HerdMerge) -> ChangeResult:
    """Move all collars of `herd_ids` into this herd, and delete those herds."""
    options = Regrouping(confirm_fence_removal=request.confirm_fence_removal)
    return _convert_outcome(await operation.run(herds.merge_herds, herd_id, request.herd_ids, options))


@router.get("/herds/{herd_id}/plan")
async def get_plan(context: Context, ranch_id: RanchId, herd_id: ResourceId) -> Plan:
    [record] = await read_herds(context, ranch_id, None, herd_id=herd_id)
    view = await fetch_herd_estimates(context, ranch_id, [record])
    return await asyncio.to_thread(convert_plan, record, view)


@router.put("/herds/{herd_id}/plan")
async def put_plan(operation: Operation, herd_id: ResourceId, request: PlanRequest) -> SavedPlan:
    """Replace all of the herd's pending moves atomically."""
    context, ranch_id = operation.context, operation.ranch_id
    operation = replace(operation, timeout_s=operation.timeout_s + len(request.moves) * _TIMEOUT_PER_MOVE_S)
    records: list[HerdRecord] = []

    async def save_and_read(ranch: LockedRanch, submission: Submission, drafts: list[EditDraft]) -> Outcome:
        """After the commit, the plan can already be another request's. A dry run has no commit."""
        version = request.version if request.expected_version is None else request.expected_version
        times = {move.activate_at.timestamp() for move in request.suspended_moves if move.activate_at}
        outcome = await editing.save_plan(ranch, submission, herd_id, drafts, version, times)
        records[:] = await fetch_herd_records(ranch, [herd_id])
        return outcome

    async def prepare_and_save() -> Outcome:
        return await operation.run(save_and_read, await prepare_plan(context, ranch_id, herd_id, request))

    outcome = await operation.recall_if_refused(prepare_and_save())
    result = describe_result(outcome.change)
    if records:
        is_saved = not operation.submission.is_dry_run
        view = await fetch_herd_estimates(context, ranch_id, records) if is_saved else None
        plan = await asyncio.to_thread(convert_plan, records[0], view)
        return SavedPlan(**dict(plan) | result)
    # The herd can have been renamed or deleted since an earlier attempt saved the plan.
    present_id = await find_changed_herd_id(context.database, outcome.change.header.id) or herd_id
    with suppress(HerdNotFoundError):
        return SavedPlan(**dict(await get_plan(context, ranch_id, present_id)) | result)
    return SavedPlan(herd_id=herd_id, version=0, current_edit=None, moves=[], stored_until=None, **result)


def _convert_outcome(outcome: Outcome) -> ChangeResult:
    return ChangeResult(**describe_result(outcome.change))
