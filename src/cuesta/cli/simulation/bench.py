"""`cuesta bench`: loads a cluster with the webhooks of the dawn peak, and verifies every collar."""

import math
import os
from typing import Annotated
from urllib.parse import urlsplit

import typer
import uvloop

from cuesta.bench.plan import IDLE_INTERVAL_S, RANCHES_PER_CELL, LoadPlan, Mix, Target, Traffic
from cuesta.bench.report import BenchReport, PhaseReport
from cuesta.bench.run import BenchOptions, LocalSetup, RemoteSetup, run_bench
from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.cli.common.output import (
    JsonOption,
    create_progress,
    print_json,
    print_table,
    print_warning,
    stdout,
)
from cuesta.cluster.local import MAX_NODE_COUNT
from cuesta.deploy.configuration import REPLICATED_NODE_COUNT
from cuesta.integrations.dialect import Dialect, validate_base_url
from cuesta.simulator.run.errors import SimulationError

DEFAULT_UPLINK_RATE = 1100
MAX_COLLAR_COUNT = 1_200_000  # The nodes get every ranch's queue URL in one variable, limited to 128 KiB.
MAX_GROUP_COLLAR_COUNT = 400_000  # The URLs of the MQTT brokers are longer.
COLLARS_PER_GROUP_GENERATOR = 15_000  # The warm-up needs more generators than the load.
UPLINK_RATE_PER_GENERATOR = {Mix.DAWN: 1000, Mix.ENQUEUE_HEAVY: 400}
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
    mix: Annotated[Mix, typer.Option(help="The proportions of the traffic.")] = Mix.DAWN,
    dialect: Annotated[Dialect, typer.Option(help="The network server to imitate.")] = Dialect.TTS,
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
            min=0, max=1, help="The share of the other collars that have groups. Runs in real time."
        ),
    ] = Traffic.group_fraction,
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
    tls: Annotated[
        bool | None,
        typer.Option(help="Encrypt internal traffic, as in production. Default: on.", rich_help_panel=_LOCAL),
    ] = None,
    url: Annotated[
        list[str] | None, typer.Option(help="A load balancer; repeatable.", rich_help_panel=_REMOTE)
    ] = None,
    webhook_url: Annotated[
        str | None, typer.Option(help="An ingress; default: the load balancers.", rich_help_panel=_REMOTE)
    ] = None,
    queue_url: Annotated[
        str | None,
        typer.Option(
            help="Serve the queue API here: the nodes' network server URL.", rich_help_panel=_REMOTE
        ),
    ] = None,
) -> None:
    """Load a cluster with the webhooks of the dawn peak, and verify the final state of every collar.

    With --url, set CUESTA_ADMIN_TOKEN, CUESTA_WEBHOOK_TOKEN and CUESTA_NETWORK_SERVER_KEY as on the nodes.
    """
    if max_downlinks_per_minute is None:
        max_downlinks_per_minute = Traffic.max_downlinks_per_minute if mix == Mix.DAWN else 0
    traffic = Traffic(
        mix, dialect, deduplicate, max_downlinks_per_minute, protocol_1_fraction, ranch_in_url, group_fraction
    )
    if group_fraction:
        _validate_group_options(collars, has_rate=bool(rate), is_remote=bool(url or queue_url or webhook_url))
        rate = [math.ceil(collars * traffic.copy_count / IDLE_INTERVAL_S)]
    load = LoadPlan(list(rate or [DEFAULT_UPLINK_RATE * traffic.copy_count]), duration)
    if not any(load.rates):
        raise CommandError("at least one --rate must be above 0")
    if large_ranch > collars:
        raise CommandError(f"--large-ranch {large_ranch} exceeds --collars {collars}")
    setup: LocalSetup | RemoteSetup
    if url or queue_url or webhook_url:
        if cores is not None or kill_node_at is not None or tls is not None:
            raise CommandError(
                "--cores, --kill-node-at and --tls apply only to a local cluster, without --url"
            )
        setup = _parse_remote_setup(url, webhook_url, queue_url)
        generator_count = 1
    else:
        setup = LocalSetup(nodes, database_nodes, cores, kill_node_at, is_encrypted=tls is not False)
        _validate_local_setup(setup, load)
        uplink_rate = max(load.rates) / traffic.copy_count
        needed_count = (
            collars / COLLARS_PER_GROUP_GENERATOR
            if group_fraction
            else uplink_rate / UPLINK_RATE_PER_GENERATOR[mix]
        )
        generator_count = min(math.ceil(needed_count), _count_spare_cpus(setup))
    report = _run_with_progress(
        BenchOptions(
            collars, seed, generator_count, load, traffic, setup, ranches_per_cell, large_ranch, warm_up
        )
    )
    if as_json:
        print_json(report)
    else:
        _print_report(report)
    if report.max_generator_cpu_cores > SATURATED_GENERATOR_CORES:
        print_warning("a load generator was saturated, so the latencies include its delay")
    if report.violations:
        details = "\n".join(report.violations[:LISTED_VIOLATION_COUNT])
        raise CommandError(f"{len(report.violations):,} collars have a wrong state:\n{details}", EXIT_FAILURE)


def _validate_group_options(collar_count: int, *, has_rate: bool, is_remote: bool) -> None:
    if has_rate:
        raise CommandError("--group-fraction runs in real time: set the load with --collars, not --rate")
    if is_remote:
        raise CommandError("--group-fraction applies only to a local cluster, without --url")
    if collar_count > MAX_GROUP_COLLAR_COUNT:
        raise CommandError(f"--group-fraction allows at most {MAX_GROUP_COLLAR_COUNT:,} collars")


def _validate_local_setup(setup: LocalSetup, load: LoadPlan) -> None:
    if setup.database_node_count not in (1, REPLICATED_NODE_COUNT):
        raise CommandError(f"--database-nodes must be 1 or {REPLICATED_NODE_COUNT}")
    if _count_spare_cpus(setup) < 1:
        raise CommandError(f"--cores {setup.core_count} leaves no CPU for the load generator")
    if (setup.kill_node_at_s or 0) >= len(load.rates) * load.phase_duration_s:
        raise CommandError(f"--kill-node-at {setup.kill_node_at_s} is after the end of the run")


def _count_spare_cpus(setup: LocalSetup) -> int:
    return len(os.sched_getaffinity(0)) - (setup.core_count or 0)


def _parse_remote_setup(
    urls: list[str] | None, webhook_url: str | None, queue_url: str | None
) -> RemoteSetup:
    if not urls or not queue_url:
        raise CommandError("a running cluster requires both --url and --queue-url")
    names = "CUESTA_ADMIN_TOKEN", "CUESTA_WEBHOOK_TOKEN", "CUESTA_NETWORK_SERVER_KEY"
    if missing := [name for name in names if not os.environ.get(name)]:
        raise CommandError(f"--url requires these variables: {', '.join(missing)}")
    admin_token, webhook_token, queue_key = (os.environ[name] for name in names)
    try:
        api_urls = list(map(validate_base_url, urls))
        webhook_urls = [validate_base_url(webhook_url)] if webhook_url else api_urls
        target = Target(api_urls, webhook_urls, admin_token, webhook_token)
        queue = urlsplit(validate_base_url(queue_url))
    except ValueError as error:
        raise CommandError(str(error)) from None
    if queue.scheme != "http" or not queue.hostname or not queue.port or queue.path:
        raise CommandError(f"--queue-url must be http://HOST:PORT, not {queue_url!r}")
    return RemoteSetup(target, (queue.hostname, queue.port), queue_key)


def _run_with_progress(options: BenchOptions) -> BenchReport:
    with create_progress() as progress:
        task = progress.add_task("", total=len(options.load.rates) * options.load.phase_duration_s)

        def show_progress(description: str, elapsed_s: int) -> None:
            progress.update(task, description=description, completed=elapsed_s)

        try:
            return uvloop.run(run_bench(options, show_progress))
        except SimulationError as error:
            raise CommandError(str(error)) from None


def _print_report(report: BenchReport) -> None:
    for phase in report.phases:
        _print_phase(phase)
    for status, count in sorted(report.failure_statuses.items()):
        stdout.print(f"{count:,} webhooks got {f'status {status}' if status else 'no response'}.")
    if report.group_member_count:
        stdout.print(
            f"{report.group_member_count:,} collars are in groups, "
            f"and took {report.group_fragment_count:,} fragments from group frames."
        )
    correct_count = report.collar_count - len(report.violations)
    stdout.print(
        f"{report.confirmation_count:,} fences confirmed. "
        f"Final state correct for {correct_count:,} of {report.collar_count:,} collars."
    )


def _print_phase(phase: PhaseReport) -> None:
    title = f"Rate {phase.offered_rate:,.0f}: {phase.webhooks_per_second:,.0f} webhooks/s answered"
    stdout.print(title, style="bold")
    print_table(
        ["Operation", "Succeeded", "Failed", "p50 ms", "p99 ms", "p99.9 ms"],
        [
            [
                name,
                f"{each.success_count:,}",
                f"{each.failure_count:,}",
                each.p50_ms,
                each.p99_ms,
                each.p999_ms,
            ]
            for name, each in phase.operations.items()
            if each.success_count or each.failure_count
        ],
    )
    if phase.backend_cpu_us_per_uplink:
        print_table(
            ["Service", "CPU cores", "Private MiB"],
            [
                [name, f"{each.cpu_cores:.2f}", f"{each.private_mib:.0f}"]
                for name, each in phase.services.items()
            ],
        )
        stdout.print(
            f"Backend: {phase.backend_cpu_us_per_uplink:,.0f} µs of CPU per uplink, "
            f"{phase.backend_bytes_per_collar:,.0f} bytes per collar"
        )
    stdout.print()
