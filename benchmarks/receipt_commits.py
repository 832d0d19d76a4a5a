"""Measures the CPU time of receipts, with and without the owner's assignments, and of the events after them.

Usage, in the repository root: python -m benchmarks.receipt_commits
"""

import asyncio
import random
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

from benchmarks.load.store_costs import measure_cpu_times
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.storage.connection.database import Database
from cuesta.storage.cooperative.event_stream import number_events
from cuesta.storage.delivery.claims import LoadedAssignment, record_claims, record_loaded_claims
from cuesta.storage.delivery.rollouts import check_rollouts, poll_check_times
from cuesta.storage.maintenance.upgrade import migrate
from cuesta.storage.ranches.event_log import NewEvent, append_events
from tests.support.storage import COW_1, FENCE_A, FENCE_B, FLEET_KEY, START, RanchDriver, build_claim

RANCH_COUNT = 60
HERD_SIZE = 100
BATCH_SIZES = 6, 60


async def load_claims(ranch, fence):
    await ranch.save("cows", fence)
    changes = await ranch.load_changes()
    return [
        (build_claim(record), LoadedAssignment(ranch.id, changes.revision, record.key, record.assignments[0]))
        for record in changes.collars
    ]


async def run_benchmark(database, measure_cost):
    async def commit_loaded(batch):
        assert len((await record_loaded_claims(database, batch, FLEET_KEY)).recorded_indexes) == len(batch)

    async def commit_unloaded(batch):
        await record_claims(database, [claim for claim, _ in batch], FLEET_KEY)

    await migrate(database)
    ranches = [
        await RanchDriver(database, f"ranch-{index}").create(
            cows=[random.randbytes(8).hex().upper() for _ in range(HERD_SIZE)]
        )
        for index in range(RANCH_COUNT)
    ]
    for batch_size in BATCH_SIZES:
        for commit_batch, fence in (commit_unloaded, FENCE_A), (commit_loaded, FENCE_B):
            claims = [claim for ranch in ranches for claim in await load_claims(ranch, fence)]
            random.shuffle(claims)
            with measure_cost(f"{commit_batch.__name__}, batches of {batch_size}, per receipt", len(claims)):
                for start in range(0, len(claims), batch_size):
                    await commit_batch(claims[start : start + batch_size])
            with measure_cost("final check, per edit", RANCH_COUNT):
                for ranch in ranches:
                    await check_rollouts(database, ranch.id, START)
    for ranch in ranches:
        await ranch.save("cows", FENCE_A)
    with measure_cost("poll, per open rollout", 100 * RANCH_COUNT):
        for _ in range(100):
            await poll_check_times(database, {ranch.id: START for ranch in ranches})
    with measure_cost("append, per event", RANCH_COUNT * 4 * HERD_SIZE):
        for ranch in ranches * 4:
            async with database.write(reuses_plans=True) as connection:
                await append_events(
                    connection, [NewEvent(ranch.id, "collar_overdue", START, COW_1)] * HERD_SIZE
                )
    with measure_cost("number, per event", RANCH_COUNT * 4 * HERD_SIZE):
        await number_events(database)


async def main():
    with tempfile.TemporaryDirectory() as directory:
        async with (
            LocalCluster(ClusterConfig(Path(directory), node_count=0)) as cluster,
            Database(cluster.database.url) as database,
        ):
            primary = cluster.database.nodes[await cluster.database.find_primary()]

            @contextmanager
            def measure_cost(name, count):
                initial_cpu_times = measure_cpu_times(cluster, primary)
                started_at = time.process_time()
                yield
                node_us = 1e6 * (time.process_time() - started_at) / count
                session_s = (measure_cpu_times(cluster, primary) - initial_cpu_times)["primary cuesta"]
                print(f"{name}: node {node_us:.0f} µs, primary {1e6 * session_s / count:.0f} µs", flush=True)

            await run_benchmark(database, measure_cost)


if __name__ == "__main__":
    asyncio.run(main())
