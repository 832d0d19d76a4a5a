"""Empties a host for a point-in-time restore. Once all three are empty, they start from the archive."""

import asyncio
import os
import shutil
from datetime import UTC, datetime
from pathlib import Path

from cuesta.deploy.archive.base_backups import list_base_backups
from cuesta.deploy.archive.bootstrap import TARGET_FILE, RecoveryTarget
from cuesta.deploy.archive.bucket import Archive, Bucket, read_archive
from cuesta.deploy.archive.timelines import list_usable_backups
from cuesta.deploy.archive.wal import find_wal_objects
from cuesta.deploy.credentials import TlsIdentity
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import read_environment, read_state, sync_directory, write_state
from cuesta.deploy.hosts import layout
from cuesta.deploy.hosts.installation import run_program
from cuesta.deploy.probes import create_client
from cuesta.deploy.recovery.etcd_exchange import is_member_running
from cuesta.deploy.recovery.etcd_start import EtcdStartConfig


def reset_host(target: RecoveryTarget) -> list[Path]:
    """Return the new paths of the previous data directories."""
    if (archive := read_archive(layout.ARCHIVE_PATH)) is None:
        raise ClusterError("this deployment has no archive.env, so there is nothing to restore")
    os.environ.update(read_environment(layout.ARCHIVE_ENVIRONMENT_PATH))
    verify_target(archive, target)
    manifest = read_state(layout.MANIFEST_PATH, layout.HostManifest)
    units = [*manifest.list_units("backend"), "cuesta-database", "cuesta-etcd"]
    if names := asyncio.run(_list_running_members(read_state(layout.ETCD_START_PATH, EtcdStartConfig))):
        raise ClusterError(
            f"still running: {', '.join(names)}; "
            "run `systemctl stop 'cuesta-backend*' cuesta-database cuesta-etcd` on all three hosts"
        )
    run_program("systemctl", "stop", *units)
    target_path = layout.STATE_ROOT / "database" / TARGET_FILE
    write_state(target_path, target)
    shutil.chown(target_path, "cuesta-database")
    moved_directories = []
    for directory in sorted(layout.STATE_ROOT.glob("*/data")):
        suffix = f".before-{datetime.now(UTC):%Y%m%dT%H%M%SZ}"
        moved_directories.append(directory.rename(directory.with_suffix(suffix)))
        sync_directory(directory.parent)
    run_program("systemctl", "start", *units)
    return moved_directories


def verify_target(archive: Archive, target: RecoveryTarget) -> None:
    bucket = Bucket(archive)
    # The first timeline has no history file, and a bucket lacks those that precede its first backup.
    if target.timeline not in {None, 1, *(backup.timeline for backup in list_base_backups(bucket))}:
        file_name = f"{target.timeline:08X}.history"
        if file_name not in find_wal_objects(bucket, file_name):
            raise ClusterError(f"{archive.url} has no timeline {target.timeline}")
    target.find_reachable_backup(bucket, list_usable_backups(bucket, target.timeline))


async def _list_running_members(config: EtcdStartConfig) -> list[str]:
    async with create_client(TlsIdentity.from_directory(Path(config.config_directory))) as client:
        return [
            name
            for name, addresses in config.members.items()
            if await is_member_running(client, addresses.peer)
        ]
