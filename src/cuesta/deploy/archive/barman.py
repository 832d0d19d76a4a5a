"""The Barman Cloud commands that write and read an archive. They take credentials from AWS_* variables."""

import json
import shlex
import tempfile
from datetime import datetime
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from cuesta.deploy.probes import query_value
from cuesta.deploy.process import Command, run_command

SERVER_NAME = "cuesta"
SEGMENT_INTERVAL_S = 30  # With the time of one upload, this bounds the edits that are lost with all disks.
RETENTION_POLICY = "RECOVERY WINDOW OF 30 DAYS"
MAX_PENDING_SEGMENT_COUNT = 16
PREFETCH_SEGMENT_COUNT = 16
EXIT_NOT_FOUND = 1


class Archive(msgspec.Struct, frozen=True):
    url: str
    bin_directory: str
    database_password: str
    """Of the role `cuesta` in the archived database."""

    def build_parameters(self) -> dict[str, str]:
        command = shlex.join(["nice", *self._build_arguments("wal-archive", "--zstd"), "%p"])
        # With "on", a standby skips the segments that the primary failed to upload before a failover.
        return {
            "archive_mode": "always",
            "archive_timeout": f"{SEGMENT_INTERVAL_S}s",
            "archive_command": command,
        }

    def build_restore_command(self, spool_directory: Path) -> str:
        """PostgreSQL takes any exit status up to 125 for the end of the WAL, so other failures give 255."""
        options = f"--parallel={PREFETCH_SEGMENT_COUNT}", f"--spool-dir={spool_directory}"
        download = shlex.join([*self._build_arguments("wal-restore", *options), "%f", "%p"])
        take_prefetched = shlex.join(["mv", f"{spool_directory}/%f", "%p"])
        return f"{take_prefetched} 2>/dev/null || {download} || exit $(($? == {EXIT_NOT_FOUND} ? 1 : 255))"

    async def upload_base_backup(self, superuser_url: str) -> None:
        """Back up the local server, and delete what RETENTION_POLICY no longer needs."""
        password = urlsplit(superuser_url).password or ""
        connection = f"--dbname={superuser_url.replace(f':{password}@', '@')}"
        arguments = self._build_arguments("backup", connection, "--zstd", "--immediate-checkpoint")
        await run_command("the base backup", Command(["nice", *arguments], {"PGPASSWORD": password}))
        await self._run_barman("backup-delete", f"--retention-policy={RETENTION_POLICY}")

    async def list_base_backups(self) -> list["BaseBackup"]:
        """Return the complete backups, oldest first."""
        listing = json.loads(await self._run_barman("backup-list", "--format=json"))["backups_list"]
        return msgspec.convert([entry for entry in listing if entry["status"] == "DONE"], list[BaseBackup])

    async def download_base_backup(self, backup: "BaseBackup", data_directory: Path) -> None:
        arguments = [*self._build_arguments("restore"), backup.backup_id, str(data_directory)]
        await run_command(f"downloading base backup {backup.backup_id}", Command(arguments))

    async def verify_timeline(self, timeline: int) -> None:
        """Raise ClusterError unless the archive has `timeline`. The first has no history file."""
        if timeline > 1:
            with tempfile.TemporaryDirectory() as directory:
                restore = self._build_arguments("wal-restore", f"--spool-dir={directory}/spool")
                command = Command([*restore, f"{timeline:08X}.history", f"{directory}/history"])
                await run_command(f"finding timeline {timeline} in {self.url}", command)

    async def verify_empty(self) -> None:
        await self._run_barman("check-wal-archive")

    async def _run_barman(self, name: str, *options: str) -> str:
        return await run_command(f"barman-cloud-{name}", Command(self._build_arguments(name, *options)))

    def _build_arguments(self, name: str, *options: str) -> list[str]:
        return [f"{self.bin_directory}/barman-cloud-{name}", *options, self.url, SERVER_NAME]


class BaseBackup(msgspec.Struct, frozen=True):
    backup_id: str
    timeline: int
    finished_at: datetime = msgspec.field(name="end_time_iso")


def read_archive(path: Path) -> Archive | None:
    archive: Archive | None = msgspec.json.decode(path.read_bytes(), type=Archive | None)
    return archive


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
