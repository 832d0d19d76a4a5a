"""PLAN5, PLAN15, P6: a pen lasts until its end, and stays ended. A new herd copies its collars' timeline.

Steps: an animal is penned until its herd's next scheduled move. The ranch is released, and that move's
time passes, so `suspended_moves` no longer lists the pen. The animal is split into a new herd, and the
release is undone.
Expected: the animal gets the fence of that move, like its herd.
Bug: it gets the ended pen, now with no end. The split had no warning.
CONTROL=1: no split.
"""

import time

from tests.reproductions.support.ranch_actions import wait_until_herd_ready
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import list_warning_codes
from tests.reproductions.support.shapes import build_paddock, build_rectangle
from tests.reproductions.support.times import sleep_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster, (2, 2))
    penned = ranch.animals[0]
    pen = build_rectangle(100, 100, 200, 200)
    ranch.save_edit(build_paddock(0))
    move_at = int(time.time()) + 8
    ranch.save_edit(build_paddock(1), move_at)
    ranch.call_api(
        "POST", "/edits", {"dev_euis": [penned.dev_eui], "geometry": pen, "scheduled_moves": "keep"}
    )
    ranch.call_api("POST", "/release")
    assert time.time() < move_at
    sleep_until(move_at + 2)
    assert not ranch.call_api("GET", "/herds/cows/plan")["suspended_moves"]
    split = (
        {}
        if IS_CONTROL
        else ranch.call_api("POST", "/herds", {"id": "heifers", "dev_euis": [penned.dev_eui]})
    )
    ranch.call_api("POST", "/release/undo")
    wait_until_herd_ready(ranch, "cows" if IS_CONTROL else "heifers")
    if not penned.is_enforcing(build_paddock(1)):
        plan = ranch.call_api("GET", f"/collars/{penned.dev_eui}/plan")
        yield (
            f"expected the herd's fence; enforces_pen={penned.is_enforcing(pen)} "
            f"pending_move_count={len(plan['moves'])} "
            f"split_warnings={list_warning_codes(split)}"
        )


def test_split_during_release_revives_ended_pen(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
