"""``cuesta simulate``: run a scenario against a new local cluster, or against a running one."""

import asyncio
import contextlib
import signal
import time
from collections.abc import Callable, Coroutine, Iterator
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import typer
from rich.progress import Progress

from cuesta.checker.events import Violation
from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.cli.common.output import create_progress, print_table, stdout
from cuesta.cli.operations.cluster import load_spec
from cuesta.cli.simulation.bench_hosts import build_deployment, parse_spec_deployment, parse_url_setup
from cuesta.cli.simulation.bench_report import print_disruptions
from cuesta.cli.simulation.check import print_violations
from cuesta.reconciler.settings import DeliverySettings, EncodingName, SchedulerName
from cuesta.simulator.hosts.coordinator import simulate_on_hosts
from cuesta.simulator.report.model import Report
from cuesta.simulator.report.writer import format_duration
from cuesta.simulator.run.errors import SimulationError
from cuesta.simulator.run.options import RunObserver, RunOptions, list_default_overrides
from cuesta.simulator.run.simulation import run_simulation
from cuesta.simulator.scenario import Scenario, ScenarioError
from cuesta.simulator.scenario_loading import list_packaged_scenarios, load_scenario

_POLICY = "Delivery policy"
_CLUSTER = "A running cluster"
_LISTED_DISRUPTION_COUNT = 20
# The interval between progress lines where there is no terminal to animate a bar.
_LOG_INTERVAL_S = 30

ScenarioArgument = Annotated[
    str, typer.Argument(help=f"A TOML file, or one of: {', '.join(list_packaged_scenarios())}.")
]
OutputOption = Annotated[
    Path, typer.Option("--output", help="Receives report.json, report.html, history.jsonl.gz and logs.")
]
SeedOption = Annotated[int | None, typer.Option(help="Replaces the scenario's seed.")]
OverridesOption = Annotated[
    list[str] | None,
    typer.Option("--set", metavar="TABLE.KEY=VALUE", help="Replaces one value. Repeatable."),
]
Simulate = Callable[[Scenario, RunOptions, Path, RunObserver], Coroutine[None, None, Report]]


def simulate_scenario(
    scenario: ScenarioArgument,
    output_directory: OutputOption,
    seed: SeedOption = None,
    overrides: OverridesOption = None,
    clock: Annotated[
        Literal["accelerated", "real-time"] | None,
        typer.Option(help="An accelerated clock skips idle time.", show_default="accelerated"),
    ] = None,
    workers: Annotated[
        int | None, typer.Option(min=1, help="Simulator processes.", show_default="half of the cores")
    ] = None,
    replay: Annotated[
        bool,
        typer.Option(
            "--replay", help="Finally send all webhooks again, shuffled, and check that nothing changes."
        ),
    ] = False,
    scheduler: Annotated[
        SchedulerName, typer.Option(help="The baseline is greedy.", rich_help_panel=_POLICY)
    ] = DeliverySettings.scheduler,
    encoding: Annotated[
        EncodingName, typer.Option(help="The baseline is raw.", rich_help_panel=_POLICY)
    ] = DeliverySettings.encoding,
    poll_hints: Annotated[
        bool,
        typer.Option(help="Let the scheduler tell collars when to report next.", rich_help_panel=_POLICY),
    ] = DeliverySettings.poll_hints,
    large_fragments: Annotated[
        bool, typer.Option(help="Size fragments to the data rate, up to 242 bytes.", rich_help_panel=_POLICY)
    ] = DeliverySettings.large_fragments,
    spec: Annotated[
        Path | None,
        typer.Option(
            dir_okay=False, help="The cluster of `cuesta cluster prepare`.", rich_help_panel=_CLUSTER
        ),
    ] = None,
    urls: Annotated[
        list[str] | None, typer.Option("--url", help="A load balancer. Repeatable.", rich_help_panel=_CLUSTER)
    ] = None,
    webhook_urls: Annotated[
        list[str] | None,
        typer.Option("--webhook-url", help="An ingress. Repeatable.", rich_help_panel=_CLUSTER),
    ] = None,
    queue_urls: Annotated[
        list[str] | None,
        typer.Option(
            "--queue-url", help="Where one simulator process listens. Repeatable.", rich_help_panel=_CLUSTER
        ),
    ] = None,
    host_workers: Annotated[
        list[str] | None,
        typer.Option(
            "--worker",
            metavar="HOST[:PORT]",
            help="A `cuesta bench-worker`. Repeatable.",
            rich_help_panel=_CLUSTER,
        ),
    ] = None,
    consoles: Annotated[
        int, typer.Option(min=0, max=100_000, help="Keep this many consoles open.", rich_help_panel=_CLUSTER)
    ] = 0,
) -> None:
    """Run a scenario against a new local cluster, check its history and write a report.

    With --spec or --url, it runs in real time against that cluster, and its cells on that cluster's workers.
    Exit status 1 means a violation or an unconfirmed reachable collar.
    """
    policy: dict[str, str | bool] = {
        "scheduler": scheduler.value,
        "encoding": encoding.value,
        "poll_hints": poll_hints,
        "large_fragments": large_fragments,
    }
    options = RunOptions(
        policy, is_accelerated=clock != "real-time", worker_count=workers, replays_webhooks=replay
    )
    simulate: Simulate = run_simulation
    url_lists = urls or [], webhook_urls or [], queue_urls or []
    if spec or any(url_lists):
        if spec and any(url_lists):
            raise CommandError("--spec replaces --url, --webhook-url and --queue-url")
        has_policy = any(value != getattr(DeliverySettings, name) for name, value in policy.items())
        if clock == "accelerated" or workers or replay or has_policy:
            raise CommandError(
                "a running cluster takes no --clock accelerated, --workers, --replay or delivery policy"
            )
        simulate = _select_cluster(spec, url_lists, host_workers or [], consoles)
    elif consoles or host_workers:
        raise CommandError("--consoles and --worker require --spec or --url")
    overrides = [*list_default_overrides(policy), *(overrides or ())]
    with translate_simulator_errors():
        run_and_print(load_scenario(scenario, overrides, seed), options, output_directory, simulate)


def _select_cluster(
    spec: Path | None,
    url_lists: tuple[list[str], list[str], list[str]],
    workers: list[str],
    console_count: int,
) -> Simulate:
    deployment = (
        parse_spec_deployment(load_spec(spec), workers, console_count)
        if spec
        else build_deployment(parse_url_setup(*url_lists, workers), console_count)
    )
    return lambda scenario, _, directory, observer: simulate_on_hosts(
        scenario, deployment, directory, observer
    )


@contextlib.contextmanager
def translate_simulator_errors() -> Iterator[None]:
    """Turn the simulator's errors into exit statuses, and let SIGTERM clean up as SIGINT does."""
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell ignores SIGINT in a background job.
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    try:
        yield
    except ScenarioError as error:
        raise CommandError(str(error)) from error
    except SimulationError as error:
        raise CommandError(str(error), EXIT_FAILURE) from error


def run_and_print(
    scenario: Scenario, options: RunOptions, output_directory: Path, simulate: Simulate = run_simulation
) -> None:
    with create_progress() as progress:
        report = asyncio.run(simulate(scenario, options, output_directory, _ProgressObserver(progress)))
    _print_report(report)
    stdout.print(f"Report: {(output_directory / 'report.html').resolve()}", soft_wrap=True)
    if report.violations or report.unconfirmed_count:
        raise typer.Exit(EXIT_FAILURE)


class _ProgressObserver:
    def __init__(self, progress: Progress) -> None:
        self._progress = progress
        self._task_id = progress.add_task("", visible=False)
        self._logged_at = time.monotonic()

    def show_message(self, message: str) -> None:
        self._progress.console.print(message)

    def show_progress(self, time_s: float, confirmed_count: int, assignment_count: int) -> None:
        description = f"Confirmed at minute {round(time_s / 60):3}"
        if not self._progress.console.is_terminal and time.monotonic() > self._logged_at + _LOG_INTERVAL_S:
            self._logged_at = time.monotonic()
            self.show_message(f"{description}: {confirmed_count}/{assignment_count}")
        self._progress.update(
            self._task_id,
            description=description,
            completed=confirmed_count,
            total=assignment_count,
            visible=True,
        )


def _print_periods(report: Report) -> None:
    stdout.print()
    print_table(
        ["From, s", "Webhooks", "Failed", "p99 ms", "Receipts failed", "Console p99 ms", "Lag p99 ms"],
        (
            [
                period.start_s,
                f"{(webhooks := period.operations['webhook']).success_count + webhooks.failure_count:,}",
                f"{webhooks.failure_count:,}",
                webhooks.p99_ms,
                f"{period.operations['receipt'].failure_count:,}",
                period.operations["console"].p99_ms,
                period.operations["lag"].p99_ms,
            ]
            for period in report.periods
            if period.operations["lag"].success_count
        ),
    )
    worst = sorted(report.disruptions, key=lambda each: each.start_s - each.end_s)[:_LISTED_DISRUPTION_COUNT]
    print_disruptions(sorted(worst, key=lambda each: each.start_s))


def _print_report(report: Report) -> None:
    latencies = {
        "Rollout latency": report.latency_s,
        "Ideal unicast": report.ideal_latency_s,
        "Whole herd": report.herd_latency_s,
    }
    if report.scenario.networks:
        latencies |= {
            f"{network.network_id} ({network.dialect}, {network.region})": network.latency_s
            for network in report.networks
        }
    stdout.print()
    print_table(
        ["", "p50", "p99", "max"],
        (
            [name, *map(format_duration, (values.p50, values.p99, values.max))]
            for name, values in latencies.items()
        ),
    )
    if report.faults:
        stdout.print()
        print_table(
            ["Fault", "Delivery gap", "Write gap"],
            (
                [
                    f"{fault.action} {fault.target}",
                    format_duration(fault.delivery_gap_s),
                    format_duration(fault.write_gap_s),
                ]
                for fault in report.faults
            ),
        )
    if report.periods:
        _print_periods(report)
    confirmed_count = report.assignment_count - report.unconfirmed_count - report.unreachable_count
    stdout.print(
        f"\nAssignments: {confirmed_count:,} confirmed, {report.unconfirmed_count:,} unconfirmed, "
        f"{report.unreachable_count:,} unreachable."
    )
    if causes := report.slowest_percent_causes:
        counts = ", ".join(f"{cause.replace('_', ' ')} {count:,}" for cause, count in causes.items())
        stdout.print(f"Causes of the slowest 1%: {counts}.")
    if report.scenario.collar.stolen_count:
        stdout.print(f"Forged fragments that passed the LoRaWAN checks: {report.forged_fragment_count:,}.")
    print_violations(msgspec.convert(report.violations, list[Violation]))
