"""P5, PRF1: every edit is saved or refused, and a herd has a proof. The hazard is within the limit of 2,000
positions.

Steps: a farmer saves a road from a GPS track, whose receiver stood still for 1,999 fixes with 5 m of
noise. The herd then moves across that road, in three attempts with one key. The farmer then asks for the
herd's proof. One attempt takes about 1 GiB in the API worker.

Expected: the hazard is refused with 4xx, or the edit is saved or refused with 4xx, and the proof gets
200.
Bug: the hazard gets 200. Each attempt gets 503 `store_unavailable` after 5 s, although the database is
available, and the proof gets 503 from the load balancer. Both intersect the line with an area, which
splits it at each of its self-crossings.
CONTROL=1: the 2,000 positions are spread along the road.
"""

import random
import time

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_line, build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    random.seed(1)
    ranch = Ranch(cluster)
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    offsets = [
        (round(random.gauss(750, 5), 2), round(random.gauss(150 + index * IS_CONTROL, 5), 2))
        for index in range(1999)
    ]
    status, response, _ = ranch.send_request(
        "PUT", "/hazards/road", {"name": "Road", "geometry": build_line(*offsets, (750, 2500))}
    )
    assert 200 <= status < 500, f"PUT of the hazard: status {status}: {response}"
    outcomes = []
    for _ in range(3):
        body = {"herd_id": "cows", "geometry": build_paddock(4)}
        status, response, _ = ranch.send_request(
            "POST", "/edits", body, {"Idempotency-Key": "move"}, timeout_s=45
        )
        if 200 <= status < 500:
            break
        outcomes.append((status, response["code"] if status else response))
        time.sleep(12)  # The abandoned computation ends meanwhile, so that only one uses memory.
    else:
        yield f"no attempt of the edit was saved or refused: {outcomes}"
    status, response, _ = ranch.send_request("GET", "/proof?herd_id=cows", timeout_s=45)
    if status != 200:
        yield f"GET of the herd's proof: status {status}: {response}"


def test_tangled_hazard_blocks_edits_and_proofs():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
