"""Shows which processes used the CPUs in each second of a run, beside that second's webhooks."""

import asyncio
import time
from collections import Counter
from itertools import pairwise

import psutil

from cuesta.bench.usage import measure_usage

COLUMNS = "ingress", "nginx", "node", "api", "database", "etcd", "steal"


def measure_cpu_times(cluster):
    """Return the CPU seconds so far, by column. `steal` is the time that the machine's host has withheld."""
    cpu_times_s = Counter(steal=psutil.cpu_times().steal)
    for name, usage in measure_usage(cluster).items():
        kind = name.partition("-")[0]
        if kind == "backend":
            cpu_times_s["node"] += usage.main_cpu_time_s
            cpu_times_s["api"] += usage.cpu_time_s - usage.main_cpu_time_s
        else:
            cpu_times_s[kind] += usage.cpu_time_s
    return cpu_times_s


class Timeline:
    def __init__(self):
        self._samples = []
        self._step_start_times = {}

    def record_step(self, description, elapsed_s):
        self._step_start_times.setdefault(description.split()[0], time.monotonic())

    async def record_usage(self, cluster, generators, duration_s):
        """Take one sample a second. This has the signature of a disturbance."""
        started_at = time.monotonic()
        for second in range(duration_s + 1):
            await asyncio.sleep(started_at + second - time.monotonic())
            self._samples.append(await asyncio.to_thread(measure_cpu_times, cluster))

    def print_seconds(self, report):
        steps = pairwise([*self._step_start_times.items(), ("", time.monotonic())])
        print(*(f"{name} {ended_at - started_at:.0f} s;" for (name, started_at), (_, ended_at) in steps))
        print("second answered failed p50 p99 enqueues p99", *COLUMNS)
        rows = zip(report.timeline, report.enqueue_timeline, pairwise(self._samples), strict=True)
        for second, (webhooks, enqueues, (before, after)) in enumerate(rows):
            print(
                f"{second:3} {webhooks.success_count:6} {webhooks.failure_count:6}",
                f"{webhooks.p50_ms or 0:5.0f} {webhooks.p99_ms or 0:5.0f}",
                f"{enqueues.success_count:5} {enqueues.p99_ms or 0:5.0f}",
                *(f"{after[column] - before[column]:5.2f}" for column in COLUMNS),
            )
