"""The query parameters `from` and `to` of the routes that read a ranch's past."""

import datetime as dt
from dataclasses import dataclass
from typing import Annotated
from zoneinfo import ZoneInfo

from fastapi import Depends, Query
from pydantic import PlainValidator, TypeAdapter

from cuesta.api.local_times import localize_time
from cuesta.api.problems import ProblemError
from cuesta.domain.history import Span
from cuesta.schema.base import REQUIRE_DATE_TIME_TEXT, REQUIRE_SUPPORTED_YEAR
from cuesta.storage.ranches.ranch_records import fetch_ranch
from cuesta.storage.ranches.transactions import RanchSnapshot
from cuesta.time_zones import load_time_zone

_TIME: TypeAdapter[dt.datetime] = TypeAdapter(
    Annotated[dt.datetime, REQUIRE_DATE_TIME_TEXT, REQUIRE_SUPPORTED_YEAR]
)


def _parse_bound(text: str) -> dt.date:
    is_date = len(text) == len("2030-05-01") and text.count("-") == 2
    return _TIME.validate_python(f"{text}T00:00").date() if is_date else _TIME.validate_python(text)


_Bound = Annotated[dt.date, PlainValidator(_parse_bound, json_schema_input_type=dt.datetime | dt.date)] | None


@dataclass(frozen=True)
class PeriodRequest:
    start: dt.date | None
    end: dt.date | None

    async def resolve_span(self, ranch: RanchSnapshot, default_duration_s: float) -> Span:
        time_zone = load_time_zone((await fetch_ranch(ranch.connection, ranch.ranch_id)).time_zone)
        end = _convert_bound(self.end, dt.time.max, time_zone) if self.end else ranch.now
        start = _convert_bound(self.start, dt.time.min, time_zone) if self.start else end - default_duration_s
        if self.start and self.end and start > end:
            detail = f"from ({self.start.isoformat()}) is after to ({self.end.isoformat()})"
            raise ProblemError(422, "invalid_request", detail)
        return Span(start, end)


def _convert_bound(bound: dt.date, time_of_day: dt.time, time_zone: ZoneInfo) -> float:
    if isinstance(bound, dt.datetime):
        return localize_time(bound, time_zone).timestamp()
    # If a clock change repeats the day's last hour, the day ends with the repetition.
    return dt.datetime.combine(bound, time_of_day.replace(fold=time_of_day.hour > 0), time_zone).timestamp()


async def _get_period(
    start: Annotated[
        _Bound, Query(alias="from", description="A time or a day. Without an offset, it is the ranch's.")
    ] = None,
    end: Annotated[
        _Bound, Query(alias="to", description="A time, or a day to its end. By default, the present time.")
    ] = None,
) -> PeriodRequest:
    return PeriodRequest(start, end)


def convert_time(time: float) -> dt.datetime:
    return dt.datetime.fromtimestamp(time, dt.UTC)


Period = Annotated[PeriodRequest, Depends(_get_period)]
