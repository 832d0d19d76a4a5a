"""Converts two snapshots of a machine into what it did between them."""

import re
from collections import defaultdict
from dataclasses import dataclass

from cuesta.simulator.measurement.machine import MachineSnapshot, Usage

GENERATOR_ROLE = "generator"
NODE_ROLE = "node"
API_ROLE = "api"
# The key is the first word of a service's name.
_ROLES = {
    "backend": NODE_ROLE,
    "nginx": "load_balancer",
    **dict.fromkeys(("database", "etcd", "maintenance"), "store"),
}


@dataclass
class ServiceReport:
    cpu_cores: float
    main_process_cpu_cores: float
    private_mib: float
    run_queue_length: float  # The mean number of its processes that waited for a core.


@dataclass
class MachineReport:
    """`role_cores` and the other four figures in cores add up to `cpu_count`."""

    cpu_count: int
    role_cores: dict[str, float]
    other_cores: float  # Other programs and the kernel, and services that ended during the phase.
    stolen_cores: float  # The host of a virtual machine has withheld them.
    disk_wait_cores: float
    idle_cores: float
    run_queue_length: float  # Of all services and generators.
    sent_bytes_per_second: float
    received_bytes_per_second: float
    disk_read_bytes_per_second: float
    disk_written_bytes_per_second: float
    disk_busy_fraction: float  # Of the busiest disk.


def get_role(service_name: str) -> str:
    kind = re.split(r"\W", service_name)[0]
    return _ROLES.get(kind, kind)


def compare_services(before: MachineSnapshot, after: MachineSnapshot) -> dict[str, ServiceReport]:
    duration_s = after.taken_at - before.taken_at
    reports = {}
    for name, usage in after.services.items():
        earlier = before.services.get(name, Usage())
        if earlier.main_pid != usage.main_pid:  # The service has restarted, and its counters with it.
            earlier = Usage()
        reports[name] = ServiceReport(
            max(0.0, usage.cpu_time_s - earlier.cpu_time_s) / duration_s,
            (usage.main_cpu_time_s - earlier.main_cpu_time_s) / duration_s,
            usage.private_bytes / 2**20,
            max(0.0, usage.run_queue_time_s - earlier.run_queue_time_s) / duration_s,
        )
    return reports


def sum_role_cores(services: dict[str, ServiceReport]) -> dict[str, float]:
    """The API runs in the child processes of a node."""
    cores: defaultdict[str, float] = defaultdict(float)
    for name, service in services.items():
        role = get_role(name)
        cores[role] += service.main_process_cpu_cores
        cores[API_ROLE if role == NODE_ROLE else role] += service.cpu_cores - service.main_process_cpu_cores
    return dict(cores)


def compare_machine(before: MachineSnapshot, after: MachineSnapshot) -> MachineReport:
    duration_s = after.taken_at - before.taken_at
    services = compare_services(before, after)
    role_cores = sum_role_cores(services)
    stolen, disk_wait, idle = (
        (after.cpu_times_s[state] - before.cpu_times_s[state]) / duration_s
        for state in ("steal", "iowait", "idle")
    )
    busy_times_s = [
        time_s - before.disk_busy_times_s.get(name, time_s)
        for name, time_s in after.disk_busy_times_s.items()
    ]
    return MachineReport(
        cpu_count=after.cpu_count,
        role_cores=role_cores,
        other_cores=max(0.0, after.cpu_count - stolen - disk_wait - idle - sum(role_cores.values())),
        stolen_cores=stolen,
        disk_wait_cores=disk_wait,
        idle_cores=idle,
        run_queue_length=sum(service.run_queue_length for service in services.values()),
        sent_bytes_per_second=(after.sent_bytes - before.sent_bytes) / duration_s,
        received_bytes_per_second=(after.received_bytes - before.received_bytes) / duration_s,
        disk_read_bytes_per_second=(after.disk_read_bytes - before.disk_read_bytes) / duration_s,
        disk_written_bytes_per_second=(after.disk_written_bytes - before.disk_written_bytes) / duration_s,
        disk_busy_fraction=max(busy_times_s, default=0.0) / duration_s,
    )
