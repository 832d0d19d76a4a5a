"""Runs `cuesta bench` and the commands of its hosts as processes."""

import asyncio
import contextlib
import json
import os
import random
import sys

from cuesta.cluster.tasks import wait_until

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


async def wait_for_manifest(directory, process):
    async def has_manifest():
        assert process.returncode is None, await process.stderr.read()
        return (directory / "cluster.json").exists()

    await wait_until(f"{directory} is ready", has_manifest)


@contextlib.asynccontextmanager
async def run_hosts(spec_path, hosts, directory):
    """Run each host's services and its worker. Yield the processes of `cuesta cluster up`, by host."""
    async with contextlib.AsyncExitStack() as stack:
        processes = {}
        for host in hosts:
            options = f"--host={host}", f"--data-dir={directory / host}"
            processes[host] = await stack.enter_async_context(
                run_in_background("cluster", "up", f"--spec={spec_path}", *options)
            )
            await stack.enter_async_context(run_worker(host, options[1]))
        for host, process in processes.items():
            await wait_for_manifest(directory / host, process)
        yield processes
