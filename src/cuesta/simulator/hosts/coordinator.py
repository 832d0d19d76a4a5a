"""Runs a scenario in real time against a running cluster, with its cells on the workers of several hosts."""

import asyncio
import contextlib
import math
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path
from urllib.parse import urlsplit

from msgspec import structs

from cuesta.checker.history import Segment, write_history
from cuesta.cluster.tasks import run_concurrently
from cuesta.simulator.hosts import steps
from cuesta.simulator.hosts.connection import WorkerAddress, WorkerConnection, fetch_snapshot
from cuesta.simulator.hosts.monitoring import HostMonitor, list_disruptions
from cuesta.simulator.hosts.steps import SIMULATION_SERVICE, Reply, Step
from cuesta.simulator.measurement.database import check_database
from cuesta.simulator.report.model import Report
from cuesta.simulator.report.writer import write_report
from cuesta.simulator.run.access import BackendAccess
from cuesta.simulator.run.errors import translate_errors
from cuesta.simulator.run.options import RunObserver
from cuesta.simulator.run.output import prepare_history_path, summarize_run
from cuesta.simulator.run.shares import Share, count_assignments, count_collars, divide_fleet
from cuesta.simulator.scenario import Scenario, ScenarioError
from cuesta.simulator.world.edit_plan import plan_edits
from cuesta.simulator.world.layout import build_layout
from cuesta.simulator.world.randomness import create_stream

PERIOD_S = 300  # Every collar reports once in this time.
_PROGRESS_INTERVAL_S = 1.0
_CREATION_S_PER_COLLAR = 4e-4


@dataclass(frozen=True)
class Deployment:
    access: BackendAccess = field(repr=False)  # Each worker replaces its `webhook_url`.
    webhook_urls: list[str]
    queue_addresses: list[tuple[str, int]]  # Each gets one worker process, on the worker of its host.
    workers: dict[str, WorkerAddress]  # By host. All of them are measured.
    database_url: str | None = field(repr=False)
    console_count: int = 0

    def select_access(self, worker_index: int) -> BackendAccess:
        """A network server uses the ingress on its own host, if there is one."""
        host = self.queue_addresses[worker_index][0]
        urls = [url for url in self.webhook_urls if urlsplit(url).hostname == host] or self.webhook_urls
        return structs.replace(self.access, webhook_url=urls[worker_index % len(urls)])


async def simulate_on_hosts(
    scenario: Scenario, deployment: Deployment, output_directory: Path, observer: RunObserver
) -> Report:
    """Write the report and the history. The cluster's logs stay on its hosts."""
    started_at = time.monotonic()
    if scenario.faults or scenario.network_move:
        raise ScenarioError(
            "a running cluster takes no faults and no network_move from the scenario; "
            "pass --set 'faults=[]', and stop or cut off its hosts yourself"
        )
    if (network_count := len(scenario.list_network_ids())) > len(deployment.queue_addresses):
        raise ScenarioError(f"the scenario's {network_count} networks need at least as many generators")
    history_path = prepare_history_path(output_directory)
    with translate_errors():
        await run_concurrently(map(_check_worker, deployment.workers.values()))
        if deployment.database_url:
            await check_database(deployment.database_url)
        run = _Run(scenario, deployment, observer)
        async with contextlib.AsyncExitStack() as stack:
            for connection in run.connections:
                stack.push_async_callback(connection.aclose)
            async with run.monitor.watch_hosts():
                results = await run.run_cells()
            await run.fetch_history(results, history_path)
            observer.show_message(f"Checking {sum(result.event_count for result in results):,} events")
            verdicts = [reply.verdict for reply in await run.run_step(steps.CheckSegment()) if reply.verdict]
    observer.show_message("Writing the report")
    cells = [cell for result in results for cell in result.cells]
    settings = {"clock": "real-time", "workers": len(results), "consoles": deployment.console_count}
    samples = [result.samples for result in results]
    report = structs.replace(
        summarize_run(scenario, cells, verdicts, settings, started_at),
        periods=run.monitor.summarize_periods(run.origin, samples),
        disruptions=list_disruptions(samples, -scenario.warmup_s, run.end_s),
    )
    write_report(report, output_directory)
    return report


async def _check_worker(address: WorkerAddress) -> None:
    await fetch_snapshot(address)


class _Run:
    def __init__(self, scenario: Scenario, deployment: Deployment, observer: RunObserver) -> None:
        self._scenario = scenario
        self._observer = observer
        observer.show_message(f"Planning {scenario.fleet.collar_count:,} collars")
        layouts = build_layout(scenario)
        edits = plan_edits(scenario, layouts)
        shares = divide_fleet(scenario, layouts, len(deployment.queue_addresses))
        self._collar_counts = [count_collars(share.layouts) for share in shares]
        self._assignment_count = count_assignments(layouts, edits)
        console_counts = _assign_consoles(scenario, shares, deployment.console_count)
        self._starts = [
            steps.StartWorker(
                index,
                len(shares),
                scenario,
                share.network_id,
                {layout.index for layout in share.layouts},
                share.select_edits(edits),
                console_counts[index],
                deployment.queue_addresses[index],
                deployment.select_access(index),
            )
            for index, share in enumerate(shares)
        ]
        self.connections = [
            WorkerConnection(deployment.workers[start.queue_address[0]], SIMULATION_SERVICE)
            for start in self._starts
        ]
        self.monitor = HostMonitor(list(deployment.workers.values()), deployment.database_url)
        self.origin = 0.0  # The monotonic time of simulated time 0.
        self.end_s = 0.0

    async def run_step(self, step: Step) -> list[Reply]:
        return await self._run_steps([step] * len(self.connections))

    async def run_cells(self) -> list[Reply]:
        await self._run_steps(self._starts)
        self._observer.show_message(f"Registering {sum(self._collar_counts):,} collars")
        self.monitor.start_period("registration")
        await self.run_step(steps.RegisterRanches())
        lead_s = 1 + _CREATION_S_PER_COLLAR * max(self._collar_counts) + self._scenario.warmup_s
        epoch = math.ceil(time.time() + lead_s)  # Collars keep activation times in whole seconds.
        self.origin = time.monotonic() + epoch - time.time()
        self._observer.show_message(f"Time 0 is at {datetime.fromtimestamp(epoch, UTC):%F %T} UTC (@{epoch})")
        self.monitor.start_period("start")
        await self.run_step(steps.StartCells(epoch))
        async with asyncio.TaskGroup() as tasks:
            periods = tasks.create_task(self._start_periods())
            await self._wait_for_convergence()
            periods.cancel()
        self._observer.show_message("Reading back every edit and collar")
        self.monitor.start_period("read-back")
        return await self.run_step(steps.FinishRun())

    async def fetch_history(self, results: Sequence[Reply], history_path: Path) -> None:
        with tempfile.TemporaryDirectory(dir=history_path.parent) as directory:
            paths = [Path(directory, str(index)) for index in range(len(results))]
            await run_concurrently(map(_fetch_segment, self.connections, paths))
            segments = [
                Segment(path, result.event_count) for path, result in zip(paths, results, strict=True)
            ]
            write_history(history_path, self._scenario.name, self._scenario.seed, segments)

    async def _run_steps(self, worker_steps: Sequence[Step]) -> list[Reply]:
        async with asyncio.TaskGroup() as tasks:
            pairs = zip(self.connections, worker_steps, strict=True)
            replies = [tasks.create_task(connection.run_step(step)) for connection, step in pairs]
        return [reply.result() for reply in replies]

    async def _start_periods(self) -> None:
        time_s = -self._scenario.warmup_s
        while True:
            await asyncio.sleep(self.origin + time_s - time.monotonic())
            self.monitor.start_period("warm-up" if time_s < 0 else "rollout")
            time_s = (time_s // PERIOD_S + 1) * PERIOD_S

    async def _wait_for_convergence(self) -> None:
        while True:
            await asyncio.sleep(_PROGRESS_INTERVAL_S)
            self.end_s = time.monotonic() - self.origin
            replies = await self.run_step(steps.GetProgress())
            confirmed_count = sum(reply.confirmed_count for reply in replies)
            self._observer.show_progress(
                self.end_s, confirmed_count, max(confirmed_count, self._assignment_count)
            )
            is_converged = self.end_s >= 0 and all(reply.is_converged for reply in replies)
            if is_converged or self.end_s >= self._scenario.max_duration_s:
                return


def _assign_consoles(scenario: Scenario, shares: list[Share], console_count: int) -> list[dict[str, int]]:
    """Give each console to a ranch, drawn in proportion to its size. Return the counts of each share."""
    sizes = {
        (index, ranch.ranch_id): sum(len(herd.collars) for herd in ranch.herds)
        for index, share in enumerate(shares)
        for layout in share.layouts
        for ranch in layout.ranches
    }
    draws = create_stream(scenario.seed, "consoles").choices(
        list(sizes), list(sizes.values()), k=console_count
    )
    counts: list[dict[str, int]] = [{} for _ in shares]
    for (index, ranch_id), count in Counter(draws).items():
        counts[index][ranch_id] = count
    return counts


async def _fetch_segment(connection: WorkerConnection[Step, Reply], path: Path) -> None:
    with path.open("wb") as file:
        while chunk := (await connection.run_step(steps.ReadSegment(file.tell()))).chunk:
            file.write(chunk)
