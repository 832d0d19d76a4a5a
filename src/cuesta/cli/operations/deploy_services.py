"""The ``cuesta deploy`` commands that the systemd units and Patroni run."""

import asyncio
import os
import sys
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from pathlib import Path

import structlog
import typer

from cuesta.cli.common.errors import CommandError
from cuesta.cli.operations.wal import ArchivePathOption
from cuesta.deploy.archive.base_backups import delete_expired_backups, upload_base_backup
from cuesta.deploy.archive.bootstrap import create_data_directory, delete_reached_target
from cuesta.deploy.archive.bucket import Archive, Bucket, read_archive
from cuesta.deploy.archive.timelines import is_archive_continuous
from cuesta.deploy.archive.version_offsets import read_version_offset, write_version_offset
from cuesta.deploy.archive.wal import fetch_timeline, list_uploads, switch_segments_forever
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import read_state
from cuesta.deploy.hosts.layout import ARCHIVE_PATH, DATABASE_START_PATH
from cuesta.deploy.probes import query_value
from cuesta.deploy.recovery.database_start import DatabaseStartConfig, prepare_database_start
from cuesta.deploy.recovery.etcd_start import EtcdStartConfig, prepare_etcd_start
from cuesta.deploy.recovery.maintenance import run_recovery_tasks
from cuesta.deploy.recovery.standby_repair import CHECK_INTERVAL_S
from cuesta.storage.backups.backup import finish_archive_restore
from cuesta.storage.backups.backup_ages import (
    BASE_BACKUP_INTERVAL_S,
    fetch_backup_ages,
    forget_base_backup,
    record_base_backup,
)
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import BackupError, SchemaError, StoreUnavailableError
from cuesta.storage.maintenance.upgrade import is_schema_current
from cuesta.storage.restore.restored_counters import fetch_version_offset

_IS_PRIMARY = "SELECT NOT pg_is_in_recovery()"
BACKUP_RETRY_DELAY_S = 60
ARCHIVE_CHECK_INTERVAL_S = 300

app = typer.Typer()
logger = structlog.get_logger()


@contextmanager
def translate_cluster_errors() -> Iterator[None]:
    try:
        yield
    except (ClusterError, BackupError, SchemaError) as error:
        raise CommandError(str(error)) from None


@app.command("start-etcd", hidden=True)
@translate_cluster_errors()
def start_etcd(config_path: Path, program: str) -> None:
    """Run etcd as soon as an old or empty disk cannot vote."""
    config = read_state(config_path, EtcdStartConfig)
    mode = asyncio.run(prepare_etcd_start(config, sys.stderr))
    _execute_program([program, "--config-file", f"{config.config_directory}/{mode.config_name}"])


@app.command("start-database", hidden=True)
@translate_cluster_errors()
def start_database(config_path: Path, command: list[str]) -> None:
    """Run Patroni as soon as an old or empty disk cannot be promoted."""
    asyncio.run(prepare_database_start(read_state(config_path, DatabaseStartConfig), sys.stderr))
    _execute_program(command)


@app.command("bootstrap-database", hidden=True)
@translate_cluster_errors()
def bootstrap_database(data_directory: Path, archive_path: ArchivePathOption = ARCHIVE_PATH) -> None:
    """Create the cluster's first data directory, from the archive if that has a backup."""
    archive = read_state(archive_path, Archive)

    async def finish_restore(url: str) -> None:
        bucket = Bucket(archive)
        archived_at = max((uploaded_at for uploaded_at, _ in list_uploads(bucket)), default=None)
        async with Database(url) as database:
            offset = await finish_archive_restore(database, read_version_offset(bucket), archived_at)
        with suppress(ClusterError):  # `_record_restores` repeats this.
            write_version_offset(bucket, offset)

    asyncio.run(create_data_directory(archive, data_directory, finish_restore))


@app.command("maintain", hidden=True)
@translate_cluster_errors()
def maintain_database() -> None:
    """Run the recovery tasks and, on the primary, take base backups."""
    config = read_state(DATABASE_START_PATH, DatabaseStartConfig)

    async def run_tasks() -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(run_recovery_tasks(config))
            if archive := read_archive(ARCHIVE_PATH):
                tasks.create_task(_maintain_archive(archive, config))
                tasks.create_task(_encrypt_archive(archive, config.local_node.superuser_url))
                tasks.create_task(switch_segments_forever(config.local_node.superuser_url))
                tasks.create_task(_record_restores(archive, config.local_node.superuser_url))

    asyncio.run(run_tasks())


async def _maintain_archive(archive: Archive, config: DatabaseStartConfig) -> None:
    url = config.local_node.superuser_url
    next_check_time = 0.0
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        is_primary = await query_value(url, _IS_PRIMARY)
        if is_primary is not None:  # Another host may have performed the restore.
            await delete_reached_target(config)
        try:
            if is_primary and time.monotonic() >= next_check_time:
                await _check_continuity(archive, url)
                next_check_time = time.monotonic() + ARCHIVE_CHECK_INTERVAL_S
            if is_primary:
                await _back_up_if_due(archive, url)
        except StoreUnavailableError as error:
            logger.warning("base_backup_postponed", reason=str(error))
        except ClusterError as error:
            logger.error("base_backup_failed", reason=str(error))
            await asyncio.sleep(BACKUP_RETRY_DELAY_S)


async def _encrypt_archive(archive: Archive, superuser_url: str) -> None:
    """Encrypt the archive once the database is migrated, when no host writes plain objects."""
    while True:
        try:
            async with _open_migrated_primary(superuser_url, BACKUP_RETRY_DELAY_S):
                await asyncio.to_thread(Bucket(archive).encrypt_plain_objects)
        except (StoreUnavailableError, ClusterError) as error:
            logger.error("archive_encryption_failed", reason=str(error))
        else:
            return


async def _record_restores(archive: Archive, superuser_url: str) -> None:
    """Copy each new version offset to the archive, such as that of a restored backup file."""
    recorded_offset = 0
    while True:
        try:
            async with _open_migrated_primary(superuser_url, CHECK_INTERVAL_S) as database:
                offset = await fetch_version_offset(database)
            if offset > recorded_offset:
                await asyncio.to_thread(write_version_offset, Bucket(archive), offset)
                recorded_offset = offset
        except (StoreUnavailableError, ClusterError) as error:
            logger.warning("restore_not_recorded", reason=str(error))


@asynccontextmanager
async def _open_migrated_primary(superuser_url: str, interval_s: float) -> AsyncIterator[Database]:
    """Wait until this host is the primary and its schema is current. `interval_s` precedes each check."""
    while True:
        await asyncio.sleep(interval_s)
        if await query_value(superuser_url, _IS_PRIMARY):
            async with _open_database(superuser_url) as database:
                if await is_schema_current(database):
                    yield database
                    return


def _open_database(superuser_url: str) -> Database:
    return Database(superuser_url.replace("/postgres?", "/cuesta?"))


async def _check_continuity(archive: Archive, superuser_url: str) -> None:
    """Make a base backup due if the bucket is new, was emptied or lacks a segment."""
    timeline = await fetch_timeline([superuser_url])
    if timeline and not await asyncio.to_thread(is_archive_continuous, Bucket(archive), timeline):
        async with _open_database(superuser_url) as database:
            if await is_schema_current(database):
                await forget_base_backup(database)


async def _back_up_if_due(archive: Archive, superuser_url: str) -> None:
    async with _open_database(superuser_url) as database:
        if not await is_schema_current(database):
            return
        if (await fetch_backup_ages(database)).base_backup_s > BASE_BACKUP_INTERVAL_S:
            bucket = Bucket(archive)
            await upload_base_backup(bucket, superuser_url)
            await record_base_backup(database)
            logger.info("base_backup_uploaded")
            try:
                await asyncio.to_thread(delete_expired_backups, bucket)
            except ClusterError as error:
                logger.warning("expired_backups_not_deleted", reason=str(error))


def _execute_program(command: list[str]) -> None:
    try:
        os.execv(command[0], command)
    except OSError as error:
        raise CommandError(f"cannot execute {command[0]}: {error.strerror}") from None
