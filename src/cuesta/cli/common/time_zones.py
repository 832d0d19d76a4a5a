"""Shows times by the backend's time zone rules, which can be newer than those of this installation."""

from datetime import UTC, datetime, timedelta, timezone, tzinfo

from cuesta.schema.ranches import RanchDetail
from cuesta.time_zones import load_time_zone


class RanchTimeZone(tzinfo):
    """`astimezone` uses the ranch's `utc_offsets`. Other times and operations use the installed rules."""

    def __init__(self, ranch: RanchDetail) -> None:
        self._periods = ranch.utc_offsets
        self._installed_zone = load_time_zone(ranch.time_zone)

    def fromutc(self, time: datetime) -> datetime:
        time = time.replace(tzinfo=UTC)
        for period in self._periods:
            if period.starts_at <= time < period.ends_at:
                return time.astimezone(timezone(timedelta(seconds=period.offset_s), period.abbreviation))
        return time.astimezone(self._installed_zone)

    def utcoffset(self, time: datetime | None) -> timedelta | None:
        return self._installed_zone.utcoffset(time)

    def dst(self, time: datetime | None) -> timedelta | None:
        return self._installed_zone.dst(time)

    def tzname(self, time: datetime | None) -> str | None:
        return self._installed_zone.tzname(time)
