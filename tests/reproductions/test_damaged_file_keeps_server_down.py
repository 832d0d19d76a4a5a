"""CL4: a database node whose crash leaves an empty file must run again.

Promise: "It catches up by itself, with any disk" (docs/operator/runbooks.md#cuestastandbymissing).

Steps: stop a node with SIGKILL, and truncate one of its files, as a damaged file system does.
Expected: within 90 s, two standbys are synchronous again. An unreplicated server saves a release.
Bug: the server logged 'lock file "postmaster.pid" is empty' without end.
CONTROL=1 leaves the file as it is.
"""

import re
import signal

import pytest

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.processes import signal_processes
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.replicated_store import find_standby_name, has_full_redundancy, save_release
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

TIMEOUT_S = 90


def crash_and_truncate(cluster, name, file_name):
    pids = cluster.list_service_pids(name)
    signal_processes(pids, signal.SIGSTOP)
    if not IS_CONTROL:
        (cluster.data_directory / name / "data" / file_name).write_bytes(b"")
    signal_processes(pids, signal.SIGKILL)


def find_standby_violations(cluster, file_name):
    def count_complete_assignments():
        logs = "".join(cluster.read_log(f"database-{index}") for index in range(3))
        return len(re.findall(r"Synchronous standby status assigned to \['\S+', '\S+'\]", logs))

    name = find_standby_name(cluster)
    initial_count = wait_until(count_complete_assignments, TIMEOUT_S)
    crash_and_truncate(cluster, name, file_name)

    def has_rejoined():
        return count_complete_assignments() > initial_count and has_full_redundancy(cluster)

    if not wait_until(has_rejoined, TIMEOUT_S, 1):
        yield f"{name} does not rejoin, and logs: {cluster.read_log(name).splitlines()[-5:]}"
    elif file_name == "postmaster.pid" and "standby_reinitializing" in cluster.read_output():
        yield f"{name} was copied again, although its data was intact"


@pytest.mark.parametrize("file_name", ["postmaster.pid", "global/pg_control", "global/pg_filenode.map"])
def test_standby_with_an_empty_file_rejoins(file_name):
    with start_cluster(database_node_count=3) as cluster:
        Ranch(cluster).save_edit(build_paddock(0))
        assert_no_violations(find_standby_violations(cluster, file_name))


def test_unreplicated_server_with_an_empty_lock_file_restarts():
    with start_cluster() as cluster:
        (ranch := Ranch(cluster)).save_edit(build_paddock(0))
        crash_and_truncate(cluster, "database-0", "postmaster.pid")
        assert_no_violations([] if save_release(ranch, TIMEOUT_S) else ["the server does not start"])
