"""Times in the ranch's time zone: those that requests give, and the offsets with which clients show times."""

from bisect import bisect_left
from datetime import UTC, datetime
from functools import lru_cache
from zoneinfo import ZoneInfo

from cuesta.api.problems import ProblemError
from cuesta.schema.ranches import UtcOffset
from cuesta.time_zones import load_time_zone

_DAY_S = 86_400
_PAST_YEAR_COUNT = 2
_FUTURE_YEAR_COUNT = 4  # A plan of 1,000 daily moves lasts less than 3 years.


def is_clock_change(time: datetime, time_zone: ZoneInfo) -> bool:
    """Return whether a clock change in `time_zone` skips or repeats `time`, which has no offset."""
    first, second = (time.replace(tzinfo=time_zone, fold=fold) for fold in (0, 1))
    return first.utcoffset() != second.utcoffset()


def localize_time(time: datetime, time_zone: ZoneInfo) -> datetime:
    """Return `time`, in `time_zone` if it has no offset."""
    if time.tzinfo is not None:
        return time
    if is_clock_change(time, time_zone):
        detail = (
            f"{time.isoformat()} is skipped or repeated by a clock change in {time_zone.key}; "
            "choose another time, or give it with an offset"
        )
        raise ProblemError(422, "ambiguous_local_time", detail)
    return time.replace(tzinfo=time_zone)


@lru_cache(maxsize=256)
def list_utc_offsets(time_zone_name: str, year: int) -> list[UtcOffset]:
    """Return the consecutive periods of constant offset in the years around `year`."""
    time_zone = load_time_zone(time_zone_name)
    start = int(datetime(year - _PAST_YEAR_COUNT, 1, 1, tzinfo=UTC).timestamp())
    end = int(datetime(year + _FUTURE_YEAR_COUNT + 1, 1, 1, tzinfo=UTC).timestamp())
    periods = []
    while start < end:
        offset_s, abbreviation = _get_offset(time_zone, start)
        change = _find_next_change(time_zone, start, end)
        values = {"starts_at": start, "ends_at": change, "offset_s": offset_s, "abbreviation": abbreviation}
        periods.append(UtcOffset.model_validate(values))
        start = change
    return periods


def _find_next_change(time_zone: ZoneInfo, start: int, end: int) -> int:
    """Return the first second after `start` that has another offset, or `end`."""

    def has_changed(time: int) -> bool:
        return time >= end or _get_offset(time_zone, time) != offset

    offset = _get_offset(time_zone, start)
    later = next(filter(has_changed, range(start, end + _DAY_S, _DAY_S)))
    seconds = range(later - _DAY_S, later + 1)
    return seconds[bisect_left(seconds, True, key=has_changed)]


def _get_offset(time_zone: ZoneInfo, time: int) -> tuple[int, str]:
    local_time = datetime.fromtimestamp(time, time_zone)
    return int(local_time.replace(tzinfo=UTC).timestamp()) - time, local_time.tzname() or ""
