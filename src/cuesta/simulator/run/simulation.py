"""Runs a scenario from start to end: workers, cluster, timeline, history, checker and report."""

import asyncio
import contextlib
import math
import os
import secrets
import shutil
import tempfile
import time
from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from pathlib import Path

import msgspec

from cuesta.checker.history import read_history, write_history
from cuesta.checker.promises import check_history
from cuesta.cluster.local import LocalCluster
from cuesta.domain.network_ids import DEFAULT_NETWORK_ID
from cuesta.simulator.report.model import FaultResult, Report
from cuesta.simulator.report.summary import build_report
from cuesta.simulator.report.writer import write_report
from cuesta.simulator.run.access import BackendAccess
from cuesta.simulator.run.deployment import configure_cluster
from cuesta.simulator.run.errors import translate_errors
from cuesta.simulator.run.faults import FaultInjector
from cuesta.simulator.run.options import RunObserver, RunOptions
from cuesta.simulator.run.probes import Probes
from cuesta.simulator.run.queue_api import serve_queue_api
from cuesta.simulator.run.shared_clock import SharedClock
from cuesta.simulator.run.timeline import Timeline
from cuesta.simulator.run.worker import Worker, WorkerPlan, WorkerResult
from cuesta.simulator.run.worker_process import WorkerPool, start_worker_pool
from cuesta.simulator.scenario import Scenario
from cuesta.simulator.world.edit_plan import plan_edits
from cuesta.simulator.world.layout import CellLayout, build_layout

HISTORY_FILENAME = "history.jsonl.gz"

_STATUS_READS_PER_SECOND = 25  # The rate applies on each node, in wall-clock time.
_PROGRESS_INTERVAL_S = 0.5
_MAX_SETUP_S_PER_COLLAR = 1e-4
# This keeps a node busy, with a queueing delay of a few milliseconds against enqueue deadlines of 100 ms or
# more.
_CONCURRENT_CELLS_PER_NODE = 16
_MAX_RANCH_URL_COUNT = 2000  # Linux limits a variable to 128 KiB, so a larger fleet uses stored networks.


async def run_simulation(
    scenario: Scenario, options: RunOptions, output_directory: Path, observer: RunObserver
) -> Report:
    """Run `scenario` on a new cluster, and write the report, the history and the cluster's logs."""
    started_at = time.monotonic()
    simulation = _Simulation(scenario, options, observer)
    history_path = output_directory / HISTORY_FILENAME
    _prepare_output(history_path)
    with tempfile.TemporaryDirectory(prefix="cuesta-") as scratch_directory, translate_errors():
        results, faults = await simulation.run_processes(Path(scratch_directory), output_directory / "logs")
        write_history(history_path, scenario.name, scenario.seed, [result.segment for result in results])
    observer.show_message(f"Checking {sum(result.segment.event_count for result in results):,} events")
    verdict = check_history(read_history(history_path))
    report = build_report(
        scenario,
        [cell for result in results for cell in result.cells],
        faults=faults,
        violations=msgspec.to_builtins(verdict.violations),
        unannounced_unfenced_animal_s=verdict.unannounced_unfenced_animal_s,
        wall_time_s=time.monotonic() - started_at,
        settings={**options.policy, "clock": "accelerated" if options.is_accelerated else "real-time"},
    )
    write_report(report, output_directory)
    return report


def _prepare_output(history_path: Path) -> None:
    """Fail before the run, and not after it, if its results cannot be written."""
    history_path.parent.mkdir(parents=True, exist_ok=True)
    history_path.touch()


class _Simulation:
    def __init__(self, scenario: Scenario, options: RunOptions, observer: RunObserver) -> None:
        self._scenario = scenario
        self._options = options
        self._observer = observer
        self._layouts = build_layout(scenario)
        self._edits = plan_edits(scenario)
        self._probes = Probes(scenario)
        self._queue_api_key = options.real_server.key if options.real_server else secrets.token_hex(16)

    async def run_processes(
        self, scratch_directory: Path, log_directory: Path
    ) -> tuple[list[WorkerResult], list[FaultResult]]:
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
            stack.callback(_copy_logs, scratch_directory / "logs", log_directory)
            return await self._run_scenario(await stack.enter_async_context(LocalCluster(config)), workers)

    async def _run_scenario(
        self, cluster: LocalCluster, workers: WorkerPool[Worker]
    ) -> tuple[list[WorkerResult], list[FaultResult]]:
        scenario = self._scenario
        access = BackendAccess.from_cluster(cluster)
        injector = FaultInjector(scenario, self._layouts, cluster, workers, self._probes)
        collar_count = sum(map(_count_collars, self._layouts))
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
        if self._options.pause:
            pause_s, callback = self._options.pause
            await workers.call_all(Worker.run_until, pause_s, is_accelerated=self._options.is_accelerated)
            await callback(access)
        timeline = Timeline(
            scenario, self._options.is_accelerated, access, workers, injector, self._probes, self._observer
        )
        async with asyncio.TaskGroup() as tasks:
            run = tasks.create_task(timeline.run_to_end())
            await self._show_progress(workers, run)
        self._observer.show_message("Reading back every edit and collar")
        return await workers.call_all(Worker.finish, access), run.result()

    async def _show_progress(self, workers: WorkerPool[Worker], run: asyncio.Task[list[FaultResult]]) -> None:
        reachable_counts = {
            (ranch.ranch_id, herd.herd_id): sum(collar.is_reachable for collar in herd.collars)
            for layout in self._layouts
            for ranch in layout.ranches
            for herd in ranch.herds
        }
        assignment_count = sum(reachable_counts[edit.ranch_id, edit.herd_id] for edit in self._edits)
        time_s = 0.0
        while not run.done():
            await asyncio.wait([run], timeout=_PROGRESS_INTERVAL_S)
            parts = await workers.call_all(Worker.get_progress)
            time_s = min((cell_time_s for part in parts for cell_time_s in part.times_s), default=time_s)
            confirmed_count = sum(part.confirmed_count for part in parts)
            # Replacement collars add assignments.
            self._observer.show_progress(time_s, confirmed_count, max(confirmed_count, assignment_count))

    def _plan_workers(self, scratch_directory: Path, node_clock: SharedClock | None) -> list[WorkerPlan]:
        """A worker is the network server of its cells, so they are all on one network."""
        scenario = self._scenario
        core_count = len(os.sched_getaffinity(0))
        layouts_by_network = defaultdict(list)
        for layout in self._layouts:
            layouts_by_network[scenario.get_network_id(layout.ranches[0].ranch_id)].append(layout)
        share_count = max((self._options.worker_count or core_count // 2) // len(layouts_by_network), 1)
        shares = [
            (network_id, layouts)
            for network_id, all_layouts in layouts_by_network.items()
            for layouts in _divide_cells(all_layouts, share_count)
        ]
        worker_count = len(shares)
        fits_variable = sum(len(layout.ranches) for layout in self._layouts) <= _MAX_RANCH_URL_COUNT
        return [
            WorkerPlan(
                scenario.select_network(network_id),
                layouts,
                self._edits,
                scratch_directory / f"history-{index}.jsonl.gz",
                self._queue_api_key,
                concurrent_cell_count=math.ceil(
                    _CONCURRENT_CELLS_PER_NODE
                    * min(core_count, self._scenario.backend.node_count)
                    / worker_count
                ),
                status_interval_s=worker_count / _STATUS_READS_PER_SECOND,
                replays_webhooks=self._options.replays_webhooks,
                real_server=self._options.real_server,
                node_clock=node_clock,
                network_id=network_id,
                stored_network_id=(
                    None if network_id == DEFAULT_NETWORK_ID and fits_variable else f"{network_id}-{index}"
                ),
            )
            for index, (network_id, layouts) in enumerate(shares)
        ]


def _divide_cells(layouts: list[CellLayout], max_share_count: int) -> list[list[CellLayout]]:
    """Assign each cell, largest first, to the share with the fewest collars."""
    shares: list[list[CellLayout]] = [[] for _ in range(min(max_share_count, len(layouts)))]
    collar_counts = [0] * len(shares)
    for layout in sorted(layouts, key=_count_collars, reverse=True):
        index = collar_counts.index(min(collar_counts))
        shares[index].append(layout)
        collar_counts[index] += _count_collars(layout)
    return shares


def _map_ranches_to_urls(plans: list[WorkerPlan], worker_urls: Sequence[str | None]) -> dict[str, str]:
    return {
        ranch.ranch_id: url
        for plan, url in zip(plans, worker_urls, strict=True)
        if url and not plan.stored_network_id
        for layout in plan.layouts
        for ranch in layout.ranches
    }


def _count_collars(layout: CellLayout) -> int:
    return sum(len(herd.collars) for ranch in layout.ranches for herd in ranch.herds)


def _copy_logs(source_directory: Path, target_directory: Path) -> None:
    if source_directory.exists():
        shutil.copytree(source_directory, target_directory, dirs_exist_ok=True)
