"""Runs a benchmark: starts the generators and, unless a cluster is given, a local cluster."""

import asyncio
import contextlib
import json
import os
import secrets
import tempfile
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

from cuesta.bench.generator import Generator
from cuesta.bench.group_generator import GroupGenerator
from cuesta.bench.operator import Operator
from cuesta.bench.plan import (
    RANCHES_PER_CELL,
    LoadPlan,
    RanchPlan,
    Target,
    Traffic,
    plan_ranches,
    split_ranches,
)
from cuesta.bench.report import BenchReport, build_report
from cuesta.bench.usage import Usage, measure_usage
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.cluster.network.ports import LOOPBACK_HOST
from cuesta.integrations.dialect import Dialect
from cuesta.simulator.run.errors import translate_errors
from cuesta.simulator.run.shared_clock import SharedClock
from cuesta.simulator.run.worker_process import WorkerPool, start_worker_pool

START_DELAY_S = 2.0  # This delay lets the nodes finish loading the last edits of the set-up.
INGRESS_NICENESS = -10  # This gives about ten times the scheduling weight of another service.

# The callback takes a description of the current step, and the elapsed seconds of load.
ProgressCallback = Callable[[str, int], None]
# A disturbance runs concurrently with the load. Its last argument is the monotonic time at which the load
# starts.
Disturbance = Callable[[LocalCluster, WorkerPool[Generator], float], Coroutine[Any, Any, None]]


@dataclass(frozen=True)
class LocalSetup:
    node_count: int
    database_node_count: int
    core_count: int | None  # This confines the cluster to this many CPUs, and the generators to the others.
    kill_node_at_s: int | None
    is_encrypted: bool
    disturb_cluster: Disturbance | None = None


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
    ranches_per_cell: int = RANCHES_PER_CELL
    large_ranch_size: int = 0
    # The warm-up is off by default, because a million collars need over a minute. Turn it on to measure a
    # fleet in service: a collar's first report costs the database twice as much as a later one
    # (journal/ingress.md).
    warms_up: bool = False


async def run_bench(options: BenchOptions, show_progress: ProgressCallback) -> BenchReport:
    setup = options.setup
    cluster = None
    ranches = plan_ranches(
        options.collar_count, options.seed, options.ranches_per_cell, options.large_ranch_size
    )
    shares = split_ranches(ranches, options.generator_count)
    cpus = sorted(os.sched_getaffinity(0))
    core_count = setup.core_count if isinstance(setup, LocalSetup) else None
    async with contextlib.AsyncExitStack() as stack:
        stack.enter_context(translate_errors())
        show_progress("Starting", 0)
        os.sched_setaffinity(0, cpus[core_count:])  # Child processes inherit the CPU affinity.
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="cuesta-bench-")))
        clock = SharedClock(directory / "clock")
        node_clock = clock if isinstance(setup, LocalSetup) else None
        generator_type = GroupGenerator if options.traffic.group_fraction else Generator
        factories = [
            partial(generator_type, share, options.collar_count, options.traffic, node_clock)
            for share in shares
        ]
        pool = await stack.enter_async_context(start_worker_pool(list(factories)))
        if isinstance(setup, RemoteSetup):
            await pool.call_all(Generator.start_queue_api, setup.queue_key, setup.queue_address)
            target = setup.target
        else:
            key = secrets.token_hex()
            urls = await pool.call_all(Generator.start_queue_api, key, (LOOPBACK_HOST, 0))
            settings = {
                "CUESTA_NETWORK_SERVER_KEY": key,
                "CUESTA_NETWORK_SERVER_URLS": _encode_ranch_urls(shares, urls),
            }
            if options.traffic.group_fraction and options.traffic.dialect == Dialect.CHIRPSTACK:
                broker_urls = await pool.call_all(Generator.start_gateway_broker, key)
                settings["CUESTA_GATEWAY_BROKER_URLS"] = _encode_ranch_urls(shares, broker_urls)
            os.sched_setaffinity(0, cpus[:core_count])
            cluster = await stack.enter_async_context(
                _create_cluster(setup, options, directory, settings, clock)
            )
            os.sched_setaffinity(0, cpus[core_count:])
            _prioritize_ingress(cluster)
            target = Target(
                cluster.urls,
                [cluster.webhook_url],
                cluster.secrets.admin_token,
                cluster.secrets.webhook_token,
            )
        return await _measure_cluster(options, pool, target, cluster, show_progress)


def _encode_ranch_urls(shares: list[list[RanchPlan]], urls: list[str]) -> str:
    """`urls` has the URL of each share's generator."""
    ranch_urls = {each.ranch_id: url for url, share in zip(urls, shares, strict=True) for each in share}
    return json.dumps(ranch_urls, separators=(",", ":"))


def _create_cluster(
    setup: LocalSetup,
    options: BenchOptions,
    directory: Path,
    server_settings: dict[str, str],
    clock: SharedClock,
) -> LocalCluster:
    environment = {
        "CUESTA_NETWORK_SERVER": options.traffic.dialect.value,
        "CUESTA_MAX_DOWNLINKS_PER_MINUTE": str(options.traffic.max_downlinks_per_minute),
        "CUESTA_GROUP_DELIVERY": str(options.traffic.group_fraction > 0),
        "CUESTA_RX1_DELAY_S": "0",  # This radio has no RX2 for a node to select by enqueuing late.
        **server_settings,
    }
    config = ClusterConfig(
        directory,
        setup.node_count,
        setup.database_node_count,
        environment,
        is_encrypted=setup.is_encrypted,
        ingress_worker_count=None,
    )
    return LocalCluster(clock.configure_nodes(config))


def _prioritize_ingress(cluster: LocalCluster) -> None:
    """Give the ingress the CPU weight of its systemd unit. Only root can."""
    with contextlib.suppress(OSError):
        Path(f"/proc/{cluster.ingresses[0].pid}/autogroup").write_text(str(INGRESS_NICENESS))


async def _measure_cluster(
    options: BenchOptions,
    pool: WorkerPool[Generator],
    target: Target,
    cluster: LocalCluster | None,
    show_progress: ProgressCallback,
) -> BenchReport:
    load = options.load
    duration_s = len(load.rates) * load.phase_duration_s
    local_setup = options.setup if isinstance(options.setup, LocalSetup) else None
    usages: list[dict[str, Usage]] = [measure_usage(cluster)]
    verb = "Registering and grouping" if options.traffic.group_fraction else "Registering"
    show_progress(f"{verb} {options.collar_count:,} collars", 0)
    await pool.call_all(Generator.register_fleet, target)
    async with contextlib.aclosing(Operator(target, options.seed)) as operator, asyncio.TaskGroup() as tasks:
        await operator.create_release_ranch()
        if not options.traffic.group_fraction:  # Otherwise the warm-up has announced them.
            show_progress("Warming up", 0)
            await pool.call_all(Generator.send_first_reports, options.warms_up)
        show_progress("Waiting for the placement", 0)
        await operator.wait_for_placement()
        if options.warms_up and not options.traffic.group_fraction:
            await pool.call_all(Generator.repeat_pending_reports)
        started_at = time.monotonic() + START_DELAY_S
        generation = tasks.create_task(pool.call_all(Generator.generate_load, load, started_at))
        releases = tasks.create_task(operator.measure_releases(started_at, duration_s))
        if cluster and local_setup and local_setup.disturb_cluster:
            tasks.create_task(local_setup.disturb_cluster(cluster, pool, started_at))
        for elapsed_s in range(duration_s + 1):
            await asyncio.sleep(started_at + elapsed_s - time.monotonic())
            if elapsed_s % load.phase_duration_s == 0:
                usages.append(measure_usage(cluster))
            if cluster and local_setup and elapsed_s == local_setup.kill_node_at_s:
                await cluster.inject_fault("kill", "backend")
            show_progress("Sending webhooks", elapsed_s)
    show_progress("Verifying every collar", duration_s)
    violations = [each for part in await pool.call_all(Generator.verify_fleet) for each in part]
    results = generation.result()
    results[0].samples["release"] = releases.result()
    return build_report(options.collar_count, load, results, usages, violations)
