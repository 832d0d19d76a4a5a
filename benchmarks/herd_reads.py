"""Times the reads that consoles poll, in a fleet of 60,000 collars whose herds are all in mid-redraw.

One ranch has a herd of 5,000 collars, and each other ranch has four herds. Every collar has confirmed one
paddock, and lacks both a move into the adjoining paddock and the redrawing of that move. The animals of a
ranch report new positions before it is read. It runs through the load balancer on the replicated store.

Usage, in the repository root: python -m benchmarks.herd_reads [SAMPLE_COUNT]
"""

import asyncio
import gc
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.edit_api import COLLAR_COUNT, RANCH_COUNT, generator, measure_time, print_durations
from cuesta.client.api import CuestaClient
from cuesta.client.transport import Request
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.report import HandoverState
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.edits import EditRequest
from cuesta.schema.ranches import RanchRequest
from cuesta.storage.connection.database import Database
from cuesta.storage.contacts.contacts import write_contacts
from tests.support.storage import build_contact

LARGE_RANCH_ID = "large"
LARGE_HERD_SIZE = 5000
SETUP_TASK_COUNT = 6
HERD_IDS = [f"herd-{index}" for index in range(4)]

# This stands in for the acknowledgements of the first paddock.
CONFIRM_ALL = """
    UPDATE collars SET confirmed_version = desired_version, queued_at = NULL WHERE ranch_id = $1
    RETURNING dev_eui, confirmed_version
"""


def build_paddock(west, east):
    ring = [[west, 0], [east, 0], [east, 0.002], [west, 0.002], [west, 0]]
    return {"type": "Polygon", "coordinates": [ring]}


async def report_positions(database, versions):
    """Write a contact in the first paddock for each DevEUI of `versions`."""
    contacts = [
        build_contact(
            dev_eui,
            time.time(),
            position=(generator.randrange(20, 180), generator.randrange(20, 180)),
            capabilities=REFERENCE_CAPABILITIES.to_int(),
            handover=HandoverState.NONE,
            reported_version=version,
        )
        for dev_eui, version in versions.items()
    ]
    for start in range(0, len(contacts), LARGE_HERD_SIZE):
        await write_contacts(database, contacts[start : start + LARGE_HERD_SIZE])


async def create_ranch(client, database, ranch_id, collar_count, herd_ids):
    """Return the version that each collar has confirmed, by DevEUI."""
    ranch = client.select_ranch(ranch_id)

    async def move_herds(geometry):
        for herd_id in herd_ids:
            await ranch.save_edit(EditRequest(herd_id=herd_id, geometry=geometry))

    await ranch.put_ranch(RanchRequest(queue_limit=max(collar_count, 10_000)))
    await ranch.register_collars(
        CollarRegistration(dev_eui=generator.randbytes(8).hex(), herd_id=herd_ids[index % len(herd_ids)])
        for index in range(collar_count)
    )
    await move_herds(build_paddock(0, 0.002))
    async with database.write() as connection:
        versions = dict(await connection.fetch(CONFIRM_ALL, ranch_id))
    await report_positions(database, versions)
    await move_herds(build_paddock(0.002, 0.005))
    await move_herds(build_paddock(0.002, 0.0049))
    return versions


async def create_fleet(client, database):
    fleet = {LARGE_RANCH_ID: await create_ranch(client, database, LARGE_RANCH_ID, LARGE_HERD_SIZE, ["cows"])}

    async def create_ranches(first_index):
        for index in range(first_index, RANCH_COUNT - 1, SETUP_TASK_COUNT):
            ranch_id = f"ranch-{index}"
            collar_count = (COLLAR_COUNT - LARGE_HERD_SIZE + index) // (RANCH_COUNT - 1)
            fleet[ranch_id] = await create_ranch(client, database, ranch_id, collar_count, HERD_IDS)

    await asyncio.gather(*map(create_ranches, range(SETUP_TASK_COUNT)))
    async with database.write(timeout_s=None) as connection:
        await connection.execute("ANALYZE")
    return fleet


async def measure_reads(client, database, fleet, ranch_id):
    await report_positions(database, fleet[LARGE_RANCH_ID] | fleet[ranch_id])
    with measure_time("read a herd of 5,000"):
        herd = await client.select_ranch(LARGE_RANCH_ID).get_herd("cows")
    assert herd.waiting_count == LARGE_HERD_SIZE
    with measure_time("list four herds of 99"):
        herds = [herd async for herd in client.select_ranch(ranch_id).list_herds()]
    assert sum(herd.waiting_count for herd in herds) == len(fleet[ranch_id])
    with measure_time("read the dawn"):
        await client.send_request(Request("GET", "/v1/dawn"))


async def main(sample_count):
    with tempfile.TemporaryDirectory() as directory:
        async with (
            LocalCluster(ClusterConfig(Path(directory))) as cluster,
            CuestaClient(cluster.urls, cluster.secrets.admin_token) as client,
            Database(cluster.database.url) as database,
        ):
            fleet = await create_fleet(client, database)
            gc.freeze()  # A collection in this client would count as latency.
            for index in range(sample_count):
                await measure_reads(client, database, fleet, f"ranch-{index % (RANCH_COUNT - 1)}")
    print_durations(f"{COLLAR_COUNT:,} collars in mid-redraw")


if __name__ == "__main__":
    asyncio.run(main(int(sys.argv[1]) if len(sys.argv) > 1 else 100))
