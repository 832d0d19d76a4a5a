"""Hangs the disks of a replicated database, and interrupts the recovery of its nodes."""

import asyncio
import contextlib
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import psutil
import pytest

from cuesta.cluster.tasks import READINESS_TIMEOUT_S, wait_until
from cuesta.deploy import probes
from tests.support.cluster import connect_database

HANG = "delay_enter=1000s"
REQUIRES_DISK_FAULTS = pytest.mark.skipif(
    not shutil.which("strace") or os.geteuid() != 0, reason="disk faults require strace and root"
)
BALLAST_ROW_COUNT = 30_000  # The table then has 35 MB, so that a copy or rewind can be interrupted.
CREATE_BALLAST = f"""
    DROP TABLE IF EXISTS ballast;
    CREATE TABLE ballast AS SELECT repeat('x', 1000) AS text FROM generate_series(1, {BALLAST_ROW_COUNT})
"""


def find_postmaster(node):
    return psutil.Process(int((node.directory / "data" / "postmaster.pid").read_text().split()[0]))


async def find_wal_receiver(node):
    pid = await probes.query_value(node.superuser_url, "SELECT pid FROM pg_stat_wal_receiver")
    [receiver] = (process for process in node.list_processes() if process.pid == pid)
    return receiver


async def execute_statements(node, *statements):
    async with connect_database(node.superuser_url) as connection:
        for statement in statements:
            await connection.execute(statement)


async def kill_after_unreplicated_commit(primary, statement, delay_s=0):
    async with connect_database(primary.superuser_url) as connection:
        for wal_sender in await connection.fetch("SELECT pid FROM pg_stat_replication"):
            os.kill(wal_sender["pid"], signal.SIGSTOP)
        await connection.execute(f"SET synchronous_commit = local; {statement}")
        await asyncio.sleep(delay_s)
        await primary.kill()


async def start_and_kill_during(node, program, written_bytes):
    """Kill `node` once a process of `program` has written `written_bytes`."""

    def pause_node():
        deadline = time.monotonic() + READINESS_TIMEOUT_S
        while time.monotonic() < deadline:
            for process in node.list_processes():
                with contextlib.suppress(psutil.NoSuchProcess):
                    while process.exe().endswith(f"/{program}") and process.is_running():
                        if process.io_counters().write_chars >= written_bytes:
                            process.suspend()
                            return
        pytest.fail(f"{program} did not write {written_bytes} bytes")

    start = asyncio.create_task(node.start())
    await asyncio.to_thread(pause_node)
    start.cancel()
    await asyncio.wait([start])
    await node.kill()


def is_untraced(pid):
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return False
    return "TracerPid:\t0\n" in status and "(zombie)" not in status


@contextlib.asynccontextmanager
async def inject_disk_fault(store, index, fault):
    """Apply strace's `fault` to every flush of PostgreSQL, Patroni and etcd on machine `index`."""
    services = store.database.list_services(index)
    pids = [process.pid for service in services for process in service.list_processes()]
    options = ["--follow-forks", f"--output={os.devnull}", f"--inject=fsync,fdatasync:{fault}"]
    tracer = await asyncio.create_subprocess_exec(
        "strace", *options, *(f"--attach={pid}" for pid in pids), stderr=subprocess.DEVNULL
    )

    async def is_attached():
        return not any(map(is_untraced, pids))

    try:
        await wait_until("strace is attached", is_attached)
        yield
    finally:
        tracer.kill()
        await tracer.wait()


async def interrupt_replacement(member, last_request):
    """Restart `member`, and abort its start as soon as etcd has answered its `last_request`."""
    fetch_body = probes.fetch_body

    async def fetch_and_interrupt(client, url, request_body=None):
        body = await fetch_body(client, url, request_body)
        if body and url.endswith(last_request):
            raise InterruptedError
        return body

    await member.kill()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(probes, "fetch_body", fetch_and_interrupt)
        with pytest.raises(InterruptedError):
            await member.start()
