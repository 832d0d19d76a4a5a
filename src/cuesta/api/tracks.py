"""Routes for an animal's positions over a period, and for how long a ranch keeps them."""

import asyncio
from bisect import bisect_right
from itertools import pairwise
from typing import Annotated

from fastapi import Query, Response

from cuesta.api.access import OWNER_ONLY
from cuesta.api.attempts import KeyedAttempt
from cuesta.api.context import ApiContext, Context
from cuesta.api.downloads import build_download
from cuesta.api.periods import Period, PeriodRequest, convert_time
from cuesta.api.problems import ProblemError
from cuesta.api.route_class import create_router
from cuesta.api.track_files import TRACK_EXPORTERS
from cuesta.domain.grazing import DAY_S
from cuesta.domain.history import Span
from cuesta.geometry.geojson import format_fence
from cuesta.protocol.fence import convert_to_degrees
from cuesta.protocol.intervals import IDLE_INTERVAL_S
from cuesta.schema.base import CollarName, RanchId
from cuesta.schema.tracks import Track, TrackFormat, TrackSettings, TrackSettingsRequest
from cuesta.storage.proofs.history import find_animal_keys, find_animal_periods, find_collar_periods
from cuesta.storage.tracks import retention
from cuesta.storage.tracks.reading import StoredTrack, fetch_track

router = create_router("collars")

MAX_REPORT_INTERVAL_S = 3 * IDLE_INTERVAL_S  # A single lost report is no gap.
MAX_TRACK_DAYS = 92

_ByAnimal = Annotated[
    bool, Query(description="A DevEUI selects the animal that last wore the collar, as its ear tag does.")
]


@router.get("/collars/{dev_eui}/positions")
async def get_track(
    context: Context, ranch_id: RanchId, dev_eui: CollarName, period: Period, by_animal: _ByAnimal = False
) -> Track:
    """Return the reported positions in time order. By default, `from` is 24 hours before `to`."""
    return await _load_track(context, ranch_id, dev_eui, period, by_animal)


@router.get(
    "/collars/{dev_eui}/positions.{file_format}",
    response_class=Response,
    responses={200: {"content": {media_type: {} for _, media_type in TRACK_EXPORTERS.values()}}},
)
async def export_track(
    context: Context,
    ranch_id: RanchId,
    dev_eui: CollarName,
    file_format: TrackFormat,
    period: Period,
    by_animal: _ByAnimal = False,
) -> Response:
    track = await _load_track(context, ranch_id, dev_eui, period, by_animal)
    encode_track, media_type = TRACK_EXPORTERS[file_format]
    content = await asyncio.to_thread(encode_track, track, dev_eui)
    return build_download(content, media_type, f"{ranch_id}-track.{file_format}")


@router.get("/track-settings")
async def get_track_settings(context: Context, ranch_id: RanchId) -> TrackSettings:
    return TrackSettings(retention_days=await retention.get_retention_days(context.database, ranch_id))


@router.put("/track-settings", dependencies=OWNER_ONLY)
async def put_track_settings(
    context: Context, ranch_id: RanchId, request: TrackSettingsRequest, attempt: KeyedAttempt
) -> TrackSettings:
    """Set for how long positions are kept. A shorter time deletes the older ones, which cannot be undone."""
    now = context.clock.get_time(ranch_id)
    await retention.set_retention_days(context.database, ranch_id, request.retention_days, now, attempt)
    return await get_track_settings(context, ranch_id)


async def _load_track(
    context: ApiContext, ranch_id: str, name: str, period: PeriodRequest, by_animal: bool
) -> Track:
    async with context.read_ranch(ranch_id, reuses_plans=True) as ranch:
        start, end = await period.resolve_span(ranch, DAY_S)
        kept_since = await retention.fetch_retention_start(ranch)
        if min(end, ranch.now) - max(start, kept_since) > MAX_TRACK_DAYS * DAY_S:
            detail = f"a track has at most {MAX_TRACK_DAYS} days; choose a shorter period with from and to"
            raise ProblemError(422, "track_too_long", detail, parameters={"limit": MAX_TRACK_DAYS})
        if by_animal:
            periods = await find_animal_periods(ranch, await find_animal_keys(ranch, name))
        else:
            periods = await find_collar_periods(ranch, name)
        stored = await fetch_track(ranch, periods, max(start, kept_since), end, name)
    return await asyncio.to_thread(_convert_track, stored, Span(start, min(end, ranch.now)), kept_since)


def _convert_track(stored: StoredTrack, span: Span, kept_since: float) -> Track:
    times = [span.start, *(point.time for point in stored.points), span.end]
    gaps = [Span(*pair) for pair in pairwise(times) if pair[1] - pair[0] > MAX_REPORT_INTERVAL_S]
    gap_ends = {gap.end for gap in gaps}
    fence_starts = [fence.started_at for fence in stored.fences]

    def find_fence_version(time: int) -> int | None:
        index = bisect_right(fence_starts, time) - 1
        if index < 0:
            return None
        fence = stored.fences[index]
        return fence.version if time < fence.ended_at + fence.is_last else None

    items = [
        {
            "time": convert_time(time),
            "position": dict(zip(("longitude", "latitude"), convert_to_degrees(point), strict=True)),
            "dev_eui": dev_eui,
            "fence_version": find_fence_version(time),
            "follows_gap": time in gap_ends,
        }
        for time, point, dev_eui in stored.points
    ]
    fences = [
        fence._asdict()
        | {
            "geometry": format_fence(fence.fence),
            "previous_geometry": fence.previous_fence and format_fence(fence.previous_fence),
        }
        for fence in stored.fences
    ]
    return Track.model_validate(
        {
            "items": items,
            "gaps": [
                {"started_at": convert_time(start), "ended_at": convert_time(end)} for start, end in gaps
            ],
            "fences": fences,
            "kept_since": convert_time(int(kept_since)),
        }
    )
