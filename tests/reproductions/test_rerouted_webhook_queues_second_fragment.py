"""NET4: at most one fragment is queued per collar.

Steps: the owner pushes a fragment for each of three collars. Before it has answered their webhooks, it is
killed and the database stops answering, as when the primary's machine fails. The ingress sends the same
webhooks to the standby.
Expected: one queued fragment for each collar.
Bug: the standby pushes again for every collar but the first.
CONTROL=1: the database keeps answering.
"""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.processes import list_own_processes, pause_database, signal_processes
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster, (2, 2, 2))
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    ranch.exchange_frames(4)
    ranch.save_edit(build_paddock(1))
    time.sleep(2)
    owner = ranch.call_api("GET", "")["owner"]
    pids = list_own_processes(
        [node["pid"] for node in cluster.read_descriptor()["nodes"] if node["url"].endswith(owner)]
    )
    is_killed = threading.Event()
    for animal in ranch.animals:
        cluster.mock.hooks[animal.device_id] = lambda action: action == "push" and is_killed.wait(5)

    def list_queue_lengths():
        return [len(cluster.mock.queues[animal.device_id]) for animal in ranch.animals]

    with ThreadPoolExecutor() as executor:
        for animal in ranch.animals:
            executor.submit(ranch.post_webhook, animal.build_uplink(), cluster.descriptor["webhook_url"])
        assert wait_until(lambda: all(list_queue_lengths()), 3, 0.005), (
            "the owner did not push three fragments"
        )
        with pause_database(cluster):
            signal_processes(pids, signal.SIGKILL)
            is_killed.set()
            time.sleep(3)
    if max(list_queue_lengths()) > 1:
        yield f"the queues have the lengths {list_queue_lengths()}"


def test_rerouted_webhook_queues_second_fragment():
    with start_cluster(node_count=2) as cluster:
        assert_no_violations(find_violations(cluster))
