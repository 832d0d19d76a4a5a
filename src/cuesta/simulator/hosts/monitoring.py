"""Measures the hosts and the database during a simulation, and summarizes each period of it."""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator, Sequence
from itertools import pairwise

from cuesta.simulator.hosts.connection import WorkerAddress, fetch_snapshot
from cuesta.simulator.measurement.database import DatabaseSample, collect_samples, summarize_database
from cuesta.simulator.measurement.disruptions import Disruption, find_disruptions
from cuesta.simulator.measurement.intervals import compare_machine, compare_services
from cuesta.simulator.measurement.machine import MachineSnapshot
from cuesta.simulator.measurement.samples import Operation, Samples, summarize_samples
from cuesta.simulator.report.model import Period
from cuesta.simulator.run.errors import SimulationError

_OPERATIONS: tuple[Operation, ...] = "webhook", "receipt", "console", "lag"
_DISRUPTED_OPERATIONS: tuple[Operation, ...] = "webhook", "receipt"

_Snapshots = dict[str, MachineSnapshot | None]
WorkerSamples = Sequence[dict[Operation, Samples]]


class HostMonitor:
    def __init__(self, addresses: Sequence[WorkerAddress], database_url: str | None) -> None:
        self._addresses = addresses
        self._database_url = database_url
        self._database_samples: list[DatabaseSample] = []
        # Each boundary has its monotonic time, and the name of the period that it starts.
        self._boundaries: list[tuple[float, str, asyncio.Task[_Snapshots]]] = []

    @contextlib.asynccontextmanager
    async def watch_hosts(self) -> AsyncIterator[None]:
        async with asyncio.TaskGroup() as self._tasks:
            url = self._database_url
            sampling = self._tasks.create_task(collect_samples(url, self._database_samples)) if url else None
            yield
            self.start_period("")
            if sampling:
                sampling.cancel()

    def start_period(self, name: str) -> None:
        """The snapshots are taken in the background, because a host can be down."""
        self._boundaries.append((time.monotonic(), name, self._tasks.create_task(self._take_snapshots())))

    def summarize_periods(self, origin: float, samples: WorkerSamples) -> list[Period]:
        """`origin` is the monotonic time of simulated time 0."""
        periods = []
        for (started_at, name, starts), (ended_at, _, ends) in pairwise(self._boundaries):
            seconds = range(round(started_at - origin), round(ended_at - origin))
            pairs = {
                host: (before, after)
                for host, after in ends.result().items()
                if after and (before := starts.result()[host])
            }
            database_samples = [
                sample for sample in self._database_samples if started_at <= sample.taken_at < ended_at
            ]
            periods.append(
                Period(
                    name,
                    seconds.start,
                    seconds.stop,
                    {
                        operation: summarize_samples([part[operation] for part in samples], seconds)
                        for operation in _OPERATIONS
                    },
                    {
                        host: compare_machine(*pairs[host]) if host in pairs else None
                        for host in ends.result()
                    },
                    dict(sorted(item for pair in pairs.values() for item in compare_services(*pair).items())),
                    summarize_database(database_samples),
                )
            )
        return periods

    async def _take_snapshots(self) -> _Snapshots:
        async def take_snapshot(address: WorkerAddress) -> MachineSnapshot | None:
            with contextlib.suppress(SimulationError):  # The loss of a host can be what the run tests.
                return await fetch_snapshot(address)
            return None

        snapshots = await asyncio.gather(*map(take_snapshot, self._addresses))
        return {address.host: snapshot for address, snapshot in zip(self._addresses, snapshots, strict=True)}


def list_disruptions(samples: WorkerSamples, start_s: float, end_s: float) -> list[Disruption]:
    seconds = range(math.floor(start_s), math.ceil(end_s))
    disruptions = []
    for operation in _DISRUPTED_OPERATIONS:
        parts = [part[operation] for part in samples]
        timeline = [summarize_samples(parts, range(second, second + 1)) for second in seconds]
        disruptions += [
            Disruption(
                operation,
                seconds.start + disruption.start_s,
                seconds.start + disruption.end_s,
                disruption.failure_count,
            )
            for disruption in find_disruptions(operation, timeline)
        ]
    return disruptions
