"""PRF1, PLAN13: a ranch gets proofs of its herd, and a transfer leaves edits and receipts with the former
ranch.

Steps: ranch A retires a collar, and later starts an emergency release, which the retired collar confirms.
The collar is transferred to ranch B. B retires it as a spare, and then fits it with Replace collar. B
asks for the herd's proof.

Expected: 200, without an edit of ranch A.
Bug: 500 `internal_error` for the whole herd's proof and its printable page, and still after the collar
has confirmed B's fence.
CONTROL=1: ranch A starts no release.
"""

import time

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    started_at = time.time()
    ranch_a, ranch_b = Ranch(cluster, (2, 2)), Ranch(cluster)
    spare = ranch_a.animals[0]
    ranch_b.save_edit(build_paddock(0))
    ranch_a.save_edit(build_paddock(0))
    ranch_a.wait_until_ready()
    ranch_a.call_api("DELETE", f"/collars/{spare.dev_eui}")
    release_id = None
    if not IS_CONTROL:
        release_id = ranch_a.call_api("POST", "/release", {})["id"]
        assert ranch_a.exchange_until(lambda: spare.is_enforcing(None)), (
            "the retired collar did not get the release"
        )
        ranch_a.exchange_frames(2)
    ranch_a.call_api(
        "POST", f"/collars/{spare.dev_eui}/transfer", {"ranch_id": ranch_b.ranch_id, "herd_id": "cows"}
    )
    ranch_b.call_api("DELETE", f"/collars/{spare.dev_eui}")
    ranch_b.call_api("POST", f"/collars/{ranch_b.animals[0].dev_eui}/replace", {"dev_eui": spare.dev_eui})
    ranch_b.animals = [spare]
    ranch_b.wait_until_ready()
    query = f"?herd_id=cows&start={format_time(started_at)}&end={format_time(time.time())}"
    for path in ("/proof", "/proof.html"):
        status, response, _ = ranch_b.send_request("GET", path + query)
        if status != 200:
            yield f"GET {path} of ranch B's herd: status {status}: {response}"
        elif release_id and release_id in str(response):
            yield f"GET {path} of ranch B's herd names ranch A's release edit {release_id}"


def test_proof_fails_after_transfer(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
