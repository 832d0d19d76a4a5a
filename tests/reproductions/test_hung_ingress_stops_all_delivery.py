"""CL4, PLAN14, P4, P8: one process's failure on one machine needs no operator.

Steps: a hosted network server posts to the load balancer, as deployment.md describes. Only the ingress
process behind that load balancer is paused. An animal escapes, and a release is saved.
Expected: nginx posts to the nodes itself, as it does for a dead ingress, or `/readyz` fails so that the
floating address moves.
Bug: every webhook gets 503 for as long as the pause lasts, and `/readyz` stays 200.
CONTROL=1: the ingress is killed instead.
"""

import signal

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.processes import list_own_processes, pause_processes, signal_processes
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import send_request
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

DURATION_S = 70


def find_violations(cluster):
    ranch = Ranch(cluster)
    [animal] = ranch.animals
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    pids = list_own_processes(
        [pid for name, pid in cluster.read_descriptor()["pids"].items() if name.startswith("ingress")]
    )
    assert pids and animal.walk_to(get_center(5)) == "escaped"
    webhook_statuses, health_statuses = [], []

    def is_release_complete():
        webhook_statuses.append(ranch.post_webhook(animal.build_uplink()))
        health_statuses.append(send_request(cluster.url, "", "GET", "/readyz")[0])
        ranch.transmit_item(animal)
        return animal.is_enforcing(None)

    with pause_processes(pids):
        if IS_CONTROL:
            signal_processes(pids, signal.SIGKILL)
        ranch.call_api("POST", "/release")
        if not wait_until(is_release_complete, DURATION_S, 1) and set(health_statuses) == {200}:
            yield f"the release did not arrive in {DURATION_S} s: {webhook_statuses=}"


def test_hung_ingress_stops_all_delivery():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
