"""`cuesta bench`: loads a cluster with the webhooks of the dawn peak, and verifies every collar."""

import math
import os
import time
from pathlib import Path
from typing import Annotated

import typer
import uvloop

from cuesta.bench.plan import (
    BACKLOG_DURATION_S,
    IDLE_INTERVAL_S,
    MAX_GROUP_WARM_UP_S,
    RANCHES_PER_CELL,
    LoadPlan,
    Mix,
    Traffic,
)
from cuesta.bench.report import BenchReport
from cuesta.bench.run import BenchOptions, run_bench
from cuesta.bench.setups import LocalFault, LocalSetup, RemoteSetup
from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.cli.common.output import JsonOption, create_progress, print_json, print_warning, stderr
from cuesta.cli.operations.cluster import load_spec
from cuesta.cli.simulation.bench_hosts import parse_spec_setup, parse_url_setup
from cuesta.cli.simulation.bench_report import print_report
from cuesta.cluster.spec import MAX_NODE_COUNT
from cuesta.deploy.configuration import REPLICATED_NODE_COUNT
from cuesta.integrations.dialect import Dialect
from cuesta.simulator.run.errors import SimulationError

DEFAULT_UPLINK_RATE = 1100
MAX_COLLAR_COUNT = 5_000_000
COLLARS_PER_GROUP_GENERATOR = 15_000  # The warm-up needs more generators than the load.
COLLARS_PER_GENERATOR = 125_000  # Each generator registers and verifies one ranch at a time.
# Each generator is then about half busy. More would spend their time on wake-ups (journal/generator-cost.md).
UPLINK_RATE_PER_GENERATOR = {
    (Mix.DAWN, Dialect.TTS): 2000,
    (Mix.DAWN, Dialect.CHIRPSTACK): 1200,
    (Mix.ENQUEUE_HEAVY, Dialect.TTS): 400,
    (Mix.ENQUEUE_HEAVY, Dialect.CHIRPSTACK): 400,
}
CONSOLES_PER_GENERATOR = 300
SATURATED_GENERATOR_CORES = 0.9
LISTED_VIOLATION_COUNT = 10

_LOCAL = "Local cluster (the default)"
_REMOTE = "Running cluster"


def bench(
    collars: Annotated[int, typer.Option(min=1, max=MAX_COLLAR_COUNT, help="The fleet's size.")] = 60_000,
    rate: Annotated[
        list[int] | None,
        typer.Option(
            min=0,
            max=10**6,
            help=f"Uplink webhooks per second (default {DEFAULT_UPLINK_RATE} uplinks); one per phase.",
        ),
    ] = None,
    duration: Annotated[int, typer.Option(min=1, max=86_400, help="Seconds per phase.")] = 30,
    edit_rate: Annotated[
        list[float] | None,
        typer.Option(
            min=0,
            max=10_000,
            help="Edits per second: one for all phases, or one for each. Default: those of dawn.",
        ),
    ] = None,
    release_rate: Annotated[int, typer.Option(min=0, max=1000, help="Emergency releases per second.")] = 1,
    backlog_at: Annotated[
        int | None, typer.Option(min=0, help="After this many seconds, also send a backlog of old reports.")
    ] = None,
    backlog_duration: Annotated[
        int, typer.Option(min=1, max=3600, help="The seconds of the fleet's reports in that backlog.")
    ] = BACKLOG_DURATION_S,
    consoles: Annotated[int, typer.Option(min=0, max=100_000, help="Keep this many consoles open.")] = 0,
    mix: Annotated[Mix, typer.Option(help="The proportions of the traffic.")] = Mix.DAWN,
    dialect: Annotated[Dialect, typer.Option(help="The network server to imitate.")] = Dialect.TTS,
    networks: Annotated[
        int, typer.Option(min=0, max=1000, help="Spread the cells over this many stored networks.")
    ] = 0,
    deduplicate: Annotated[bool, typer.Option(help="Otherwise each uplink is three webhooks.")] = True,
    max_downlinks_per_minute: Annotated[
        int | None, typer.Option(min=0, help="Per gateway; 0 for none. Default: 6 in the dawn mix, else 0.")
    ] = None,
    protocol_1_fraction: Annotated[
        float, typer.Option(min=0, max=1, help="The share of collars with the older firmware.")
    ] = Traffic.protocol_1_fraction,
    group_fraction: Annotated[
        float,
        typer.Option(
            min=0, max=1, help="The share of the other collars with protocol 3 and groups. Runs in real time."
        ),
    ] = Traffic.group_fraction,
    group_warm_up: Annotated[
        int, typer.Option(min=1, max=86_400, help="The most seconds of the fleet's time for forming groups.")
    ] = MAX_GROUP_WARM_UP_S,
    ranch_in_url: Annotated[
        bool, typer.Option(help="Otherwise the ingress must learn the ranch of each collar.")
    ] = True,
    ranches_per_cell: Annotated[
        int, typer.Option(min=1, max=100, help="The number of ranches that share a gateway.")
    ] = RANCHES_PER_CELL,
    large_ranch: Annotated[int, typer.Option(min=0, help="Put this many of the collars in one ranch.")] = 0,
    warm_up: Annotated[bool, typer.Option(help="Let every collar report once before the load.")] = False,
    seed: Annotated[int, typer.Option(min=0, max=0xFFFF, help="Selects ranch sizes, fences and ids.")] = 1,
    as_json: JsonOption = False,
    nodes: Annotated[
        int, typer.Option(min=1, max=MAX_NODE_COUNT, help="Backend nodes.", rich_help_panel=_LOCAL)
    ] = 3,
    database_nodes: Annotated[
        int, typer.Option(help="1, or 3 for the replicated store.", rich_help_panel=_LOCAL)
    ] = REPLICATED_NODE_COUNT,
    cores: Annotated[
        int | None, typer.Option(min=1, help="Confine the cluster to this many CPUs.", rich_help_panel=_LOCAL)
    ] = None,
    kill_node_at: Annotated[
        int | None, typer.Option(min=0, help="Kill a node after this many seconds.", rich_help_panel=_LOCAL)
    ] = None,
    kill_primary_at: Annotated[
        int | None, typer.Option(min=0, help="Likewise kill the database primary.", rich_help_panel=_LOCAL)
    ] = None,
    restart_nodes_at: Annotated[
        int | None, typer.Option(min=0, help="Likewise kill and start all nodes.", rich_help_panel=_LOCAL)
    ] = None,
    tls: Annotated[
        bool | None,
        typer.Option(help="Encrypt internal traffic, as in production. Default: on.", rich_help_panel=_LOCAL),
    ] = None,
    url: Annotated[
        list[str] | None, typer.Option(help="A load balancer; repeatable.", rich_help_panel=_REMOTE)
    ] = None,
    webhook_url: Annotated[
        list[str] | None,
        typer.Option(help="An ingress; repeatable. Default: the load balancers.", rich_help_panel=_REMOTE),
    ] = None,
    queue_url: Annotated[
        list[str] | None,
        typer.Option(
            help="Run a load generator that serves the queue API here; repeatable.", rich_help_panel=_REMOTE
        ),
    ] = None,
    worker: Annotated[
        list[str] | None,
        typer.Option(
            help="HOST or HOST:PORT of a `cuesta bench-worker`; repeatable.", rich_help_panel=_REMOTE
        ),
    ] = None,
    spec: Annotated[
        Path | None,
        typer.Option(
            dir_okay=False,
            help="The file of `cuesta cluster prepare`, for the URLs and workers.",
            rich_help_panel=_REMOTE,
        ),
    ] = None,
) -> None:
    """Load a cluster with the webhooks of the dawn peak, and verify the final state of every collar.

    With --url, set CUESTA_ADMIN_TOKEN, CUESTA_WEBHOOK_TOKEN and CUESTA_NETWORK_SERVER_KEY as on the nodes.
    """
    if max_downlinks_per_minute is None:
        max_downlinks_per_minute = Traffic.max_downlinks_per_minute if mix == Mix.DAWN else 0
    traffic = Traffic(
        mix,
        dialect,
        deduplicate,
        max_downlinks_per_minute,
        protocol_1_fraction,
        ranch_in_url,
        group_fraction,
        group_warm_up,
        networks,
    )
    rates = _select_rates(rate, collars, traffic)
    edit_rates = _select_edit_rates(edit_rate, len(rates))
    load = LoadPlan(rates, duration, edit_rates, release_rate, backlog_at, backlog_duration)
    times_s = zip(LocalFault, (kill_node_at, kill_primary_at, restart_nodes_at), strict=True)
    fault_times_s = {fault: time_s for fault, time_s in times_s if time_s is not None}
    _check_schedule(load, fault_times_s, traffic, database_nodes)
    if large_ranch > collars:
        raise CommandError(f"--large-ranch {large_ranch} exceeds --collars {collars}")
    has_urls = bool(url or queue_url or webhook_url)
    if (has_urls or spec or worker) and (fault_times_s or (cores, tls) != (None, None)):
        options_text = ", ".join(fault.value for fault in LocalFault)
        raise CommandError(f"--cores, {options_text} and --tls apply only to a local cluster")
    if spec and has_urls:
        raise CommandError("--spec replaces --url, --webhook-url and --queue-url")
    setup: LocalSetup | RemoteSetup
    if spec:
        setup = parse_spec_setup(load_spec(spec), traffic, worker or [])
    elif has_urls or worker:
        setup = parse_url_setup(url or [], webhook_url or [], queue_url or [], worker or [])
    else:
        generator_count = _count_generators(collars, consoles, load, traffic)
        setup = _build_local_setup(
            nodes, database_nodes, generator_count, cores, is_encrypted=tls is not False
        )
    options = BenchOptions(
        collars, seed, load, traffic, setup, ranches_per_cell, large_ranch, warm_up, consoles, fault_times_s
    )
    _print_result(_run_with_progress(options), as_json)


def _print_result(report: BenchReport, as_json: bool) -> None:
    if as_json:
        print_json(report)
    else:
        print_report(report)
    if report.max_generator_cpu_cores > SATURATED_GENERATOR_CORES:
        print_warning("a load generator was saturated, so the latencies include its delay")
    if not report.is_verified:
        raise CommandError(report.violations[0], EXIT_FAILURE)
    if report.violations:
        details = "\n".join(report.violations[:LISTED_VIOLATION_COUNT])
        raise CommandError(f"{len(report.violations):,} collars have a wrong state:\n{details}", EXIT_FAILURE)


def _check_schedule(
    load: LoadPlan, fault_times_s: dict[LocalFault, int], traffic: Traffic, database_node_count: int
) -> None:
    times_s = {fault.value: time_s for fault, time_s in fault_times_s.items()}
    for option, time_s in (times_s | {"--backlog-at": load.backlog_at_s or 0}).items():
        if time_s >= load.duration_s:
            raise CommandError(f"{option} {time_s} is after the end of the run")
    if load.backlog_at_s is not None and traffic.group_fraction:
        raise CommandError("--group-fraction runs in real time, so it cannot collect a backlog")
    if LocalFault.KILL_PRIMARY in fault_times_s and database_node_count != REPLICATED_NODE_COUNT:
        raise CommandError(f"--kill-primary-at needs --database-nodes {REPLICATED_NODE_COUNT}")


def _select_rates(rates: list[int] | None, collar_count: int, traffic: Traffic) -> list[float]:
    if traffic.group_fraction:
        if rates:
            raise CommandError("--group-fraction runs in real time: set the load with --collars, not --rate")
        return [math.ceil(collar_count * traffic.copy_count / IDLE_INTERVAL_S)]
    if rates and not any(rates):
        raise CommandError("at least one --rate must be above 0")
    return list(rates or [DEFAULT_UPLINK_RATE * traffic.copy_count])


def _select_edit_rates(edit_rates: list[float] | None, phase_count: int) -> list[float] | None:
    if not edit_rates:
        return None
    if len(edit_rates) not in (1, phase_count) or not all(map(math.isfinite, edit_rates)):
        raise CommandError(f"--edit-rate takes one number, or one for each of the {phase_count} phases")
    return edit_rates * (phase_count // len(edit_rates))


def _count_generators(collar_count: int, console_count: int, load: LoadPlan, traffic: Traffic) -> int:
    needed_count = (
        collar_count / COLLARS_PER_GROUP_GENERATOR
        if traffic.group_fraction
        else max(load.rates) / traffic.copy_count / UPLINK_RATE_PER_GENERATOR[traffic.mix, traffic.dialect]
    )
    return math.ceil(
        max(needed_count + console_count / CONSOLES_PER_GENERATOR, collar_count / COLLARS_PER_GENERATOR)
    )


def _build_local_setup(
    node_count: int,
    database_node_count: int,
    generator_count: int,
    core_count: int | None,
    *,
    is_encrypted: bool,
) -> LocalSetup:
    if database_node_count not in (1, REPLICATED_NODE_COUNT):
        raise CommandError(f"--database-nodes must be 1 or {REPLICATED_NODE_COUNT}")
    if (spare_count := len(os.sched_getaffinity(0)) - (core_count or 0)) < 1:
        raise CommandError(f"--cores {core_count} leaves no CPU for the load generator")
    return LocalSetup(
        node_count, database_node_count, min(generator_count, spare_count), core_count, is_encrypted
    )


def _run_with_progress(options: BenchOptions) -> BenchReport:
    with create_progress() as progress:
        task = progress.add_task("", total=options.load.duration_s)

        def show_progress(description: str, elapsed_s: int) -> None:
            if description != progress.tasks[0].description and not stderr.is_terminal:
                stderr.print(f"{time.strftime('%X')} {description}")  # A script can time a fault by this.
            progress.update(task, description=description, completed=elapsed_s)

        try:
            return uvloop.run(run_bench(options, show_progress))
        except SimulationError as error:
            raise CommandError(str(error)) from None
