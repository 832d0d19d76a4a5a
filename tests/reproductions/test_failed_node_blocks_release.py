"""PLAN14, CL2, CL4: an emergency release does not wait for other work, and a failed machine costs at most 10
to 20 s.

Steps: three nodes. A scheduled move becomes due, and a status read (GET /herds) on one node records that.
That node's machine fails in this transaction: a proxy stops relaying its database connections after a
Parse message, and the node is killed (CONTROL=1: it fails at the same statement, but one message later,
after the Bind). The farmer then sends an emergency release to a healthy node, and repeats it with the
same key.
Expected: the release is saved within 20 s. Bug: it waits about 60 s for the dead node's lock on the
ranch.
"""

import signal
import threading
import time
import uuid

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.processes import list_own_processes, signal_processes
from tests.reproductions.support.proxied_nodes import TcpProxy, start_proxied_node
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import sleep_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

MAX_DURATION_S = 20
is_armed, is_cut = threading.Event(), threading.Event()


class FailingProxy(TcpProxy):
    """Cuts the link after the first statement that is prepared under the ranch's lock."""

    ranch_id = ""  # Only a transaction on this ranch is cut.

    def __init__(self, target_port):
        self.state = threading.local()
        super().__init__(target_port)

    def inspect_bytes(self, data):
        state = self.state
        if not is_armed.is_set():
            return
        if getattr(state, "has_lock", False) and data[:1] == b"P" and b"cohorts" in data:
            state.has_parsed = True
            state.is_last = not IS_CONTROL
        elif getattr(state, "has_parsed", False) and data[:1] == b"B":
            state.is_last = True
        if data[:1] == b"Q":
            state.is_write, state.has_lock = b"BEGIN ISOLATION LEVEL READ COMMITTED" in data, False
        elif getattr(state, "is_write", False) and data[:1] == b"B" and self.ranch_id.encode() in data:
            state.has_lock = True

    def finish_bytes(self):
        if getattr(self.state, "is_last", False) and is_armed.is_set():
            is_armed.clear()
            self.is_connected.clear()
            is_cut.set()


def find_violations(cluster):
    is_cut.clear()
    with start_proxied_node(cluster, FailingProxy) as node:
        for _ in range(12):
            ranch = Ranch(cluster, (2, 2))
            ranch.save_edit(build_paddock(0))
            ranch.wait_until_ready()
            if ranch.call_api("GET", "")["owner"] == node.address:
                continue
            due_at = int(time.time()) + 4
            ranch.save_edit(build_paddock(1), due_at)
            sleep_until(due_at + 0.01)
            FailingProxy.ranch_id = ranch.ranch_id
            is_armed.set()
            ranch.send_request("GET", "/herds", url=node.url, timeout_s=1)
            is_armed.clear()
            if is_cut.is_set():
                break
        assert is_cut.is_set(), "no read on the added node recorded a due move"
        node.set_database_link(False)
        signal_processes(list_own_processes([node.process.pid]), signal.SIGKILL)
        started_at, key, statuses = time.time(), uuid.uuid4().hex, []
        while statuses[-1:] != [201] and time.time() < started_at + 120:
            statuses.append(
                ranch.send_request("POST", "/release", None, {"Idempotency-Key": key}, timeout_s=70)[0]
            )
        duration_s = time.time() - started_at
        print(f"{statuses=} {duration_s=:.1f}")
        if duration_s > MAX_DURATION_S:
            yield f"the emergency release took {duration_s:.0f} s, with the statuses {statuses}"


def test_failed_node_blocks_release():
    with start_cluster(node_count=2) as cluster:
        assert_no_violations(find_violations(cluster))
