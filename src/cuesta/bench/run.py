"""Runs a benchmark: starts the generators and, unless a cluster is given, a local cluster."""

import asyncio
import contextlib
import json
import math
import os
import secrets
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path

from cuesta.bench.generator import Generator
from cuesta.bench.plan import LoadPlan, Target, Traffic, plan_ranches
from cuesta.bench.report import BenchReport, build_report
from cuesta.bench.usage import Usage, count_slow_path_webhooks, measure_usage
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.cluster.network.ports import LOOPBACK_HOST
from cuesta.simulator.run.errors import translate_errors
from cuesta.simulator.run.shared_clock import SharedClock
from cuesta.simulator.run.worker_process import WorkerPool, start_worker_pool

START_DELAY_S = 2.0  # Lets the nodes finish loading the last edits of the set-up.
RATE_PER_NGINX_WORKER = 10_000  # About 60% of a core.
LOAD_BALANCER_NICENESS = -10

# Takes a description of the current step, and the elapsed seconds of load.
ProgressCallback = Callable[[str, int], None]


@dataclass(frozen=True)
class LocalSetup:
    node_count: int
    database_node_count: int
    core_count: int | None  # Confines the cluster to this many CPUs, and the generators to the others.
    kill_node_at_s: int | None
    is_encrypted: bool


@dataclass(frozen=True)
class RemoteSetup:
    """A running cluster, whose nodes are configured to send downlinks to `queue_address`."""

    target: Target
    queue_address: tuple[str, int]
    queue_key: str = field(repr=False)


@dataclass(frozen=True)
class BenchOptions:
    collar_count: int
    seed: int
    generator_count: int
    load: LoadPlan
    traffic: Traffic
    setup: LocalSetup | RemoteSetup


async def run_bench(options: BenchOptions, show_progress: ProgressCallback) -> BenchReport:
    setup, cluster = options.setup, None
    ranches = plan_ranches(options.collar_count, options.seed)
    generator_count = min(options.generator_count, len(ranches))
    shares = [ranches[index::generator_count] for index in range(generator_count)]
    cpus = sorted(os.sched_getaffinity(0))
    core_count = setup.core_count if isinstance(setup, LocalSetup) else None
    async with contextlib.AsyncExitStack() as stack:
        stack.enter_context(translate_errors())
        show_progress("Starting", 0)
        os.sched_setaffinity(0, cpus[core_count:])  # Child processes inherit it.
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="cuesta-bench-")))
        clock = SharedClock(directory / "clock")
        node_clock = clock if isinstance(setup, LocalSetup) else None
        factories = [
            partial(Generator, share, options.collar_count, options.traffic, node_clock) for share in shares
        ]
        pool = await stack.enter_async_context(start_worker_pool(list(factories)))
        if isinstance(setup, RemoteSetup):
            await pool.call_all(Generator.start_queue_api, setup.queue_key, setup.queue_address)
            target = setup.target
        else:
            key = secrets.token_hex()
            urls = await pool.call_all(Generator.start_queue_api, key, (LOOPBACK_HOST, 0))
            ranch_urls = {
                each.ranch_id: url for url, share in zip(urls, shares, strict=True) for each in share
            }
            os.sched_setaffinity(0, cpus[:core_count])
            cluster = await stack.enter_async_context(
                _create_cluster(setup, options, directory, key, ranch_urls, clock)
            )
            os.sched_setaffinity(0, cpus[core_count:])
            _prioritize_load_balancers(cluster)
            target = Target(cluster.urls, cluster.secrets.admin_token, cluster.secrets.webhook_token)
        return await _measure_cluster(options, pool, target, cluster, show_progress)


def _create_cluster(
    setup: LocalSetup,
    options: BenchOptions,
    directory: Path,
    key: str,
    ranch_urls: dict[str, str],
    clock: SharedClock,
) -> LocalCluster:
    environment = {
        "CUESTA_NETWORK_SERVER": options.traffic.dialect.value,
        "CUESTA_MAX_DOWNLINKS_PER_MINUTE": str(options.traffic.max_downlinks_per_minute),
        "CUESTA_RX1_DELAY_S": "0",  # This radio has no RX2 for a node to select by enqueuing late.
        "CUESTA_NETWORK_SERVER_KEY": key,
        "CUESTA_NETWORK_SERVER_URLS": json.dumps(ranch_urls, separators=(",", ":")),
    }
    config = ClusterConfig(
        directory, setup.node_count, setup.database_node_count, environment, is_encrypted=setup.is_encrypted
    )
    worker_count = math.ceil(max(options.load.rates) / RATE_PER_NGINX_WORKER / config.machine_count)
    return LocalCluster(replace(clock.configure_nodes(config), load_balancer_worker_count=worker_count))


def _prioritize_load_balancers(cluster: LocalCluster) -> None:
    """In production, the webhooks' load balancer has its own host. Without CPU time it cannot shed load.

    Linux gives each service's session an equal share, and only root can raise it (journal/overload.md).
    """
    for load_balancer in cluster.load_balancers:
        with contextlib.suppress(OSError):
            Path(f"/proc/{load_balancer.pid}/autogroup").write_text(str(LOAD_BALANCER_NICENESS))


async def _measure_cluster(
    options: BenchOptions,
    pool: WorkerPool[Generator],
    target: Target,
    cluster: LocalCluster | None,
    show_progress: ProgressCallback,
) -> BenchReport:
    load = options.load
    duration_s = len(load.rates) * load.phase_duration_s
    kill_at_s = options.setup.kill_node_at_s if isinstance(options.setup, LocalSetup) else None
    usages: list[dict[str, Usage]] = [measure_usage(cluster)]
    show_progress(f"Registering {options.collar_count:,} collars", 0)
    await pool.call_all(Generator.register_fleet, target)
    started_at = time.monotonic() + START_DELAY_S
    async with asyncio.TaskGroup() as tasks:
        generation = tasks.create_task(pool.call_all(Generator.generate_load, load, started_at))
        for elapsed_s in range(duration_s + 1):
            await asyncio.sleep(started_at + elapsed_s - time.monotonic())
            if elapsed_s % load.phase_duration_s == 0:
                usages.append(measure_usage(cluster))
            if cluster and elapsed_s == kill_at_s:
                await cluster.inject_fault("kill", "backend")
            show_progress("Sending webhooks", elapsed_s)
    show_progress("Verifying every collar", duration_s)
    violations = [each for part in await pool.call_all(Generator.verify_fleet) for each in part]
    slow_path_count = await count_slow_path_webhooks(cluster)
    return build_report(options.collar_count, load, generation.result(), usages, slow_path_count, violations)
