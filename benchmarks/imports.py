"""Times the preview and the save of small and large files, through the API, the command line and the console.

Each save goes into a new ranch. Usage, in the repository root, with chromium on PATH:
python -m benchmarks.imports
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
from tests.support.browser import DESKTOP, click_button, launch_browser, open_page
from tests.support.paddock_files import make_geojson
from tests.support.shapes import make_polygon, make_star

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


def make_map_with_holes(paddock_count, seed):
    generator = random.Random(seed)
    offsets = range(-500, 501, 250)
    geometries = {}
    for index in range(paddock_count):
        east, north = index % 20 * 2100, index // 20 * 2100
        holes = [make_star(generator, 5, 30, 0, (east + x, north + y)) for x in offsets for y in offsets]
        geometries[f"Pasture {index}"] = make_polygon(
            make_star(generator, 60, 950, 0.03, (east, north)), *holes
        )
    return make_geojson(geometries)


CASES = {
    "10 paddocks": ("paddocks import", partial(make_map, 10, 32)),
    "2,000 paddocks": ("paddocks import", partial(make_map, 2000, 32)),
    "100 paddocks of 500 corners": ("paddocks import", partial(make_map, 100, 500)),
    "200 paddocks of 25 holes": ("paddocks import", partial(make_map_with_holes, 200)),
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


def time_console(cluster, ranch_id, path):
    """Return the seconds from the click on Preview until the page that lists what was saved."""
    route, result_route = (
        ("collar-import", "animals") if path.suffix == ".csv" else ("paddock-import", "paddocks")
    )
    with launch_browser() as browser, open_page(browser, DESKTOP) as page:
        page.add_init_script(f"localStorage.setItem('cuesta.token', '{cluster.secrets.admin_token}')")
        page.goto(f"{cluster.url}/console/#/ranches/{ranch_id}/{route}")
        page.locator("[type=file]").set_input_files(path)
        started_at = time.monotonic()
        click_button(page, "Preview")
        page.get_by_role("button", name="Other file").wait_for()
        for approval in page.locator("[type=checkbox][required]").all():
            approval.check()
        click_button(page, "Save")
        page.wait_for_url(f"**/{result_route}")
        return time.monotonic() - started_at


async def measure_case(cluster, client, directory, command, make_file):
    ranch_id, content = await create_ranch(client, make_file)
    filename = {b"<": "farm.kml", b"{": "farm.geojson"}.get(content[:1], "list.csv")
    target = client if "--all-ranches" in command else client.select_ranch(ranch_id)
    upload_file = target.import_collars if "collars" in command else partial(target.import_paddocks, filename)
    if target is client:
        upload_file = partial(upload_file, time_zone="UTC")
    started_at = time.monotonic()
    preview = await upload_file(content, dry_run=True)
    previewed_at = time.monotonic()
    await upload_file(content, expected_changes=preview.digest)
    saved_at = time.monotonic()

    ranch_id, content = await create_ranch(client, make_file)
    (directory / filename).write_bytes(content)
    command_line = f"{command} {filename} --yes --ranch {ranch_id} --data-dir data"
    command_s = await asyncio.to_thread(time_command, directory, command_line)
    preview_s, save_s = previewed_at - started_at, saved_at - previewed_at
    result = f"API preview {preview_s:.2f} s, API save {save_s:.2f} s, command with both {command_s:.2f} s"
    if target is client:  # The console imports into one ranch.
        return result

    ranch_id, content = await create_ranch(client, make_file)
    (directory / filename).write_bytes(content)
    console_s = await asyncio.to_thread(time_console, cluster, ranch_id, directory / filename)
    return f"{result}, console with both {console_s:.2f} s"


async def main(directory):
    async with (
        LocalCluster(ClusterConfig(directory / "data", node_count=1, database_node_count=1)) as cluster,
        CuestaClient(cluster.url, cluster.secrets.admin_token) as client,
    ):
        for name, (command, make_file) in CASES.items():
            print(f"{name}: {await measure_case(cluster, client, directory, command, make_file)}", flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(main(Path(temporary_directory)))
