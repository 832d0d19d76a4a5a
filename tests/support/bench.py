"""Runs `cuesta bench` and the commands of its hosts as processes."""

import asyncio
import contextlib
import json
import os
import random
import sys

WORKER_TOKEN = "a-token-of-thirty-two-characters"


def allocate_loopback_hosts(count):
    """Return addresses of a random subnet, on which no other test uses a port."""
    subnet = ".".join(str(random.SystemRandom().randrange(1, 255)) for _ in range(2))
    return [f"127.{subnet}.{index + 1}" for index in range(count)]


async def start_cuesta(*arguments, **environment):
    return await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "cuesta", *arguments),
        env={**os.environ, "CUESTA_BENCH_TOKEN": WORKER_TOKEN, **environment},
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.PIPE,
    )


async def run_cuesta(*arguments, **environment):
    """Return the exit status, and the standard error after a failure or else the standard output."""
    process = await start_cuesta(*arguments, **environment)
    stdout, stderr = await process.communicate()
    return process.returncode, (stderr if process.returncode else stdout).decode()


async def run_bench(*options, load=("--rate=250", "--duration=4"), **environment):
    """Run about 20 minutes of a small fleet's time, and return the exit status and the report or error."""
    status, output = await run_cuesta("bench", "--collars=200", *load, "--json", *options, **environment)
    return status, output if status else json.loads(output)


@contextlib.asynccontextmanager
async def run_in_background(*arguments):
    process = await start_cuesta(*arguments)
    try:
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.terminate()
        await process.communicate()


@contextlib.asynccontextmanager
async def run_worker(host, *options):
    async with run_in_background("bench-worker", f"--host={host}", *options) as process:
        assert b"listens" in await process.stderr.readline()
        yield process
