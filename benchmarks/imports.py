"""Times the preview and the save of small and large files, through the API and the command line.

Each save goes into a new ranch. Usage, in the repository root: python -m benchmarks.imports
"""

import asyncio
import itertools
import random
import tempfile
import time
from functools import partial
from pathlib import Path

from benchmarks.commands import time_command
from benchmarks.geometry import make_farm_kml
from cuesta.client.api import CuestaClient
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.schema.ranches import RanchRequest

HERD_SIZE = 100

ranch_numbers = itertools.count()


def make_collar_csv(collar_count, ranch_count, prefix):
    rows = (
        f"{prefix:08X}{index:08X},herd-{index // HERD_SIZE},T{index},"
        + (f"r{prefix}-{index * ranch_count // collar_count}" if ranch_count > 1 else "")
        for index in range(collar_count)
    )
    return "\n".join(["dev_eui,herd,ear_tag,ranch", *rows]).encode()


def make_map(paddock_count, corner_count, seed):
    return make_farm_kml(random.Random(seed), paddock_count, corner_count)


CASES = {
    "10 paddocks": ("paddocks import", partial(make_map, 10, 32)),
    "2,000 paddocks": ("paddocks import", partial(make_map, 2000, 32)),
    "100 paddocks of 500 corners": ("paddocks import", partial(make_map, 100, 500)),
    "100 collars": ("collars import", partial(make_collar_csv, 100, 1)),
    "5,000 collars": ("collars import", partial(make_collar_csv, 5000, 1)),
    "60,000 collars, 140 new ranches": (
        "collars import --all-ranches --time-zone UTC",
        partial(make_collar_csv, 60_000, 140),
    ),
}


async def create_ranch(client, make_file):
    number = next(ranch_numbers)
    await client.select_ranch(f"r{number}").put_ranch(RanchRequest(name=f"r{number}"))
    return f"r{number}", make_file(number)


async def measure_case(client, directory, command, make_file):
    ranch_id, content = await create_ranch(client, make_file)
    target = client if "--all-ranches" in command else client.select_ranch(ranch_id)
    upload_file = target.import_collars if "collars" in command else partial(target.import_paddocks, "a.kml")
    if target is client:
        upload_file = partial(upload_file, time_zone="UTC")
    started_at = time.monotonic()
    preview = await upload_file(content, dry_run=True)
    previewed_at = time.monotonic()
    await upload_file(content, expected_changes=preview.digest)
    saved_at = time.monotonic()

    ranch_id, content = await create_ranch(client, make_file)
    filename = "list.csv" if "collars" in command else "farm.kml"
    (directory / filename).write_bytes(content)
    command_line = f"{command} {filename} --yes --ranch {ranch_id} --data-dir data"
    command_s = await asyncio.to_thread(time_command, directory, command_line)
    preview_s, save_s = previewed_at - started_at, saved_at - previewed_at
    return f"API preview {preview_s:.2f} s, API save {save_s:.2f} s, command with both {command_s:.2f} s"


async def main(directory):
    async with (
        LocalCluster(ClusterConfig(directory / "data", node_count=1, database_node_count=1)) as cluster,
        CuestaClient(cluster.url, cluster.secrets.admin_token) as client,
    ):
        for name, (command, make_file) in CASES.items():
            print(f"{name}: {await measure_case(client, directory, command, make_file)}", flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(main(Path(temporary_directory)))
