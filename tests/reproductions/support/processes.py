"""Process faults. Only descendants of this process get a signal."""

import contextlib
import os
import signal
from pathlib import Path

from tests.reproductions.support.violations import IS_CONTROL


def list_process_tree(root_pid):
    pids = [root_pid]
    for pid in pids:
        with contextlib.suppress(OSError):
            for path in Path(f"/proc/{pid}/task").glob("*/children"):
                with contextlib.suppress(OSError):
                    pids += map(int, path.read_text().split())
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
