"""Runs a scenario from start to end: workers, cluster, timeline, history, checker and report."""

import asyncio
import contextlib
import math
import os
import secrets
import shutil
import tempfile
import time
from collections.abc import Sequence
from functools import partial
from pathlib import Path

from cuesta.checker.history import write_history
from cuesta.checker.promises import Verdict
from cuesta.cluster.local import LocalCluster
from cuesta.domain.network_ids import DEFAULT_NETWORK_ID
from cuesta.simulator.report.model import FaultResult, Report
from cuesta.simulator.report.writer import write_report
from cuesta.simulator.run.access import BackendAccess
from cuesta.simulator.run.deployment import configure_cluster
from cuesta.simulator.run.errors import translate_errors
from cuesta.simulator.run.faults import FaultInjector
from cuesta.simulator.run.options import RunObserver, RunOptions
from cuesta.simulator.run.output import prepare_history_path, summarize_run
from cuesta.simulator.run.probes import Probes
from cuesta.simulator.run.queue_api import serve_queue_api
from cuesta.simulator.run.readers import STATUS_READS_PER_SECOND
from cuesta.simulator.run.shared_clock import SharedClock
from cuesta.simulator.run.shares import count_assignments, count_collars, divide_fleet
from cuesta.simulator.run.timeline import Timeline
from cuesta.simulator.run.worker import FAST_WARMUP_END_S, Worker, WorkerPlan, WorkerResult
from cuesta.simulator.run.worker_process import WorkerPool, start_worker_pool
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.edit_plan import plan_edits
from cuesta.simulator.world.layout import build_layout
from cuesta.simulator.world.results import CellResult

_PROGRESS_INTERVAL_S = 0.5
_MAX_SETUP_S_PER_COLLAR = 1e-4
# This keeps a node busy, with a queueing delay of a few milliseconds against enqueue deadlines of 100 ms or
# more.
_CONCURRENT_CELLS_PER_NODE = 16
_MAX_LEAD_S = 600.0  # Small cells that ran further ahead would only delay the largest, which ends the run.
_MAX_RANCH_URL_COUNT = 2000  # Linux limits a variable to 128 KiB, so a larger fleet uses stored networks.


async def run_simulation(
    scenario: Scenario, options: RunOptions, output_directory: Path, observer: RunObserver
) -> Report:
    """Run `scenario` on a new cluster, and write the report, the history and the cluster's logs."""
    simulation = _Simulation(scenario, options, observer)
    history_path = prepare_history_path(output_directory)
    with tempfile.TemporaryDirectory(prefix="cuesta-") as scratch_directory, translate_errors():
        return await simulation.run_processes(Path(scratch_directory), history_path)


class _Simulation:
    def __init__(self, scenario: Scenario, options: RunOptions, observer: RunObserver) -> None:
        self._started_at = time.monotonic()
        self._scenario = scenario
        self._options = options
        self._observer = observer
        self._layouts = build_layout(scenario)
        self._edits = plan_edits(scenario, self._layouts)
        self._worker_count = options.worker_count or len(os.sched_getaffinity(0)) // 2
        self._probes = Probes(self._scenario)
        self._queue_api_key = options.real_server.key if options.real_server else secrets.token_hex(16)

    async def run_processes(self, scratch_directory: Path, history_path: Path) -> Report:
        scenario, key = self._scenario, self._queue_api_key
        node_clock = SharedClock(scratch_directory / "clock") if self._options.is_accelerated else None
        plans = self._plan_workers(scratch_directory, node_clock)
        self._observer.show_message("Starting the cluster (the first run also downloads its programs)")
        async with contextlib.AsyncExitStack() as stack:
            workers = await stack.enter_async_context(
                start_worker_pool([partial(Worker, plan) for plan in plans])
            )
            probe_url = await stack.enter_async_context(
                serve_queue_api(scenario.network_server.dialect, key, self._probes.update_queue)
            )
            ranch_urls = _map_ranches_to_urls(plans, await workers.call_all(Worker.start_queue_api))
            broker_urls = _map_ranches_to_urls(plans, await workers.call_all(Worker.start_gateway_broker))
            config = configure_cluster(
                scenario,
                self._options,
                scratch_directory,
                key,
                probe_url,
                ranch_urls,
                node_clock,
                broker_urls,
            )
            stack.callback(_copy_logs, scratch_directory / "logs", history_path.with_name("logs"))
            cluster = await stack.enter_async_context(LocalCluster(config))
            results, faults = await self._run_scenario(cluster, workers)
            segments = [result.segment for result in results]
            write_history(history_path, scenario.name, scenario.seed, segments)
            self._observer.show_message(
                f"Checking {sum(segment.event_count for segment in segments):,} events"
            )
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(cluster.stop())
                verdicts = await workers.call_all(Worker.check_segment)
                cells = [cell for result in results for cell in result.cells]
                return await asyncio.to_thread(
                    self._write_report, cells, verdicts, faults, history_path.parent
                )

    def _write_report(
        self, cells: list[CellResult], verdicts: list[Verdict], faults: list[FaultResult], directory: Path
    ) -> Report:
        options = self._options
        settings = {**options.policy, "clock": "accelerated" if options.is_accelerated else "real-time"}
        report = summarize_run(self._scenario, cells, verdicts, settings, self._started_at, faults)
        write_report(report, directory)
        return report

    async def _run_scenario(
        self, cluster: LocalCluster, workers: WorkerPool[Worker]
    ) -> tuple[list[WorkerResult], list[FaultResult]]:
        scenario = self._scenario
        access = BackendAccess.from_cluster(cluster)
        injector = FaultInjector(scenario, self._layouts, cluster, workers, self._probes)
        collar_count = count_collars(self._layouts)
        self._observer.show_message(f"Registering {collar_count:,} collars")
        await workers.call_all(Worker.register_ranches, access)
        if scenario.faults:
            async with access.create_client() as client:
                await self._probes.create_ranches(client, access)
        # Collars keep activation times in whole seconds.
        epoch = math.ceil(time.time() + collar_count * _MAX_SETUP_S_PER_COLLAR + scenario.warmup_s)
        await workers.call_all(Worker.create_cells, access, epoch=epoch)
        if not self._options.is_accelerated:
            # The cells then agree with the nodes' system clock.
            await asyncio.sleep(epoch - scenario.warmup_s - time.time())
        async with asyncio.TaskGroup() as tasks:
            run = tasks.create_task(self._run_cells(access, workers, injector))
            await self._show_progress(workers, run)
        self._observer.show_message("Reading back every edit and collar")
        return await workers.call_all(Worker.finish, access), run.result()

    async def _run_cells(
        self, access: BackendAccess, workers: WorkerPool[Worker], injector: FaultInjector
    ) -> list[FaultResult]:
        scenario, is_accelerated = self._scenario, self._options.is_accelerated
        if scenario.fast_warmup:
            await workers.call_all(Worker.run_until, FAST_WARMUP_END_S, is_accelerated=is_accelerated)
            await workers.call_all(Worker.end_fast_warmup, access)
        if self._options.pause:
            pause_s, callback = self._options.pause
            await workers.call_all(Worker.run_until, pause_s, is_accelerated=is_accelerated)
            await callback(access)
        timeline = Timeline(scenario, is_accelerated, access, workers, injector, self._probes, self._observer)
        return await timeline.run_to_end()

    async def _show_progress(self, workers: WorkerPool[Worker], run: asyncio.Task[list[FaultResult]]) -> None:
        """Cells that are ahead count only the confirmations up to the time of the cell that is behind."""
        assignment_count = count_assignments(self._layouts, self._edits)
        while not run.done():
            await asyncio.wait([run], timeout=_PROGRESS_INTERVAL_S)
            cells = [cell for part in await workers.call_all(Worker.list_cell_times) for cell in part]
            time_s = min((time_s for time_s, is_finished in cells if not is_finished), default=max(cells)[0])
            if len(cells) > _CONCURRENT_CELLS_PER_NODE:
                await workers.call_all(Worker.set_horizon, time_s + _MAX_LEAD_S)
            confirmed_count = sum(await workers.call_all(Worker.count_confirmations, time_s))
            # Replacement collars add assignments.
            self._observer.show_progress(time_s, confirmed_count, max(confirmed_count, assignment_count))

    def _plan_workers(self, scratch_directory: Path, node_clock: SharedClock | None) -> list[WorkerPlan]:
        scenario = self._scenario
        core_count = len(os.sched_getaffinity(0))
        shares = divide_fleet(scenario, self._layouts, self._worker_count)
        worker_count = len(shares)
        fits_variable = sum(len(layout.ranches) for layout in self._layouts) <= _MAX_RANCH_URL_COUNT
        return [
            WorkerPlan(
                scenario.select_network(share.network_id),
                share.layouts,
                share.select_edits(self._edits),
                scratch_directory / f"history-{index}.jsonl.gz",
                self._queue_api_key,
                concurrent_cell_count=math.ceil(
                    _CONCURRENT_CELLS_PER_NODE * min(core_count, scenario.backend.node_count) / worker_count
                ),
                status_interval_s=worker_count / STATUS_READS_PER_SECOND,
                replays_webhooks=self._options.replays_webhooks,
                real_server=self._options.real_server,
                node_clock=node_clock,
                network_id=share.network_id,
                stored_network_id=(
                    None
                    if share.network_id == DEFAULT_NETWORK_ID and fits_variable and not scenario.fast_warmup
                    else f"{share.network_id}-{index}"
                ),
            )
            for index, share in enumerate(shares)
        ]


def _map_ranches_to_urls(plans: list[WorkerPlan], worker_urls: Sequence[str | None]) -> dict[str, str]:
    return {
        ranch.ranch_id: url
        for plan, url in zip(plans, worker_urls, strict=True)
        if url and not plan.stored_network_id
        for layout in plan.layouts
        for ranch in layout.ranches
    }


def _copy_logs(source_directory: Path, target_directory: Path) -> None:
    if source_directory.exists():
        shutil.copytree(source_directory, target_directory, dirs_exist_ok=True)
