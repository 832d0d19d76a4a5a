"""API2: a node saves no write that waited while it was paused. API1: a delayed attempt cannot undo a later
write.

Steps: clients of 12 ranches save edits on one node, each with an Idempotency-Key and an Attempt-Time. All
processes of that node are paused (SIGSTOP), as in a VM pause. The clients time out after 6 s and do not
repeat. Each farmer then starts an emergency release on the other node, which answers 201. The node
resumes. This is done up to ROUND_COUNT times.
Expected: every herd stays released.
Bug: edits that the node had already passed to an API worker are saved after the release, and fence their
herds again. With `pauses_only_workers`, every edit is saved.
Control: the node is paused before the edits are sent, so they wait in its listening socket.
"""

import random
import signal
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.processes import list_process_tree, signal_processes
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

RANCH_COUNT, ROUND_COUNT = 12, 6


def find_violations(cluster, pauses_only_workers):
    paused_node, live_node = cluster.read_descriptor()["nodes"][:2]
    cluster.url = live_node["url"]

    def save_edits(ranch):
        """Save edits until one is unanswered."""
        for index in range(200):
            headers = {"Idempotency-Key": uuid.uuid4().hex, "Attempt-Time": str(time.time())}
            body = {"herd_id": "cows", "geometry": build_paddock(index % 2)}
            if ranch.send_request("POST", "/edits", body, headers, paused_node["url"], timeout_s=6)[0] == 0:
                return
        raise AssertionError("every edit was answered")

    for round_index in range(2 if IS_CONTROL else ROUND_COUNT):
        ranches = [Ranch(cluster) for _ in range(RANCH_COUNT)]
        pids = list_process_tree(paused_node["pid"])[pauses_only_workers:]
        with ThreadPoolExecutor(RANCH_COUNT) as executor:
            try:
                if IS_CONTROL:
                    signal_processes(pids, signal.SIGSTOP)
                results = executor.map(save_edits, ranches)
                time.sleep(random.uniform(0.5, 1))
                signal_processes(pids, signal.SIGSTOP)
                list(results)
                releases = list(executor.map(lambda ranch: ranch.call_api("POST", "/release"), ranches))
                assert all(ranch.get_herd()["is_released"] for ranch in ranches)
            finally:
                signal_processes(pids, signal.SIGCONT)
        time.sleep(4)
        versions = [
            (release["version"], herd["current_edit"]["version"])
            for ranch, release in zip(ranches, releases, strict=False)
            if not (herd := ranch.get_herd())["is_released"]
        ]
        if versions:
            yield (
                f"round {round_index}: {len(versions)} of {RANCH_COUNT} released herds were fenced "
                "again by an edit from before "
                f"the pause; (release version, edit version)={versions}"
            )
            return


@pytest.mark.parametrize("pauses_only_workers", [False, True])
def test_paused_node_saves_stale_write(pauses_only_workers):
    with start_cluster(node_count=2) as cluster:
        assert_no_violations(find_violations(cluster, pauses_only_workers and not IS_CONTROL))
