"""Moves all cells through a scenario's faults.

All cells stop at the time of a fault. They then run in real time until every fault that has started has
recovered: its target is back, unless it has no duration, and all probes succeed again. Acceleration therefore
shortens no outage, and does not move a fault into the recovery from an earlier one.
"""

import asyncio
import contextlib
import time
from collections import deque
from dataclasses import dataclass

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


@dataclass
class Timeline:
    scenario: Scenario
    is_accelerated: bool
    access: BackendAccess
    workers: WorkerPool[Worker]
    injector: FaultInjector
    probes: Probes
    observer: RunObserver

    async def run_to_end(self) -> list[FaultResult]:
        """Return the result of each fault, in the scenario's order."""
        pending = deque(sorted(enumerate(self.scenario.faults), key=lambda entry: entry[1].at_s))
        results: dict[int, FaultResult] = {}
        while pending:
            await self._advance_cells(pending[0][1].at_s, self.is_accelerated)
            results |= await self._run_overlapping_faults(pending)
        await self._advance_cells(self.scenario.max_duration_s, self.is_accelerated)
        return [results[index] for index in sorted(results)]

    async def _advance_cells(self, until_s: float, is_accelerated: bool) -> None:
        await self.workers.call_all(Worker.run_until, until_s, is_accelerated=is_accelerated)

    async def _run_overlapping_faults(self, pending: deque[tuple[int, Fault]]) -> dict[int, FaultResult]:
        """Remove and run the first pending fault, and each one that is due before all have recovered."""
        runs: dict[int, asyncio.Task[FaultResult]] = {}
        async with asyncio.TaskGroup() as tasks:
            probing = tasks.create_task(self.probes.send_probes(self.access))
            await self.probes.wait_for_success()
            pacing = tasks.create_task(
                self._advance_cells(self.scenario.max_duration_s, is_accelerated=False)
            )
            wall_origin = time.monotonic() - pending[0][1].at_s
            while True:
                index, fault = pending.popleft()
                runs[index] = tasks.create_task(self._run_fault(fault))
                timeout_s = wall_origin + pending[0][1].at_s - time.monotonic() if pending else None
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(timeout_s):
                        await asyncio.wait(runs.values())
                        await self.injector.wait_for_redundancy()
                        break
            probing.cancel()
            pacing.cancel()
        return {index: run.result() for index, run in runs.items()}

    async def _run_fault(self, fault: Fault) -> FaultResult:
        description = f"{fault.action} {fault.target}" + (f" x{fault.count}" if fault.count > 1 else "")
        self.observer.show_message(f"Fault at {fault.at_s:g} s: {description}")
        started_at = time.monotonic()
        recoveries = [await self.injector.inject_fault(fault) for _ in range(fault.count)]
        if fault.duration_s is not None:
            self.probes.temporary_fault_count += 1
            await asyncio.sleep(fault.duration_s)
            await run_concurrently(recover() for recover in recoveries)
            self.probes.temporary_fault_count -= 1
            await asyncio.sleep(_HANDOVER_S)
        await self.probes.wait_for_success()
        self.observer.show_message(
            f"Recovered from {description} after {time.monotonic() - started_at:.0f} s"
        )
        return FaultResult(
            fault.action,
            fault.target,
            self.probes.get_delivery_gap(started_at),
            self.probes.get_write_gap(started_at),
        )
