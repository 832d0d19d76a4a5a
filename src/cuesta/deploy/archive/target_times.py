"""Reads the times of commits from the archived WAL, and finds the position of a time there.

PostgreSQL stops at the first commit with a later timestamp, even if the primary's clock was only briefly
ahead. The bucket's clock exposes such a commit, because none can follow the upload of its segment.
"""

import re
import subprocess
import tempfile
from contextlib import suppress
from datetime import datetime, timedelta
from itertools import groupby
from math import inf
from pathlib import Path
from typing import NamedTuple

from cuesta.deploy.archive.bucket import Bucket
from cuesta.deploy.archive.wal import download_wal_file, get_segment_number, get_timeline
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.recovery.wal_position import SEGMENT_BYTES

CLOCK_TOLERANCE = timedelta(seconds=30)
MAX_IDLE_SEGMENT_COUNT = 8  # An idle database ends with a few segments that have only checkpoints.

_COMMIT_PATTERN = re.compile(r"lsn: (\w+/\w+), prev \S+ desc: (?:COMMIT|ABORT) ([\d-]+ [\d:.]+) UTC")


class Commit(NamedTuple):
    lsn: str
    committed_at: datetime
    uploaded_at: datetime


def find_target_lsn(bucket: Bucket, upload_times: dict[str, datetime], time: datetime) -> str | None:
    """Return the LSN of the first commit after `time`, or None if the uploads around `time` were delayed.

    `upload_times` has the bucket's modification time of each segment that the recovery can replay, by name.
    """
    skew = bucket.measure_clock_skew()
    upload_times = {name: uploaded_at - skew for name, uploaded_at in sorted(upload_times.items())}
    names = list(upload_times)
    first_index, last_index = (
        max((index for index, name in enumerate(names) if upload_times[name] < limit), default=0)
        for limit in (time - CLOCK_TOLERANCE, time + CLOCK_TOLERANCE)
    )
    selected = {name: upload_times[name] for name in names[first_index : last_index + 2]}
    lsn = select_target_lsn(_list_commits(bucket, selected), time)
    if not lsn and last_index + 2 >= len(names):
        raise ClusterError(f"the archive has no commit after {time.isoformat()}; restore it without --time")
    return lsn


def select_target_lsn(commits: list[Commit], time: datetime) -> str | None:
    """A commit with a wrong timestamp is kept only if its upload or a later commit precedes `time`."""
    uncertain_lsn = None
    for commit in commits:
        is_wrong = commit.committed_at > commit.uploaded_at + CLOCK_TOLERANCE
        if (commit.uploaded_at if is_wrong else commit.committed_at) <= time:
            uncertain_lsn = None
        elif is_wrong:
            uncertain_lsn = uncertain_lsn or commit.lsn
        else:
            return uncertain_lsn or commit.lsn
    return uncertain_lsn


def find_last_commit(
    bucket: Bucket, upload_times: dict[str, datetime], end_lsn: float = inf
) -> Commit | None:
    """Return the last commit before `end_lsn` in the segments of `upload_times`."""
    commits = _list_nearest_commits(bucket, sorted(upload_times.items(), reverse=True), 0, end_lsn)
    return commits[-1] if commits else None


def find_first_commit(bucket: Bucket, upload_times: dict[str, datetime], start_lsn: int) -> Commit | None:
    """Return the first commit from `start_lsn` on in the segments of `upload_times`."""
    commits = _list_nearest_commits(bucket, sorted(upload_times.items()), start_lsn, inf)
    return commits[0] if commits else None


def parse_lsn(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def _list_nearest_commits(
    bucket: Bucket, segments: list[tuple[str, datetime]], start_lsn: int, end_lsn: float
) -> list[Commit]:
    """Return the commits between the two LSNs in the first few of `segments` that overlap them.

    Unreadable segments give no commit, because a restore may not need them.
    """
    segments = [
        item
        for item in segments
        if start_lsn - SEGMENT_BYTES < get_segment_number(item[0]) * SEGMENT_BYTES < end_lsn
    ]
    with suppress(ClusterError, OSError):
        for segment_count in (1, MAX_IDLE_SEGMENT_COUNT):
            commits = _list_commits(bucket, dict(sorted(segments[:segment_count])))
            if commits := [commit for commit in commits if start_lsn <= parse_lsn(commit.lsn) < end_lsn]:
                return commits
    return []


def _list_commits(bucket: Bucket, upload_times: dict[str, datetime]) -> list[Commit]:
    times_by_number = {get_segment_number(name): uploaded_at for name, uploaded_at in upload_times.items()}
    output = ""
    with tempfile.TemporaryDirectory() as directory:
        for _, names in groupby(upload_times, get_timeline):
            paths = [Path(directory, name) for name in names]
            for path in paths:
                if not path.exists():
                    download_wal_file(bucket, path.name, path.parent)
            # The exit status is 1 also at the regular end of the WAL.
            command = [
                f"{bucket.archive.bin_directory}/pg_waldump",
                "-rTransaction",
                str(paths[0]),
                str(paths[-1]),
            ]
            output += subprocess.run(
                command, env={"TZ": "UTC"}, capture_output=True, text=True, check=False
            ).stdout
    return [
        Commit(lsn, datetime.fromisoformat(f"{timestamp}Z"), times_by_number[parse_lsn(lsn) // SEGMENT_BYTES])
        for lsn, timestamp in _COMMIT_PATTERN.findall(output)
    ]
