"""Measures the CPU time and memory of a local cluster's services."""

import contextlib
from dataclasses import dataclass

import psutil

from cuesta.cluster.local import LocalCluster


@dataclass
class Usage:
    cpu_time_s: float = 0.0
    # This is the CPU time of the main process alone. In a node, that excludes the API.
    main_cpu_time_s: float = 0.0
    # This is resident memory that is not shared, so it excludes PostgreSQL's buffer cache.
    private_bytes: int = 0
    main_private_bytes: int = 0


def measure_usage(cluster: LocalCluster | None) -> dict[str, Usage]:
    """Return the usage of each running service, its exited child processes included, by name."""
    usages: dict[str, Usage] = {}
    for service in cluster.services if cluster else []:
        for process in service.list_processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                times, memory = process.cpu_times(), process.memory_info()
                usage = usages.setdefault(service.name, Usage())
                usage.cpu_time_s += times.user + times.system + times.children_user + times.children_system
                usage.private_bytes += memory.rss - memory.shared
                if process.pid == service.pid:
                    usage.main_cpu_time_s = times.user + times.system
                    usage.main_private_bytes = memory.rss - memory.shared
    return usages
