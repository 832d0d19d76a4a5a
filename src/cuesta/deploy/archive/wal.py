"""Uploads and downloads the files of the write-ahead log: segments, timeline histories and backup labels."""

import asyncio
import re
import shlex
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime
from io import BytesIO
from itertools import takewhile
from pathlib import Path

from cuesta.deploy.archive.bucket import (
    COMPRESSED_SUFFIX,
    ENCRYPTED_SUFFIX,
    MAX_CONNECTION_COUNT,
    Archive,
    Bucket,
)
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.probes import query_value
from cuesta.deploy.recovery.wal_position import SEGMENT_BYTES, format_segment_name

WAL_PREFIX = "wals/"
OWNER_PREFIX = "owner/"
SEGMENT_INTERVAL_S = 30  # With the time of one upload, this bounds the edits that are lost with all disks.
SEGMENT_CHECK_INTERVAL_S = 5
MAX_PENDING_SEGMENT_COUNT = 16
DOWNLOAD_ATTEMPT_COUNT = 3
EXIT_NOT_FOUND = 100  # No other failure of the command line has this status.

_MAX_BATCH_SIZE = 32  # PostgreSQL's time of the last upload then stays current.
_TIMELINE_DIGIT_COUNT = 8
_DIRECTORY_DIGIT_COUNT = 16
_SEGMENTS_PER_DIRECTORY = 2**32 // SEGMENT_BYTES
_SEGMENT_PATTERN = re.compile("[0-9A-F]{24}")
_SELECT_CURRENT_SEGMENT = "SELECT pg_walfile_name(pg_current_wal_lsn()) WHERE NOT pg_is_in_recovery()"
_SYSTEM_ID = struct.Struct("q")
_SYSTEM_ID_OFFSET = 24  # The offset in a segment. In pg_control, it is the first field.


def build_archive_parameters(archive: Archive) -> dict[str, str]:
    command = ["nice", f"{archive.bin_directory}/cuesta", "wal", "upload", "%p"]
    # With "on", a standby skips the segments that the primary failed to upload before a failover.
    return {
        "archive_mode": "always",
        "archive_timeout": f"{SEGMENT_INTERVAL_S}s",
        "archive_command": shlex.join(command),
    }


def build_restore_command(archive: Archive, spool_directory: Path) -> str:
    """PostgreSQL takes any exit status up to 125 for the end of the WAL, so other failures give 255.

    `spool_directory` must already have all history files.
    """
    download = shlex.join([f"{archive.bin_directory}/cuesta", "wal", "download", "%f", str(spool_directory)])
    path = shlex.quote(f"{spool_directory}/%f")
    exit_after_failure = f"exit $(($? == {EXIT_NOT_FOUND} ? 1 : 255))"
    copy_history = f"case %f in *.history) test -e {path} || exit 1; cp {path} %p || exit 255; exit; esac"
    return f"{copy_history}; test -e {path} || {download} || {exit_after_failure}; mv {path} %p || exit 255"


def claim_archive(bucket: Bucket, system_id: int) -> None:
    """Raise ClusterError if the archive belongs to another database, whose segments have the same names.

    `system_id` is PostgreSQL's system identifier, which standbys and restores of the archive keep.
    """
    owner_ids = {int(_get_file_name(name)) for name in bucket.list_objects(OWNER_PREFIX)}
    if (owner_ids or {_read_system_id(bucket) or system_id}) != {system_id}:
        raise ClusterError(
            f"{bucket.archive.url} is the archive of another database; restore that with "
            "`cuesta deploy restore`, or name an empty path in archive.env"
        )
    if not owner_ids:
        bucket.upload_stream(f"{OWNER_PREFIX}{system_id}", BytesIO())


def _read_system_id(bucket: Bucket) -> int | None:
    """Return the system identifier in the latest segment. Releases up to 0.3.0 recorded no owner."""
    times = bucket.list_objects(WAL_PREFIX)
    if not (names := [name for name in times if _SEGMENT_PATTERN.fullmatch(_get_file_name(name))]):
        return None
    bucket.download_stream(max(names, key=times.__getitem__), segment := BytesIO())
    return int(_SYSTEM_ID.unpack_from(segment.getbuffer(), _SYSTEM_ID_OFFSET)[0])


def upload_wal_file(bucket: Bucket, path: Path) -> None:
    """Upload `path`, and then the segments that wait behind it, because starting this program takes longer.

    They are uploaded in order, so the archive has no gap. PostgreSQL skips a file that is marked as done.
    """
    claim_archive(bucket, *_SYSTEM_ID.unpack_from((path.parent.parent / "global/pg_control").read_bytes()))
    _upload_file(bucket, path)
    if not _SEGMENT_PATTERN.fullmatch(path.name):
        return
    timeline, number = get_timeline(path.name), get_segment_number(path.name)
    names = (format_segment_name(timeline, number + index + 1) for index in range(_MAX_BATCH_SIZE))
    status_paths = takewhile(Path.exists, (path.parent / f"archive_status/{name}.ready" for name in names))
    # The last is left to PostgreSQL, so that its statistics name it. It also repeats and reports a failure.
    with suppress(ClusterError, FileNotFoundError):
        for status_path in list(status_paths)[:-1]:
            _upload_file(bucket, path.with_name(status_path.stem))
            status_path.rename(status_path.with_suffix(".done"))


def _upload_file(bucket: Bucket, path: Path) -> None:
    if _SEGMENT_PATTERN.fullmatch(path.name) and _is_archived(bucket, path.name):
        return  # A primary that has resumed from a snapshot writes other records under the same name.
    # The file is read first, because a failed read must not replace another host's upload with a part of it.
    bucket.upload_stream(_get_directory(path.name) + path.name, BytesIO(path.read_bytes()))


def reencrypt_histories(bucket: Bucket) -> None:
    """Every restore needs these files, and they never expire, so none may stay under a former key."""
    for name in bucket.list_objects(WAL_PREFIX) if bucket.archive.former_recovery_keys else ():
        if name.endswith(f".history{ENCRYPTED_SUFFIX}"):
            bucket.download_stream(name, history := BytesIO())
            bucket.upload_stream(name.removesuffix(ENCRYPTED_SUFFIX), BytesIO(history.getvalue()))


def _is_archived(bucket: Bucket, segment_name: str) -> bool:
    """A segment that is older than its history file can be of a failed promotion to the same timeline."""
    upload_times = bucket.list_objects(
        _get_directory(segment_name) + segment_name + ENCRYPTED_SUFFIX
    ).values()
    return bool(upload_times) and all(
        uploaded_at < min(upload_times)
        for uploaded_at in bucket.list_objects(
            f"{WAL_PREFIX}{get_timeline(segment_name):08X}.history"
        ).values()
    )


def download_wal_file(bucket: Bucket, file_name: str, spool_directory: Path) -> bool:
    """Download a file and prefetch the next segments, or return False if the archive lacks the file.

    A failed prefetch is ignored, because its segment is downloaded again when PostgreSQL asks for it.
    """
    object_names = find_wal_objects(bucket, file_name)
    if file_name not in object_names:
        return False
    later_names = sorted(
        name for name in object_names if name > file_name and _SEGMENT_PATTERN.fullmatch(name)
    )
    spool_directory.mkdir(exist_ok=True)
    with ThreadPoolExecutor(MAX_CONNECTION_COUNT) as executor:
        for name in later_names[: MAX_CONNECTION_COUNT - 1]:
            executor.submit(_download_atomically, bucket, object_names[name], spool_directory / name)
        _download_with_retries(bucket, object_names[file_name], spool_directory / file_name)
    return True


def find_wal_objects(bucket: Bucket, file_name: str) -> dict[str, str]:
    """Return the object of `file_name` and, for a segment, of the others in its directory, by file name.

    A complete segment is preferred to the partial one of a promotion, and then an encrypted one.
    """
    prefix = _get_directory(file_name) + ("" if _SEGMENT_PATTERN.fullmatch(file_name) else file_name)
    names = sorted(
        bucket.list_objects(prefix),
        key=lambda name: (".partial" not in name, name.endswith(ENCRYPTED_SUFFIX)),
    )
    return {_get_file_name(name): name for name in names}


def delete_earlier_wal(bucket: Bucket, first_segments: list[str]) -> None:
    """Delete the segments of any timeline that precede all of `first_segments`."""
    first_position = min(name[_TIMELINE_DIGIT_COUNT:] for name in first_segments)
    bucket.delete_objects(
        name
        for name in bucket.list_objects(WAL_PREFIX)
        if (segment := _SEGMENT_PATTERN.match(_get_file_name(name)))
        and segment[0][_TIMELINE_DIGIT_COUNT:] < first_position
    )


def get_timeline(segment_name: str) -> int:
    return int(segment_name[:_TIMELINE_DIGIT_COUNT], 16)


def get_segment_number(segment_name: str) -> int:
    """Return the position of a segment in the WAL, whatever its timeline."""
    high, low = divmod(int(segment_name[_TIMELINE_DIGIT_COUNT:], 16), 2**32)
    return (high << 32) // SEGMENT_BYTES + low


def find_last_segment(bucket: Bucket, first_name: str) -> str:
    """Return the segment in which the first base backup from `first_name` on has ended.

    Without its label, return `first_name`. PostgreSQL itself refuses a backup whose end it cannot reach.
    """
    timeline, number = get_timeline(first_name), get_segment_number(first_name)
    for name in (first_name, format_segment_name(timeline, number + _SEGMENTS_PER_DIRECTORY)):
        for object_name in sorted(
            bucket.list_objects(_get_directory(name), _get_directory(first_name) + first_name)
        ):
            if _get_file_name(object_name).endswith(".backup"):
                bucket.download_stream(object_name, label := BytesIO())
                return max(_SEGMENT_PATTERN.findall(label.getvalue().decode()), default=first_name)
    return first_name


def list_segments(bucket: Bucket, first_name: str) -> dict[str, datetime]:
    """Return the upload time of each segment from `first_name` on, and of all on later timelines."""
    times = bucket.list_objects(WAL_PREFIX, _get_directory(first_name) + first_name)
    return {
        file_name: uploaded_at
        for name, uploaded_at in times.items()
        if _SEGMENT_PATTERN.fullmatch(file_name := _get_file_name(name))
    }


def list_uploads(bucket: Bucket) -> list[tuple[datetime, int]]:
    """Return the bucket's modification time and the timeline of each WAL file, oldest first.

    A history file gets the epoch, because any database can upload it again.
    """
    return sorted(
        (datetime.fromtimestamp(0, UTC) if ".history" in name else uploaded_at, get_timeline(file_name))
        for name, uploaded_at in bucket.list_objects(WAL_PREFIX).items()
        if _SEGMENT_PATTERN.match(file_name := _get_file_name(name)) or file_name.endswith(".history")
    )


async def fetch_timeline(superuser_urls: list[str]) -> int | None:
    """Return the timeline of the first of these servers that answers as a primary."""
    for url in superuser_urls:
        if name := await query_value(url, _SELECT_CURRENT_SEGMENT):
            return get_timeline(name)
    return None


async def switch_segments_forever(superuser_url: str) -> None:
    """End each overdue segment. After its clock steps back, PostgreSQL waits until that has caught up."""
    previous_name, started_at = None, time.monotonic()
    while True:
        await asyncio.sleep(SEGMENT_CHECK_INTERVAL_S)
        await limit_pending_segments(superuser_url)
        name = await query_value(
            superuser_url, f"{_SELECT_CURRENT_SEGMENT} AND current_setting('archive_timeout') <> '0'"
        )
        if name != previous_name:
            previous_name, started_at = name, time.monotonic()
        elif name and time.monotonic() - started_at > SEGMENT_INTERVAL_S:
            await query_value(superuser_url, "SELECT pg_switch_wal()")


async def limit_pending_segments(superuser_url: str) -> None:
    """Suspend archive_timeout while uploads fail. Its padded segments would fill 46 GB of disk a day."""
    statement = await query_value(
        superuser_url,
        f"""
        SELECT CASE WHEN is_behind THEN 'SET archive_timeout = 0' ELSE 'RESET archive_timeout' END
        FROM (
            SELECT count(*) > {MAX_PENDING_SEGMENT_COUNT} AS is_behind
            FROM pg_ls_archive_statusdir() WHERE name LIKE '%.ready'
        ) WHERE is_behind <> (current_setting('archive_timeout') = '0')
        """,
    )
    if statement:
        await query_value(superuser_url, f"ALTER SYSTEM {statement}")
        await query_value(superuser_url, "SELECT pg_reload_conf()")


def _get_directory(file_name: str) -> str:
    if file_name.endswith(".history"):
        return WAL_PREFIX
    return f"{WAL_PREFIX}{file_name[:_DIRECTORY_DIGIT_COUNT]}/"


def _get_file_name(object_name: str) -> str:
    name = Path(object_name).name
    return name.removesuffix(ENCRYPTED_SUFFIX).removesuffix(COMPRESSED_SUFFIX).removesuffix(".partial")


def _download_with_retries(bucket: Bucket, object_name: str, path: Path) -> None:
    """The S3 client repeats a failed request, but not a response that ends early."""
    for _ in range(DOWNLOAD_ATTEMPT_COUNT - 1):
        with suppress(ClusterError):
            _download_atomically(bucket, object_name, path)
            return
    _download_atomically(bucket, object_name, path)


def _download_atomically(bucket: Bucket, object_name: str, path: Path) -> None:
    incomplete_path = path.with_name(f"{path.name}.incomplete")
    with incomplete_path.open("wb") as file:
        bucket.download_stream(object_name, file)
    incomplete_path.replace(path)
