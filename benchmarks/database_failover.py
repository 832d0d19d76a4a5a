"""Measures how long commits stop after each fault of the replicated store.

Usage, in the repository root: python -m benchmarks.database_failover [TARGET ...]
"""

import asyncio
import itertools
import sys
import tempfile
import time
from pathlib import Path
from typing import get_args

from cuesta.cluster.faults import FaultAction
from cuesta.cluster.local import ClusterConfig, LocalCluster
from tests.support.cluster import RowWriter

DEFAULT_TARGETS = ["database_primary", "database_replica", "machine"]


async def measure_fault(cluster, action, target):
    async with RowWriter(cluster.database) as writer:
        fault = await cluster.inject_fault(action, target)
        await writer.wait_for_commits()
        recovery_started_at = time.monotonic()
        await cluster.recover_fault(fault)
        await cluster.database.wait_until_healthy()
        recovery_s = time.monotonic() - recovery_started_at
        lost_rows = await writer.find_lost_rows()
    gap_s = max(later - earlier for earlier, later in itertools.pairwise(writer.acknowledged_at.values()))
    print(
        f"{action:<10}{target:<18}write gap {gap_s:4.1f} s, recovery {recovery_s:4.1f} s, "
        f"{len(lost_rows)} of {len(writer.acknowledged_at)} acknowledged rows lost",
        flush=True,
    )


async def main():
    with tempfile.TemporaryDirectory() as directory:
        async with LocalCluster(ClusterConfig(Path(directory), node_count=0, partitionable=True)) as cluster:
            for target, action in itertools.product(sys.argv[1:] or DEFAULT_TARGETS, get_args(FaultAction)):
                await measure_fault(cluster, action, target)


if __name__ == "__main__":
    asyncio.run(main())
