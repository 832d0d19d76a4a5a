"""Which base backups and segments lie on the way to a timeline.

A failover takes the next timeline, and a restore starts a new range of them. If the former database keeps
running, as after a rehearsal, the two therefore overwrite none of each other's files.
"""

import re
from datetime import datetime, timedelta
from io import BytesIO
from itertools import groupby
from math import inf
from pathlib import Path

from cuesta.deploy.archive.base_backups import BaseBackup, list_base_backups
from cuesta.deploy.archive.bucket import Bucket
from cuesta.deploy.archive.target_times import find_last_commit, parse_lsn
from cuesta.deploy.archive.wal import (
    download_wal_file,
    find_last_segment,
    find_wal_objects,
    get_segment_number,
    get_timeline,
    list_segments,
    list_uploads,
)
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.recovery.wal_position import SEGMENT_BYTES, format_segment_name

TIMELINE_RANGE_SIZE = 500
MAX_COPY_REORDERING = timedelta(seconds=30)  # A copy of a bucket writes several objects at once.

_MAX_UPLOAD_DELAY = timedelta(minutes=1)
_CONCURRENCY_PERIOD = timedelta(minutes=5)
_HISTORY_LINE_PATTERN = re.compile(r"^(\d+)\t([0-9A-F]+/[0-9A-F]+)", re.MULTILINE)


def find_current_timeline(bucket: Bucket) -> int:
    """Return the highest timeline of the database that was the last to upload its WAL."""
    if not (uploads := list_uploads(bucket)):
        return 1
    last_timelines = {
        uploaded_timeline // TIMELINE_RANGE_SIZE: uploaded_timeline
        for uploaded_timeline in sorted(timeline for _, timeline in uploads)
    }
    recent_timelines = (
        last_timelines[timeline // TIMELINE_RANGE_SIZE]
        for uploaded_at, timeline in uploads
        if uploaded_at > uploads[-1][0] - _CONCURRENCY_PERIOD
    )
    timelines = [timeline for timeline, _ in groupby(recent_timelines)]
    candidates = set(timelines)
    if len(last_timelines) > 1 and len(timelines) <= len(candidates) + 1:  # No two were uploading in turn.
        candidates = {
            last_timelines[range_index] for range_index in _list_latest_ranges(bucket)
        } or candidates
    if len(candidates) > 1:
        raise ClusterError(
            f"the databases on timelines {' and '.join(map(str, sorted(candidates)))} can each be the last "
            f"that wrote to {bucket.archive.url}; stop any copy, or choose with "
            "`cuesta deploy restore --timeline`"
        )
    return candidates.pop()


def _list_latest_ranges(bucket: Bucket) -> set[int]:
    """Return each range that can be the latest. A copy changes upload times, and a wrong clock commit times.

    One range remains if the uploads allow that of the last commit, and it is the highest or was not copied.
    """
    segments = sorted(list_segments(bucket, format_segment_name(1, 0)).items())
    candidates = set(_list_last_uploaded_ranges(segments))
    commits = {
        index: commit
        for index, items in groupby(segments, lambda item: get_timeline(item[0]) // TIMELINE_RANGE_SIZE)
        if (commit := find_last_commit(bucket, dict(items)))
    }
    if not candidates or not candidates <= commits.keys():
        return candidates
    latest, commit = max(commits.items(), key=lambda item: min(item[1].committed_at, item[1].uploaded_at))
    is_original = abs(commit.uploaded_at - commit.committed_at) < _MAX_UPLOAD_DELAY
    is_confirmed = latest == max(candidates) or (is_original and latest in candidates)
    return {latest} if is_confirmed else candidates | {latest}


def _list_last_uploaded_ranges(segments: list[tuple[str, datetime]]) -> list[int]:
    """Return the range whose last segment is the latest upload, and each higher one that is close behind.

    The time of any other object says nothing, because an operator can have put it back.
    """
    times = {get_timeline(name) // TIMELINE_RANGE_SIZE: uploaded_at for name, uploaded_at in segments}
    latest = max(reversed(times), key=times.__getitem__, default=0)
    first_times = {
        get_timeline(name) // TIMELINE_RANGE_SIZE: uploaded_at for name, uploaded_at in segments[::-1]
    }
    # If even its first segment follows a higher range, the whole range was copied.
    return [
        time
        for time in times
        if time == latest
        or (time > latest and not first_times[latest] <= times[time] < times[latest] - MAX_COPY_REORDERING)
    ]


def prepare_histories(bucket: Bucket, backup: BaseBackup, timeline: int | None, spool_directory: Path) -> str:
    """Write the history files for a recovery from `backup`, and return its recovery_target_timeline.

    PostgreSQL continues on the first later timeline without such a file, so empty ones fill the used ranges.
    """
    ends = _read_timeline_ends(bucket, [backup], timeline)
    spool_directory.mkdir()
    for ancestor in ends:
        download_wal_file(bucket, f"{ancestor:08X}.history", spool_directory)
    range_count = (
        max([*ends, *(uploaded_timeline for _, uploaded_timeline in list_uploads(bucket))])
        // TIMELINE_RANGE_SIZE
        + 1
    )
    for skipped in range(max(ends) + 1, range_count * TIMELINE_RANGE_SIZE):
        (spool_directory / f"{skipped:08X}.history").touch()
    # A bucket that was added after the last failover has no history of the current timeline.
    return "current" if max(ends) == backup.timeline else str(max(ends))


def list_usable_backups(bucket: Bucket, timeline: int | None = None) -> list[BaseBackup]:
    """Return the backups from which a recovery reaches `timeline`, by default the current, oldest first."""
    backups = sorted(list_base_backups(bucket), key=lambda each: each.first_segment)  # A clock can be wrong.
    ends = _read_timeline_ends(bucket, backups, timeline)
    backups = [backup for backup in backups if _is_replayed(backup.first_segment, ends)]
    # Only the last backup of a timeline can have been running where the next one forks.
    last_backups = {backup.timeline: backup for backup in backups if ends[backup.timeline] < inf}
    return [
        backup
        for backup in backups
        if backup not in last_backups.values()
        or _is_replayed(find_last_segment(bucket, backup.first_segment), ends)
    ]


def is_archive_continuous(bucket: Bucket, timeline: int | None = None) -> bool:
    """Return whether a restore would find a base backup, and every segment from there to the latest one."""
    backups = list_usable_backups(bucket, timeline)
    return bool(backups) and not find_missing_file(bucket, backups[-1], timeline)


def list_replayed_segments(bucket: Bucket, backup: BaseBackup, timeline: int | None) -> dict[str, datetime]:
    """Return the upload time of each segment on the way from `backup` to the end of `timeline`, by name."""
    ends = _read_timeline_ends(bucket, [backup], timeline)
    times = list_segments(bucket, backup.first_segment)
    return {name: uploaded_at for name, uploaded_at in times.items() if _is_replayed(name, ends)}


def find_missing_file(bucket: Bucket, backup: BaseBackup, timeline: int | None = None) -> str | None:
    """Return the first WAL file whose absence ends a recovery from `backup` before the archive's end."""
    ends = _read_timeline_ends(bucket, [backup], timeline)
    numbers = set(map(get_segment_number, list_replayed_segments(bucket, backup, max(ends))))
    first_number = get_segment_number(backup.first_segment)
    for number in range(first_number, max(numbers, default=first_number) + 1):
        if number not in numbers:
            return format_segment_name(
                min(ancestor for ancestor, end in ends.items() if number < end), number
            )
    if timeline is None and (current_timeline := find_current_timeline(bucket)) > max(ends):
        return f"{current_timeline:08X}.history"
    return None


def has_own_wal(bucket: Bucket, backup: BaseBackup, timeline: int | None) -> bool:
    """Return whether the archive has the segments that were written during `backup`."""
    name = find_missing_file(bucket, backup, timeline)
    return not name or name > find_last_segment(bucket, backup.first_segment)


def _is_replayed(segment_name: str, ends: dict[int, float]) -> bool:
    """The segment of a fork is read from the new timeline."""
    return get_segment_number(segment_name) < ends.get(get_timeline(segment_name), 0)


def _read_timeline_ends(bucket: Bucket, backups: list[BaseBackup], timeline: int | None) -> dict[int, float]:
    """Return the number of the segment in which `timeline` and each of its ancestors ends."""
    if timeline is None:
        timeline = find_current_timeline(bucket)
        backup_timelines = {1, *(backup.timeline for backup in backups)}
        while timeline not in backup_timelines and not find_wal_objects(bucket, f"{timeline:08X}.history"):
            timeline -= 1
    fork_lsns = read_fork_lsns(bucket, timeline)
    return {timeline: inf} | {ancestor: lsn // SEGMENT_BYTES for ancestor, lsn in fork_lsns.items()}


def read_fork_lsns(bucket: Bucket, timeline: int) -> dict[int, int]:
    """Return the LSN at which the way to `timeline` leaves each of its ancestors, oldest first."""
    history = BytesIO()
    for name in find_wal_objects(bucket, f"{timeline:08X}.history").values():
        bucket.download_stream(name, history)
    return {
        int(ancestor): parse_lsn(lsn)
        for ancestor, lsn in _HISTORY_LINE_PATTERN.findall(history.getvalue().decode(errors="replace"))
    }
