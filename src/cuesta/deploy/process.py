"""A process tree that cannot outlive this process. See `reaper` for the mechanism."""

import asyncio
import json
import os
import socket
import subprocess
import sys
import tempfile
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO

from cuesta.deploy import reaper
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import get_service_account

# Inherited settings could connect a local cluster to a production database or network server.
EXCLUDED_VARIABLE_PREFIXES = ("CUESTA_", "PG", "PATRONI_", "ETCD_")


@dataclass(frozen=True)
class Command:
    """A program invocation. With `service_directory`, it runs there as the service account."""

    arguments: Sequence[str | Path]
    environment: Mapping[str, str] = field(default_factory=dict)
    service_directory: Path | None = None


class ProcessTree:
    """A running command with all of its descendants."""

    def __init__(
        self,
        command: Command,
        output: IO[bytes],
        stdin: int = subprocess.DEVNULL,
        manifest_path: Path | None = None,
    ) -> None:
        inherited = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith(EXCLUDED_VARIABLE_PREFIXES)
        }
        local_socket, remote_socket = socket.socketpair()
        # Not an asyncio subprocess, because its transport would kill the reaper when the event loop
        # closes.
        with remote_socket:
            self._reaper = subprocess.Popen(
                [sys.executable, "-P", reaper.__file__, _encode_request(command, manifest_path)],
                cwd=command.service_directory,
                env={**inherited, **command.environment},
                stdin=stdin,
                stdout=remote_socket.fileno(),
                stderr=output,
                start_new_session=True,
            )
        self.reaper_pid = self._reaper.pid
        self.pid: int | None = None
        """The pid of the command's main process while it runs."""
        self._started = asyncio.Event()
        self._exit_status = asyncio.create_task(self._monitor_reaper(local_socket))

    async def _monitor_reaper(self, connection: socket.socket) -> int:
        reader, writer = await asyncio.open_unix_connection(sock=connection)
        try:
            if line := await reader.readline():
                self.pid = int(line)
            self._started.set()
            await reader.read()
        finally:
            writer.close()
        self.pid = None
        return self._reaper.wait()

    async def wait_until_started(self) -> None:
        await self._started.wait()

    async def wait_for_exit(self) -> int:
        """Return the main process's exit status once no process of the tree remains."""
        return await asyncio.shield(self._exit_status)

    def signal_all(self, signal_number: int) -> None:
        if self.pid is not None:
            reaper.signal_descendants(self.reaper_pid, signal_number)

    async def kill(self) -> None:
        self._reaper.terminate()
        await self.wait_for_exit()


def _encode_request(command: Command, manifest_path: Path | None) -> str:
    identity: dict[str, object] = {}
    if command.service_directory and (account := get_service_account()):
        identity = {"user": account.pw_uid, "group": account.pw_gid, "extra_groups": []}
    arguments = [str(argument) for argument in command.arguments]
    return json.dumps(
        {
            "arguments": arguments,
            "identity": identity,
            "supervisor_pid": os.getpid(),
            "manifest_path": str(manifest_path.absolute()) if manifest_path else None,
        }
    )


async def run_command(description: str, command: Command) -> str:
    """Run `command` to completion, and return its output, or raise ClusterError with it after a failure."""
    with tempfile.TemporaryFile() as output:
        tree = ProcessTree(command, output)
        try:
            exit_status = await tree.wait_for_exit()
        finally:
            await tree.kill()
        output.seek(0)
        message = output.read().decode(errors="replace").strip()
    if exit_status != 0:
        raise ClusterError(f"{description} failed with exit status {exit_status}:\n{message}")
    return message
