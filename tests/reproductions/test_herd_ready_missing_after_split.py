"""ST14: `herd_ready` is raised when a herd has become ready after a collar's due version changed.

Steps: a herd of three gets a new fence. One collar is out of coverage, so the farmer splits it off into
herd "missing". The other two then confirm, and the herd's `readiness` is `ready`.
Expected: `herd_ready` for "cows" within seconds.
Bug: no event in 40 s. It is raised only when the collar of the other herd confirms.
CONTROL=1: the farmer retires that collar instead.
"""

import time

from tests.reproductions.support.ranch_actions import list_events
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster, (2, 2, 2))

    def count_ready_events():
        return sum(each["details"]["herd_id"] == "cows" for each in list_events(ranch, "herd_ready"))

    ranch.save_edit(build_paddock(0))
    assert ranch.exchange_until(lambda: count_ready_events() == 1)
    missing = min(ranch.animals, key=lambda animal: animal.dev_eui)
    missing.has_coverage = False
    ranch.save_edit(build_paddock(1))
    time.sleep(8)
    if IS_CONTROL:
        ranch.call_api("DELETE", f"/collars/{missing.dev_eui}")
    else:
        ranch.call_api("POST", "/herds", {"id": "missing", "dev_euis": [missing.dev_eui]})
    time.sleep(8)
    ranch.wait_until_ready()
    if not ranch.exchange_until(lambda: count_ready_events() == 2, 40):
        missing.has_coverage = True
        is_raised_later = ranch.exchange_until(lambda: count_ready_events() == 2, 20)
        yield (
            "herd 'cows' was ready for 40 s without herd_ready; after the other herd's collar reported, "
            f"{is_raised_later=}"
        )


def test_herd_ready_missing_after_split(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
