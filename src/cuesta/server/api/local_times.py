"""Times that a request gives in the ranch's time zone."""

from datetime import datetime
from zoneinfo import ZoneInfo

from cuesta.server.api.problems import ProblemError


def localize_time(time: datetime, time_zone: ZoneInfo) -> datetime:
    """Return `time`, in `time_zone` if it has no offset."""
    if time.tzinfo is not None:
        return time
    first, second = (time.replace(tzinfo=time_zone, fold=fold) for fold in (0, 1))
    if first.utcoffset() != second.utcoffset():
        detail = (
            f"{time.isoformat()} is skipped or repeated by a clock change in {time_zone.key}; "
            "choose another time, or give it with an offset"
        )
        raise ProblemError(422, "ambiguous_local_time", detail)
    return first
