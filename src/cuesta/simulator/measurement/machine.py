"""Reads the counters of this machine, and those of each service on it."""

import contextlib
import ipaddress
import socket
import time
from collections import defaultdict
from collections.abc import Mapping
from pathlib import Path

import msgspec
import psutil
from msgspec import Struct

from cuesta.cluster.services.service import MANIFEST_NAME

SYSTEMD_CGROUP_DIRECTORY = Path("/sys/fs/cgroup/system.slice")


class Usage(Struct):
    main_pid: int = 0
    cpu_time_s: float = 0.0  # It includes the child processes that have exited.
    main_cpu_time_s: float = 0.0  # In a node, the main process excludes the API.
    private_bytes: int = 0  # Resident memory that is not shared, so without PostgreSQL's buffer cache.
    main_private_bytes: int = 0
    run_queue_time_s: float = 0.0  # The time for which its running processes were ready, but had no core.


class MachineSnapshot(Struct):
    """The counters rise from the machine's boot on."""

    taken_at: float  # On the machine's monotonic clock.
    cpu_count: int
    cpu_times_s: dict[str, float]  # By the fields of /proc/stat.
    sent_bytes: int
    received_bytes: int
    disk_read_bytes: int
    disk_written_bytes: int
    disk_busy_times_s: dict[str, float]
    services: dict[str, Usage]


class _Manifest(Struct):
    pids: dict[str, int | None]


class MachineMonitor:
    """Finds the services of the cluster in `data_directory`, or else those that `cuesta deploy` installed.

    Network traffic is that of the interface which has the address `host`.
    """

    def __init__(self, host: str, data_directory: Path | None) -> None:
        self.host = host
        self.generator_names: dict[int, str] = {}  # By pid.
        self._data_directory = data_directory

    def take_snapshot(self) -> MachineSnapshot:
        """Read every process's parent, which takes too long for an event loop."""
        pids = _list_supervised_pids(self._data_directory) if self._data_directory else self._list_unit_pids()
        pids |= {name: [pid] for pid, name in dict(self.generator_names).items()}
        usages = {name: _measure_service(service_pids) for name, service_pids in pids.items()}
        traffic = psutil.net_io_counters(pernic=True)
        interfaces = [traffic[name] for name in _select_interfaces(self.host) or traffic]
        disks = psutil.disk_io_counters()
        return MachineSnapshot(
            taken_at=time.monotonic(),
            cpu_count=psutil.cpu_count() or 1,
            cpu_times_s=psutil.cpu_times()._asdict(),
            sent_bytes=sum(interface.bytes_sent for interface in interfaces),
            received_bytes=sum(interface.bytes_recv for interface in interfaces),
            disk_read_bytes=disks.read_bytes if disks else 0,
            disk_written_bytes=disks.write_bytes if disks else 0,
            disk_busy_times_s={
                name: disk.busy_time / 1000 for name, disk in psutil.disk_io_counters(perdisk=True).items()
            },
            services={name: usage for name, usage in usages.items() if usage.main_pid},
        )

    def _list_unit_pids(self) -> dict[str, list[int]]:
        pids = {}
        for path in SYSTEMD_CGROUP_DIRECTORY.glob("**/cuesta-*.service/cgroup.procs"):
            with contextlib.suppress(OSError):  # The unit has just stopped.
                name = f"{path.parent.stem.removeprefix('cuesta-')} on {self.host}"
                pids[name] = list(map(int, path.read_text().split()))
        return pids


def _list_supervised_pids(data_directory: Path) -> dict[str, list[int]]:
    """A service consists of the descendants of its main process's parent, which adopts its daemons."""
    try:
        main_pids = msgspec.json.decode((data_directory / MANIFEST_NAME).read_bytes(), type=_Manifest).pids
    except FileNotFoundError:
        return {}
    parents = {process.pid: process.info["ppid"] for process in psutil.process_iter(["ppid"])}
    children = defaultdict(list)
    for pid, parent_pid in parents.items():
        children[parent_pid].append(pid)
    return {
        name: _list_descendants(parents[pid], children) for name, pid in main_pids.items() if pid in parents
    }


def _list_descendants(pid: int, children: Mapping[int, list[int]]) -> list[int]:
    return [
        found for child in children.get(pid, ()) for found in (child, *_list_descendants(child, children))
    ]


def _measure_service(pids: list[int]) -> Usage:
    """The oldest of `pids` is the main process."""
    usage = Usage()
    oldest = None
    for pid in pids:
        with contextlib.suppress(psutil.NoSuchProcess):
            process = psutil.Process(pid)
            times, memory, age = process.cpu_times(), process.memory_info(), (process.create_time(), pid)
            usage.cpu_time_s += times.user + times.system + times.children_user + times.children_system
            usage.private_bytes += memory.rss - memory.shared
            usage.run_queue_time_s += _read_run_queue_time_s(pid)
            if oldest is None or age < oldest:
                oldest, usage.main_pid = age, pid
                usage.main_cpu_time_s = times.user + times.system
                usage.main_private_bytes = memory.rss - memory.shared
    return usage


def _read_run_queue_time_s(pid: int) -> float:
    """psutil lacks this counter, which is that of the main thread."""
    try:
        return int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9
    except OSError:  # The process has exited, or the kernel keeps no such statistics.
        return 0.0


def _select_interfaces(host: str) -> list[str]:
    address = socket.gethostbyname(host)
    if ipaddress.ip_address(address).is_loopback:
        return ["lo"]
    return [
        name.partition(":")[0]  # An alias has the counters of its interface.
        for name, entries in psutil.net_if_addrs().items()
        if any(entry.address == address for entry in entries)
    ]
