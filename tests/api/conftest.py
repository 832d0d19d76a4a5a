import asyncio
import json
import shlex
import sys
from pathlib import Path

import pytest

from cuesta.cli.main import main
from tests.support.api import EAST_PADDOCK, WEST_PADDOCK, create_sample_ranch, run_api_in_thread
from tests.support.paddock_files import make_geojson, make_kml, make_placemark


# Other modules patch `time.monotonic`, which would suspend the timers of an event loop in another thread.
@pytest.fixture(scope="module")
def server(create_database):
    with run_api_in_thread(create_database()) as running_server:
        yield running_server


@pytest.fixture
async def ranch(server):
    async with create_sample_ranch(server) as sample:
        yield sample


@pytest.fixture
async def other_ranch(server):
    async with create_sample_ranch(server) as sample:
        yield sample


@pytest.fixture
def run_command(monkeypatch, tmp_path, capsys):
    """Run a command line in an empty directory. Return its output, or its error output if it is to fail."""
    monkeypatch.chdir(tmp_path)
    for variable in ("HOME", "XDG_CONFIG_HOME"):
        monkeypatch.setenv(variable, str(tmp_path))
    Path("west.json").write_bytes(make_geojson({"West": WEST_PADDOCK}))
    Path("farm.kml").write_bytes(make_kml(make_placemark("[bold]East", EAST_PADDOCK["coordinates"][0])))

    def call_main():
        with pytest.raises(SystemExit) as caught:
            main()
        return caught.value.code

    async def run(command_line, expected_status=0, *, returns_errors=False):
        monkeypatch.setattr(sys, "argv", ["cuesta", *shlex.split(command_line)])
        status = await asyncio.to_thread(call_main)
        output = capsys.readouterr()
        assert status == expected_status, output
        if expected_status or returns_errors:
            return output.err
        return json.loads(output.out) if "--json" in command_line else output.out

    return run


@pytest.fixture
async def run_as_farmer(run_command, server, ranch):
    await run_command(f"login --url {server.url} --token {ranch.token}")
    return run_command
