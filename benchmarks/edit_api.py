"""Times imports, edits and progress reads through the load balancer, on the replicated store.

The fleet has 60,000 collars. The measured ranch has five herds of 1,000, and is timed again after a year of
daily edits of each herd, with all their receipts.

Usage, in the repository root: python -m benchmarks.edit_api [HISTORY_DAYS]
"""

import asyncio
import math
import random
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from cuesta.client.api import CuestaClient
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.geometry.geojson import parse_fence
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.edits import EditRequest
from cuesta.schema.ranches import RanchRequest
from cuesta.storage.connection.database import Database
from cuesta.storage.contacts.contacts import write_contacts
from tests.support.storage import RanchDriver, build_contact

COLLAR_COUNT = 60_000
RANCH_COUNT = 140
RANCH_ID = "measured"
HERD_IDS = [f"herd-{index}" for index in range(5)]
HERD_SIZE = 1000
SAMPLE_COUNT = 300

# This stands in for the acknowledgements, without computing 1.8 million tags.
CONFIRM_ALL = """
    WITH confirmed AS (
        UPDATE collars SET confirmed_version = desired_version, confirmed_at = $2, queued_at = NULL,
            held_versions = desired_version || held_versions[:7]
        WHERE ranch_id = $1 AND confirmed_version < desired_version RETURNING *
    )
    INSERT INTO receipts
    SELECT dev_eui, confirmed_version, 'confirmed', $1, 'abcd', $2, '{gateway}' FROM confirmed
"""

generator = random.Random(1)
durations_ms = defaultdict(list)


@contextmanager
def measure_time(name):
    started_at = time.perf_counter()
    yield
    durations_ms[name].append((time.perf_counter() - started_at) * 1000)


def print_durations(title):
    print(title)
    for name, samples in durations_ms.items():
        median, p99, maximum = np.percentile(samples, [50, 99, 100])
        print(
            f"  {name:<28} n={len(samples):<4} p50 {median:6.1f}  p99 {p99:6.1f}  max {maximum:6.1f} ms",
            flush=True,
        )
    durations_ms.clear()


def generate_polygon():
    corners = [(index * math.tau / 32, generator.uniform(0.004, 0.006)) for index in range(32)]
    ring = [[radius * math.cos(angle), radius * math.sin(angle)] for angle, radius in corners]
    return {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}


def generate_collars(count):
    return [
        CollarRegistration(
            dev_eui=generator.randbytes(8).hex(),
            herd_id=HERD_IDS[index % len(HERD_IDS)],
            animal_id=f"ES{index}",
        )
        for index in range(count)
    ]


async def import_ranches(client, name, collars_by_ranch):
    with measure_time(name):
        for ranch_id, collars in collars_by_ranch.items():
            ranch = client.select_ranch(ranch_id)
            await ranch.put_ranch(RanchRequest(name=ranch_id))
            assert (await ranch.register_collars(collars)).created_count == len(collars)


async def confirm_all(database, received_at=None):
    async with database.write() as connection:
        await connection.execute(CONFIRM_ALL, RANCH_ID, received_at or time.time())


async def measure_requests(ranch, database):
    for index in range(SAMPLE_COUNT):
        request = EditRequest(herd_id=generator.choice(HERD_IDS), geometry=generate_polygon())
        with measure_time("save edit"):
            edit = await ranch.save_edit(request)
        with measure_time("read progress, pending"):
            assert (await ranch.get_edit(edit.id)).progress.pending == HERD_SIZE
        await confirm_all(database)
        with measure_time("read progress, confirmed"):
            assert (await ranch.get_edit(edit.id)).progress.confirmed == HERD_SIZE
        if index % 30 == 0:
            with measure_time("list 5,000 collars"):
                assert len([collar async for collar in ranch.list_collars()]) == len(HERD_IDS) * HERD_SIZE
            with measure_time("list herds"):
                assert len([herd async for herd in ranch.list_herds()]) == len(HERD_IDS)


async def store_history(database, day_count):
    for _ in range(day_count):
        for herd_id in HERD_IDS:
            await RanchDriver(database, RANCH_ID).save(herd_id, parse_fence(generate_polygon()))
        await confirm_all(database)


async def run_benchmark(client, database, day_count):
    collars = generate_collars(COLLAR_COUNT)
    measured, others = collars[: len(HERD_IDS) * HERD_SIZE], collars[len(HERD_IDS) * HERD_SIZE :]
    fleet = {f"ranch-{index}": others[index :: RANCH_COUNT - 1] for index in range(RANCH_COUNT - 1)}
    await import_ranches(client, "import 60,000, 140 ranches", {RANCH_ID: measured} | fleet)
    positions = {
        each.dev_eui: (generator.randint(-500, 500), generator.randint(-500, 500)) for each in collars
    }
    await write_contacts(
        database, [build_contact(each, time.time(), position=positions[each]) for each in positions]
    )
    with measure_time("list 140 ranches"):
        assert len([ranch async for ranch in client.list_ranches()]) == RANCH_COUNT
    await measure_requests(client.select_ranch(RANCH_ID), database)
    print_durations("New database")

    await store_history(database, day_count)
    await measure_requests(client.select_ranch(RANCH_ID), database)
    await import_ranches(client, "import 60,000, one request", {"huge": generate_collars(COLLAR_COUNT)})
    print_durations(f"After {day_count} days of edits")


async def main():
    with tempfile.TemporaryDirectory() as directory:
        async with (
            LocalCluster(ClusterConfig(Path(directory))) as cluster,
            CuestaClient(cluster.urls, cluster.secrets.admin_token) as client,
            Database(cluster.database.url) as database,
        ):
            await run_benchmark(client, database, int(sys.argv[1]) if len(sys.argv) > 1 else 365)


if __name__ == "__main__":
    asyncio.run(main())
