"""Routes for the destinations of notifications. Only a manager decides where the server sends."""

import asyncio
from dataclasses import replace
from typing import Annotated, Any

from fastapi import Depends, Query

from cuesta.api.access import MANAGER_ONLY, Caller, OwnTokens, StaffCaller, check_role, has_role
from cuesta.api.attempts import KeyedAttempt
from cuesta.api.context import Context
from cuesta.api.paging import Cursor, Limit, build_page
from cuesta.api.problems import ProblemError
from cuesta.api.route_class import RANCH_PATH, create_router
from cuesta.notifications import signed_webhook
from cuesta.notifications.errors import InvalidDestinationError
from cuesta.notifications.services import get_service_name
from cuesta.schema.base import DEFAULT_PAGE_SIZE, Page, RanchId, ResourceId
from cuesta.schema.notifications import Destination, DestinationRequest, SavedDestination, Subscription
from cuesta.storage.notifications import destinations
from cuesta.storage.notifications.destinations import Address, DestinationChange
from cuesta.storage.ranches.ranch_records import COOPERATIVE_ID

router = create_router("notifications", f"{RANCH_PATH}/destinations")
cooperative_router = create_router("notifications", "/destinations")

_ConfirmDiscard = Annotated[bool, Query(description="Permits discarding undelivered events.")]


async def _list_own_memberships(caller: Caller, own_tokens: OwnTokens) -> list[str] | None:
    """Return the memberships whose destinations the caller may change, or None for all."""
    return None if has_role(caller, "owner") else [record.membership_id for record in own_tokens]


_MembershipIds = Annotated[list[str] | None, Depends(_list_own_memberships)]


async def _describe_change(
    caller: Caller,
    membership_ids: _MembershipIds,
    ranch_id: RanchId,
    destination_id: ResourceId,
    attempt: KeyedAttempt,
) -> DestinationChange:
    return DestinationChange(ranch_id, destination_id, caller.name, membership_ids, attempt)


_Change = Annotated[DestinationChange, Depends(_describe_change)]


@router.get("")
async def list_destinations(
    context: Context,
    membership_ids: _MembershipIds,
    ranch_id: RanchId,
    cursor: Cursor = None,
    limit: Limit = DEFAULT_PAGE_SIZE,
) -> Page[Destination]:
    items = []
    for record in await destinations.list_destinations(context.database, ranch_id, cursor or "", limit + 1):
        may_change = membership_ids is None or record.membership_id in membership_ids
        items.append(Destination.model_validate(record if may_change else replace(record, recipients=[])))
    return build_page(items, limit, lambda item: item.id)


@router.put("/{destination_id}", dependencies=MANAGER_ONLY)
async def put_destination(context: Context, change: _Change, request: DestinationRequest) -> SavedDestination:
    try:
        if signed_webhook.is_webhook_url(request.url):
            address = Address(request.url, signed_webhook.SERVICE_NAME, signed_webhook.create_secret())
        else:
            address = Address(request.url, await asyncio.to_thread(get_service_name, request.url), None)
    except InvalidDestinationError as error:
        raise ProblemError(422, "invalid_destination", str(error)) from None
    record = await destinations.put_destination(
        context.database, change, address, _get_settings(request), request.replace
    )
    return SavedDestination.model_validate(record)


@router.patch("/{destination_id}")
async def update_subscription(
    context: Context, caller: Caller, change: _Change, request: Subscription
) -> Destination:
    """Choose the events and language of one's own destination. An owner may change any, and its person."""
    if "person_id" in request.model_fields_set:
        check_role(caller, "owner", "setting person_id")
    record = await destinations.update_destination(context.database, change, _get_settings(request))
    return Destination.model_validate(record)


@router.post("/{destination_id}/test", status_code=202)
async def request_test_message(context: Context, change: _Change) -> Destination:
    """Queue a test message. `is_test_pending` is true until every recipient has accepted a message."""
    return Destination.model_validate(await destinations.request_test_message(context.database, change))


@router.delete("/{destination_id}", status_code=204)
async def delete_destination(
    context: Context,
    change: _Change,
    confirm_discard: _ConfirmDiscard = False,
) -> None:
    """Remove one's own destination. An owner may remove any."""
    await destinations.delete_destination(context.database, change, confirm_discard)


async def _describe_cooperative_change(
    caller: StaffCaller, destination_id: ResourceId, attempt: KeyedAttempt
) -> DestinationChange:
    return DestinationChange(COOPERATIVE_ID, destination_id, caller.name, None, attempt)


_CooperativeChange = Annotated[DestinationChange, Depends(_describe_cooperative_change)]


@cooperative_router.get("", dependencies=MANAGER_ONLY)
async def list_cooperative_destinations(
    context: Context, cursor: Cursor = None, limit: Limit = DEFAULT_PAGE_SIZE
) -> Page[Destination]:
    """List the destinations that receive the events of all ranches."""
    return await list_destinations(context, None, COOPERATIVE_ID, cursor, limit)


@cooperative_router.put("/{destination_id}", dependencies=MANAGER_ONLY)
async def put_cooperative_destination(
    context: Context, change: _CooperativeChange, request: DestinationRequest
) -> SavedDestination:
    return await put_destination(context, change, request)


@cooperative_router.patch("/{destination_id}", dependencies=MANAGER_ONLY)
async def update_cooperative_subscription(
    context: Context, caller: StaffCaller, change: _CooperativeChange, request: Subscription
) -> Destination:
    return await update_subscription(context, caller, change, request)


@cooperative_router.post("/{destination_id}/test", status_code=202, dependencies=MANAGER_ONLY)
async def request_cooperative_test_message(context: Context, change: _CooperativeChange) -> Destination:
    return await request_test_message(context, change)


@cooperative_router.delete("/{destination_id}", status_code=204, dependencies=MANAGER_ONLY)
async def delete_cooperative_destination(
    context: Context, change: _CooperativeChange, confirm_discard: _ConfirmDiscard = False
) -> None:
    await delete_destination(context, change, confirm_discard)


def _get_settings(request: Subscription) -> dict[str, Any]:
    return request.model_dump(include=set(Subscription.model_fields), exclude_unset=True)
