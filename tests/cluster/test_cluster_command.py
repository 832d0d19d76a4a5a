"""`cuesta cluster up`, as an operator runs it."""

import asyncio
import contextlib
import json
import os
import signal
import stat
import subprocess
import sys

import psutil
import pytest

from cuesta.client.api import CuestaClient
from cuesta.cluster.tasks import wait_until
from cuesta.schema.ranches import RanchRequest


def build_command(data_directory, *options):
    sizes = ["--nodes", "1", "--database-nodes", "1"]
    return [sys.executable, "-m", "cuesta", "cluster", "up", "--data-dir", data_directory, *sizes, *options]


def assert_refused(command, expected_message):
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 2
    assert expected_message in result.stderr
    assert "Traceback" not in result.stderr


@contextlib.asynccontextmanager
async def start_cluster(data_directory):
    manifest_path = data_directory / "cluster.json"
    process = await asyncio.create_subprocess_exec(*build_command(data_directory), start_new_session=True)

    async def read_manifest():
        assert process.returncode is None
        return manifest_path.exists() and json.loads(manifest_path.read_text())

    try:
        manifest = await wait_until("cluster.json exists", read_manifest)
        async with CuestaClient([manifest["url"]], manifest["admin_token"]) as client:
            yield process, client
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.terminate()
        await process.wait()


def is_alive(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


async def test_data_survives_sigkill_and_no_process_does(tmp_path):
    data_directory = tmp_path / ("a long name with 'quotes', $variables and ñ " * 4) / "cluster"
    async with start_cluster(data_directory) as (process, client):
        await client.select_ranch("north").put_ranch(RanchRequest(name="North"))
        assert stat.S_IMODE((data_directory / "cluster.json").stat().st_mode) == 0o600
        await asyncio.to_thread(assert_refused, build_command(data_directory), "already running")

        descendants = psutil.Process(process.pid).children(recursive=True)
        for pid in json.loads((data_directory / "cluster.json").read_text())["pids"].values():
            os.kill(pid, signal.SIGSTOP)
        os.killpg(process.pid, signal.SIGKILL)

        async def have_exited():
            return not any(map(is_alive, descendants))

        await wait_until("all processes have exited", have_exited)
        assert not (data_directory / "cluster.json").exists()

    async with start_cluster(data_directory) as (process, client):
        assert (await client.select_ranch("north").get_ranch()).name == "North"
        descendants = psutil.Process(process.pid).children(recursive=True)
        process.send_signal(signal.SIGINT)
        assert await process.wait() == 0
        assert await have_exited()
        assert not (data_directory / "cluster.json").exists()


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [(["--database-nodes", "2"], "must be 1 or 3, not 2"), ([], "secrets.json is corrupt")],
)
def test_bad_input_is_refused(tmp_path, options, expected_message):
    (tmp_path / "secrets.json").write_text("{")
    assert_refused(build_command(tmp_path, *options), expected_message)
    assert (tmp_path / "secrets.json").read_text() == "{"
