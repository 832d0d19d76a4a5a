"""Attributes the CPU time and latency of edits and releases: `python -m benchmarks.edit_costs --help`.

Three nodes run with TLS on the replicated store. Farmers with stored tokens move herds of 110 collars between
adjoining paddocks at a fixed rate. Every collar has a position, and has confirmed its previous fence. Costs
are in milliseconds per request, without those of the idle cluster, and include the loads of the owner and the
standby, and the first check of the rollout.
"""

import argparse
import asyncio
import contextlib
import json
import math
import random
import tempfile
import time
from pathlib import Path

import asyncpg
import numpy as np
import uvloop

from benchmarks.checkouts import use_checkout
from benchmarks.load.distant_store import DistantStoreCluster
from benchmarks.load.store_costs import SELECT_STATEMENTS, measure_cpu_times
from cuesta.bench.plan import HERD_SIZE
from cuesta.client.transport import Request, RetryPolicy, Transport
from cuesta.cluster.local import ClusterConfig
from cuesta.deploy.configuration import POSTGRESQL_PARAMETERS
from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.fence import GRID_UNITS_PER_DEGREE
from cuesta.protocol.report import Containment
from cuesta.storage.connection.primary import open_connection

PADDOCK_RADIUS = 0.004  # In degrees.
SETTLING_TIME_S = 6  # Rollouts are checked within this time.
PROCESS_KINDS = {
    "workers": ["backend python"],
    "nodes": ["backend main"],
    "sessions": ["primary cuesta"],
    "replication": ["primary walsender", "standby walreceiver", "standby startup"],
}

# This stands in for the uplinks of the collars that have a new version.
CONFIRM_ALL = f"""
    WITH confirmed AS (
        UPDATE collars SET confirmed_version = desired_version, confirmed_at = $1, queued_at = NULL,
            held_versions = desired_version || held_versions[:7]
        WHERE confirmed_version < desired_version RETURNING *
    ), receipt AS (
        INSERT INTO receipts (dev_eui, version, kind, ranch_id, tag, received_at, gateway_ids)
        SELECT dev_eui, confirmed_version, 'confirmed', ranch_id, 'abcd', $1, '{{gateway}}' FROM confirmed
    )
    INSERT INTO contacts (
        dev_eui, seen_at, position_at, reported_at, longitude, latitude, reported_version, settled_version,
        containment, handover, capabilities, fragment_count
    )
    SELECT dev_eui, $1, $1, $1, $2 + (random() * 100)::integer, $3 + (random() * 100)::integer,
        confirmed_version, confirmed_version, {Containment.CONTAINED}, 0,
        {REFERENCE_CAPABILITIES.to_int()}, 0
    FROM confirmed ON CONFLICT (dev_eui) DO UPDATE
    SET (seen_at, position_at, reported_at, longitude, reported_version, settled_version)
        = ($1, $1, $1, excluded.longitude, excluded.reported_version, excluded.settled_version)
"""

generator = random.Random(1)


def get_center(paddock_index):
    return -4.5 + 1.4 * PADDOCK_RADIUS * paddock_index, 40.2


def generate_paddock(paddock_index):
    longitude, latitude = get_center(paddock_index)
    corners = [(index * math.tau / 32, PADDOCK_RADIUS * generator.uniform(0.9, 1)) for index in range(32)]
    ring = [
        [longitude + size * math.cos(angle), latitude + size * math.sin(angle)] for angle, size in corners
    ]
    return {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}


async def call_api(transport, method, path, body=None):
    request = Request(method, f"/v1/ranches/{path}", body=json.dumps(body).encode())
    return json.loads(await transport.send_request(request))


class Fleet:
    def __init__(self, cluster, connection):
        self.cluster = cluster
        self.connection = connection
        self.farmers = {}  # The key is the ranch id.
        self.herds = []  # Each is a ranch id and a herd id.
        self.paddock_index = 0

    async def add_ranch(self, admin, ranch_id, collar_count):
        herd_ids = [f"herd-{index}" for index in range(collar_count // HERD_SIZE)]
        collars = [
            {"dev_eui": generator.randbytes(8).hex(), "herd_id": each} for each in herd_ids * HERD_SIZE
        ]
        await call_api(admin, "PUT", ranch_id, {"name": ranch_id, "queue_limit": 100_000})
        await call_api(admin, "POST", f"{ranch_id}/collars", {"collars": collars})
        token = await call_api(admin, "POST", f"{ranch_id}/tokens", {"name": "farmer", "role": "farmer"})
        url = generator.choice(self.cluster.urls)
        self.farmers[ranch_id] = Transport([url], token["token"], RetryPolicy(), None)
        self.herds += [(ranch_id, each) for each in herd_ids]

    def list_edits(self):
        generator.shuffle(self.herds)
        return [
            (ranch_id, "edits", {"herd_id": herd_id, "geometry": generate_paddock(self.paddock_index)})
            for ranch_id, herd_id in self.herds
        ]

    def list_requests(self, path):
        return [(ranch_id, path, {}) for ranch_id in self.farmers]

    async def send_requests(self, requests, rate):
        """Return the latencies in milliseconds, each from the time at which its request was due."""
        started_at = time.monotonic()

        async def send_request(due_at, ranch_id, path, body):
            await asyncio.sleep(due_at - time.monotonic())
            await call_api(self.farmers[ranch_id], "POST", f"{ranch_id}/{path}", body)
            return 1000 * (time.monotonic() - due_at)

        return await asyncio.gather(
            *(send_request(started_at + index / rate, *each) for index, each in enumerate(requests))
        )

    async def confirm_moves(self):
        with contextlib.suppress(asyncpg.UndefinedColumnError):  # Release 0.4.2 has this column.
            await self.connection.execute("ALTER TABLE contacts ALTER received_fragment_count SET DEFAULT 0")
        center = [round(each * GRID_UNITS_PER_DEGREE) for each in get_center(self.paddock_index)]
        await self.connection.execute(CONFIRM_ALL, time.time(), *center)
        self.paddock_index += 1
        await asyncio.sleep(SETTLING_TIME_S)


class CostMeter:
    def __init__(self, cluster, primary, superuser, statement_count):
        self.measure_cpu_times = lambda: measure_cpu_times(cluster, primary)
        self.superuser = superuser
        self.statement_count = statement_count

    async def measure_usage(self, operation):
        """Return the operation's result, and the duration, CPU times and statements until it has settled."""
        if self.statement_count:
            await self.superuser.execute("SELECT pg_stat_statements_reset()")
        started_at, cpu_times = time.monotonic(), self.measure_cpu_times()
        result = await operation
        await asyncio.sleep(SETTLING_TIME_S)
        cpu_times = self.measure_cpu_times() - cpu_times
        statements = await self.superuser.fetch(SELECT_STATEMENTS) if self.statement_count else []
        return result, time.monotonic() - started_at, cpu_times, statements

    async def print_costs(self, name, operation):
        _, idle_s, idle_times, idle_statements = await self.measure_usage(asyncio.sleep(0))
        latencies, duration_s, cpu_times, statements = await self.measure_usage(operation)
        count, idle_ratio = len(latencies), duration_s / idle_s
        costs = {
            label: 1000 * sum(cpu_times[kind] - idle_ratio * idle_times[kind] for kind in kinds) / count
            for label, kinds in PROCESS_KINDS.items()
        }
        print(
            f"{count} x {name}: CPU {sum(costs.values()):.1f} =",
            " + ".join(f"{label} {cost:.1f}" for label, cost in costs.items()),
            "; latency p50 {:.0f}, p99 {:.0f}, max {:.0f}".format(*np.percentile(latencies, [50, 99, 100])),
            flush=True,
        )
        if statements:
            idle_count = idle_ratio * sum(row["calls"] for row in idle_statements)
            print(f"{(sum(row['calls'] for row in statements) - idle_count) / count:.1f} statements")
            print("execution ms, planning ms, calls and WAL bytes per request")
        for execution_ms, planning_ms, call_count, _, wal_bytes, query in statements[: self.statement_count]:
            print(
                f"{execution_ms / count:8.2f} {planning_ms / count:6.2f} {call_count / count:6.1f}",
                f"{wal_bytes / count:8.0f}",
                " ".join(query.split())[:110],
            )


async def run_benchmark(cluster, arguments):
    primary = cluster.database.nodes[await cluster.database.find_primary()]
    superuser = await asyncpg.connect(primary.superuser_url)
    if arguments.statements:
        await superuser.execute("CREATE EXTENSION pg_stat_statements")
    meter = CostMeter(cluster, primary, superuser, arguments.statements)
    fleet = Fleet(cluster, await open_connection(primary.superuser_url.rpartition("/")[0] + "/cuesta"))
    admin = Transport(cluster.urls, cluster.secrets.admin_token, RetryPolicy(), None)
    for index in range(arguments.ranches):
        await fleet.add_ranch(admin, f"ranch-{index}", arguments.collars)
    await fleet.send_requests(fleet.list_edits(), arguments.rate)
    for _ in range(arguments.rounds):
        await fleet.confirm_moves()
        await meter.print_costs("edit", fleet.send_requests(fleet.list_edits(), arguments.rate))
    await fleet.confirm_moves()
    for path in ["release", "release/undo"] * arguments.releases:
        await meter.print_costs(path, fleet.send_requests(fleet.list_requests(path), arguments.release_rate))
    for client in (admin, *fleet.farmers.values(), superuser, fleet.connection):
        await client.close()


async def main(arguments):
    if arguments.statements:
        POSTGRESQL_PARAMETERS["shared_preload_libraries"] = "pg_stat_statements"
        POSTGRESQL_PARAMETERS["pg_stat_statements.track_planning"] = "on"
    use_checkout(arguments.checkout)
    with tempfile.TemporaryDirectory() as directory:
        config = ClusterConfig(Path(directory), is_encrypted=True)
        async with DistantStoreCluster(config, arguments.delay / 1000) as cluster:
            await run_benchmark(cluster, arguments)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--checkout", type=Path, default=Path(), help="Whose nodes to run.")
    parser.add_argument("--ranches", type=int, default=100)
    parser.add_argument("--collars", type=int, default=440, help="Of each ranch.")
    parser.add_argument("--rate", type=float, default=50, help="Edits per second.")
    parser.add_argument("--rounds", type=int, default=1, help="How often each herd is moved.")
    parser.add_argument("--releases", type=int, default=1, help="How often each ranch is released.")
    parser.add_argument("--release-rate", type=float, default=50, help="Releases per second.")
    parser.add_argument("--delay", type=int, default=0, help="Milliseconds per round trip to the store.")
    parser.add_argument("--statements", type=int, default=0, help="How many of the costliest to list.")
    uvloop.run(main(parser.parse_args()))
