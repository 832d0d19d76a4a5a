"""Which base backups and segments lie on the way to a timeline. A restore to an earlier time forks it."""

import re
from io import BytesIO
from math import inf

from cuesta.deploy.archive.base_backups import BaseBackup, list_base_backups
from cuesta.deploy.archive.bucket import Bucket
from cuesta.deploy.archive.wal import (
    SEGMENT_BYTES,
    find_last_segment,
    find_wal_objects,
    format_segment_name,
    get_segment_number,
    get_timeline,
    list_segments,
)

_HISTORY_LINE_PATTERN = re.compile(rb"^(\d+)\t([0-9A-F]+)/([0-9A-F]+)", re.MULTILINE)


def list_usable_backups(bucket: Bucket, timeline: int | None = None) -> list[BaseBackup]:
    """Return the backups from which a recovery reaches `timeline`, by default the latest, oldest first."""
    backups = list_base_backups(bucket)
    ends = _read_timeline_ends(bucket, backups, timeline)
    backups = [each for each in backups if _is_replayed(each.first_segment, ends)]
    # Only the last backup of a timeline can have been running where the next one forks.
    last_backups = {each.timeline: each for each in backups if ends[each.timeline] < inf}
    return [
        each
        for each in backups
        if each not in last_backups.values()
        or _is_replayed(find_last_segment(bucket, each.first_segment), ends)
    ]


def is_archive_continuous(bucket: Bucket) -> bool:
    """Return whether a restore would find a base backup, and every segment from there to the latest one."""
    backups = list_usable_backups(bucket)
    return bool(backups) and not find_missing_file(bucket, backups[-1])


def find_missing_file(bucket: Bucket, backup: BaseBackup, timeline: int | None = None) -> str | None:
    """Return the first WAL file whose absence ends a recovery from `backup` before the archive's end."""
    ends = _read_timeline_ends(bucket, [backup], timeline)
    names = list_segments(bucket, backup.first_segment)
    numbers = {get_segment_number(name) for name in names if _is_replayed(name, ends)}
    first_number = get_segment_number(backup.first_segment)
    for number in range(first_number, max(numbers, default=first_number) + 1):
        if number not in numbers:
            return format_segment_name(min(each for each, end in ends.items() if number < end), number)
    if timeline is None and max(map(get_timeline, names)) > max(ends):
        return f"{max(ends) + 1:08X}.history"
    return None


def _is_replayed(segment_name: str, ends: dict[int, float]) -> bool:
    """The segment of a fork is read from the new timeline."""
    return get_segment_number(segment_name) < ends.get(get_timeline(segment_name), 0)


def _read_timeline_ends(bucket: Bucket, backups: list[BaseBackup], timeline: int | None) -> dict[int, float]:
    """Return the number of the segment in which `timeline` and each of its ancestors ends."""
    if timeline is None:
        timeline = max((backup.timeline for backup in backups), default=1)
        while find_wal_objects(bucket, f"{timeline + 1:08X}.history"):
            timeline += 1
    history = BytesIO()
    for name in find_wal_objects(bucket, f"{timeline:08X}.history").values():
        bucket.download_stream(name, history)
    ends = {timeline: inf}
    for ancestor, high, low in _HISTORY_LINE_PATTERN.findall(history.getvalue()):
        ends[int(ancestor)] = (int(high, 16) << 32 | int(low, 16)) // SEGMENT_BYTES
    return ends
