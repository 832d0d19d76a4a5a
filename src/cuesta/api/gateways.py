"""Routes for gateways."""

import asyncio
from collections.abc import Sequence
from dataclasses import asdict
from typing import cast

from msgspec import structs

from cuesta.api.access import OPERATOR_ONLY, STAFF_ONLY, StaffCaller
from cuesta.api.attempts import KeyedAttempt
from cuesta.api.context import ApiContext, Context
from cuesta.api.paging import Cursor, build_page
from cuesta.api.route_class import RANCH_PATH, create_router
from cuesta.schema.base import DEFAULT_PAGE_SIZE, GatewayId, Page, RanchId
from cuesta.schema.gateways import DelayedHerd, Gateway, GatewayLoad, GatewayRequest
from cuesta.storage.gateways import records
from cuesta.storage.gateways.links import SILENCE_S
from cuesta.storage.ranches import ranch_records

router = create_router("gateways", prefix="")


@router.get(f"{RANCH_PATH}/gateways")
async def list_ranch_gateways(context: Context, caller: StaffCaller, ranch_id: RanchId) -> Page[GatewayLoad]:
    """List the gateways that hear the ranch's collars, busiest first, in one page."""
    await ranch_records.get_ranch(context.database, ranch_id)
    items = await fetch_gateway_loads(context, [ranch_id], is_staff=caller.ranch_id is None)
    return Page(items=items, next_cursor=None)


@router.get("/gateways", dependencies=STAFF_ONLY)
async def list_gateways(context: Context, cursor: Cursor = None) -> Page[GatewayLoad]:
    """List all gateways. A page holds those of up to 100 ranches, and may be empty before the last."""
    async with context.database.read() as connection:
        ranches = await ranch_records.fetch_ranches(connection, cursor, DEFAULT_PAGE_SIZE + 1)
    page = build_page([ranch.ranch_id for ranch in ranches], DEFAULT_PAGE_SIZE, str)
    return Page(items=await fetch_gateway_loads(context, page.items), next_cursor=page.next_cursor)


@router.put("/gateways/{gateway_id}", dependencies=OPERATOR_ONLY)
async def put_gateway(
    context: Context, gateway_id: GatewayId, request: GatewayRequest, attempt: KeyedAttempt
) -> Gateway:
    """Name or locate a gateway, also before its first uplink."""
    changes = request.model_dump(exclude_unset=True)
    return Gateway.model_validate(await records.put_gateway(context.database, gateway_id, changes, attempt))


async def fetch_gateway_loads(
    context: ApiContext, ranch_ids: Sequence[str], *, is_staff: bool = True
) -> list[GatewayLoad]:
    """Return the gateways in order of ranch, and then the busiest first."""
    times = {ranch_id: context.clock.get_time(ranch_id) for ranch_id in ranch_ids}
    links = await records.list_links(context.database, times, is_staff=is_staff)
    views = await asyncio.gather(*map(context.live_view.get_ranch, ranch_ids))
    # A gateway whose first uplink has just arrived is known only to the owner.
    unstored_fields: dict[str, object] = {
        "name": None,
        "location": None,
        "is_silent": False,
        "ranch_count": 1,
        "delayed_herds": [],
    }
    fields: dict[tuple[str, str], dict[str, object]] = {
        (ranch_id, load.gateway_id): {"ranch_id": ranch_id, **unstored_fields, **structs.asdict(load)}
        for ranch_id, view in zip(ranch_ids, views, strict=True)
        for load in (view.gateway_loads if view else ())
    }
    keys = {key for key in fields if cast(float, fields[key]["last_seen_at"]) > times[key[0]] - SILENCE_S}
    for link in links:
        keys.add(key := (link.ranch_id, link.gateway_id))
        herds = [
            DelayedHerd(herd_id=herd_id, pending_collar_count=count)
            for herd_id, count in sorted(link.pending_counts.items())
        ]
        fields.setdefault(key, {}).update(
            asdict(link), delayed_herds=herds, pending_collar_count=sum(link.pending_counts.values())
        )
    loads = [GatewayLoad.model_validate(fields[key]) for key in sorted(keys)]
    return sorted(loads, key=lambda load: (load.ranch_id, -load.pending_fragment_count, -load.utilization))
