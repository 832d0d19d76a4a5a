"""API2, P6: a node saves no write that waited while it was paused.

Steps: a machine (its load balancer and its node) is paused. Clients send keyed releases with a correct
Attempt-Time, get no answer for 5 s, and lose coverage, so that no FIN arrives. The machine resumes.
Expected: 503 node_resumed, and every herd keeps its fence, as in 0.3.0.
Bug: the releases are saved, however old, and remove every fence.
CONTROL=1: only the node is paused.
"""

import time
import uuid
from http.client import HTTPConnection

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.processes import list_own_processes, pause_processes
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    pids = cluster.read_descriptor()["pids"]
    ranches, connections = [Ranch(cluster) for _ in range(5)], []
    for ranch in ranches:
        ranch.save_edit(build_paddock(0))
    with pause_processes(
        list_own_processes([pids[name] for name in ("backend-0", "nginx-0")[: 1 if IS_CONTROL else 2]])
    ):
        for ranch in ranches:
            connections.append(HTTPConnection(cluster.url.removeprefix("http://")))
            connections[-1].request(
                "POST",
                f"/v1/ranches/{ranch.ranch_id}/release",
                None,
                {
                    "Authorization": f"Bearer {cluster.admin_token}",
                    "Idempotency-Key": uuid.uuid4().hex,
                    "Attempt-Time": str(time.time()),
                },
            )
        time.sleep(5)
    statuses = [connection.getresponse().status for connection in connections]
    if released_count := sum(ranch.get_herd()["is_released"] for ranch in ranches):
        yield (
            f"{released_count} of {len(ranches)} releases that waited in the paused machine were saved; "
            f"{statuses=}"
        )


def test_paused_machine_saves_stale_release():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
