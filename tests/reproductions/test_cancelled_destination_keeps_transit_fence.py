"""PLAN9: cancelling either part of a pending transit move drops both.

Steps: a herd has a pending transit move to paddock 2 today, and another move to paddock 2 next week. The
farmer cancels today's destination.
Expected: only next week's move remains.
Bug: the transit fence remains, so the corridor and paddock 2 open today and stay open for a week.
CONTROL=1: next week's move goes to paddock 1.
"""

import time

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch, now = Ranch(cluster), int(time.time())
    ranch.save_edit(build_paddock(0))
    move = ranch.call_api(
        "POST",
        "/transit-moves",
        {
            "herd_id": "cows",
            "geometry": build_paddock(2),
            "transit_start_at": format_time(now + 3600),
            "activate_at": format_time(now + 7200),
        },
    )
    ranch.save_edit(build_paddock(1 if IS_CONTROL else 2), now + 7 * 86400)
    ranch.call_api("POST", f"/edits/{move['destination']['id']}/cancel")
    if (kinds := [edit["kind"] for edit in ranch.get_herd()["scheduled_edits"]]) != ["fence"]:
        yield f"the pending moves after the cancellation have the kinds {kinds}"


def test_cancelled_destination_keeps_transit_fence(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
