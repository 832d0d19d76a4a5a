"""CL4: if the disk of the primary's machine stops completing writes, there is no failover, and all writes
stop.

Promise: "Production runs on three Linux machines, any one of which may fail"; "The database primary or
its machine fails: 503 for 10 to 20 s. What to do: nothing"; "One disk ... is lost: the other two
continue" (docs/operator/deployment.md#failures).

Steps: start three database nodes. Make every fsync and fdatasync of one machine's PostgreSQL, Patroni and
etcd block, with strace's fault injection. Repeat an emergency release.
Expected: a standby is promoted, and the release is saved within 120 s.
Bug: 503 for as long as the disk hangs. Patroni's check needs no disk, so it renews the lease.
CONTROL=1 blocks a standby's machine instead. FAULT=error=EIO makes the calls fail instead of block.
"""

import os
import re
import subprocess
import time
import uuid

from tests.reproductions.support.clusters import create_cluster
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

FAULT, TIMEOUT_S = "delay_enter=1000s", 120
SYSTEM_CALLS = "fsync,fdatasync"


def find_violations(cluster):
    cluster.start_cluster()
    ranch = Ranch(cluster)
    ranch.save_edit(build_paddock(0))
    index = next(
        index
        for index in range(3)
        if (cluster.data_directory / f"database-{index}/data/standby.signal").exists() == IS_CONTROL
    )
    pids = cluster.list_service_pids(f"database-{index}") + cluster.list_service_pids(f"etcd-{index}")
    tracer = subprocess.Popen(
        [
            "strace",
            "-f",
            "-o",
            os.devnull,
            f"--trace={SYSTEM_CALLS}",
            f"--inject={SYSTEM_CALLS}:{FAULT}",
            *(f"--attach={pid}" for pid in pids),
        ],
        stderr=subprocess.DEVNULL,
    )
    try:
        time.sleep(2)
        assert tracer.poll() is None, "strace exited"
        started_at, headers, statuses = time.monotonic(), {"Idempotency-Key": uuid.uuid4().hex}, []

        def send_release():
            statuses.append(ranch.send_request("POST", "/release", {}, headers)[0])
            return statuses[-1] == 201

        is_saved = wait_until(send_release, TIMEOUT_S, 1)
        print(f"is_saved={is_saved} after {time.monotonic() - started_at:.0f} s; statuses={set(statuses)}")
        if not is_saved:
            last_lines = [
                re.findall(r"INFO: (.*)", cluster.read_log(f"database-{each}"))[-1] for each in range(3)
            ]
            yield (
                f"{len(statuses)} attempts of a release failed in {TIMEOUT_S} s; the members log {last_lines}"
            )
    finally:
        tracer.kill()
        tracer.wait()


def test_primary_disk_hangs():
    with create_cluster(database_node_count=3) as cluster:
        assert_no_violations(find_violations(cluster))
