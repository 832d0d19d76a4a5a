"""API2: no write that waited while its node was paused is saved, nor an attempt that was sent before a 429
`queue_full`.

Steps: three machines. One is paused: its nginx and its backend node (CONTROL=1: only the node). In each
of six ranches, a client sends an edit to that machine as in the manual's curl example, with an
Idempotency-Key and no Attempt-Time. It repeats the edit on another machine, with the first connection
still open, and gets 429 `queue_full`. The farmer saves an emergency release. The machine resumes.
Expected: the first attempt is refused too, and the herd stays released.
Bug: nginx stamps the attempt when it resumes, so it is saved and fences the released herd again.
"""

import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.processes import list_own_processes, pause_processes
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

CLIENT_TIMEOUT_S = 90


def find_violations(cluster):
    ranches = [Ranch(cluster, (2, 2), queue_limit=2) for _ in range(6)]
    for ranch in ranches:
        ranch.register_animals((2, 2), "heifers")
        ranch.save_edit(build_paddock(0))  # This fills the queue.
    descriptor, key = cluster.read_descriptor(), uuid.uuid4().hex
    healthy_url = descriptor["nodes"][0]["url"]

    def send_attempt(ranch, url, timeout_s):
        body = {"herd_id": "heifers", "geometry": build_paddock(0)}
        return ranch.send_request("POST", "/edits", body, {"Idempotency-Key": key}, url, timeout_s=timeout_s)[
            0
        ]

    pids = list_own_processes(
        [descriptor["pids"][name] for name in ("backend-1", *(() if IS_CONTROL else ("nginx-1",)))]
    )
    with ThreadPoolExecutor(len(ranches)) as executor:
        with pause_processes(pids):
            first_attempts = [
                executor.submit(send_attempt, ranch, descriptor["urls"][1], CLIENT_TIMEOUT_S)
                for ranch in ranches
            ]
            time.sleep(9)
            for ranch in ranches:
                assert (status := send_attempt(ranch, healthy_url, 20)) == 429, (
                    f"the second attempt got {status}"
                )
                assert ranch.send_request("POST", "/release", url=healthy_url)[0] == 201
                for _ in range(3):
                    for animal in ranch.animals:
                        ranch.post_webhook(animal.build_uplink(), descriptor["webhook_url"])
                        ranch.transmit_item(animal)
                    time.sleep(0.3)
        statuses = [attempt.result() for attempt in first_attempts]
    time.sleep(4)
    fenced_count = sum(not ranch.call_api("GET", "/herds/heifers")["is_released"] for ranch in ranches)
    print(f"first_attempt_statuses={statuses} {fenced_count=}")
    if fenced_count:
        yield (
            f"in {fenced_count} of {len(ranches)} ranches, the edit that got 429 was saved later, "
            "and fenced a released herd"
        )


def test_paused_machine_saves_refused_edit():
    with start_cluster(node_count=3) as cluster:
        assert_no_violations(find_violations(cluster))
