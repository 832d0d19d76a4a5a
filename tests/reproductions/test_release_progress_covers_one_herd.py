"""PLAN14, P3, docs/reference/api.md: `GET release` returns the latest release's edit with its progress.

Steps: two herds are released. The heifers' collar has no coverage and keeps its fence. The farmer
schedules a move for the cows and cancels it. Both herds are still released.
Expected: the release's progress still has the heifers' collar as pending.
Bug: `edit` is the cows' cancellation, and says that all collars have confirmed.
CONTROL=1: no move is scheduled or cancelled.
"""

import time

from tests.reproductions.support.ranch_actions import wait_until_herd_ready
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    [heifer] = ranch.register_animals((2,), "heifers")
    for herd_id in ("cows", "heifers"):
        ranch.save_edit(build_paddock(0), herd_id=herd_id)
        wait_until_herd_ready(ranch, herd_id)
    heifer.has_coverage = False
    ranch.call_api("POST", "/release", {})
    if not IS_CONTROL:
        edit = ranch.save_edit(build_paddock(1), time.time() + 3600)
        ranch.call_api("POST", f"/edits/{edit['id']}/cancel")
    assert ranch.exchange_until(lambda: ranch.get_herd()["readiness"] == "no_fence")
    release = ranch.call_api("GET", "/release")
    assert heifer.is_enforcing(build_paddock(0)) and release["herd_ids"] == ["cows", "heifers"]
    if not release["edit"]["progress"]["pending"]:
        yield (
            "a released collar still enforces its fence, "
            f"but GET release has {select_fields(release['edit'], 'kind progress')}"
        )


def test_release_progress_covers_one_herd(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
