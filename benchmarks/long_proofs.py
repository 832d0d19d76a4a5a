"""Times year-long proofs of 110 collars, and another ranch's proofs while 20 of them are requested at once.

It runs through the load balancer, with one node.

Usage, in the repository root: python -m benchmarks.long_proofs
"""

import asyncio
import statistics
import tempfile
import time
from collections import Counter
from datetime import UTC, datetime
from pathlib import Path

import psutil
from pyreqwest.client import ClientBuilder

from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.storage.connection.database import Database
from cuesta.storage.delivery.changes import load_ranch
from cuesta.storage.delivery.claims import record_claims
from cuesta.storage.maintenance.upgrade import migrate
from tests.support.fences import create_paddock
from tests.support.storage import RanchDriver, build_claim

COLLAR_COUNT = 110
DAY_COUNT = 365
DAY_S = 86400
CONCURRENT_REQUEST_COUNT = 20
START = time.time() - DAY_COUNT * DAY_S


async def create_history(database, fleet_key, ranch_id, first_index, day_count):
    ranch = RanchDriver(database, ranch_id)
    ranch.now = START
    await ranch.create(cows=[f"{first_index + index:016X}" for index in range(COLLAR_COUNT)])
    for day in range(day_count):
        ranch.now = START + day * DAY_S
        await ranch.save("cows", create_paddock(day))
        records = (await load_ranch(database, ranch_id, fleet_key)).collars
        claims = [build_claim(record, received_at=ranch.now + index) for index, record in enumerate(records)]
        await record_claims(database, claims, fleet_key)


def get_peak_memory_mib(node):
    """Return the highest peak resident memory of the node's workers."""
    statuses = (Path(f"/proc/{each.pid}/status").read_text() for each in node.children(recursive=True))
    return max(int(status.partition("VmHWM:")[2].split()[0]) for status in statuses) // 1024


async def main(directory):
    config = ClusterConfig(directory, node_count=0, database_node_count=1)
    async with LocalCluster(config) as cluster, Database(cluster.database.url) as database:
        await migrate(database)
        fleet_key = bytes.fromhex(cluster.secrets.fleet_key)
        await create_history(database, fleet_key, "long", 1000, DAY_COUNT)
        await create_history(database, fleet_key, "short", 2000, 1)
    config = ClusterConfig(directory, node_count=1, database_node_count=1)
    async with LocalCluster(config) as cluster, ClientBuilder().build() as http:

        async def request_proof(ranch_id, resource):
            start = f"{datetime.fromtimestamp(START, UTC):%Y-%m-%dT%H:%M}"
            url = f"{cluster.url}/v1/ranches/{ranch_id}/{resource}?herd_id=cows&start={start}"
            started_at = time.monotonic()
            response = await http.get(url).bearer_auth(cluster.secrets.admin_token).build().send()
            byte_count = len(await response.bytes())
            return response.status, time.monotonic() - started_at, byte_count

        for ranch_id in ("short", "long"):
            for resource in ("proof", "proof.html") * 2:
                status, duration_s, byte_count = await request_proof(ranch_id, resource)
                print(
                    f"{ranch_id} {resource}: status {status}, {duration_s:.2f} s, {byte_count / 1e6:.1f} MB"
                )
        flood = asyncio.gather(
            *(request_proof("long", "proof.html") for _ in range(CONCURRENT_REQUEST_COUNT))
        )
        results = []
        while not flood.done():
            results.append(await request_proof("short", "proof.html"))
        durations_s = [duration_s for _, duration_s, _ in results]
        print(f"concurrent long proofs: statuses {dict(Counter(result[0] for result in await flood))}")
        print(
            f"other ranch: statuses {dict(Counter(result[0] for result in results))}, "
            f"median {statistics.median(durations_s):.2f} s, maximum {max(durations_s):.2f} s"
        )
        print(f"peak memory of a worker: {get_peak_memory_mib(psutil.Process(cluster.nodes[0].pid))} MiB")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(main(Path(temporary_directory)))
