"""A `Clock` that one process sets and the nodes on the same machine read, through memory-mapped files.

Each ranch has one 64-bit word, so a write is atomic. Its lowest bit is set while the clock is stopped. The
other bits hold microseconds: the time of a stopped clock, or a running clock's offset from the system clock.
A ranch whose time was never set therefore follows the system clock.
"""

import hashlib
import mmap
import os
import sys
import time
from dataclasses import replace
from pathlib import Path

from cuesta.cluster.local import ClusterConfig
from cuesta.domain.clock import Timer
from cuesta.simulator.run.timers import start_remote_timer

DIRECTORY_VARIABLE = "CUESTA_SHARED_CLOCK_DIRECTORY"

_NODE_COMMAND = (sys.executable, "-P", "-m", "cuesta.cli.simulation.node")
_WORD_BYTES = 8


class SharedClock:
    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.directory = directory
        self._words: dict[str, memoryview] = {}

    def __reduce__(self) -> tuple[type["SharedClock"], tuple[Path]]:
        return SharedClock, (self.directory,)

    def configure_nodes(self, config: ClusterConfig) -> ClusterConfig:
        """Return `config` with nodes that read this clock."""
        environment = {**config.environment, DIRECTORY_VARIABLE: str(self.directory)}
        return replace(config, environment=environment, backend_command=_NODE_COMMAND)

    def get_time(self, ranch_id: str) -> float:
        microseconds, is_stopped = divmod(self._map_word(ranch_id)[0], 2)
        return microseconds / 1e6 + (0.0 if is_stopped else time.time())

    async def start_timer(self, ranch_id: str, expires_at: float) -> Timer:
        delay_s = expires_at - self.get_time(ranch_id)
        return await start_remote_timer(self.get_timer_address(ranch_id), expires_at, delay_s)

    def get_timer_address(self, ranch_id: str) -> str:
        """Return the abstract Unix socket on which the process that sets the time must serve timers."""
        return "\0" + hashlib.sha256(os.fsencode(f"{self.directory}/{ranch_id}")).hexdigest()

    def set_time(self, ranch_id: str, now: float, *, is_running: bool = True) -> None:
        """Set the Unix time of `ranch_id`. A running clock advances from `now` in real time."""
        seconds = now - time.time() if is_running else now
        self._map_word(ranch_id)[0] = 2 * round(seconds * 1e6) + (not is_running)

    def _map_word(self, ranch_id: str) -> memoryview:
        if ranch_id not in self._words:
            with (self.directory / hashlib.sha256(ranch_id.encode()).hexdigest()).open("a+b") as file:
                file.truncate(_WORD_BYTES)
                self._words[ranch_id] = memoryview(mmap.mmap(file.fileno(), _WORD_BYTES)).cast("q")
        return self._words[ranch_id]
