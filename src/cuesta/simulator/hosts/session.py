"""One worker process of a simulation on several hosts, and the session that starts it on its host."""

import asyncio
import contextlib
import gc
import itertools
import os
import secrets
import tempfile
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import get_args

import msgspec

from cuesta.cluster.tasks import run_concurrently
from cuesta.simulator.hosts import steps
from cuesta.simulator.hosts.steps import Reply, Step
from cuesta.simulator.hosts.webhook_timing import TimedSender
from cuesta.simulator.measurement.consoles import MAX_OPENING_COUNT, Consoles
from cuesta.simulator.measurement.intervals import GENERATOR_ROLE
from cuesta.simulator.measurement.machine import MachineMonitor
from cuesta.simulator.measurement.samples import Operation, Samples
from cuesta.simulator.run.access import BackendAccess
from cuesta.simulator.run.errors import SimulationError
from cuesta.simulator.run.readers import STATUS_READS_PER_SECOND
from cuesta.simulator.run.webhooks import WebhookSender
from cuesta.simulator.run.worker import FAST_WARMUP_END_S, Worker, WorkerPlan
from cuesta.simulator.run.worker_process import WorkerProcess, start_worker_pool
from cuesta.simulator.world.layout import build_layout
from cuesta.simulator.world.randomness import create_stream

_CHUNK_BYTES = 4 << 20
_DRAINING_CELL_COUNT = 2
_LAG_INTERVAL_S = 0.1
_TICKS_PER_COLLECTION = 50
_RELOAD_SPREAD_S = 120.0  # The workers end a fast warm-up in turn, so the nodes reload one network at a time.


class SimulationSession:
    def __init__(self, monitor: MachineMonitor) -> None:
        self._monitor = monitor
        self._process: WorkerProcess[HostedWorker] | None = None
        self._cleanup = contextlib.AsyncExitStack()

    async def aclose(self) -> None:
        await self._cleanup.aclose()

    async def run_step(self, step: Step) -> msgspec.Raw:
        if isinstance(step, steps.StartWorker) == (self._process is not None):
            raise SimulationError("StartWorker must be the first step, and only the first")
        if isinstance(step, steps.StartWorker):
            directory = self._cleanup.enter_context(tempfile.TemporaryDirectory(prefix="cuesta-"))
            pool = start_worker_pool([partial(HostedWorker, step, Path(directory))])
            [self._process] = (await self._cleanup.enter_async_context(pool)).processes
            pid = await self._process.call(HostedWorker.get_pid)
            self._monitor.generator_names[pid] = f"{GENERATOR_ROLE}-{step.index}"
            self._cleanup.callback(self._monitor.generator_names.pop, pid)
        assert self._process
        return msgspec.Raw(await self._process.call(HostedWorker.answer_step, step))


class HostedWorker(Worker):
    """Its collars report until the whole fleet has converged, so the load stays that of the whole fleet."""

    def __init__(self, start: steps.StartWorker, directory: Path) -> None:
        plan = WorkerPlan(
            start.scenario.select_network(start.network_id),
            build_layout(start.scenario, start.cell_indexes),
            start.edits,
            directory / "history.jsonl.gz",
            secrets.token_hex(16),
            concurrent_cell_count=_DRAINING_CELL_COUNT,
            status_interval_s=start.worker_count / STATUS_READS_PER_SECOND,
            replays_webhooks=False,
            real_server=None,
            node_clock=None,
            network_id=start.network_id,
            stored_network_id=f"{start.network_id}-{start.index}",
            queue_address=start.queue_address,
        )
        super().__init__(plan)
        self._start = start
        self._consoles = Consoles(create_stream(start.scenario.seed, "consoles", start.index))
        self._samples: dict[Operation, Samples] = {}
        self._run: asyncio.Task[None] | None = None
        self._stop = asyncio.Event()

    async def get_pid(self) -> int:
        return os.getpid()

    async def answer_step(self, step: Step) -> bytes:
        """Encode the reply here, so that the host's process only relays it."""
        return msgspec.msgpack.encode(await self._run_step(step))

    async def _run_step(self, step: Step) -> Reply:
        match step:
            case steps.StartWorker():
                await self.start_queue_api()
                await self.start_gateway_broker()
            case steps.RegisterRanches():
                await self.register_ranches(self._start.access)
            case steps.StartCells(epoch):
                origin = time.monotonic() + epoch - time.time()
                self._samples.update({operation: Samples(origin) for operation in get_args(Operation)})
                await self.create_cells(self._start.access, epoch)
                self._run = asyncio.create_task(self._run_in_real_time(origin))
            case steps.GetProgress():
                if self._run and self._run.done():
                    await self._run
                return Reply(
                    confirmed_count=sum(
                        runner.cell.rollout.count_confirmations() for runner in self._runners
                    ),
                    is_converged=all(runner.is_converged() for runner in self._runners),
                )
            case steps.FinishRun():
                return await self._finish_run()
            case steps.CheckSegment():
                return Reply(verdict=await self.check_segment())
            case steps.ReadSegment(offset):
                return Reply(chunk=self._read_chunk(offset))
        return Reply()

    async def _run_in_real_time(self, origin: float) -> None:
        """A worker that starts late catches up, and reports that as lag."""
        scenario = self._plan.scenario
        for runner in self._runners:
            runner.stops_when_converged = False
        await asyncio.sleep(origin - scenario.warmup_s - time.monotonic())
        async with self._consoles.measure_consoles(self._samples["console"]), asyncio.TaskGroup() as tasks:
            console_counts = iter(self._start.console_counts.items())
            coroutines = [
                *(runner.run_until(scenario.max_duration_s, None, origin) for runner in self._runners),
                *(self._open_consoles(console_counts) for _ in range(MAX_OPENING_COUNT)),
                *([self._schedule_warmup_end(origin)] if scenario.fast_warmup else ()),
                self._measure_lag(origin - scenario.warmup_s),
            ]
            run = tasks.create_task(run_concurrently(coroutines))
            await self._stop.wait()
            run.cancel()

    async def _finish_run(self) -> Reply:
        """Only delayed and duplicate webhooks remain after the collars stop, so their delays are skipped."""
        assert self._run
        self._stop.set()
        await self._run
        samples = dict(self._samples)
        self._samples.update({operation: Samples() for operation in samples})
        for runner in self._runners:
            runner.stop_collars()
        await self.run_until(self._plan.scenario.max_duration_s, is_accelerated=True)
        result = await self.finish(self._start.access)
        return Reply(cells=result.cells, event_count=result.segment.event_count, samples=samples)

    async def _schedule_warmup_end(self, origin: float) -> None:
        lead_s = _RELOAD_SPREAD_S * self._start.index / self._start.worker_count
        await asyncio.sleep(origin + FAST_WARMUP_END_S - lead_s - time.monotonic())
        await self.end_fast_warmup(self._start.access)

    async def _open_consoles(self, counts: Iterator[tuple[str, int]]) -> None:
        access = self._start.access
        async with access.create_client() as client:
            for ranch_id, count in counts:
                created = await client.select_ranch(ranch_id).create_token("Farmer")
                await self._consoles.open_consoles(access.load_balancer_urls, created.token, ranch_id, count)

    async def _measure_lag(self, started_at: float) -> None:
        """Also keep the garbage collector's pauses short: it visits only the objects of the last seconds."""
        for tick in itertools.count():
            due_at = started_at + tick * _LAG_INTERVAL_S
            await asyncio.sleep(due_at - time.monotonic())
            self._samples["lag"].record_success(due_at, time.monotonic())
            if tick % _TICKS_PER_COLLECTION == 0:
                gc.collect()
                gc.freeze()

    def _read_chunk(self, offset: int) -> bytes:
        with self._plan.segment_path.open("rb") as file:
            file.seek(offset)
            return file.read(_CHUNK_BYTES)

    def _create_sender(self, access: BackendAccess) -> WebhookSender:
        return TimedSender(access, self._plan.scenario.network_server, self._samples, self._consoles)
