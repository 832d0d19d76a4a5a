"""Measures the size of stored positions, and times tracks, grazing records and erasure through the API.

Usage, in the repository root: python -m benchmarks.tracks [COLLAR_COUNT [DAY_COUNT]]

The defaults, 100,000 collars and 30 days, need about 10 GB of disk. Over half of the collars are in one
ranch. Each has a random DevEUI, reports every 270 to 330 s, and moves about 40 m. Two ranches have a year of
daily moves: one between the paddocks of its map, and one with no map, a new drawing each day, and a pen
each week.
"""

import asyncio
import gc
import math
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np

from benchmarks.edit_api import CONFIRM_ALL, generator, measure_time, print_durations
from cuesta.client.api import CuestaClient
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.domain.grazing import DAY_S
from cuesta.domain.state import EditDraft
from cuesta.geometry.geojson import format_fence, measure_area_ha
from cuesta.node.commits.track_writes import WRITE_INTERVAL_S
from cuesta.schema.collars import CollarTransfer
from cuesta.storage.connection.database import Database
from cuesta.storage.maintenance.keys import verify_fleet_key
from cuesta.storage.maintenance.upgrade import migrate
from cuesta.storage.operations.editing import Target, save_edit
from cuesta.storage.ranches.features import FeatureRecord, change_features, write_features
from cuesta.storage.tracks.blocks import HOUR_S, build_blocks, decode_entries
from cuesta.storage.tracks.packing import erase_transferred_positions, pack_positions
from cuesta.storage.tracks.writing import append_positions
from tests.support.shapes import make_fence, make_star
from tests.support.storage import RanchDriver

REPORTS_PER_HOUR = 12
UNPACKED_HOUR_COUNT = 2
PADDOCKS_PER_HERD = 12
HERD_COUNT = 10
PROCESS_COUNT = 4
SAMPLE_COUNT = 30


def generate_hour(dev_euis, hour):
    """Return the positions that are written in an hour, in time order. The first are of the hour before."""
    random = np.random.default_rng(hour)
    shape = len(dev_euis), REPORTS_PER_HOUR
    positions = np.zeros(shape, decode_entries(b"").dtype)
    positions["dev_eui"] = dev_euis[:, None]
    positions["time"] = hour * HOUR_S - WRITE_INTERVAL_S + random.integers(0, 270, (len(dev_euis), 1))
    positions["time"] += 300 * np.arange(REPORTS_PER_HOUR) + random.integers(0, 31, shape)
    for name, center in ("longitude", 17_260_000), ("latitude", -4_350_000):
        starts = center + random.integers(-3000, 3000, (len(dev_euis), 1))
        positions[name] = starts + random.normal(0, 30, shape).cumsum(axis=1)
    return positions.ravel()[np.argsort(positions["time"].ravel())]


def build_hour_rows(fleet, hour):
    return [
        (ranch_id, *block)
        for ranch_id, dev_euis in fleet.items()
        for block in build_blocks(generate_hour(dev_euis, hour).tobytes())
    ]


async def store_positions(database, fleet, hours):
    loop = asyncio.get_running_loop()
    remaining_hours = iter(hours[:-UNPACKED_HOUR_COUNT])

    async def store_packed_hours(pool):
        for hour in remaining_hours:
            rows = await loop.run_in_executor(pool, build_hour_rows, fleet, hour)
            async with database.write(timeout_s=None) as connection:
                await connection.copy_records_to_table("position_blocks", records=rows)

    with ProcessPoolExecutor(PROCESS_COUNT) as pool:
        await asyncio.gather(*(store_packed_hours(pool) for _ in range(PROCESS_COUNT + 1)))
    write_count = int(HOUR_S // WRITE_INTERVAL_S)
    for hour in hours[-UNPACKED_HOUR_COUNT:]:
        parts = {key: np.array_split(generate_hour(each, hour), write_count) for key, each in fleet.items()}
        for index in range(write_count):
            entries = {key: (hour * HOUR_S, each[index].tobytes()) for key, each in parts.items()}
            await append_positions(database, {key: each for key, each in entries.items() if each[1]})


def draw_paddock(herd_index, paddock_index, origin):
    corners = make_star(generator, 24, 300, 0.15, (560 * paddock_index, 560 * herd_index))
    return make_fence(corners, origin=origin)


async def rotate_herds(ranch, dev_euis, origin, has_map):
    paddocks = {
        f"{herd}-{index}": draw_paddock(herd, index, origin)
        for herd in range(HERD_COUNT)
        for index in range(PADDOCKS_PER_HERD)
    }
    if has_map:
        records = [
            FeatureRecord(key, "paddock", key, format_fence(each), measure_area_ha(each))
            for key, each in paddocks.items()
        ]
        async with write_features(ranch.database, ranch.id) as connection:
            await change_features(connection, ranch.id, records, [])
    for day in range(365):
        for herd in range(HERD_COUNT):
            key = f"{herd}-{day % PADDOCKS_PER_HERD}"
            fence = paddocks[key] if has_map else draw_paddock(herd, day % PADDOCKS_PER_HERD, origin)
            draft = EditDraft(kind="fence", fence=fence, paddock_id=key if has_map else None)
            await ranch.run(save_edit, Target(herd_id=f"herd-{herd}"), draft)
        if not has_map and day % 7 == 0:
            draft = EditDraft(kind="fence", fence=draw_paddock(-2, 0, origin))
            await ranch.run(save_edit, Target(dev_euis=[dev_euis[day]], ends_at=ranch.now + 3 * DAY_S), draft)
        await ranch.database.commit(CONFIRM_ALL, ranch.id, ranch.now + 600)
        ranch.now += DAY_S


async def create_fleet(database, collar_count, now):
    sizes = {"largest": collar_count * 55 // 100, "mapped": 430, "drawn": 430, "smallest": 20}
    remaining_count = collar_count - sum(sizes.values())
    for index in range(math.ceil(remaining_count / 430)):
        sizes[f"other-{index}"] = min(430, remaining_count - 430 * index)
    fleet, rotations = {}, []
    for ranch_id, size in sizes.items():
        dev_euis = [generator.randbytes(8).hex().upper() for _ in range(size)]
        ranch = RanchDriver(database, ranch_id)
        ranch.now = now - 365 * DAY_S
        await ranch.create(**{f"herd-{index}": dev_euis[index::HERD_COUNT] for index in range(HERD_COUNT)})
        fleet[ranch_id] = np.array([int(dev_eui, 16) for dev_eui in dev_euis], np.uint64)
        if ranch_id in ("mapped", "drawn"):
            rotations.append(rotate_herds(ranch, dev_euis, (170 + len(fleet), -43), ranch_id == "mapped"))
    await asyncio.gather(*rotations)
    return fleet


async def time_reads(client, fleet, end, day_count):
    gc.freeze()  # A full collection of this process's heap would add over 100 ms to a request.
    for ranch_id in "largest", "mapped", "smallest":
        ranch = client.select_ranch(ranch_id)
        for index in range(SAMPLE_COUNT):
            dev_eui = f"{generator.choice(fleet[ranch_id]):016X}"
            for name, age in ("last", 1), ("earlier", 1 + index % max(1, day_count - 1)):
                start = end - timedelta(days=age)
                with measure_time(f"{ranch_id}: {name} day's track"):
                    track = await ranch.get_track(dev_eui, start, start + timedelta(days=1, seconds=-1))
                assert abs(len(track.items) - 24 * REPORTS_PER_HOUR) <= 1
        for _ in range(5):
            with measure_time(f"{ranch_id}: whole track"):
                await ranch.get_track(dev_eui, end - timedelta(days=day_count))
            with measure_time(f"{ranch_id}: grazing map"):
                assert (await ranch.land.get_grazing_map()).items
    for ranch_id in "mapped", "drawn":
        land = client.select_ranch(ranch_id).land
        for _ in range(10):
            with measure_time(f"{ranch_id}: year's records"):
                records = await land.list_grazing_records()
            with measure_time(f"{ranch_id}: year's summary"):
                summary = await land.get_grazing_summary()
            with measure_time(f"{ranch_id}: year's CSV"):
                await land.export_grazing("records")
        assert len(records.items) >= 364 * HERD_COUNT
        assert len(summary.items) == HERD_COUNT * PADDOCKS_PER_HERD + (ranch_id == "drawn")


async def time_maintenance(client, database, fleet):
    for ranch_id in "largest", "mapped":
        with measure_time(f"{ranch_id}: pack two hours"):
            await pack_positions(database, ranch_id, time.time())
        transfer = CollarTransfer(ranch_id="smallest", herd_id="bought", confirm_fence_removal=True)
        await client.select_ranch(ranch_id).transfer_collar(f"{fleet[ranch_id][0]:016X}", transfer)
        with measure_time(f"{ranch_id}: erase one collar"):
            await erase_transferred_positions(database, ranch_id)


async def main(collar_count=100_000, day_count=30):
    now = time.time()
    hours = range(int(now // HOUR_S) - 24 * day_count, int(now // HOUR_S))
    with tempfile.TemporaryDirectory() as directory:
        async with (
            LocalCluster(ClusterConfig(Path(directory), node_count=0, database_node_count=1)) as cluster,
            Database(cluster.database.url) as database,
        ):
            await migrate(database)
            async with database.write() as connection:  # The nodes would check the key against the receipts.
                await verify_fleet_key(connection, bytes.fromhex(cluster.secrets.fleet_key))
            fleet = await create_fleet(database, collar_count, now)
            await store_positions(database, fleet, hours)
            async with database.write(timeout_s=None) as connection:
                await connection.execute(
                    "ANALYZE position_blocks, recent_positions, periods, versions, edits"
                )
            query = (
                "SELECT pg_total_relation_size('position_blocks'), pg_total_relation_size('recent_positions')"
            )
            [byte_counts] = await database.fetch(query)
        position_count = collar_count * REPORTS_PER_HOUR * len(hours)
        print(f"{position_count:,} positions, {sum(byte_counts) / position_count:.2f} bytes for each")
        async with (
            LocalCluster(ClusterConfig(Path(directory), node_count=1, database_node_count=1)) as cluster,
            Database(cluster.database.url) as database,
            CuestaClient(cluster.url, cluster.secrets.admin_token) as client,
        ):
            await time_reads(client, fleet, datetime.fromtimestamp(hours.stop * HOUR_S, UTC), day_count)
            await time_maintenance(client, database, fleet)
    print_durations(f"{collar_count:,} collars, {day_count} days")


if __name__ == "__main__":
    asyncio.run(main(*map(int, sys.argv[1:])))
