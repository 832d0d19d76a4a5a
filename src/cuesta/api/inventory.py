"""Routes for the firmware, protocol and battery of one ranch's collars, and of the whole fleet's."""

import asyncio
import time
from collections import Counter
from datetime import UTC, datetime
from typing import Annotated, Any

from fastapi import Query, Response
from pydantic import Field

from cuesta.api.access import STAFF_ONLY
from cuesta.api.context import ApiContext, Context
from cuesta.api.downloads import build_download
from cuesta.api.paging import build_page
from cuesta.api.problems import ProblemError
from cuesta.api.route_class import RANCH_PATH, create_router
from cuesta.geometry.files.export import export_csv
from cuesta.schema.base import DEFAULT_PAGE_SIZE, MAX_PAGE_SIZE, DevEui, Page, RanchId
from cuesta.schema.inventory import (
    CollarEquipment,
    InventoryCollar,
    InventorySelection,
    InventorySummary,
    format_firmware_version,
    parse_firmware_version,
)
from cuesta.storage.cooperative.inventory import InventoryFilter, count_inventory, list_inventory
from cuesta.storage.ranches.ranch_records import get_ranch

router = create_router("inventory", prefix="")

MAX_EXPORTED_COLLAR_COUNT = 500_000
_CSV_COLUMNS = "dev_eui", "animal_id", "herd_id", "ranch_id", *CollarEquipment.model_fields
_CSV_RESPONSES: dict[int | str, dict[str, Any]] = {200: {"content": {"text/csv": {}}}}


class InventoryQuery(InventorySelection):
    cursor: DevEui | None = Field(default=None, description="The `next_cursor` of the previous page.")
    limit: int = Field(default=DEFAULT_PAGE_SIZE, ge=1, le=MAX_PAGE_SIZE)


@router.get(f"{RANCH_PATH}/inventory")
async def list_ranch_inventory(
    context: Context, ranch_id: RanchId, query: Annotated[InventoryQuery, Query()]
) -> Page[InventoryCollar]:
    """List the ranch's collars in service, in DevEUI order. `GET /v1/collars` lists those of all ranches."""
    return await fetch_inventory_page(context, ranch_id, query)


@router.get(f"{RANCH_PATH}/inventory/summary")
async def summarize_ranch_inventory(context: Context, ranch_id: RanchId) -> InventorySummary:
    return await _summarize_inventory(context, ranch_id)


@router.get("/inventory/summary", dependencies=STAFF_ONLY)
async def summarize_fleet_inventory(context: Context) -> InventorySummary:
    return await _summarize_inventory(context, None)


@router.get(f"{RANCH_PATH}/exports/inventory.csv", response_class=Response, responses=_CSV_RESPONSES)
async def export_ranch_inventory(
    context: Context, ranch_id: RanchId, selection: Annotated[InventorySelection, Query()]
) -> Response:
    return await _export_inventory(context, ranch_id, selection)


@router.get(
    "/exports/inventory.csv", response_class=Response, responses=_CSV_RESPONSES, dependencies=STAFF_ONLY
)
async def export_fleet_inventory(
    context: Context, selection: Annotated[InventorySelection, Query()]
) -> Response:
    return await _export_inventory(context, None, selection)


async def fetch_inventory_page(
    context: ApiContext, ranch_id: str | None, query: InventoryQuery
) -> Page[InventoryCollar]:
    """A `ranch_id` of None selects all ranches."""
    rows = await _list_collars(context, ranch_id, query, query.cursor or "", query.limit + 1)
    collars = [InventoryCollar.model_validate(_describe_collar(row)) for row in rows]
    return build_page(collars, query.limit, lambda collar: collar.dev_eui)


async def _get_time(context: ApiContext, ranch_id: str | None) -> float:
    if ranch_id is None:
        return time.time()
    await get_ranch(context.database, ranch_id)  # For a misspelled ranch, an empty list would be good news.
    return context.clock.get_time(ranch_id)


async def _list_collars(
    context: ApiContext, ranch_id: str | None, selection: InventorySelection, after: str, limit: int
) -> list[dict[str, Any]]:
    version = parse_firmware_version(selection.firmware_version) if selection.firmware_version else None
    values = InventoryFilter(
        version, selection.max_battery_percent, selection.protocol, selection.needs_replacement
    )
    now = await _get_time(context, ranch_id)
    return await list_inventory(context.database, ranch_id, now, values, after, limit)


def _describe_collar(row: dict[str, Any]) -> dict[str, Any]:
    seen_at = row["last_contact_at"]
    return row | {
        "firmware_version": format_firmware_version(row["firmware_version"]),
        "last_contact_at": seen_at and f"{datetime.fromtimestamp(seen_at, UTC):%Y-%m-%dT%H:%M:%SZ}",
    }


async def _summarize_inventory(context: ApiContext, ranch_id: str | None) -> InventorySummary:
    groups = await count_inventory(context.database, ranch_id, await _get_time(context, ranch_id))
    protocols: Counter[int | None] = Counter()
    versions: Counter[str | None] = Counter()
    for group in groups:
        protocols[group.protocol] += group.collar_count
        versions[format_firmware_version(group.firmware_version)] += group.collar_count
    return InventorySummary.model_validate(
        {
            "collar_count": protocols.total(),
            "replacement_count": sum(group.replacement_count for group in groups),
            "protocols": [{"protocol": key, "collar_count": count} for key, count in protocols.items()],
            "firmware_versions": [
                {"firmware_version": key, "collar_count": count} for key, count in versions.items()
            ],
        }
    )


async def _export_inventory(
    context: ApiContext, ranch_id: str | None, selection: InventorySelection
) -> Response:
    rows = await _list_collars(context, ranch_id, selection, "", MAX_EXPORTED_COLLAR_COUNT + 1)
    if len(rows) > MAX_EXPORTED_COLLAR_COUNT:
        detail = f"over {MAX_EXPORTED_COLLAR_COUNT} collars match; add a filter, or export one ranch"
        raise ProblemError(422, "too_many_collars", detail)
    cells = ([values[column] for column in _CSV_COLUMNS] for values in map(_describe_collar, rows))
    content = await asyncio.to_thread(export_csv, _CSV_COLUMNS, cells)
    return build_download(content, "text/csv", f"{ranch_id or 'fleet'}-inventory.csv")
