"""Process faults. Only descendants of this process get a signal."""

import contextlib
import os
import signal
from pathlib import Path

from tests.reproductions.support.violations import IS_CONTROL


def list_process_tree(root_pid):
    parent_pids = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            parent_pids[int(path.parent.name)] = int(path.read_text().rpartition(")")[2].split()[1])
    pids = [root_pid]
    for parent_pid in pids:
        pids += [pid for pid, each in parent_pids.items() if each == parent_pid]
    return pids


def list_own_processes(root_pids):
    own_pids = set(list_process_tree(os.getpid()))
    return [pid for root_pid in root_pids if root_pid in own_pids for pid in list_process_tree(root_pid)]


def signal_processes(pids, signal_number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def list_database_pids(cluster):
    paths = (cluster.directory / "data").glob("database*/**/postmaster.pid")
    pids = list_own_processes([int(path.read_text().split()[0]) for path in paths])
    assert pids, "no PostgreSQL process was found"
    return pids


@contextlib.contextmanager
def pause_processes(pids):
    signal_processes(pids, signal.SIGSTOP)
    try:
        yield
    finally:
        signal_processes(pids, signal.SIGCONT)


def pause_database(cluster):
    """Pause PostgreSQL during the block, except in the control."""
    return pause_processes([] if IS_CONTROL else list_database_pids(cluster))
