"""Releases every ranch of the dawn benchmark's fleet with one request, in the middle of its load.

    python -m benchmarks.area_release [--collars 417000] [--ranches 1000] [--nodes 6] [--rate 7500]

The final verification does not know of the release, so the script checks the database instead.
"""

import argparse
import asyncio
import math
import time

import uvloop

from cuesta.bench import plan
from cuesta.bench.plan import LoadPlan, Traffic
from cuesta.bench.run import BenchOptions, run_bench
from cuesta.bench.setups import LocalSetup
from cuesta.cli.simulation.bench import COLLARS_PER_GENERATOR
from cuesta.client.api import CuestaClient
from cuesta.schema.releases import CooperativeReleaseRequest
from cuesta.storage.connection.primary import open_connection

DAWN_UPLINKS_PER_COLLAR_S = 1100 / 60_000
UPLINKS_PER_GENERATOR_S = 1500
SELECT_STATE = """
    SELECT count(*) FILTER (WHERE is_pending), count(change_id), count(error_code) FROM release_tasks
"""
SELECT_CENTER = "SELECT longitude / 1e5, latitude / 1e5 FROM contacts WHERE longitude NOTNULL LIMIT 1"


async def measure_call(name, call):
    started_at = time.monotonic()
    result = await call
    print(f"{name}: {time.monotonic() - started_at:.2f} s, {len(result.herds)} herds", flush=True)
    return result


async def release_fleet(cluster, phase_duration_s, started_at):
    connection = await open_connection(cluster.database.url)
    async with CuestaClient(cluster.urls, cluster.secrets.admin_token) as client:
        ranch_ids = [row[0] for row in await connection.fetch("SELECT ranch_id FROM ranches")]
        ranch_ids = [each for each in ranch_ids if "-release-" not in each]
        await asyncio.sleep(started_at - time.monotonic())
        x, y = map(float, await connection.fetchrow(SELECT_CENTER))
        ring = [[x - 1, y - 1], [x + 1, y - 1], [x + 1, y + 1], [x - 1, y + 1], [x - 1, y - 1]]
        area = CooperativeReleaseRequest(geometry={"type": "Polygon", "coordinates": [ring]})
        await measure_call("dry run of an area", client.releases.start_release(area, dry_run=True))

        await asyncio.sleep(started_at + phase_duration_s - time.monotonic())
        sent_at = time.monotonic()
        request = CooperativeReleaseRequest(ranch_ids=ranch_ids)
        answer = asyncio.create_task(measure_call("answer", client.releases.start_release(request)))
        saved_s = None
        while True:
            pending_count, applied_count, failed_count = await connection.fetchrow(SELECT_STATE)
            if pending_count or applied_count:
                saved_s = saved_s or time.monotonic() - sent_at
                if not pending_count:
                    break
            await asyncio.sleep(0.1)
        print(
            f"{len(ranch_ids)} ranches: saved in {saved_s:.2f} s, {applied_count} applied in",
            f"{time.monotonic() - sent_at:.2f} s, {failed_count} failed",
            flush=True,
        )
        await measure_call("progress", client.releases.get_release((await answer).id))
    await connection.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--collars", type=int, default=417_000)
    parser.add_argument("--ranches", type=int, default=1000)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--database-nodes", type=int, default=3)
    parser.add_argument("--rate", type=int, help="Uplinks per second. Default: those of this fleet's dawn.")
    parser.add_argument("--duration", type=int, default=15, help="The seconds of each of three phases.")
    arguments = parser.parse_args()
    plan.COLLARS_PER_RANCH = arguments.collars / arguments.ranches
    rate = arguments.rate or round(DAWN_UPLINKS_PER_COLLAR_S * arguments.collars)
    generator_count = math.ceil(
        max(rate / UPLINKS_PER_GENERATOR_S, arguments.collars / COLLARS_PER_GENERATOR)
    )
    setup = LocalSetup(
        arguments.nodes,
        arguments.database_nodes,
        generator_count,
        None,
        is_encrypted=True,
        disturb_cluster=lambda cluster, _, started_at: release_fleet(cluster, arguments.duration, started_at),
    )
    load = LoadPlan([rate] * 3, arguments.duration)
    options = BenchOptions(arguments.collars, 1, load, Traffic(), setup, warms_up=True)
    report = uvloop.run(run_bench(options, lambda *_: None))
    for name, phase in zip(("before", "during", "after"), report.phases, strict=True):
        receipts, webhooks, edits = (phase.operations[each] for each in ("receipt", "webhook", "edit"))
        print(
            f"{name}: {receipts.failure_count} of {receipts.success_count + receipts.failure_count} receipts",
            f"and {webhooks.failure_count} webhooks failed, p99 of receipts {receipts.p99_ms} ms,",
            f"of edits {edits.p99_ms} ms, at {rate} uplinks/s",
        )


if __name__ == "__main__":
    main()
