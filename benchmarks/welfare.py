"""Measures the cost of storing stimulus readings, and the reads of welfare and of the inventory.

Usage, in the repository root: python -m benchmarks.welfare [COLLAR_COUNT [RANCH_SIZE]]

Every collar has 30 days of counts, and those of the first ranch a year. Herds have 100 collars. The reads go
through HTTP to one node's API, and a sample of its answers is checked against the stored counts.
"""

import asyncio
import sys
import tempfile
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

from benchmarks.edit_api import generator, measure_time, print_durations
from cuesta.client.api import CuestaClient
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.protocol.stimulus_records import StimulusReading
from cuesta.schema.collars import CollarRegistration
from cuesta.schema.inventory import InventorySelection
from cuesta.schema.proof import ProofSubject
from cuesta.schema.ranches import RanchRequest
from cuesta.storage.connection.database import Database
from cuesta.storage.welfare.writing import write_stimuli

HERD_SIZE = 100
BATCH_SIZE = 100
REPEAT_COUNT = 5
_FILL_TABLES = """
    UPDATE periods SET started_at = started_at - 400 * 86400;
    INSERT INTO stimulus_days
    SELECT start, start + 86400, 86400, 12, 1, index, to_timestamp(start)::date, dev_eui
    FROM generate_series(365, 1, -1) AS age, periods,
        LATERAL (SELECT (floor(date_part('epoch', now()) / 86400) - age) * 86400 AS start) AS day
    WHERE age <= 30 OR ranch_id = 'ranch-0' AND herd_id < 'herd-0005' ORDER BY age DESC, hashtext(dev_eui);
    INSERT INTO stimulus_counters SELECT dev_eui, 0, date_part('epoch', now()), 0, 0, 0 FROM collars;
    INSERT INTO contacts (dev_eui, seen_at, battery_percent, is_authenticated, firmware_version,
        fragment_count)
    SELECT dev_eui, date_part('epoch', now()), 24 + random() * 76, true, 196608 + (random() < 0.01)::int, 0
    FROM collars;
    ANALYZE
"""


async def register_fleet(client, collar_count, ranch_size):
    ranches = {}
    for number in range(collar_count // ranch_size):
        ranch = client.select_ranch(f"ranch-{number}")
        await ranch.put_ranch(RanchRequest(name="Ranch"))
        ranches[f"ranch-{number}"] = dev_euis = [
            generator.randbytes(8).hex().upper() for _ in range(ranch_size)
        ]
        await ranch.register_collars(
            CollarRegistration(
                dev_eui=dev_eui, herd_id=f"herd-{index // HERD_SIZE:04}", animal_id=f"cow-{index}"
            )
            for index, dev_eui in enumerate(dev_euis)
        )
    return ranches


async def measure_writes(database, ranches):
    collars = [(ranch_id, dev_eui) for ranch_id, dev_euis in ranches.items() for dev_eui in dev_euis]
    sample = generator.sample(collars, min(len(collars), 100 * BATCH_SIZE))
    for number in 1, 2:  # The first round inserts each collar's row of the day, and the second updates it.
        started_at, cpu_started_at = time.perf_counter(), time.process_time()
        for start in range(0, len(sample), BATCH_SIZE):
            batch = {}
            for ranch_id, dev_eui in sample[start : start + BATCH_SIZE]:
                reading = StimulusReading(dev_eui, number, time.time(), 3 * number, number)
                batch.setdefault(ranch_id, []).append(reading)
            await write_stimuli(database, batch)
        wall_us, cpu_us = (
            1e6 * duration_s / len(sample)
            for duration_s in (time.perf_counter() - started_at, time.process_time() - cpu_started_at)
        )
        print(
            f"Round {number}, for each reading: {wall_us:.0f} µs, of which {cpu_us:.0f} µs of the node's CPU"
        )


async def measure_reads(client, ranch_size):
    ranch, yesterday = client.select_ranch("ranch-0"), datetime.now(UTC).date() - timedelta(days=1)
    month, year = ((yesterday - timedelta(days=count - 1), yesterday) for count in (30, 365))
    proof_subject = ProofSubject(herd_id="herd-0000", start=datetime.now(UTC) - timedelta(days=30))
    for _ in range(REPEAT_COUNT):
        for name, days, filters, expected in [
            ("an animal's month", month, {"animal": "cow-7"}, 30),
            ("an animal's year", year, {"animal": "cow-7"}, 365),
            ("a herd's month", month, {"herd_id": "herd-0000"}, 30 * HERD_SIZE),
            ("a herd's year", year, {"herd_id": "herd-0000"}, 365 * HERD_SIZE),
            *[("a ranch's month", month, {}, 30 * ranch_size)] * (ranch_size <= 30_000),
            *[("a ranch's year", year, {}, 365 * ranch_size)] * (ranch_size <= 5 * HERD_SIZE),
        ]:
            with measure_time(name):
                record = await ranch.welfare.get_stimuli(*days, **filters)
            assert record.total.pulse_count == expected
        if ranch_size <= 5 * HERD_SIZE:
            with measure_time("a ranch's year as CSV"):
                await ranch.welfare.export_stimuli(*year)
        for has_stimuli in False, True:
            with measure_time(f"a herd's proof of a month, {'with' if has_stimuli else 'without'} counts"):
                await ranch.export_proof(proof_subject, stimuli=has_stimuli)
        for name, inventory in ("a ranch's", ranch.inventory), ("the fleet's", client.inventory):
            with measure_time(f"{name} summary"):
                await inventory.get_summary()
            with measure_time(f"{name} collars of a firmware version (1%)"):
                [each async for each in inventory.list_collars(InventorySelection(firmware_version="3.0.1"))]
            with measure_time(f"{name} inventory as CSV"):
                await inventory.export_collars()


async def main(collar_count=100_000, ranch_size=500):
    with tempfile.TemporaryDirectory() as directory:
        async with (
            LocalCluster(ClusterConfig(Path(directory), node_count=1, database_node_count=1)) as cluster,
            Database(cluster.database.url) as database,
            CuestaClient(cluster.url, cluster.secrets.admin_token) as client,
        ):
            ranches = await register_fleet(client, collar_count, ranch_size)
            async with database.write(timeout_s=1200) as connection:
                await connection.execute(_FILL_TABLES, timeout=1200)
                query = "SELECT pg_total_relation_size('stimulus_days') / count(*) FROM stimulus_days"
                row_bytes = await connection.fetchval(query)
            await measure_writes(database, ranches)
            await measure_reads(client, ranch_size)
    print_durations(
        f"{collar_count:,} collars in ranches of {ranch_size:,}, {row_bytes} bytes a collar and day"
    )


if __name__ == "__main__":
    asyncio.run(main(*map(int, sys.argv[1:])))
