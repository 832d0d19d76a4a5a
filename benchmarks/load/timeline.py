"""Shows which processes used the CPUs in each second of a run, beside that second's webhooks."""

import asyncio
import contextlib
import time
from collections import Counter
from itertools import pairwise

import psutil

COLUMNS = "ingress", "nginx", "node", "api", "database", "etcd", "steal"


def list_processes(cluster):
    """Return each process of the cluster with its column. This takes too long to repeat every second."""
    processes = []
    for service in cluster.services:
        for process in service.list_processes():
            column = service.name.partition("-")[0]
            if column == "backend":
                column = "node" if process.pid == service.pid else "api"
            processes.append((column, process))
    return processes


def measure_cpu_times(processes):
    """Return the CPU seconds so far, by column and pid. `steal` is what the machine's host has withheld."""
    cpu_times_s = {("steal", 0): psutil.cpu_times().steal}
    for column, process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            times = process.cpu_times()
            cpu_times_s[column, process.pid] = times.user + times.system
    return cpu_times_s


class Timeline:
    def __init__(self):
        self._samples = []
        self._step_start_times = {}

    def record_step(self, description, elapsed_s):
        self._step_start_times.setdefault(description.split()[0], time.monotonic())

    async def record_usage(self, cluster, generators, duration_s):
        """Sample the present processes once a second. This has the signature of a disturbance."""
        started_at = time.monotonic()
        processes = await asyncio.to_thread(list_processes, cluster)
        for second in range(duration_s + 1):
            await asyncio.sleep(started_at + second - time.monotonic())
            self._samples.append(measure_cpu_times(processes))

    def get_stolen_cores(self):
        return (self._samples[-1]["steal", 0] - self._samples[0]["steal", 0]) / (len(self._samples) - 1)

    def print_seconds(self, report):
        steps = pairwise([*self._step_start_times.items(), ("", time.monotonic())])
        print(*(f"{name} {ended_at - started_at:.0f} s;" for (name, started_at), (_, ended_at) in steps))
        print("second answered failed p50 p99 enqueues p99", *COLUMNS)
        rows = zip(report.timeline, report.enqueue_timeline, pairwise(self._samples), strict=True)
        for second, (webhooks, enqueues, (before, after)) in enumerate(rows):
            cores = Counter()
            for column, pid in after:
                cores[column] += after[column, pid] - before[column, pid]
            print(
                f"{second:3} {webhooks.success_count:6} {webhooks.failure_count:6}",
                f"{webhooks.p50_ms or 0:5.0f} {webhooks.p99_ms or 0:5.0f}",
                f"{enqueues.success_count:5} {enqueues.p99_ms or 0:5.0f}",
                *(f"{cores[column]:5.2f}" for column in COLUMNS),
            )
