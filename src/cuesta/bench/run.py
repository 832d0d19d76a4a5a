"""Coordinates a benchmark: takes all hosts through the steps of a run, and merges their results."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from cuesta.bench.generator import Generator
from cuesta.bench.hosts import messages
from cuesta.bench.hosts.messages import Host, Reply, Step
from cuesta.bench.operator import Operator
from cuesta.bench.plan import RANCHES_PER_CELL, LoadPlan, Traffic, assign_consoles, plan_ranches
from cuesta.bench.report import BenchReport, Measurements, Snapshots, build_report
from cuesta.bench.setups import LocalFault, LocalSetup, RemoteSetup, Testbed
from cuesta.cluster.tasks import run_concurrently
from cuesta.simulator.measurement.database import sample_database, wait_for_contacts
from cuesta.simulator.measurement.machine import MachineSnapshot
from cuesta.simulator.run.errors import SimulationError, translate_errors

START_DELAY_S = 2.0  # It lets the nodes finish loading the last edits of the set-up.

# The callback takes a description of the current step, and the elapsed seconds of load.
ProgressCallback = Callable[[str, int], None]


@dataclass(frozen=True)
class BenchOptions:
    collar_count: int
    seed: int
    load: LoadPlan
    traffic: Traffic
    setup: LocalSetup | RemoteSetup
    ranches_per_cell: int = RANCHES_PER_CELL
    large_ranch_size: int = 0
    # The warm-up is off by default, because a million collars need over a minute. Turn it on to measure a
    # fleet in service: a collar's first report costs the database twice as much as a later one
    # (journal/ingress.md).
    warms_up: bool = False
    console_count: int = 0
    fault_times_s: dict[LocalFault, int] = field(default_factory=dict)


async def run_bench(options: BenchOptions, show_progress: ProgressCallback) -> BenchReport:
    ranches = plan_ranches(
        options.collar_count, options.seed, options.ranches_per_cell, options.large_ranch_size
    )
    ranches = assign_consoles(ranches, options.console_count, options.seed)
    show_progress("Starting", 0)
    with translate_errors():
        async with (
            options.setup.open_testbed(ranches, options.traffic, Generator) as testbed,
            contextlib.aclosing(
                Operator(testbed.target, options.seed, options.load.release_rate)
            ) as operator,
        ):
            empty_snapshots = await _take_snapshots(testbed)
            await _prepare_fleet(options, testbed, operator, show_progress)
            measurements = await _measure_load(options, testbed, operator, empty_snapshots, show_progress)
            show_progress("Verifying every collar", options.load.duration_s)
            report = build_report(options.collar_count, options.load, measurements)
            await _verify_fleet(testbed, report)
    return report


async def _verify_fleet(testbed: Testbed, report: BenchReport) -> None:
    """The measurements are kept if the cluster has not recovered from the load."""
    try:
        with translate_errors():
            replies = await _run_step(testbed, messages.VerifyFleet())
    except SimulationError as error:
        report.violations = [f"the final states could not be verified: {error}"]
    else:
        report.violations = [violation for reply in replies for violation in reply.violations]
        report.is_verified = True


async def _prepare_fleet(
    options: BenchOptions, testbed: Testbed, operator: Operator, show_progress: ProgressCallback
) -> None:
    show_progress(f"Registering {options.collar_count:,} collars", 0)
    await run_concurrently(
        host.run_step(messages.RegisterFleet(testbed.select_target(host))) for host in testbed.load_hosts
    )
    await operator.create_release_ranches()
    show_progress("Forming groups" if options.traffic.group_fraction else "Warming up", 0)
    await _run_step(testbed, messages.StartWarmUp(options.warms_up))
    show_progress("Waiting for the placement", 0)
    await operator.wait_for_placement()
    show_progress("Finishing the warm-up", 0)
    await _run_step(testbed, messages.FinishWarmUp(options.warms_up))
    if options.warms_up and testbed.database_url:
        show_progress("Waiting for the warm-up's contacts", 0)
        await wait_for_contacts(testbed.database_url)
    if options.load.backlog_at_s is not None:
        show_progress("Collecting the backlog", 0)
        await _run_step(testbed, messages.CollectBacklog(options.load.backlog_duration_s))


async def _measure_load(
    options: BenchOptions,
    testbed: Testbed,
    operator: Operator,
    empty_snapshots: Snapshots,
    show_progress: ProgressCallback,
) -> Measurements:
    load = options.load
    started_at = time.monotonic() + START_DELAY_S
    snapshots = []
    async with asyncio.TaskGroup() as tasks:
        generation = tasks.create_task(_run_step(testbed, messages.GenerateLoad(load, START_DELAY_S)))
        releases = tasks.create_task(operator.measure_releases(started_at, load.duration_s))
        url = testbed.database_url
        sampling = tasks.create_task(sample_database(url, started_at + load.duration_s)) if url else None
        if testbed.disturb_cluster:
            tasks.create_task(testbed.disturb_cluster(started_at))
        for elapsed_s in range(load.duration_s + 1):
            await asyncio.sleep(started_at + elapsed_s - time.monotonic())
            if elapsed_s % load.phase_duration_s == 0:
                snapshots.append(tasks.create_task(_take_snapshots(testbed)))
            for fault, fault_time_s in options.fault_times_s.items():
                if testbed.inject_fault and elapsed_s == fault_time_s:
                    await snapshots[-1]  # A phase that has ended still includes the service.
                    tasks.create_task(testbed.inject_fault(fault))
            show_progress("Sending webhooks", elapsed_s)
    results = [result for reply in generation.result() for result in reply.results]
    results[0].samples["release"] = releases.result()
    phase_snapshots = [task.result() for task in snapshots]
    return Measurements(
        started_at, results, empty_snapshots, phase_snapshots, sampling.result() if sampling else []
    )


async def _run_step(testbed: Testbed, step: Step) -> list[Reply]:
    async with asyncio.TaskGroup() as tasks:
        replies = [tasks.create_task(host.run_step(step)) for host in testbed.load_hosts]
    return [reply.result() for reply in replies]


async def _take_snapshots(testbed: Testbed) -> Snapshots:
    async def take_snapshot(host: Host) -> MachineSnapshot | None:
        with contextlib.suppress(SimulationError):  # The loss of a host can be what the run tests.
            return (await host.run_step(messages.TakeSnapshot())).snapshot
        return None

    snapshots = await asyncio.gather(*map(take_snapshot, testbed.hosts))
    return {host.name: snapshot for host, snapshot in zip(testbed.hosts, snapshots, strict=True)}
