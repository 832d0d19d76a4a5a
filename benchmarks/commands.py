"""Times the commands that call the API, from process start to exit, on a small and on a large ranch.

It also reports the slowest /healthz response during each command: the delay that the command can add to a
webhook on the same node.

Usage, in the repository root: python -m benchmarks.commands
"""

import asyncio
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from pyreqwest.client import ClientBuilder

from cuesta.client.api import CuestaClient
from cuesta.cluster.local import ClusterConfig, LocalCluster
from tests.support.paddock_files import make_kml, make_placemark
from tests.support.shapes import make_polygon, make_star

REPEAT_COUNT = 3
PROBE_INTERVAL_S = 0.005
HERD_SIZE = 1000
RANCH_SIZES = [(100, 10), (5000, 500), (60_000, 2000)]  # Each size is a collar count and a paddock count.
SETUP_COMMANDS = [
    "--help",
    "init {ranch_id} --data-dir data",
    "collars import collars.csv",
    "paddocks import farm.kml",
    "move herd-0 --to P0 --dry-run",
    "move herd-0 --to P0",
]
READ_COMMANDS = [
    "herds",
    "edits list",
    "edits collars {edit_id}",
    "collars list",
    "collars list --json",
    "collars export status.csv",
    "paddocks list",
    "paddocks export paddocks.kml",
    "proof export proof.json --edit {edit_id}",
    "proof verify proof.json --html proof.html",
    "cooperative ranches --data-dir data",
]


def write_inputs(directory, collar_count, paddock_count):
    rows = (
        f"{collar_count:08X}{index:08X},herd-{index // HERD_SIZE},T{index}" for index in range(collar_count)
    )
    (directory / "collars.csv").write_text("\n".join(["dev_eui,herd_id,animal_id", *rows]))
    generator = random.Random(1)
    rings = (make_polygon(make_star(generator, 32, 300))["coordinates"][0] for _ in range(paddock_count))
    placemarks = (make_placemark(f"P{index}", ring) for index, ring in enumerate(rings))
    (directory / "farm.kml").write_bytes(make_kml(*placemarks))


def time_command(directory, command_line):
    environment = os.environ | dict.fromkeys(("HOME", "XDG_CONFIG_HOME"), str(directory))
    started_at = time.monotonic()
    command = [sys.executable, "-m", "cuesta", *command_line.split()]
    result = subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return time.monotonic() - started_at


async def measure_commands(directory, health_url, templates, **values):
    async with ClientBuilder().error_for_status().build() as http_client:
        for template in templates:
            durations_s = []
            stall_s = 0.0
            for _ in range(REPEAT_COUNT):
                run = asyncio.create_task(
                    asyncio.to_thread(time_command, directory, template.format(**values))
                )
                while not run.done():
                    started_at = time.monotonic()
                    await http_client.get(health_url).build().send()
                    stall_s = max(stall_s, time.monotonic() - started_at)
                    await asyncio.sleep(PROBE_INTERVAL_S)
                durations_s.append(await run)
            print(
                f"{template:<44}{statistics.median(durations_s):6.2f} s{1000 * stall_s:6.0f} ms", flush=True
            )


async def main(directory):
    async with (
        LocalCluster(ClusterConfig(directory / "data", node_count=1, database_node_count=1)) as cluster,
        CuestaClient(cluster.url, cluster.secrets.admin_token) as client,
    ):
        health_url = f"{cluster.nodes[0].direct_url}/healthz"
        for collar_count, paddock_count in RANCH_SIZES:
            print(f"\n{collar_count} collars, {paddock_count} paddocks: median duration, slowest /healthz")
            write_inputs(directory, collar_count, paddock_count)
            ranch_id = f"ranch-{collar_count}"
            await measure_commands(directory, health_url, SETUP_COMMANDS, ranch_id=ranch_id)
            herd = await client.select_ranch(ranch_id).get_herd("herd-0")
            await measure_commands(directory, health_url, READ_COMMANDS, edit_id=herd.current_edit.id)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(main(Path(temporary_directory)))
