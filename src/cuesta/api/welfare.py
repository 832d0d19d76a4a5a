"""Routes for the cues and pulses of an animal, a herd or a ranch."""

import asyncio
import datetime as dt
from typing import Any

from fastapi import Response

from cuesta.api.context import ApiContext, Context
from cuesta.api.downloads import build_download
from cuesta.api.paging import Limit
from cuesta.api.periods import Period, PeriodRequest
from cuesta.api.problems import ProblemError
from cuesta.api.route_class import create_router
from cuesta.domain.stimuli import assess_learning, get_local_date
from cuesta.geometry.files.export import export_csv
from cuesta.schema.base import DEFAULT_PAGE_SIZE, CollarName, RanchId, ResourceId
from cuesta.schema.welfare import StimulusRecord
from cuesta.storage.connection.database import BULK_TIMEOUT_S
from cuesta.storage.proofs.history import find_collar_periods, find_herd_key
from cuesta.storage.ranches.ranch_records import fetch_ranch
from cuesta.storage.ranches.transactions import RanchSnapshot
from cuesta.storage.welfare.reading import AnimalDay, DayRange, Selection, fetch_summary, list_animal_days
from cuesta.time_zones import load_time_zone

router = create_router("welfare")

MAX_EXPORTED_DAY_COUNT = 500_000  # Of all animals together
_DEFAULT_DAY_COUNT = 30
_CSV_COLUMNS = "date", "animal_id", "dev_eui", "herd_id", "cue_count", "pulse_count", "coverage", "unknown_s"


@router.get("/collars/{dev_eui}/stimuli")
async def get_animal_stimuli(
    context: Context, ranch_id: RanchId, dev_eui: CollarName, period: Period
) -> StimulusRecord:
    """Return the cues and pulses of each day. An ear tag follows its animal across collars."""
    return await _fetch_record(context, ranch_id, period, DEFAULT_PAGE_SIZE, collar_name=dev_eui)


@router.get("/herds/{herd_id}/stimuli")
async def get_herd_stimuli(
    context: Context, ranch_id: RanchId, herd_id: ResourceId, period: Period, limit: Limit = DEFAULT_PAGE_SIZE
) -> StimulusRecord:
    """Return the cues and pulses that animals had while they were in the herd."""
    return await _fetch_record(context, ranch_id, period, limit, herd_id=herd_id)


@router.get("/stimuli")
async def get_ranch_stimuli(
    context: Context,
    ranch_id: RanchId,
    period: Period,
    herd_id: ResourceId | None = None,
    animal: CollarName | None = None,
    limit: Limit = DEFAULT_PAGE_SIZE,
) -> StimulusRecord:
    """Return the cues and pulses of all animals, or of those that the filters select."""
    return await _fetch_record(context, ranch_id, period, limit, herd_id, animal)


@router.get("/exports/stimuli.csv", response_class=Response, responses={200: {"content": {"text/csv": {}}}})
async def export_stimuli(
    context: Context,
    ranch_id: RanchId,
    period: Period,
    herd_id: ResourceId | None = None,
    animal: CollarName | None = None,
) -> Response:
    """Return a row for each animal and day."""
    async with context.read_ranch(ranch_id, BULK_TIMEOUT_S) as ranch:
        selection = await _find_selection(ranch, herd_id, animal)
        days = await list_animal_days(
            ranch, selection, await _resolve_days(ranch, period), MAX_EXPORTED_DAY_COUNT
        )
    content = await asyncio.to_thread(export_csv, _CSV_COLUMNS, map(_build_csv_row, days))
    return build_download(content, "text/csv", f"{ranch_id}-stimuli.csv")


async def _fetch_record(
    context: ApiContext,
    ranch_id: str,
    period: PeriodRequest,
    limit: int,
    herd_id: str | None = None,
    collar_name: str | None = None,
) -> StimulusRecord:
    async with context.read_ranch(ranch_id, BULK_TIMEOUT_S) as ranch:
        selection = await _find_selection(ranch, herd_id, collar_name)
        days, animals = await fetch_summary(ranch, selection, await _resolve_days(ranch, period), limit + 1)
    return StimulusRecord.model_validate(
        {
            "items": days,
            "total": _sum_days(days),
            "learning": assess_learning([(day["cue_count"] or 0, day["pulse_count"] or 0) for day in days]),
            "animals": animals[:limit],
            "has_more_animals": len(animals) > limit,
        }
    )


async def _find_selection(ranch: RanchSnapshot, herd_id: str | None, collar_name: str | None) -> Selection:
    herd_key = None if herd_id is None else await find_herd_key(ranch, herd_id)
    if collar_name is None:
        return Selection(herd_key)
    return Selection.from_periods(await find_collar_periods(ranch, collar_name), herd_key)


async def _resolve_days(ranch: RanchSnapshot, period: PeriodRequest) -> DayRange:
    time_zone = load_time_zone((await fetch_ranch(ranch.connection, ranch.ranch_id)).time_zone)
    start, end = (
        (bound.astimezone(time_zone) if bound.tzinfo else bound).date()
        if isinstance(bound, dt.datetime)
        else bound
        for bound in (period.start, period.end)
    )
    if start and end and start > end:
        raise ProblemError(422, "invalid_request", f"from ({start}) is after to ({end})")
    last_day = end or get_local_date(ranch.plan_time, time_zone)
    return DayRange(start or last_day - dt.timedelta(days=_DEFAULT_DAY_COUNT - 1), last_day, time_zone)


def _sum_days(days: list[dict[str, Any]]) -> dict[str, Any]:
    counted = [day for day in days if day["cue_count"] is not None]
    return {
        **{
            name: sum(day[name] for day in counted) if counted else None
            for name in ("cue_count", "pulse_count")
        },
        "unknown_s": sum(day["unknown_s"] for day in days),
        "is_reported": any(day["is_reported"] for day in days),
    }


def _build_csv_row(day: AnimalDay) -> tuple[object, ...]:
    if day.cue_count is None:
        coverage = "unknown" if day.is_reported else "not reported"
    else:
        coverage = "partial" if day.unknown_s else "complete"
    names = day.animal_id, day.dev_eui, day.herd_id
    return day.date.isoformat(), *names, day.cue_count, day.pulse_count, coverage, day.unknown_s
