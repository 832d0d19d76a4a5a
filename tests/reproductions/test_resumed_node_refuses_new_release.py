"""PLAN14: nothing refuses an emergency release.

Steps: a node stalls for 2 s (CONTROL=1: it does not). 0.3 s after it has resumed, a client without
Attempt-Time (plain curl) sends a new release through the load balancer. This is done three times.
Expected: 201, as in 0.3.0, because the release never waited. Bug: 503 node_resumed.
"""

import time

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.processes import list_own_processes, pause_processes
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    for _ in range(3):
        ranch = Ranch(cluster)
        ranch.save_edit(build_paddock(0))
        with pause_processes(
            [] if IS_CONTROL else list_own_processes([cluster.descriptor["nodes"][0]["pid"]])
        ):
            time.sleep(2)
        time.sleep(0.3)
        status, body, _ = ranch.send_request("POST", "/release")
        if status != 201:
            yield f"a release that was sent after the pause got {status} {body['code']}"
        time.sleep(2)


def test_resumed_node_refuses_new_release():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
