"""Routes for grazing records, their summary by paddock, and the map of where the animals were."""

import asyncio
from collections.abc import Sequence
from datetime import datetime
from typing import Annotated, Any

from fastapi import Depends, Response

from cuesta.api.context import ApiContext, Context
from cuesta.api.downloads import build_download
from cuesta.api.grazing_views import build_records, build_summary
from cuesta.api.periods import Period, PeriodRequest, convert_time
from cuesta.api.route_class import create_router
from cuesta.api.track_files import format_time
from cuesta.domain.grazing import DAY_S
from cuesta.domain.history import Span
from cuesta.geometry.density import count_positions
from cuesta.geometry.files.export import export_csv
from cuesta.schema.base import RanchId, ResourceId, ResponseModel
from cuesta.schema.grazing import (
    GrazingCell,
    GrazingMap,
    GrazingRecord,
    GrazingRecords,
    GrazingSummary,
    PaddockGrazing,
)
from cuesta.storage.connection.database import BULK_TIMEOUT_S
from cuesta.storage.grazing.history import GrazingHistory, fetch_grazing_history
from cuesta.storage.tracks.retention import fetch_retention_start
from cuesta.storage.tracks.samples import sample_positions

router = create_router("grazing")

_DEFAULT_DURATION_S = 365 * DAY_S
_CSV_RESPONSE: dict[str, Any] = {
    "response_class": Response,
    "responses": {200: {"content": {"text/csv": {}}}},
}


@router.get("/grazing-records")
async def list_grazing_records(
    context: Context,
    ranch_id: RanchId,
    period: Period,
    paddock_id: ResourceId | None = None,
    herd_id: ResourceId | None = None,
) -> GrazingRecords:
    """Return the records that overlap the period, which is a year by default, in time order."""
    history, span = await _load_history(context, ranch_id, period)
    return await asyncio.to_thread(build_records, history, span, paddock_id, herd_id)


@router.get("/grazing-summary")
async def get_grazing_summary(context: Context, ranch_id: RanchId, period: Period) -> GrazingSummary:
    """Return each paddock's totals for the period, which is a year by default, and its days of rest."""
    return await asyncio.to_thread(build_summary, *await _load_history(context, ranch_id, period))


@router.get("/grazing-map")
async def get_grazing_map(
    context: Context, ranch_id: RanchId, period: Period, paddock_id: ResourceId | None = None
) -> GrazingMap:
    """Count the positions of the period in square cells, in the whole ranch or within one paddock."""
    async with context.read_ranch(ranch_id, BULK_TIMEOUT_S) as ranch:
        start, end = await period.resolve_span(ranch, _DEFAULT_DURATION_S)
        kept_since = await fetch_retention_start(ranch)
        history = await fetch_grazing_history(ranch) if paddock_id else None
        sample = await sample_positions(ranch, Span(max(start, kept_since), end))

    def build_map() -> GrazingMap:
        area = None
        if history and paddock_id:
            history.check_ids(paddock_id)
            area = history.get_outline(paddock_id).polygon
        density = count_positions(sample.points, area)
        items = [dict(zip(GrazingCell.model_fields, cell, strict=True)) for cell in density.cells]
        values = {"sampled_fraction": sample.fraction, "kept_since": convert_time(int(kept_since))}
        return GrazingMap.model_validate(density._asdict() | values | {"items": items})

    return await asyncio.to_thread(build_map)


@router.get("/grazing-records.csv", **_CSV_RESPONSE)
async def export_grazing_records(
    ranch_id: RanchId, records: Annotated[GrazingRecords, Depends(list_grazing_records)]
) -> Response:
    return await _export_items(GrazingRecord, records.items, f"{ranch_id}-grazing-records.csv")


@router.get("/grazing-summary.csv", **_CSV_RESPONSE)
async def export_grazing_summary(
    ranch_id: RanchId, summary: Annotated[GrazingSummary, Depends(get_grazing_summary)]
) -> Response:
    return await _export_items(PaddockGrazing, summary.items, f"{ranch_id}-grazing-summary.csv")


@router.get("/grazing-map.csv", **_CSV_RESPONSE)
async def export_grazing_map(
    ranch_id: RanchId, grazing_map: Annotated[GrazingMap, Depends(get_grazing_map)]
) -> Response:
    return await _export_items(GrazingCell, grazing_map.items, f"{ranch_id}-grazing-map.csv")


async def _load_history(
    context: ApiContext, ranch_id: str, period: PeriodRequest
) -> tuple[GrazingHistory, Span]:
    async with context.read_ranch(ranch_id, BULK_TIMEOUT_S) as ranch:
        span = await period.resolve_span(ranch, _DEFAULT_DURATION_S)
        history = await fetch_grazing_history(ranch)
    # If the clock has stepped back, the moves that are due started after its present time.
    return history, span if period.end else Span(span.start, history.now)


async def _export_items(
    model: type[ResponseModel], items: Sequence[ResponseModel], filename: str
) -> Response:
    columns = [name for name in model.model_fields if name != "geometry"]
    rows = ([_format_cell(getattr(item, name)) for name in columns] for item in items)
    return build_download(await asyncio.to_thread(export_csv, columns, rows), "text/csv", filename)


def _format_cell(value: object) -> object:
    if isinstance(value, datetime):
        return format_time(value)
    return ", ".join(value) if isinstance(value, list) else value
