"""Measures the CPU time and memory of a local cluster's services, and its nodes' slow webhooks."""

import contextlib
import re
from dataclasses import dataclass

import psutil

from cuesta.cluster.local import LocalCluster
from cuesta.deploy.probes import fetch_body

_SLOW_PATH_SAMPLE = re.compile(rb"^cuesta_slow_path_webhooks_total (.+)$", re.MULTILINE)


@dataclass
class Usage:
    cpu_time_s: float = 0.0
    main_cpu_time_s: float = 0.0  # Of the main process alone. In a node, that excludes the API.
    private_bytes: int = 0  # Resident and not shared, so PostgreSQL's buffer cache is excluded.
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


async def count_slow_path_webhooks(cluster: LocalCluster | None) -> int | None:
    """Return how many webhooks missed the fast path of the running nodes; None if none reports it."""
    if cluster is None:
        return None
    pages = [
        await fetch_body(cluster.context.http_client, f"{node.direct_url}/metrics") for node in cluster.nodes
    ]
    counts = [int(float(match[1])) for page in pages if page and (match := _SLOW_PATH_SAMPLE.search(page))]
    return sum(counts) if counts else None
