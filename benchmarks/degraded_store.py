"""Measures how long commits stop when the store stalls briefly while one of its machines is down.

Usage, in the repository root: python -m benchmarks.degraded_store DATA_DIRECTORY SEED [STALL_COUNT]

An overloaded host causes such stalls. The directory keeps the logs of Patroni and etcd.
"""

import asyncio
import itertools
import random
import sys
import time
from pathlib import Path

from cuesta.cluster.local import ClusterConfig, LocalCluster
from tests.support.cluster import RowWriter

STALL_DURATIONS_S = (2, 4, 6, 8)
SETTLING_TIME_S = 12  # Patroni can react to a stall this long after it has ended.


async def measure_stall(cluster, failed_index, generator):
    database = cluster.database
    primary_index = await database.find_primary()
    index = generator.choice([each for each in range(len(database.nodes)) if each != failed_index])
    services = generator.choice([database.list_services(index), [database.etcd_members[index]]])
    duration_s = generator.choice(STALL_DURATIONS_S)
    async with RowWriter(database) as writer:
        started_at = time.strftime("%T")
        for service in services:
            service.pause()
        await asyncio.sleep(duration_s)
        for service in services:
            service.resume()
        await asyncio.sleep(SETTLING_TIME_S)
        await writer.wait_for_commits()
        lost_rows = await writer.find_lost_rows()
    gap_s = max(later - earlier for earlier, later in itertools.pairwise(writer.acknowledged_at.values()))
    print(
        f"{started_at} {'primary' if index == primary_index else 'standby'}",
        *(service.name for service in services),
        f"for {duration_s} s: write gap {gap_s:.1f} s, {len(lost_rows)} rows lost",
        flush=True,
    )


async def run_benchmark(data_directory, seed, stall_count=8):
    generator = random.Random(seed)
    async with LocalCluster(ClusterConfig(data_directory, node_count=0)) as cluster:
        fault = await cluster.inject_fault("pause", "machine", await cluster.database.find_replica())
        await asyncio.sleep(SETTLING_TIME_S)
        for _ in range(stall_count):
            await measure_stall(cluster, fault.index, generator)


if __name__ == "__main__":
    asyncio.run(run_benchmark(Path(sys.argv[1]), *map(int, sys.argv[2:])))
