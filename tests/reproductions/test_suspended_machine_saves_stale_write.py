"""API2, PLAN14: a node saves no write that waited while it was paused.

Steps: a node is paused as a hypervisor pauses a virtual machine, so that its monotonic and system clocks
stand still too (SIGSTOP, and libfaketime subtracts the pause). An edit with `Idempotency-Key` and
`Attempt-Time` is sent to it, and its connection stays open. Five seconds later the ranch is released
through another node. The paused node then resumes.
Expected: the edit gets 503, and the herd stays released.
Bug: 201, and the released herd is fenced again.
CONTROL=1: the node's clocks advance during the pause.
"""

import os
import threading
import time
import uuid
from unittest.mock import patch

from tests.reproductions.support.clocks import build_clock_variables
from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.processes import list_own_processes, pause_processes
from tests.reproductions.support.proxied_nodes import start_proxied_node
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    clock_path, offset_s, results = cluster.directory / "clock-offset", 0, []
    clock_path.write_text("+0\n")
    variables = build_clock_variables(clock_path) | {
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "0",
    }
    with patch.dict(os.environ, variables), start_proxied_node(cluster) as node:
        ranch = Ranch(cluster)

        def send_edit(column):
            headers = {"Idempotency-Key": uuid.uuid4().hex, "Attempt-Time": str(time.time())}
            body = {"herd_id": "cows", "geometry": build_paddock(column)}
            results.append(ranch.send_request("POST", "/edits", body, headers, node.url, timeout_s=60)[:2])
            return results[-1][0] == 201

        assert wait_until(lambda: send_edit(0), 30), results[-1]
        time.sleep(2)
        sender = threading.Thread(target=send_edit, args=(1,))
        with pause_processes(list_own_processes([node.process.pid])):
            paused_at = time.time()
            sender.start()
            time.sleep(5)
            ranch.call_api("POST", "/release")
            time.sleep(3)
            offset_s += 0 if IS_CONTROL else time.time() - paused_at - 0.05
            clock_path.write_text(f"-{offset_s:.3f}\n")
        sender.join()
        (status, response), is_released = results[-1], ranch.get_herd()["is_released"]
        print(f"{status=} code={status and response.get('code')} {is_released=}")
        if not is_released:
            yield f"an edit that was sent 5 s before the release got {status} after it"


def test_suspended_machine_saves_stale_write():
    with start_cluster(node_count=2) as cluster:
        assert_no_violations(find_violations(cluster))
