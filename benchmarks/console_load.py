"""Time from opening the console with an empty browser cache until a large ranch is drawn.

Run from the repository root, with chromium on PATH: python -m benchmarks.console_load [HISTORY_DAYS]
"""

import asyncio
import random
import statistics
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.edit_api import COLLAR_COUNT, RANCH_ID, confirm_all, generate_collars, generate_polygon
from cuesta.client.api import CuestaClient
from cuesta.cluster.local import ClusterConfig
from cuesta.geometry.geojson import parse_fence
from cuesta.protocol.fence import snap_point
from cuesta.protocol.report import Containment
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.edits import EditRequest
from cuesta.schema.features import FeatureRequest
from cuesta.schema.ranches import RanchRequest
from cuesta.storage.collars.contacts import write_contacts
from cuesta.storage.connection.database import Database
from tests.support.browser import DESKTOP, PHONE, launch_browser, open_page
from tests.support.cluster import run_cluster_in_thread
from tests.support.shapes import convert_offset, make_polygon, make_star
from tests.support.storage import RanchDriver, build_contact

HERD_COUNT = 50
HERD_SIZE = 100
RUN_COUNT = 5
MOBILE_NETWORK = {
    "offline": False,
    "latency": 50,
    "downloadThroughput": 10e6 / 8,
    "uploadThroughput": 2e6 / 8,
}
MOBILE_CPU_SLOWDOWN = 4
# The cards and the map are rendered in one task, so the frame after the first card completes the page.
AWAIT_FIRST_FRAME = """() => new Promise(function poll(resolve) {
    const isRendered = document.querySelector("a.card");
    requestAnimationFrame(() => (isRendered ? resolve(performance.now()) : poll(resolve)));
})"""
SUM_TRANSFER_SIZES = "performance.getEntries().reduce((sum, entry) => sum + (entry.transferSize ?? 0), 0)"


async def create_herd(ranch, database, herd_index):
    generator = random.Random(herd_index)
    herd_id, centre = f"herd-{herd_index}", [1000 * offset for offset in divmod(herd_index, 7)]
    dev_euis = [f"{herd_index * HERD_SIZE + index:016X}" for index in range(HERD_SIZE)]
    await ranch.register_collars(
        CollarRegistration(dev_eui=dev_eui, herd_id=herd_id, animal_id=dev_eui[-6:]) for dev_eui in dev_euis
    )
    geometry = make_polygon(make_star(generator, 32, 380, centre=centre))
    await ranch.put_feature(
        "paddock", herd_id, FeatureRequest(name=f"Paddock {herd_index}", geometry=geometry)
    )
    await ranch.save_edit(EditRequest(herd_id=herd_id, paddock_id=herd_id))
    contacts = [
        build_contact(
            dev_eui=dev_eui,
            seen_at=time.time() - generator.uniform(0, 300),
            position=snap_point(*convert_offset(*(generator.gauss(offset, 100) for offset in centre))),
            battery_percent=generator.randint(20, 100),
            containment=Containment.CONTAINED,
        )
        for dev_eui in dev_euis
    ]
    await write_contacts(database, contacts)


async def store_daily_edits(ranch, database, day_count):
    herd_ids = [herd.id async for herd in ranch.list_herds()]
    for _ in range(day_count):
        await confirm_all(database)
        for herd_id in herd_ids:
            await RanchDriver(database, RANCH_ID).save(herd_id, parse_fence(generate_polygon()))


async def create_ranch(cluster, history_day_count):
    """Return a token for a new ranch in which every collar has a position and a pending fence."""
    async with (
        CuestaClient(cluster.url, cluster.secrets.admin_token) as client,
        Database(cluster.database.url) as database,
    ):
        ranch, other_ranch = client.select_ranch(RANCH_ID), client.select_ranch("other")
        await ranch.put_ranch(RanchRequest(name="Large ranch"))
        await other_ranch.put_ranch(RanchRequest(name="Rest of the fleet"))
        await other_ranch.register_collars(generate_collars(COLLAR_COUNT - HERD_COUNT * HERD_SIZE))
        for herd_index in range(HERD_COUNT):
            await create_herd(ranch, database, herd_index)
        await store_daily_edits(ranch, database, history_day_count)
        return (await ranch.create_token("Benchmark")).token


def measure_load(browser, url, is_mobile):
    """Return the load time in milliseconds and the bytes transferred."""
    with open_page(browser, PHONE if is_mobile else DESKTOP) as page:
        if is_mobile:
            session = page.context.new_cdp_session(page)
            session.send("Network.enable")
            session.send("Network.emulateNetworkConditions", MOBILE_NETWORK)
            session.send("Emulation.setCPUThrottlingRate", {"rate": MOBILE_CPU_SLOWDOWN})
        page.goto(url, wait_until="commit")
        return page.evaluate(AWAIT_FIRST_FRAME), page.evaluate(SUM_TRANSFER_SIZES)


def main(history_day_count):
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster_in_thread(ClusterConfig(Path(directory), database_node_count=1)) as cluster,
    ):
        url = f"{cluster.url}/console/#token={asyncio.run(create_ranch(cluster, history_day_count))}"
        with launch_browser() as browser:
            for profile in ("desktop", "mobile"):
                runs = [measure_load(browser, url, profile == "mobile") for _ in range(RUN_COUNT)]
                times_ms, sizes = zip(*runs, strict=True)
                print(
                    f"{profile}, {HERD_COUNT * HERD_SIZE} collars: "
                    f"median {statistics.median(times_ms):.0f} ms, "
                    f"maximum {max(times_ms):.0f} ms, {max(sizes) / 1000:.0f} kB"
                )


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 0)
