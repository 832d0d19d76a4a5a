"""PLAN14: a release removes every fence, also of a retired collar "if it reports before the release is
undone".

Steps: a release is saved. Before a missing animal's collar has reported, the farmer retires it so that
the herd no longer waits for it. The collar then reports 15 times, and the release is still in force.
Expected: the collar loses its fence.
Bug: it gets no downlink and keeps the fence, and the release has nothing pending. The retirement gives
only the usual `keeps_fence`.
CONTROL=1: the collar is retired before the release.
"""

import time

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster, (2, 2))
    animal = ranch.animals[0]
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    requests = [("POST", "/release", {}), ("DELETE", f"/collars/{animal.dev_eui}")]
    for request in reversed(requests) if IS_CONTROL else requests:
        ranch.call_api(*request)
        time.sleep(3)
    if not ranch.exchange_until(lambda: animal.is_enforcing(None), 15):
        release = ranch.call_api("GET", "/release")
        yield (
            f"the retired collar still enforces its fence; released herds: {release['herd_ids']}, "
            f"progress: {release['edit']['progress']}"
        )


def test_retirement_cancels_release(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
