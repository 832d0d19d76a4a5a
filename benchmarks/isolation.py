"""A small ranch's enqueue and edit latency, while another ranch puts each of several loads on its node.

    python -m benchmarks.isolation [--checkout DIRECTORY] [--cores N] [LOAD]...

The cluster has one node and the replicated store. `--cores` confines all of it to that many CPUs.
"""

import argparse
import asyncio
import contextlib
import json
import os
import tempfile
import time
from functools import partial
from pathlib import Path

import psutil
import uvloop

from benchmarks.checkouts import use_checkout
from benchmarks.isolation_loads import Loads, make_circle
from cuesta.bench.generator import Generator
from cuesta.bench.plan import LoadPlan, Mix, RanchPlan, Target, Traffic
from cuesta.client.transport import Request, RetryPolicy, Transport
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.simulator.measurement.samples import Samples, summarize_samples
from cuesta.simulator.run.shared_clock import SharedClock
from cuesta.simulator.run.worker_process import start_worker_pool

LOAD_NAMES = [name.removeprefix("prepare_") for name in vars(Loads) if name.startswith("prepare_")][1:]
DURATION_S = 12
UPLINK_RATE = 60
COLLAR_COUNT = 440
TRAFFIC = Traffic(Mix.ENQUEUE_HEAVY, max_downlinks_per_minute=0, protocol_1_fraction=1)


async def time_edits(transport, started_at):
    samples = Samples(started_at)
    while (now := time.monotonic()) < started_at + DURATION_S:
        geometry = make_circle(-4.5, 40.2, 0.002 + now % 100 / 1e4)
        body = json.dumps({"herd_id": "a", "geometry": geometry}).encode()
        await transport.send_request(Request("POST", "/v1/ranches/editor/edits", body=body))
        samples.record_success(now, time.monotonic())
        await asyncio.sleep(0.1)
    return summarize_samples([samples], range(DURATION_S))


def measure_peak_mib(node, started_at):
    """Return the peak growth of the resident memory of the node's processes."""
    totals = []
    while time.monotonic() < started_at + DURATION_S:
        with contextlib.suppress(psutil.NoSuchProcess):
            totals.append(sum(process.memory_info().rss for process in node.list_processes()))
        time.sleep(0.2)
    return (max(totals) - totals[0]) / 2**20


async def measure_load(name, generator, loads, cluster, transport):
    await loads.call(Loads.prepare_load, name)
    await generator.register_fleet(
        Target(
            [cluster.url], [cluster.webhook_url], cluster.secrets.admin_token, cluster.secrets.webhook_token
        )
    )
    await generator.start_warm_up(is_whole_fleet=True)
    await asyncio.sleep(2)
    started_at = time.monotonic()
    result, statuses, edits, peak_mib = await asyncio.gather(
        generator.generate_load(LoadPlan([UPLINK_RATE], DURATION_S), started_at),
        loads.call(Loads.run_load, DURATION_S),
        time_edits(transport, started_at),
        asyncio.to_thread(measure_peak_mib, cluster.nodes[0], started_at),
    )
    enqueues = summarize_samples([result.samples["enqueue"]], range(DURATION_S))
    print(
        f"{name}: enqueue p99 {enqueues.p99_ms} ms of {enqueues.success_count},",
        f"{sum(result.failure_statuses.values())} refused,",
        f"edit p99 {edits.p99_ms:.0f} ms, +{peak_mib:.0f} MiB,",
        f"load {statuses}",
    )


async def main(names, core_count):
    # The process that runs the loads needs this path.
    os.environ["PYTHONPATH"] = str(Path(__file__).parents[1])
    cpus = sorted(os.sched_getaffinity(0))
    async with contextlib.AsyncExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        clock = SharedClock(directory / "clock")
        plans = [
            RanchPlan(f"small-{index}", (2 << 56) + (index << 24), COLLAR_COUNT, cell_index=index)
            for index in range(len(names))
        ]
        generators = {each.ranch_id: Generator([each], COLLAR_COUNT, TRAFFIC, clock) for each in plans}
        urls = {key: await each.start_queue_api("key", ("127.0.0.1", 0)) for key, each in generators.items()}
        environment = {
            "CUESTA_NETWORK_SERVER_KEY": "key",
            "CUESTA_NETWORK_SERVER_URLS": json.dumps(urls),
            "CUESTA_RX1_DELAY_S": "0",
            "CUESTA_MAX_DOWNLINKS_PER_MINUTE": "0",
        }
        os.sched_setaffinity(0, cpus[:core_count])
        config = clock.configure_nodes(
            ClusterConfig(directory, 1, environment=environment, is_encrypted=True)
        )
        cluster = await stack.enter_async_context(LocalCluster(config))
        os.sched_setaffinity(0, cpus[core_count:])
        token = cluster.secrets.admin_token
        pool = await stack.enter_async_context(start_worker_pool([partial(Loads, cluster.url, token)]))
        transport = Transport([cluster.url], token, RetryPolicy(), None)
        stack.push_async_callback(transport.close)
        collars = json.dumps({"collars": [{"dev_eui": "0E" * 8, "herd_id": "a"}]}).encode()
        await transport.send_request(Request("PUT", "/v1/ranches/editor", body=b'{"name": "editor"}'))
        await transport.send_request(Request("POST", "/v1/ranches/editor/collars", body=collars))
        for name, generator in zip(names, generators.values(), strict=True):
            await measure_load(name, generator, pool.processes[0], cluster, transport)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--checkout", type=Path, default=Path())
    parser.add_argument("--cores", type=int)
    parser.add_argument("loads", nargs="*", help=f"Any of {', '.join(LOAD_NAMES)}.")
    arguments = parser.parse_args()
    use_checkout(arguments.checkout)
    uvloop.run(main(arguments.loads or LOAD_NAMES, arguments.cores))
