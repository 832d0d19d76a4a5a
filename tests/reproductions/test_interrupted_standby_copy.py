"""CL4, CL5, CL9: a database member whose copy of the data is interrupted never rejoins.

Promise: "One disk or machine is lost: give the replacement the same address, and install on it", "All
machines lose power: service resumes when all three have booted" (docs/operator/deployment.md#failures),
and "It catches up by itself, with any disk" (docs/operator/runbooks.md#cuestastandbymissing).

Steps: start three database nodes and save an edit. Replace one standby's data directory with an empty
one. While it copies the data from the primary, send SIGKILL to that member's processes once. It is
restarted after a second.
Expected: it copies the data again, and cuesta_store_streaming_standbys returns to 2 within 90 s.
Bug: it logs "data dir for the cluster is not empty, but system ID is invalid; consider doing
reinitialize" without end, and the metric stays 1. `cuesta cluster up` on that directory then fails.
CONTROL=1 sends the same SIGKILL after the copy has finished.
"""

import shutil
import signal
import time

from tests.reproductions.support.clusters import create_cluster
from tests.reproductions.support.processes import signal_processes
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.replicated_store import find_standby_name, read_store_metric
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def interrupt_copy(cluster):
    """Return the standby's name, or None if its copy finished before SIGKILL."""
    assert wait_until(lambda: read_store_metric(cluster, "streaming_standbys") == 2, 60)
    name = find_standby_name(cluster)
    data_directory = cluster.data_directory / name / "data"
    signal_processes(cluster.list_service_pids(name), signal.SIGKILL)
    time.sleep(0.3)
    shutil.rmtree(data_directory.rename(data_directory.with_name("removed")))
    label_paths = wait_until(lambda: list(data_directory.parent.glob("*/backup_label")), 60, 0.002)
    assert label_paths, "the copy did not start"
    if IS_CONTROL:
        assert wait_until(lambda: (data_directory / "postmaster.pid").exists(), 60), "the copy did not finish"
    signal_processes(cluster.list_service_pids(name), signal.SIGKILL)
    time.sleep(0.3)
    is_copied = any(data_directory.parent.glob("*/global/pg_control"))
    time.sleep(10)  # The metric is measured every 5 s.
    return name if IS_CONTROL or not is_copied else None


def find_violations(cluster):
    cluster.start_cluster()
    Ranch(cluster).save_edit(build_paddock(0))
    name = next(filter(None, (interrupt_copy(cluster) for _ in range(5))), None)
    assert name, "every copy finished before SIGKILL"
    if not wait_until(lambda: read_store_metric(cluster, "streaming_standbys") == 2, 90, 1):
        yield (
            f"100 s after its restart, standby_count={read_store_metric(cluster, 'streaming_standbys')}; "
            f"{name} logs: {cluster.read_log(name).splitlines()[-1]}"
        )
    cluster.stop_cluster()
    cluster.spawn_process()
    if not cluster.wait_until_started(200):
        yield (
            f"`cuesta cluster up` does not start again: exit status {cluster.process.poll()}, "
            f"{cluster.read_output()}"
        )


def test_interrupted_standby_copy():
    with create_cluster(database_node_count=3) as cluster:
        assert_no_violations(find_violations(cluster))
