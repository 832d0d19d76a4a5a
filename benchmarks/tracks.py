"""Measures the size of stored positions, the cost of packing them, and the time to read a day's track.

Usage, in the repository root: python -m benchmarks.tracks [COLLAR_COUNT [DAY_COUNT]]

The collars are in one ranch. Each has a random DevEUI, reports every 270 to 330 s, and moves about 40 m.
"""

import asyncio
import sys
import tempfile
from pathlib import Path

import numpy as np

from benchmarks.edit_api import generator, measure_time, print_durations
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.node.commits.track_writes import WRITE_INTERVAL_S
from cuesta.storage.connection.database import Database
from cuesta.storage.maintenance.upgrade import migrate
from cuesta.storage.proofs.history import find_collar_periods
from cuesta.storage.tracks.blocks import HOUR_S, decode_entries
from cuesta.storage.tracks.reading import fetch_track
from cuesta.storage.tracks.writing import append_positions, pack_positions
from tests.support.storage import RanchDriver

REPORTS_PER_HOUR = 12
DAY_S = 24 * HOUR_S


class Walks:
    def __init__(self, dev_euis, start):
        self._random = np.random.default_rng(1)
        self._latest = np.zeros(len(dev_euis), decode_entries(b"").dtype)
        self._latest["dev_eui"] = [int(dev_eui, 16) for dev_eui in dev_euis]
        self._latest["time"] = start - self._random.integers(0, 270, len(dev_euis))
        for name, center in ("longitude", -450_000), ("latitude", 4_020_000):
            self._latest[name] = center + self._random.integers(-3000, 3000, len(dev_euis))

    def generate_hour(self):
        """Return about an hour's positions, in time order."""
        rounds, count = [], len(self._latest)
        for _ in range(REPORTS_PER_HOUR):
            self._latest["time"] += self._random.integers(270, 331, count)
            for name in "longitude", "latitude":
                self._latest[name] += self._random.normal(0, 30, count).astype(np.int32)
            rounds.append(self._latest.copy())
        positions = np.concatenate(rounds, dtype=self._latest.dtype)
        return positions[np.argsort(positions["time"])]


async def read_track(ranch, dev_eui, start):
    return await fetch_track(ranch, await find_collar_periods(ranch, dev_eui), start, start + DAY_S)


async def run_benchmark(database, collar_count, day_count):
    await migrate(database)
    dev_euis = [generator.randbytes(8).hex().upper() for _ in range(collar_count)]
    ranch = await RanchDriver(database, "north").create(cows=dev_euis)
    walks, hour_count = Walks(dev_euis, ranch.now), 24 * day_count
    for hour in range(hour_count):
        # Only the two hours that remain unpacked need the real number of rows.
        is_recent = hour >= hour_count - 2
        for part in np.array_split(walks.generate_hour(), HOUR_S // WRITE_INTERVAL_S if is_recent else 30):
            await append_positions(database, {ranch.id: (ranch.now, part.tobytes())})
        ranch.now += HOUR_S
        if not is_recent:
            with measure_time("pack an hour"):
                await pack_positions(database, ranch.id, ranch.now)
    for dev_eui in generator.sample(dev_euis, min(collar_count, 20)):
        for name, age_s in ("last day's track", DAY_S), ("first day's track", day_count * DAY_S):
            with measure_time(name):
                track = await ranch.read(read_track, dev_eui, ranch.now - age_s)
            assert len(track) > 0.95 * 24 * REPORTS_PER_HOUR
    [(byte_count,)] = await database.fetch("SELECT pg_total_relation_size('position_blocks')")
    position_count = collar_count * REPORTS_PER_HOUR * (hour_count - 2)
    print_durations(
        f"{collar_count:,} collars, {byte_count / position_count:.1f} bytes for each packed position"
    )


async def main(collar_count=430, day_count=30):
    with tempfile.TemporaryDirectory() as directory:
        async with (
            LocalCluster(ClusterConfig(Path(directory), node_count=0, database_node_count=1)) as cluster,
            Database(cluster.database.url) as database,
        ):
            await run_benchmark(database, collar_count, day_count)


if __name__ == "__main__":
    asyncio.run(main(*map(int, sys.argv[1:])))
