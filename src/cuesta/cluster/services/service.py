"""A supervised server process with its own directory and log file.

An exit before the service is first ready is a start-up error. Any later exit that was not requested
through `stop` or `kill` is followed by a restart.
"""

import asyncio
import contextlib
import os
import shutil
import signal
from abc import ABC, abstractmethod
from collections.abc import Callable
from pathlib import Path

import psutil
import structlog

from cuesta.cluster.tasks import run_concurrently, wait_until
from cuesta.deploy.endpoint import Endpoint
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.process import Command, ProcessTree
from cuesta.deploy.reaper import list_descendants

RESTART_DELAY_S = 1.0  # This bounds the rate of a crash loop, and equals RestartSec in the systemd units.
STOP_TIMEOUT_S = 15.0  # Every service is crash-safe, so SIGKILL after this only costs recovery time.
LOG_TAIL_BYTES = 2000
MANIFEST_NAME = "cluster.json"

logger = structlog.get_logger()


class Service(ABC):
    """Subclasses supply the command and the readiness probe."""

    endpoint: Endpoint
    """Where the service accepts its clients."""
    stop_signal = signal.SIGTERM

    def __init__(self, name: str, data_directory: Path) -> None:
        self.name = name
        self.directory = data_directory / name
        self.log_path = data_directory / "logs" / f"{name}.log"
        self.on_spawn: Callable[[], None] = lambda: None
        self._tree: ProcessTree | None = None
        self._supervisor: asyncio.Task[None] | None = None

    @abstractmethod
    async def prepare_command(self) -> Command:
        """Create whatever is missing from `directory`, and return the command.

        This runs before each spawn.
        """

    @abstractmethod
    async def is_ready(self) -> bool:
        """Return whether the service accepts requests."""

    async def run_maintenance(self) -> None:  # noqa: B027 - Most services need none.
        """Run while the service starts, and again for as long as it is supervised."""

    @property
    def pid(self) -> int | None:
        """Return the pid of the main process, or None while the service is down."""
        return self._tree.pid if self._tree else None

    @property
    def reaper_pid(self) -> int | None:
        """Return the common ancestor of the service's processes, or None while the service is down."""
        return self._tree.reaper_pid if self._tree and self.pid else None

    def list_processes(self) -> list[psutil.Process]:
        return list_descendants(self.reaper_pid) if self.reaper_pid else []

    async def start(self) -> None:
        """Start the service, unless it is supervised already, and wait until it is ready."""
        if self._supervisor is None:
            tree = await self._spawn_process()
            self.on_spawn()
            maintenance = asyncio.create_task(self.run_maintenance())
            try:
                await wait_until(f"{self.name} is ready (see {self.log_path})", self._check_startup)
            finally:
                maintenance.cancel()
                await asyncio.wait([maintenance])
            self._supervisor = asyncio.create_task(self._supervise(tree))

    async def stop(self) -> None:
        """Shut the service down gracefully, or kill it after STOP_TIMEOUT_S."""
        await self._cancel_supervisor()
        try:
            if self._tree and self.pid:
                self.resume()
                self.send_signal(self.stop_signal)
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._tree.wait_for_exit(), STOP_TIMEOUT_S)
        finally:
            await self.kill()

    async def kill(self) -> None:
        """Send SIGKILL to all processes of the service. It stays down until `start`."""
        await self._cancel_supervisor()
        if self._tree:
            await self._tree.kill()

    async def wipe(self) -> None:
        """Kill the service and delete its directory."""
        await self.kill()
        with contextlib.suppress(FileNotFoundError):
            await asyncio.to_thread(shutil.rmtree, self.directory)

    def pause(self) -> None:
        if self._tree:
            self._tree.signal_all(signal.SIGSTOP)

    def resume(self) -> None:
        if self._tree:
            self._tree.signal_all(signal.SIGCONT)

    def send_signal(self, signal_number: int) -> None:
        """Signal the main process, if it is running."""
        if self.pid:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, signal_number)

    async def _spawn_process(self) -> ProcessTree:
        self.log_path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        command = await self.prepare_command()
        with self.log_path.open("ab") as log:
            self._tree = ProcessTree(command, log, manifest_path=self.directory.parent / MANIFEST_NAME)
        await self._tree.wait_until_started()
        return self._tree

    async def _check_startup(self) -> bool:
        if self.pid is None:
            log_tail = self.log_path.read_bytes()[-LOG_TAIL_BYTES:].decode(errors="replace").strip()
            raise ClusterError(f"{self.name} exited during start-up. {self.log_path} ends with:\n{log_tail}")
        return await self.is_ready()

    async def _supervise(self, tree: ProcessTree) -> None:
        await run_concurrently([self._restart_on_exit(tree), self.run_maintenance()])

    async def _restart_on_exit(self, tree: ProcessTree) -> None:
        while True:
            exit_status = await tree.wait_for_exit()
            logger.warning("service_restarting", service=self.name, exit_status=exit_status)
            await asyncio.sleep(RESTART_DELAY_S)
            try:
                tree = await self._spawn_process()
            except (ClusterError, OSError) as error:
                logger.error("service_restart_failed", service=self.name, error=str(error))
            else:
                await self._announce_restart()

    async def _announce_restart(self) -> None:
        """`on_spawn` writes a file, which fails for as long as the disk is full."""
        while self.pid:
            with contextlib.suppress(OSError):
                self.on_spawn()
                return
            await asyncio.sleep(RESTART_DELAY_S)

    async def _cancel_supervisor(self) -> None:
        if supervisor := self._supervisor:
            self._supervisor = None
            supervisor.cancel()
            await asyncio.wait([supervisor])
