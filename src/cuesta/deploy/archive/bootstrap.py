"""Creates the first data directory of a cluster: from the archive if that has a backup, and otherwise empty.

Recovery runs in a staging directory, on a server without a TCP port. No node can therefore reach the data
before `finish_restore` has advanced its version counters, and an interrupted recovery starts again.
"""

import asyncio
import shutil
import signal
import tempfile
from collections.abc import Awaitable, Callable
from datetime import datetime
from pathlib import Path

import msgspec

from cuesta.deploy.archive.base_backups import BaseBackup, download_base_backup, select_uploaded_backups
from cuesta.deploy.archive.bucket import Archive, Bucket
from cuesta.deploy.archive.target_times import find_last_commit, find_target_lsn
from cuesta.deploy.archive.timelines import (
    find_missing_file,
    has_own_wal,
    list_replayed_segments,
    list_usable_backups,
    prepare_histories,
)
from cuesta.deploy.archive.undone_periods import verify_time_is_not_undone
from cuesta.deploy.archive.wal import OWNER_PREFIX, WAL_PREFIX, build_restore_command
from cuesta.deploy.configuration import format_database_url
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import read_state, sync_directory
from cuesta.deploy.probes import create_client, query_condition, query_value
from cuesta.deploy.process import Command, run_command
from cuesta.deploy.recovery.database_start import DatabaseStartConfig
from cuesta.deploy.recovery.leader_state import fetch_leader_state

TARGET_FILE = "recovery-target.json"  # This file is stored beside the data directory.
POLL_INTERVAL_S = 0.5

# The function's argument is the URL of the recovered database.
FinishRestore = Callable[[str], Awaitable[None]]


class RecoveryTarget(msgspec.Struct, frozen=True):
    """The defaults select the end of the current timeline."""

    time: datetime | None = None
    timeline: int | None = None
    allows_gap: bool = False

    def find_reachable_backup(self, bucket: Bucket, backups: list[BaseBackup]) -> BaseBackup:
        """Return the one of `backups` from which a recovery reaches this target, or raise ClusterError."""
        if self.time:  # In a copy of a bucket, every upload can follow the target.
            backups = select_uploaded_backups(bucket, backups, self.time) or backups
        elif self.allows_gap:
            backups = list(backups)
            while backups and not has_own_wal(bucket, backups[-1], self.timeline):
                backups.pop()
        self._verify_continuity(bucket, backup := self.select_backup(backups))
        if self.time and self.timeline is None:
            verify_time_is_not_undone(bucket, backup, self.time)
        return backup

    def _verify_continuity(self, bucket: Bucket, backup: BaseBackup) -> None:
        """PostgreSQL takes a missing file for the end of the WAL."""
        if not (name := find_missing_file(bucket, backup, self.timeline)):
            return
        if self.time:
            segments = list_replayed_segments(bucket, backup, self.timeline).items()
            commit = find_last_commit(bucket, dict(item for item in segments if item[0] < name))
            if commit and commit.committed_at > self.time:
                return
        elif self.allows_gap:
            return
        raise ClusterError(
            f"{bucket.archive.url} lacks the WAL file {name}, so a restore would lose every later edit. Put "
            "the file back, or accept that loss with `cuesta deploy restore --allow-gap`, without --time"
        )

    def build_time_parameters(self, bucket: Bucket, backup: BaseBackup) -> dict[str, str]:
        if not self.time:
            return {}
        if lsn := find_target_lsn(bucket, list_replayed_segments(bucket, backup, self.timeline), self.time):
            return {"recovery_target_lsn": lsn, "recovery_target_inclusive": "off"}
        return {"recovery_target_time": str(self.time)}

    def select_backup(self, backups: list[BaseBackup]) -> BaseBackup:
        for backup in reversed(backups):
            is_earlier = self.time is None or backup.finished_at < self.time
            if is_earlier and (self.timeline is None or backup.timeline <= self.timeline):
                return backup
        if not backups:
            raise ClusterError("the archive has no base backup to restore")
        first = backups[0]
        raise ClusterError(
            f"the target precedes the first base backup ({first.finished_at}, timeline {first.timeline})"
        )


async def create_data_directory(
    archive: Archive, data_directory: Path, finish_restore: FinishRestore
) -> None:
    staging_directory = data_directory.with_suffix(".incomplete")
    shutil.rmtree(staging_directory, ignore_errors=True)
    target_path = data_directory.with_name(TARGET_FILE)
    target = read_state(target_path, RecoveryTarget) if target_path.exists() else None
    bucket = Bucket(archive)
    if (backups := list_usable_backups(bucket, target.timeline if target else None)) or target:
        target = target or RecoveryTarget()
        backup = target.find_reachable_backup(bucket, backups)
        is_encrypted = download_base_backup(bucket, backup, staging_directory)
        with tempfile.TemporaryDirectory(dir=data_directory.parent) as scratch_directory:
            spool_directory = Path(scratch_directory, "spool")
            parameters = {
                "restore_command": build_restore_command(archive, spool_directory),
                **target.build_time_parameters(bucket, backup),
                "recovery_target_timeline": prepare_histories(
                    bucket, backup, target.timeline, spool_directory
                ),
            }
            await _replay_wal(
                archive, parameters, staging_directory, Path(scratch_directory), finish_restore, is_encrypted
            )
    elif bucket.list_objects(WAL_PREFIX):
        raise ClusterError(f"{archive.url} has WAL but no base backup, and a new database would overwrite it")
    else:
        bucket.delete_objects(bucket.list_objects(OWNER_PREFIX))
        options = "--username=postgres", "--encoding=UTF8", "--locale=C.UTF-8"
        await run_command("initdb", Command([f"{archive.bin_directory}/initdb", *options, staging_directory]))
    staging_directory.rename(data_directory)
    sync_directory(data_directory.parent)


async def delete_reached_target(config: DatabaseStartConfig) -> None:
    """Call this while the local server runs. Patroni can repeat a bootstrap until it has recorded its end."""
    path = Path(config.data_directory).with_name(TARGET_FILE)
    if path.exists():
        async with create_client(config.identity) as client:
            state = await fetch_leader_state(client, config.etcd_addresses)
        if state and state.values["initialize"]:
            path.unlink(missing_ok=True)


async def _replay_wal(
    archive: Archive,
    recovery_parameters: dict[str, str],
    data_directory: Path,
    scratch_directory: Path,
    finish_restore: FinishRestore,
    is_encrypted: bool,
) -> None:
    (data_directory / "recovery.signal").touch()
    (scratch_directory / "pg_hba.conf").write_text("local all postgres trust\nlocal all all scram-sha-256\n")
    parameters = {
        "listen_addresses": "",
        "unix_socket_directories": scratch_directory,
        "hba_file": scratch_directory / "pg_hba.conf",
        "ident_file": "/dev/null",
        "synchronous_standby_names": "",
        "hot_standby": "off",
        "archive_mode": "on",
        "archive_command": "",  # The new timeline is uploaded only once Patroni runs the server.
        **recovery_parameters,
        "recovery_target_action": "promote",
    }
    options = [f"--{name}={value}" for name, value in parameters.items()]
    superuser_url, url = (
        f"{format_database_url([], role, archive.database_password)}?host={scratch_directory}"
        for role in ("postgres", "cuesta")
    )
    server = await asyncio.create_subprocess_exec(
        f"{archive.bin_directory}/postgres", "-D", data_directory, *options
    )
    try:
        while not await query_condition(superuser_url, "SELECT NOT pg_is_in_recovery()"):
            if server.returncode is not None:
                raise ClusterError("the recovery failed; the log of PostgreSQL precedes this line")
            await asyncio.sleep(POLL_INTERVAL_S)
        if is_encrypted:  # The fleet key suffices. Otherwise, only the password shows whose the data is.
            await query_value(superuser_url, f"ALTER ROLE cuesta PASSWORD '{archive.database_password}'")
        if not await query_condition(url, "SELECT true"):
            raise ClusterError(f"{archive.url} was written by a deployment with another secrets.json")
        await finish_restore(url)
    finally:
        if server.returncode is None:
            server.send_signal(signal.SIGINT)
        await server.wait()
