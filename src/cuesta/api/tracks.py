"""The route for an animal's positions over a period."""

import datetime as dt
from typing import Annotated

from fastapi import Query

from cuesta.api.context import Context
from cuesta.api.local_times import localize_time
from cuesta.api.problems import ProblemError
from cuesta.api.route_class import create_router
from cuesta.protocol.fence import convert_to_degrees
from cuesta.schema.base import REQUIRE_DATE_TIME_TEXT, REQUIRE_SUPPORTED_YEAR, CollarName, RanchId
from cuesta.schema.collars import Position
from cuesta.schema.tracks import Track, TrackPoint
from cuesta.storage.proofs.history import find_collar_periods
from cuesta.storage.ranches.ranch_records import fetch_ranch
from cuesta.storage.tracks.reading import fetch_track
from cuesta.time_zones import load_time_zone

router = create_router("collars")

_DEFAULT_DURATION_S = 86_400
_Time = Annotated[dt.datetime, REQUIRE_DATE_TIME_TEXT, REQUIRE_SUPPORTED_YEAR] | None


@router.get("/collars/{dev_eui}/positions")
async def get_track(
    context: Context,
    ranch_id: RanchId,
    dev_eui: CollarName,
    start: Annotated[_Time, Query(alias="from", description="By default, 24 hours before `to`.")] = None,
    end: Annotated[_Time, Query(alias="to", description="By default, the present time.")] = None,
) -> Track:
    """Return the reported positions in time order. A time without an offset is in the ranch's time zone."""
    async with context.read_ranch(ranch_id, reuses_plans=True) as ranch:
        time_zone = load_time_zone((await fetch_ranch(ranch.connection, ranch_id)).time_zone)
        end_time = localize_time(end, time_zone).timestamp() if end else ranch.now
        start_time = localize_time(start, time_zone).timestamp() if start else end_time - _DEFAULT_DURATION_S
        if start and end and start_time > end_time:
            detail = f"from ({start.isoformat()}) is after to ({end.isoformat()})"
            raise ProblemError(422, "invalid_request", detail)
        points = await fetch_track(ranch, await find_collar_periods(ranch, dev_eui), start_time, end_time)
    items = []
    for time, point, collar_dev_eui in points:
        longitude, latitude = convert_to_degrees(point)
        position = Position(longitude=longitude, latitude=latitude)
        items.append(
            TrackPoint(
                time=dt.datetime.fromtimestamp(time, dt.UTC), position=position, dev_eui=collar_dev_eui
            )
        )
    return Track(items=items)
