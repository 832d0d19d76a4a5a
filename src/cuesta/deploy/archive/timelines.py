"""Which base backups and segments lie on the way to a timeline. A restore to an earlier time forks it."""

import re
from io import BytesIO
from math import inf

from cuesta.deploy.archive.base_backups import BaseBackup, list_base_backups
from cuesta.deploy.archive.bucket import Bucket
from cuesta.deploy.archive.wal import (
    SEGMENT_BYTES,
    find_wal_objects,
    get_segment_number,
    get_timeline,
    list_segments,
)

_HISTORY_LINE_PATTERN = re.compile(rb"^(\d+)\t([0-9A-F]+)/([0-9A-F]+)", re.MULTILINE)


def list_usable_backups(bucket: Bucket, timeline: int | None = None) -> list[BaseBackup]:
    """Return the backups from which a recovery reaches `timeline`, by default the latest, oldest first."""
    backups = list_base_backups(bucket)
    return _select_ancestors(backups, _read_timeline_ends(bucket, backups, timeline))


def is_archive_continuous(bucket: Bucket) -> bool:
    """Return whether a restore would find a base backup, and every segment from there to the latest one."""
    backups = list_base_backups(bucket)
    ends = _read_timeline_ends(bucket, backups, None)
    if not (backups := _select_ancestors(backups, ends)):
        return False
    first_name = backups[-1].first_segment
    numbers = {
        get_segment_number(name)
        for name in list_segments(bucket, first_name)
        if get_segment_number(name) <= ends.get(get_timeline(name), -1)
    }
    return bool(numbers) and numbers.issuperset(range(get_segment_number(first_name), max(numbers)))


def _select_ancestors(backups: list[BaseBackup], ends: dict[int, float]) -> list[BaseBackup]:
    return [each for each in backups if get_segment_number(each.first_segment) < ends.get(each.timeline, 0)]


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
