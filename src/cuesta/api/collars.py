"""Routes that read collars."""

import asyncio
from typing import Annotated

from fastapi import Query, Response

from cuesta.api.access import ADMINISTRATOR_ONLY, Caller
from cuesta.api.collar_views import convert_collar, encode_collars
from cuesta.api.context import Context
from cuesta.api.edit_views import convert_saved_edit
from cuesta.api.paging import Cursor, Limit, build_page, encode_response
from cuesta.api.route_class import create_router
from cuesta.domain.timelines import Step
from cuesta.schema.base import DEFAULT_PAGE_SIZE, CollarName, Name, Page, RanchId, ResourceId
from cuesta.schema.collars import Collar, CollarKey, FormerAnimals
from cuesta.schema.herds import CollarMove, CollarPlan
from cuesta.storage.collars import collar_states, keys
from cuesta.storage.collars.ear_tags import resolve_collar
from cuesta.storage.cooperative.search import search_former_animals
from cuesta.storage.plans.edit_records import Edit, fetch_edits
from cuesta.storage.plans.loading import load_collar_plans, load_plans

router = create_router("collars")


@router.get("/collars", response_model=Page[Collar])
async def list_collars(
    context: Context,
    ranch_id: RanchId,
    herd_id: ResourceId | None = None,
    search: Annotated[Name | None, Query(description="Part of an ear tag or a DevEUI, in any case.")] = None,
    unconfirmed: Annotated[bool, Query(description="Only collars that lack their due fence.")] = False,
    unreachable: Annotated[bool, Query(description="Only silent and deaf collars, even if synced.")] = False,
    include_retired: Annotated[bool, Query(description="Also list retired collars.")] = False,
    stolen: Annotated[bool, Query(description="Only the collars that are marked as stolen.")] = False,
    cursor: Cursor = None,
    limit: Limit = DEFAULT_PAGE_SIZE,
) -> Response:
    """List collars in DevEUI order."""
    async with context.read_ranch(ranch_id) as ranch:
        records = await collar_states.list_collars(
            ranch,
            herd_id=herd_id,
            only_unconfirmed=unconfirmed,
            only_unreachable=unreachable,
            search=search,
            include_retired=include_retired,
            only_stolen=stolen,
            after=cursor,
            limit=limit + 1,
        )
        if not records and herd_id is not None:
            # For a misspelled herd, an empty list would read as "every collar has confirmed".
            (await load_plans(ranch, [herd_id], with_collars=False)).get_herd(herd_id)
    page = build_page(records, limit, lambda collar: collar.dev_eui)
    return encode_response({"items": await encode_collars(page.items), "next_cursor": page.next_cursor})


@router.get("/former-animals")
async def list_former_animals(
    context: Context,
    ranch_id: RanchId,
    search: Annotated[Name | None, Query(description="Part of an ear tag or a DevEUI, in any case.")] = None,
    limit: Limit = DEFAULT_PAGE_SIZE,
) -> FormerAnimals:
    """Find animals whose collar is retired or on another animal. Their proofs remain available."""
    async with context.read_ranch(ranch_id) as ranch:
        rows = await search_former_animals(ranch, search or "", limit + 1)
    return FormerAnimals.model_validate({"items": rows[:limit], "has_more": len(rows) > limit})


@router.get("/collars/{dev_eui}")
async def get_collar(context: Context, ranch_id: RanchId, dev_eui: CollarName) -> Collar:
    async with context.read_ranch(ranch_id, reuses_plans=True) as ranch:
        return convert_collar(await collar_states.fetch_collar(ranch, dev_eui))


@router.get("/collars/{dev_eui}/plan")
async def get_collar_plan(context: Context, ranch_id: RanchId, dev_eui: CollarName) -> CollarPlan:
    """Return the fence that is due for an active collar, and its pending moves."""
    async with context.read_ranch(ranch_id) as ranch:
        dev_eui = await resolve_collar(ranch, dev_eui)
        state = await load_collar_plans(ranch, [dev_eui])
        steps = next(state.list_steps(cohort) for cohort in state.cohorts if dev_eui in cohort.dev_euis)
        edits = await fetch_edits(ranch, {step.move.edit_id for step in steps})
    current, *moves = (_convert_step(step, edits.get(step.move.edit_id), state.now) for step in steps)
    return CollarPlan(dev_eui=dev_eui, current=current if current.edit else None, moves=moves)


@router.get("/collar-keys", dependencies=ADMINISTRATOR_ONLY)
async def list_collar_keys(
    context: Context,
    caller: Caller,
    ranch_id: RanchId,
    cursor: Cursor = None,
    limit: Limit = DEFAULT_PAGE_SIZE,
) -> Page[CollarKey]:
    """List the secret keys, of retired collars too. Whoever holds a key can forge that collar's receipts."""
    async with context.read_ranch(ranch_id) as ranch:
        key_lists = await keys.list_collar_keys(ranch, context.settings.fleet_key, cursor or "", limit + 1)
    await keys.log_key_export(context.database, ranch_id, caller.name, list(key_lists)[:limit])
    items = await asyncio.to_thread(
        lambda: [
            CollarKey(
                dev_eui=dev_eui, key=key.hex(), former_keys=[former_key.hex() for former_key in former_keys]
            )
            for dev_eui, (key, *former_keys) in key_lists.items()
        ]
    )
    return build_page(items, limit, lambda item: item.dev_eui)


def _convert_step(step: Step, edit: Edit | None, now: float) -> CollarMove:
    starts_at = step.starts_at
    if starts_at <= now:
        starts_at = max(edit.activate_at or 0, edit.saved_at) if edit else 0
    return CollarMove.model_validate(
        {
            "starts_at": starts_at,
            "is_individual": step.is_individual,
            "edit": edit and convert_saved_edit(edit),
        }
    )
