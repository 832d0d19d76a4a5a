"""Runs predictions in the processes of `python -m cuesta.forecast`, so that the caller loads no simulator."""

import asyncio
import os
import sys
from asyncio.subprocess import PIPE, Process
from contextlib import suppress
from pathlib import Path

import psutil

LENGTH_BYTES = 8  # Each message of either direction starts with its length.
_IDLE_TIMEOUT_S = 10.0
_MEMORY_BYTES_PER_PROCESS = 400 * 2**20  # About three times what a typical cell needs.
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


class PredictionError(Exception):
    """The message is the output of the process."""


def list_usable_cpus() -> list[str]:
    """Name each CPU for whose process there is memory. All nodes of a machine use the same names."""
    boot_id = _BOOT_ID_PATH.read_text().strip()
    max_count = max(psutil.virtual_memory().available // _MEMORY_BYTES_PER_PROCESS, 1)
    return [f"{boot_id}/{index}" for index in sorted(os.sched_getaffinity(0))[:max_count]]


def add_length(message: bytes) -> bytes:
    return len(message).to_bytes(LENGTH_BYTES) + message


class PredictionProcesses:
    """Has one process for each concurrent call. A process exits when its standard input is closed."""

    def __init__(self) -> None:
        self._idle_timers: dict[Process, asyncio.TimerHandle] = {}

    async def predict_cell(self, cell: bytes) -> bytes:
        """Convert a `ForecastInput` in MessagePack to the JSON of a list of `RanchForecast`."""
        process = self._take_idle_process() or await asyncio.create_subprocess_exec(
            sys.executable, "-P", "-m", "cuesta.forecast", stdin=PIPE, stdout=PIPE, stderr=PIPE
        )
        assert process.stdin and process.stdout and process.stderr
        try:
            process.stdin.write(add_length(cell))
            length = int.from_bytes(await process.stdout.readexactly(LENGTH_BYTES))
            result = await process.stdout.readexactly(length)
        except asyncio.IncompleteReadError:
            output = (await process.stderr.read()).decode(errors="replace")
            raise PredictionError(f"exit status {await process.wait()}: {output}") from None
        except asyncio.CancelledError:
            with suppress(ProcessLookupError):
                process.kill()
            raise
        loop = asyncio.get_running_loop()
        self._idle_timers[process] = loop.call_later(_IDLE_TIMEOUT_S, self._stop_process, process)
        return result

    def stop_idle_processes(self) -> None:
        for process in list(self._idle_timers):
            self._stop_process(process)

    def _take_idle_process(self) -> Process | None:
        while self._idle_timers:
            process, timer = self._idle_timers.popitem()
            timer.cancel()
            if process.returncode is None:
                return process
        return None

    def _stop_process(self, process: Process) -> None:
        self._idle_timers.pop(process).cancel()
        assert process.stdin
        process.stdin.close()
