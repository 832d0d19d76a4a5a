"""Base backups, and the retention of the archive.

A backup is a directory with a tar file. Its description is written last, and marks it as complete.
"""

import asyncio
import os
import shlex
import subprocess
import tempfile
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import IO, cast
from urllib.parse import urlsplit

import msgspec

from cuesta.deploy.archive.bucket import ENCRYPTED_SUFFIX, Bucket
from cuesta.deploy.archive.wal import claim_archive, delete_earlier_wal, get_timeline, reencrypt_histories
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.probes import query_value

RETENTION = timedelta(days=30)

_BASE_PREFIX = "base/"
_DESCRIPTION_NAME = "backup.json"
_BARMAN_DESCRIPTION_NAME = "backup.info"  # Release 0.2.0 wrote these.


class BaseBackup(msgspec.Struct, frozen=True):
    backup_id: str
    first_segment: str
    """Its recovery needs no earlier WAL segment."""
    finished_at: datetime

    @property
    def timeline(self) -> int:
        return get_timeline(self.first_segment)


async def upload_base_backup(bucket: Bucket, superuser_url: str) -> None:
    """Back up the primary at `superuser_url`. This waits until the WAL that the backup needs is archived."""
    first_segment = await query_value(superuser_url, "SELECT pg_walfile_name(pg_current_wal_lsn())")
    system_id = await query_value(superuser_url, "SELECT system_identifier FROM pg_control_system()")
    if first_segment is None or system_id is None:
        raise ClusterError("the database is unavailable, or no longer the primary")
    await asyncio.to_thread(claim_archive, bucket, system_id)
    await asyncio.to_thread(reencrypt_histories, bucket)
    backup_id = f"{datetime.now(UTC):%Y%m%dT%H%M%S.%fZ}"
    await asyncio.to_thread(_upload_data_directory, bucket, superuser_url, backup_id)
    description = msgspec.json.encode(BaseBackup(backup_id, first_segment, datetime.now(UTC)))
    await asyncio.to_thread(
        bucket.write_metadata, f"{_BASE_PREFIX}{backup_id}/{_DESCRIPTION_NAME}", description
    )


def list_base_backups(bucket: Bucket) -> list[BaseBackup]:
    """Return the complete backups, oldest first."""
    backups = (_read_description(bucket, name) for name in bucket.list_objects(_BASE_PREFIX))
    return sorted(filter(None, backups), key=lambda backup: backup.finished_at)


def select_uploaded_backups(bucket: Bucket, backups: list[BaseBackup], time: datetime) -> list[BaseBackup]:
    """Return those of `backups` that were complete before `time` by the bucket's clock."""
    upload_times, limit = bucket.list_objects(_BASE_PREFIX), time + bucket.measure_clock_skew()
    earlier_ids = {
        Path(name).parent.name
        for name, uploaded_at in upload_times.items()
        if name.endswith((_DESCRIPTION_NAME, _BARMAN_DESCRIPTION_NAME)) and uploaded_at < limit
    }
    return [backup for backup in backups if backup.backup_id in earlier_ids]


def download_base_backup(bucket: Bucket, backup: BaseBackup, data_directory: Path) -> bool:
    """Return whether the backup was encrypted, which proves that it belongs to the fleet key."""
    if not (names := bucket.list_objects(f"{_BASE_PREFIX}{backup.backup_id}/data")):
        raise ClusterError(f"base backup {backup.backup_id} of {bucket.archive.url} has no data")
    data_directory.mkdir(mode=0o700)
    for name in names:
        with _run_filter(["tar", "--extract", "--ignore-zeros", f"--directory={data_directory}"]) as process:
            bucket.download_stream(name, cast(IO[bytes], process.stdin))
    (data_directory / "pg_wal").mkdir(exist_ok=True)
    return all(name.endswith(ENCRYPTED_SUFFIX) for name in names)


def delete_expired_backups(bucket: Bucket, now: datetime | None = None) -> None:
    """Delete the backups and the WAL that no restore to a time within RETENTION needs.

    By default, both this host's clock and the bucket's must show that, because either can be ahead.
    """
    now = now or min(
        datetime.now(UTC), max(bucket.list_objects(_BASE_PREFIX).values(), default=datetime.now(UTC))
    )
    backups = list_base_backups(bucket)
    cutoff = now - RETENTION
    if not (earlier_ids := [backup.backup_id for backup in backups if backup.finished_at < cutoff]):
        return
    expired_ids = earlier_ids[:-1]  # A restore to the cutoff starts from the last of them.
    kept = {backup.backup_id: backup for backup in backups if backup.backup_id not in expired_ids}
    # A description sorts before its data, so an interruption leaves no backup that seems complete.
    for name, modified_at in sorted(bucket.list_objects(_BASE_PREFIX).items()):
        backup_id = Path(name).parent.name
        if backup_id in expired_ids or (backup_id not in kept and modified_at < cutoff):
            bucket.delete_objects([name])
    delete_earlier_wal(bucket, [backup.first_segment for backup in kept.values()])


def _upload_data_directory(bucket: Bucket, superuser_url: str, backup_id: str) -> None:
    archive = bucket.archive
    url = urlsplit(superuser_url)
    replication_url = url._replace(netloc=f"replicator@{url.hostname}:{url.port}").geturl()
    arguments = [
        "nice",
        f"{archive.bin_directory}/pg_basebackup",
        f"--dbname={replication_url}",
        "--no-password",
        "--format=tar",
        "--pgdata=-",
        "--wal-method=none",
        "--checkpoint=fast",
        "--no-manifest",
    ]
    stem = f"{_BASE_PREFIX}{backup_id}/data.tar"
    try:
        with _run_filter(arguments, {"PGPASSWORD": archive.replication_password}) as process:
            bucket.upload_stream(stem, cast(IO[bytes], process.stdout))
    except ClusterError:
        with suppress(ClusterError):
            bucket.delete_objects(bucket.list_objects(stem))  # A failing backup is repeated every minute.
        raise


def _read_description(bucket: Bucket, name: str) -> BaseBackup | None:
    """Return None unless the object `name` describes a complete backup."""
    if name.endswith(_DESCRIPTION_NAME):
        return msgspec.json.decode(bucket.read_metadata(name), type=BaseBackup)
    if name.endswith(_BARMAN_DESCRIPTION_NAME):
        fields = dict(
            line.split("=", 1) for line in bucket.read_metadata(name).decode().split("\n") if "=" in line
        )
        if fields["status"] == "DONE":
            return BaseBackup(
                Path(name).parent.name, fields["begin_wal"], datetime.fromisoformat(fields["end_time"])
            )
    return None


@contextmanager
def _run_filter(arguments: list[str], variables: Mapping[str, str] = {}) -> Iterator[subprocess.Popen[bytes]]:
    """Yield a process with piped input and output, and raise ClusterError with its messages if it fails."""
    with (
        tempfile.TemporaryFile("w+") as messages,
        subprocess.Popen(
            arguments,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=messages,
            env={**os.environ, **variables},
        ) as process,
    ):
        stream_error = ""
        try:
            yield process
        except ClusterError as error:
            stream_error = f"{error}\n"
            process.kill()
        with suppress(BrokenPipeError):
            cast(IO[bytes], process.stdin).close()
        if process.wait() or stream_error:
            messages.seek(0)
            raise ClusterError(
                f"{stream_error}{messages.read()}".strip() or f"{shlex.join(arguments)} was killed"
            )
