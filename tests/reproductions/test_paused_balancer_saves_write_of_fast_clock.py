"""API1, API2: a delayed attempt cannot undo a later write.

Steps: machine 0 (its load balancer and its node) is paused. Clients send keyed edits to it, and give up
after 5 s. Each ranch's release then succeeds on machine 1, and machine 0 resumes. A client's clock is
right, 60 s fast, or not sent (plain curl). It closes its connection, or it has lost coverage, so that no
FIN arrives. CONTROL=1: only the right clock.
Expected: every herd stays released. Bug: without a FIN, the edits of the fast clock and of plain curl
fence the herds again.
"""

import json
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.processes import list_own_processes, pause_processes
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

RANCH_COUNT = 5


def find_violations(cluster):
    descriptor = cluster.read_descriptor()
    cases = {
        (clock_error_s, is_closed): [Ranch(cluster) for _ in range(RANCH_COUNT)]
        for clock_error_s in ([0] if IS_CONTROL else [0, 60, None])
        for is_closed in (True, False)
    }
    ranches = [ranch for each in cases.values() for ranch in each]
    for ranch in ranches:
        ranch.save_edit(build_paddock(0))
    with ThreadPoolExecutor(len(ranches)) as executor:
        list(executor.map(Ranch.get_herd, ranches * 4))
    cluster.url, connections = descriptor["urls"][1], []
    with pause_processes(list_own_processes([descriptor["pids"][name] for name in ("nginx-0", "backend-0")])):
        for (clock_error_s, is_closed), each in cases.items():
            for ranch in each:
                headers = {
                    "Authorization": f"Bearer {cluster.admin_token}",
                    "Content-Type": "application/json",
                    "Idempotency-Key": uuid.uuid4().hex,
                }
                if clock_error_s is not None:
                    headers["Attempt-Time"] = str(time.time() + clock_error_s)
                connection = HTTPConnection(descriptor["urls"][0].removeprefix("http://"))
                connection.request(
                    "POST",
                    f"/v1/ranches/{ranch.ranch_id}/edits",
                    json.dumps({"herd_id": "cows", "geometry": build_paddock(1)}).encode(),
                    headers,
                )
                connections.append((connection, is_closed))
        time.sleep(5)
        for connection, is_closed in connections:
            if is_closed:
                connection.close()
        with ThreadPoolExecutor(len(ranches)) as executor:
            list(executor.map(lambda ranch: ranch.call_api("POST", "/release"), ranches))
    time.sleep(8)
    for (clock_error_s, is_closed), each in cases.items():
        if fenced_count := sum(not ranch.get_herd()["is_released"] for ranch in each):
            yield (
                f"{clock_error_s=} {is_closed=}: {fenced_count} of {RANCH_COUNT} released herds were "
                "fenced again"
            )


def test_paused_balancer_saves_write_of_fast_clock():
    with start_cluster(node_count=2) as cluster:
        assert_no_violations(find_violations(cluster))
