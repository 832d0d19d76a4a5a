"""Detects a target time in a period that the current timeline skips, but another one has.

A recovery to such a time would stop at the fork, and silently omit the other timeline's commits.
"""

from datetime import datetime
from itertools import groupby

from cuesta.deploy.archive.base_backups import BaseBackup
from cuesta.deploy.archive.bucket import Bucket
from cuesta.deploy.archive.target_times import find_first_commit, find_last_commit
from cuesta.deploy.archive.timelines import TIMELINE_RANGE_SIZE, list_replayed_segments, read_fork_lsns
from cuesta.deploy.archive.wal import get_timeline, list_segments
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.recovery.wal_position import format_segment_name


def verify_time_is_not_undone(bucket: Bucket, backup: BaseBackup, time: datetime) -> None:
    """Raise ClusterError if a recovery of the current timeline from `backup` omits commits before `time`."""
    segments = list_replayed_segments(bucket, backup, None)
    timeline = max(map(get_timeline, segments), default=backup.timeline)
    fork_lsns = read_fork_lsns(bucket, timeline)
    later_lsns = [lsn for ancestor, lsn in fork_lsns.items() if ancestor >= backup.timeline]
    for lsn in later_lsns:
        if (next_commit := find_first_commit(bucket, segments, lsn)) and next_commit.committed_at <= time:
            continue
        last_commit = find_last_commit(bucket, segments, lsn)
        forked_at = last_commit.committed_at if last_commit else backup.finished_at
        if forked_at <= time and (others := _list_other_timelines(bucket, timeline, forked_at, time)):
            raise ClusterError(
                f"the current timeline lacks the commits between {forked_at.isoformat()} and "
                f"{time.isoformat()}, which an earlier restore or failover has undone; pass --timeline "
                f"{' or '.join(map(str, others))} to restore them, or --timeline {timeline} to omit them"
            )
        return


def _list_other_timelines(bucket: Bucket, timeline: int, start: datetime, end: datetime) -> list[int]:
    """Return the last timeline of each range whose commits off the way to `timeline` overlap the period."""
    fork_lsns = read_fork_lsns(bucket, timeline)
    all_segments = sorted(list_segments(bucket, format_segment_name(1, 0)).items())
    timelines_by_range = {}
    for other, items in groupby(all_segments, lambda item: get_timeline(item[0])):
        segments = dict(items)
        last_commit = None if other == timeline else find_last_commit(bucket, segments)
        if last_commit and last_commit.committed_at > start:
            start_lsn = fork_lsns.get(other) or max(read_fork_lsns(bucket, other).values(), default=0)
            first_commit = find_first_commit(bucket, segments, start_lsn)
            if first_commit and first_commit.committed_at <= end:
                timelines_by_range[other // TIMELINE_RANGE_SIZE] = other
    return list(timelines_by_range.values())
