"""Measures what empty commits cost the replicated store, for several settings of its group commit.

    python -m benchmarks.load.commit_costs [--rate 500] DELAY_US:SIBLINGS ...

A million collars at 15,000 uplinks a second make about 500 commits a second, and Cuesta's dawn about 60.
"""

import argparse
import asyncio
import random
import statistics
import tempfile
import time
from pathlib import Path

import asyncpg

from benchmarks.load.store_costs import measure_cpu_times
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.storage.connection.primary import WRITE_WAL

CONNECTION_COUNT = 30
WAL_PROCESSES = "primary walsender", "standby walreceiver", "standby startup"


async def measure_commits(cluster, primary, setting, rate, duration_s):
    delay_us, sibling_count = setting.split(":")
    latencies_s = []
    settings = {"commit_delay": delay_us, "commit_siblings": sibling_count}

    async def commit_row(pool):
        started_at = time.monotonic()
        await pool.execute(WRITE_WAL)
        latencies_s.append(time.monotonic() - started_at)

    async def skip_reset(_connection):
        pass

    async with asyncpg.create_pool(
        primary.superuser_url,
        min_size=CONNECTION_COUNT,
        max_size=CONNECTION_COUNT,
        server_settings=settings,
        reset=skip_reset,
    ) as pool:
        initial_cpu_times = measure_cpu_times(cluster, primary)
        due_at = time.monotonic()
        async with asyncio.TaskGroup() as group:
            for _ in range(rate * duration_s):
                due_at += random.expovariate(rate)
                await asyncio.sleep(due_at - time.monotonic())
                group.create_task(commit_row(pool))
        cpu_times = measure_cpu_times(cluster, primary) - initial_cpu_times
    wal_cores = sum(cpu_times[name] for name in WAL_PROCESSES) / duration_s
    session_cores = cpu_times["primary postgres"] / duration_s
    percentiles_ms = [1000 * value for value in statistics.quantiles(latencies_s, n=100)]
    print(
        f"{setting:>9}: WAL {wal_cores:.3f} cores, sessions {session_cores:.3f},",
        f"p50 {percentiles_ms[49]:.1f} ms, p99 {percentiles_ms[98]:.1f} ms",
        flush=True,
    )


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, action="append", help="Commits per second.")
    parser.add_argument("--duration", type=int, default=8)
    parser.add_argument("settings", nargs="+")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        async with LocalCluster(ClusterConfig(Path(directory), node_count=0)) as cluster:
            primary = cluster.database.nodes[await cluster.database.find_primary()]
            for rate in arguments.rate or [500]:
                print(f"{rate} commits a second")
                for setting in arguments.settings:
                    await measure_commits(cluster, primary, setting, rate, arguments.duration)


if __name__ == "__main__":
    asyncio.run(main())
