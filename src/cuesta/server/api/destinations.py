"""Routes for the destinations of notifications. Only the administrator decides where the server sends."""

import asyncio

from cuesta.notifications import signed_webhook
from cuesta.notifications.errors import InvalidDestinationError
from cuesta.notifications.services import get_service_name
from cuesta.schema.base import DEFAULT_PAGE_SIZE, Page, RanchId, ResourceId
from cuesta.schema.notifications import Destination, DestinationRequest, SavedDestination, Subscription
from cuesta.server.api.access import ADMINISTRATOR_ONLY
from cuesta.server.api.attempts import KeyedAttempt
from cuesta.server.api.context import Context
from cuesta.server.api.paging import Cursor, Limit, build_page
from cuesta.server.api.problems import ProblemError
from cuesta.server.api.route_class import RANCH_PATH, create_router
from cuesta.storage.notifications import destinations

router = create_router("notifications", f"{RANCH_PATH}/destinations")


@router.get("")
async def list_destinations(
    context: Context, ranch_id: RanchId, cursor: Cursor = None, limit: Limit = DEFAULT_PAGE_SIZE
) -> Page[Destination]:
    records = await destinations.list_destinations(context.database, ranch_id, cursor or "", limit + 1)
    return build_page([Destination.model_validate(record) for record in records], limit, lambda item: item.id)


@router.put("/{destination_id}", dependencies=ADMINISTRATOR_ONLY)
async def put_destination(
    context: Context,
    ranch_id: RanchId,
    destination_id: ResourceId,
    request: DestinationRequest,
    attempt: KeyedAttempt,
) -> SavedDestination:
    try:
        if signed_webhook.is_webhook_url(request.url):
            service, secret = signed_webhook.SERVICE_NAME, signed_webhook.create_secret()
        else:
            service, secret = await asyncio.to_thread(get_service_name, request.url), None
    except InvalidDestinationError as error:
        raise ProblemError(422, "invalid_destination", str(error)) from None
    destination = destinations.NewDestination(
        ranch_id,
        destination_id,
        request.url,
        service,
        secret,
        request.language,
        request.event_types,
        request.replace,
    )
    return SavedDestination.model_validate(
        await destinations.put_destination(context.database, destination, attempt)
    )


@router.delete("/{destination_id}", status_code=204, dependencies=ADMINISTRATOR_ONLY)
async def delete_destination(
    context: Context, ranch_id: RanchId, destination_id: ResourceId, attempt: KeyedAttempt
) -> None:
    await destinations.delete_destination(context.database, ranch_id, destination_id, attempt)


@router.patch("/{destination_id}")
async def update_subscription(
    context: Context,
    ranch_id: RanchId,
    destination_id: ResourceId,
    request: Subscription,
    attempt: KeyedAttempt,
) -> Destination:
    """Choose the events that a destination receives, and their language."""
    record = await destinations.update_destination(
        context.database,
        ranch_id,
        destination_id,
        language=request.language,
        event_types=request.event_types,
        attempt=attempt,
    )
    return Destination.model_validate(record)


@router.post("/{destination_id}/test", status_code=202)
async def request_test_message(
    context: Context, ranch_id: RanchId, destination_id: ResourceId, attempt: KeyedAttempt
) -> Destination:
    """Queue a test message. `is_test_pending` is true until a message has been delivered."""
    record = await destinations.update_destination(
        context.database, ranch_id, destination_id, is_test_requested=True, attempt=attempt
    )
    return Destination.model_validate(record)
