"""CL4, CL5: after a loss of power with only one old or empty disk, etcd never regains its quorum.

Promise: after all machines have been down, writes resume when all three answer, and "One of them may have
an empty disk" (docs/operator/deployment.md#resume-with-two-machines).

Steps: etcd-2 restarts once. As at every restart, it is registered under a new id as a voting member, and
its log is moved to data.replaced. Send SIGKILL to the whole cluster before it has copied the log again,
which takes under a second. Empty the disk of machine 0 only. Start the cluster.
Expected: it is ready within 90 s, with the saved edit.
Bug: etcd-0 and etcd-2 both log "the disk is empty, and the other members have no quorum" without end,
although two machines have all their data.
CONTROL=1 sends that SIGKILL 10 s later.
"""

import re
import shutil
import signal
import time

from tests.reproductions.support.clusters import create_cluster
from tests.reproductions.support.processes import signal_processes
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    cluster.start_cluster()
    ranch = Ranch(cluster)
    edit = ranch.save_edit(build_paddock(0))
    signal_processes(cluster.list_service_pids("etcd-2"), signal.SIGKILL)
    if not wait_until((cluster.data_directory / "etcd-2/data.replaced").exists, 30, 0.002):
        print("etcd-2 kept its log")
    if IS_CONTROL:
        time.sleep(10)
    cluster.cut_power()
    for name in ("etcd-0", "database-0"):
        shutil.rmtree(cluster.data_directory / name / "data")
    cluster.spawn_process()
    if cluster.wait_until_started(90):
        assert ranch.call_api("GET", f"/edits/{edit['id']}")["version"] == edit["version"]
    else:
        reasons = {
            name: re.findall(r"Waiting to start .*", cluster.read_log(name))[-1:]
            for name in ("etcd-0", "etcd-2")
        }
        yield f"the cluster did not start within 90 s: {reasons}"


def test_etcd_replacement_loses_quorum():
    with create_cluster(database_node_count=3) as cluster:
        assert_no_violations(find_violations(cluster))
