"""CL7, CL8, CL2: one ranch does not stop the others, the API cannot delay a webhook, a busy node is not
taken for failed.

Steps: in a cluster of two nodes, a farmer of ranch A registers COLLAR_COUNT (default
10,000) collars, each in its own herd with `copy_plan_from`, as a list whose herd column holds the ear
tags would. That is within the limits, and equals the default `queue_limit`. Each collar then awaits a
version of its own. Ranch A sends nothing more. After 10 s, six other ranches each send an uplink and an
edit every second for 40 s.

Expected: the other ranches' webhooks get 204 within the network server's 5 s, and their edits get 201. A
refusal of the registration is also valid.
Bug: the owner of ranch A blocks its event loop for many seconds, again and again, in the periodic health
check. The other ranches' webhooks and edits fail, and the nodes log `node_resumed`.
CONTROL=1: the same collars are in 10 herds.
"""

import json
import threading
import time
import uuid
from collections import Counter

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

COLLAR_COUNT, BATCH_SIZE, DURATION_S = 10_000, 1000, 40
MAX_FAILURE_COUNT = 3  # This allows for a busy machine.


def find_violations(cluster):
    large_ranch, other_ranches = Ranch(cluster), [Ranch(cluster) for _ in range(6)]
    for ranch in (large_ranch, *other_ranches):
        ranch.save_edit(build_paddock(0))
    token = large_ranch.call_api("POST", "/tokens", {"name": "Farmer"})["token"]
    for start in range(0, COLLAR_COUNT, BATCH_SIZE):
        collars = [
            {"dev_eui": f"03C0{index:012X}", "herd_id": f"herd-{index % 10 if IS_CONTROL else index}"}
            for index in range(start, start + BATCH_SIZE)
        ]
        headers = {"Idempotency-Key": uuid.uuid4().hex}
        for _ in range(60):
            status, response, _ = large_ranch.send_request(
                "POST",
                "/collars",
                {"collars": collars, "copy_plan_from": "cows"},
                headers,
                token=token,
                timeout_s=60,
            )
            if 0 < status < 500:
                break
            time.sleep(1)
        assert 0 < status < 500, f"registration: status {status}: {response}"
    time.sleep(10)
    outcomes, deadline = Counter(), time.monotonic() + DURATION_S

    def send_uplinks(ranch):
        while time.monotonic() < deadline:
            status = ranch.post_webhook(
                ranch.animals[0].build_uplink(), cluster.descriptor["webhook_url"], timeout_s=5
            )
            outcomes["webhook", status] += 1
            time.sleep(1)

    def send_edits(ranch):
        while time.monotonic() < deadline:
            body = {"herd_id": "cows", "geometry": build_paddock(0)}
            outcomes[
                "edit", ranch.send_request("POST", "/edits", body, {"Idempotency-Key": uuid.uuid4().hex})[0]
            ] += 1
            time.sleep(1)

    threads = [
        threading.Thread(target=send, args=(ranch,))
        for ranch in other_ranches
        for send in (send_uplinks, send_edits)
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    pauses_s = {
        path.stem: [
            round(json.loads(line)["pause_s"], 1)
            for line in path.read_text().splitlines()
            if '"pause_s"' in line
        ]
        for path in (cluster.directory / "data" / "logs").glob("backend-*.log")
    }
    print(f"other ranches (status 0 is a timeout): {dict(outcomes)}")
    print(f"pauses_s={pauses_s}")
    failure_count = sum(count for (_, status), count in outcomes.items() if not 200 <= status < 300)
    if failure_count > MAX_FAILURE_COUNT:
        yield f"{failure_count} of {outcomes.total()} requests of the other ranches failed"


def test_many_pending_versions_stall_all_ranches():
    with start_cluster(node_count=2) as cluster:
        assert_no_violations(find_violations(cluster))
