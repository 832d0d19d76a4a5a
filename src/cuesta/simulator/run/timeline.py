"""Moves all cells through a scenario's faults.

All cells stop at the time of a fault. They then run in real time until every fault that has started has
recovered: its target is back, unless it has no duration, and all probes succeed again. Acceleration therefore
shortens no outage, and does not move a fault into the recovery from an earlier one.

A gateway exists only in simulated time. So only the start and the end of its long outage run in real time.
"""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple

from cuesta.cluster.tasks import run_concurrently
from cuesta.simulator.report.model import FaultResult
from cuesta.simulator.run.access import BackendAccess
from cuesta.simulator.run.faults import FaultInjector
from cuesta.simulator.run.options import RunObserver
from cuesta.simulator.run.probes import Probes
from cuesta.simulator.run.worker import Worker
from cuesta.simulator.run.worker_process import WorkerPool
from cuesta.simulator.scenario import Fault, Scenario

_HANDOVER_S = 3.0  # The gaps include the return of ranches to a recovered node, which follows its readiness.
_MAX_REAL_TIME_GATEWAY_OUTAGE_S = 600.0
_RELEASE_MARGIN_S = 5.0  # One request releases herds of many cells, so all run in real time around it.


class _Step(NamedTuple):
    at_s: float
    run: Callable[[], Coroutine[Any, Any, None]]


@dataclass
class Timeline:
    scenario: Scenario
    is_accelerated: bool
    access: BackendAccess
    workers: WorkerPool[Worker]
    injector: FaultInjector
    probes: Probes
    observer: RunObserver
    _results: dict[int, FaultResult] = field(default_factory=dict)
    _recoveries: dict[int, list[Callable[[], Coroutine[Any, Any, None]]]] = field(default_factory=dict)

    async def run_to_end(self) -> list[FaultResult]:
        """Return the result of each fault, in the scenario's order."""
        steps = []
        for index, fault in enumerate(self.scenario.faults):
            real_time_s = fault.duration_s
            if fault.target == "gateway" and real_time_s and real_time_s > _MAX_REAL_TIME_GATEWAY_OUTAGE_S:
                if fault.at_s + real_time_s < self.scenario.max_duration_s:
                    steps.append(_Step(fault.at_s + real_time_s, partial(self._revert_fault, index)))
                real_time_s = None
            steps.append(_Step(fault.at_s, partial(self._run_fault, index, fault, real_time_s)))
        for wave in (edit for edit in self.scenario.edits if edit.shape == "area_release"):
            start_s = max(wave.start_s - _RELEASE_MARGIN_S, 0)
            steps.append(_Step(start_s, partial(asyncio.sleep, 2 * _RELEASE_MARGIN_S)))
        pending = deque(sorted(steps, key=lambda step: step.at_s))
        while pending:
            await self._advance_cells(pending[0].at_s, self.is_accelerated)
            await self._run_overlapping_steps(pending)
        await self._advance_cells(self.scenario.max_duration_s, self.is_accelerated)
        return [self._results[index] for index in sorted(self._results)]

    async def _advance_cells(self, until_s: float, is_accelerated: bool) -> None:
        await self.workers.call_all(Worker.run_until, until_s, is_accelerated=is_accelerated)

    async def _run_overlapping_steps(self, pending: deque[_Step]) -> None:
        """Remove and run the first pending step, and each one that is due before all have recovered."""
        if not self.injector.has_cluster_faults:
            async with self.access.create_client() as client:
                await self.probes.create_ranches(client, self.access)
        runs = []
        async with asyncio.TaskGroup() as tasks:
            probing = tasks.create_task(self.probes.send_probes(self.access))
            await self.probes.wait_for_success()
            pacing = tasks.create_task(
                self._advance_cells(self.scenario.max_duration_s, is_accelerated=False)
            )
            wall_origin = time.monotonic() - pending[0].at_s
            while True:
                runs.append(tasks.create_task(pending.popleft().run()))
                timeout_s = wall_origin + pending[0].at_s - time.monotonic() if pending else None
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(timeout_s):
                        await asyncio.wait(runs)
                        await self.injector.wait_for_redundancy()
                        break
            probing.cancel()
            pacing.cancel()

    async def _revert_fault(self, index: int) -> None:
        await run_concurrently(recover() for recover in self._recoveries.pop(index))

    async def _run_fault(self, index: int, fault: Fault, duration_s: float | None) -> None:
        description = f"{fault.action} {fault.target}" + (f" x{fault.count}" if fault.count > 1 else "")
        self.observer.show_message(f"Fault at {fault.at_s:g} s: {description}")
        started_at = time.monotonic()
        self._recoveries[index] = [await self.injector.inject_fault(fault) for _ in range(fault.count)]
        if duration_s is not None:
            self.probes.temporary_fault_count += 1
            await asyncio.sleep(duration_s)
            await self._revert_fault(index)
            self.probes.temporary_fault_count -= 1
            await asyncio.sleep(_HANDOVER_S)
        await self.probes.wait_for_success()
        self.observer.show_message(
            f"Recovered from {description} after {time.monotonic() - started_at:.0f} s"
        )
        self._results[index] = FaultResult(
            fault.action,
            fault.target,
            self.probes.get_delivery_gap(started_at),
            self.probes.get_write_gap(started_at),
        )
