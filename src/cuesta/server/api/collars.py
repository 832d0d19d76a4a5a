"""Routes for collars."""

import asyncio
from collections.abc import Iterable
from typing import Annotated

from fastapi import Body, Query, Response
from pydantic import SkipValidation

from cuesta.schema.base import DEFAULT_PAGE_SIZE, DevEui, Name, Page, RanchId, ResourceId
from cuesta.schema.collars import (
    Collar,
    CollarKey,
    CollarRegistration,
    CollarReplacement,
    CollarTransfer,
    CollarUpdate,
    RegistrationRequest,
    RegistrationResult,
)
from cuesta.server.api.access import ADMINISTRATOR_ONLY
from cuesta.server.api.collar_views import convert_collar
from cuesta.server.api.context import Context
from cuesta.server.api.paging import Cursor, Limit, build_page
from cuesta.server.api.problems import validate_input
from cuesta.server.api.route_class import RequestId, UploadRoute, create_router
from cuesta.storage.collars import collar_states, registration
from cuesta.storage.connection.database import Database
from cuesta.storage.edits import herds, proofs

router = create_router("collars")
bulk_router = create_router("collars", route_class=UploadRoute)


@bulk_router.post("/collars", responses={201: {"model": RegistrationResult}})
async def register_collars(
    context: Context,
    ranch_id: RanchId,
    body: Annotated[RegistrationRequest, SkipValidation, Body(title="RegistrationRequest")],
    response: Response,
    request_id: RequestId,
) -> RegistrationResult:
    """Create or update all of the collars, or none. Missing herds are created."""
    request = await asyncio.to_thread(validate_input, RegistrationRequest, body, "body")
    result = await save_registrations(context.database, ranch_id, request.collars, request_id)
    if result.created_count:
        response.status_code = 201
    return result


@router.get("/collars")
async def list_collars(
    context: Context,
    ranch_id: RanchId,
    herd_id: ResourceId | None = None,
    search: Annotated[Name | None, Query(description="Part of an ear tag or a DevEUI, in any case.")] = None,
    unconfirmed: Annotated[bool, Query(description="Only assigned collars that are not synced.")] = False,
    unreachable: Annotated[bool, Query(description="Only silent and deaf collars, even if synced.")] = False,
    include_retired: Annotated[bool, Query(description="Also list retired collars.")] = False,
    cursor: Cursor = None,
    limit: Limit = DEFAULT_PAGE_SIZE,
) -> Page[Collar]:
    """List collars in DevEUI order."""
    records = await collar_states.list_collars(
        context.database,
        ranch_id,
        herd_id=herd_id,
        statuses=("pending", "stored", "unreachable") if unconfirmed else None,
        is_unreachable=unreachable or None,
        search=search,
        include_retired=include_retired,
        after=cursor,
        limit=limit + 1,
    )
    if not records and herd_id is not None:
        # For a misspelled herd, an empty list would read as "every collar has confirmed".
        await herds.get_herd(context.database, ranch_id, herd_id)
    items = await asyncio.to_thread(lambda: [convert_collar(record) for record in records])
    return build_page(items, limit, lambda collar: collar.dev_eui)


@router.get("/collars/{dev_eui}")
async def get_collar(context: Context, ranch_id: RanchId, dev_eui: DevEui) -> Collar:
    return convert_collar(await collar_states.get_collar(context.database, ranch_id, dev_eui))


@router.patch("/collars/{dev_eui}")
async def update_collar(
    context: Context, ranch_id: RanchId, dev_eui: DevEui, request: CollarUpdate, request_id: RequestId
) -> Collar:
    await registration.update_collar(
        context.database,
        ranch_id,
        dev_eui,
        herd_id=request.herd_id,
        key=_decode_key(request.key),
        animal_id=request.animal_id if "animal_id" in request.model_fields_set else ...,
        request_id=request_id,
    )
    return await get_collar(context, ranch_id, dev_eui)


@router.delete("/collars/{dev_eui}", status_code=204)
async def retire_collar(context: Context, ranch_id: RanchId, dev_eui: DevEui, request_id: RequestId) -> None:
    """Stop delivering to the collar. It keeps its fence, and its receipts remain."""
    await registration.retire_collar(context.database, ranch_id, dev_eui, request_id)


@router.post("/collars/{dev_eui}/replace")
async def replace_collar(
    context: Context, ranch_id: RanchId, dev_eui: DevEui, request: CollarReplacement, request_id: RequestId
) -> Collar:
    """Retire the collar. Another one takes over its herd, ear tag, fence and scheduled moves."""
    key = _decode_key(request.key)
    try:
        await registration.replace_collar(
            context.database, ranch_id, dev_eui, request.dev_eui, key, request_id
        )
    except collar_states.CollarNotFoundError:  # An earlier attempt may have retired it.
        old, new = [await get_collar(context, ranch_id, each) for each in (dev_eui, request.dev_eui)]
        if (new.herd_id, new.animal_id, new.retired_at) != (old.herd_id, old.animal_id, None):
            raise
    return await get_collar(context, ranch_id, request.dev_eui)


@router.post("/collars/{dev_eui}/transfer", dependencies=ADMINISTRATOR_ONLY)
async def transfer_collar(
    context: Context, ranch_id: RanchId, dev_eui: DevEui, request: CollarTransfer, request_id: RequestId
) -> Collar:
    """Move the collar to another ranch. Its earlier edits and receipts remain with this one."""
    try:
        await registration.transfer_collar(
            context.database, ranch_id, dev_eui, request.ranch_id, request.herd_id, request_id
        )
    except collar_states.CollarNotFoundError:  # An earlier attempt may have transferred it.
        if (await get_collar(context, request.ranch_id, dev_eui)).herd_id != request.herd_id:
            raise
    return await get_collar(context, request.ranch_id, dev_eui)


@router.get("/collar-keys", dependencies=ADMINISTRATOR_ONLY)
async def list_collar_keys(
    context: Context, ranch_id: RanchId, cursor: Cursor = None, limit: Limit = DEFAULT_PAGE_SIZE
) -> Page[CollarKey]:
    """List the secret keys, of retired collars too. Whoever holds a key can forge that collar's receipts."""
    fleet_key = context.settings.fleet_key
    keys = await proofs.list_collar_keys(context.database, ranch_id, fleet_key, cursor or "", limit + 1)
    items = await asyncio.to_thread(
        lambda: [CollarKey(dev_eui=dev_eui, key=key.hex()) for dev_eui, key in keys.items()]
    )
    return build_page(items, limit, lambda item: item.dev_eui)


async def save_registrations(
    database: Database, ranch_id: str, entries: Iterable[CollarRegistration], request_id: bytes | None
) -> RegistrationResult:
    """Register ``entries``, which are consumed in a worker thread."""
    records = await asyncio.to_thread(lambda: [_convert_registration(entry) for entry in entries])
    created_count = await registration.register_collars(database, ranch_id, records, request_id)
    return RegistrationResult(
        collar_count=len({each.dev_eui for each in records}), created_count=created_count
    )


def _convert_registration(entry: CollarRegistration) -> registration.Registration:
    return registration.Registration(entry.dev_eui, entry.herd_id, _decode_key(entry.key), entry.animal_id)


def _decode_key(key: str | None) -> bytes | None:
    return None if key is None else bytes.fromhex(key)
