"""PLAN9: cancelling either part of a pending transit move drops both, unless a later edit replaced the
destination.

Steps: save a transit move for tomorrow. With PUT of the plan, open the transit fence an hour earlier; the
destination keeps its edit. Cancel the transit fence.
Expected: no pending move.
Bug: the destination stays, so the herd has an unfenced walk tomorrow (which is warned of).
CONTROL=1: the PUT changes no time.
"""

import time

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch, now = Ranch(cluster), int(time.time())
    ranch.save_edit(build_paddock(0))
    saved = ranch.call_api(
        "POST",
        "/transit-moves",
        {
            "herd_id": "cows",
            "geometry": build_paddock(3),
            "paddock_name": "Far",
            "activate_at": format_time(now + 86400),
            "transit_start_at": format_time(now + 82800),
        },
    )
    plan = ranch.call_api(
        "PUT",
        "/herds/cows/plan",
        {
            "moves": [
                {
                    "id": saved["transit"]["id"],
                    "activate_at": format_time(now + (82800 if IS_CONTROL else 79200)),
                },
                {"id": saved["destination"]["id"], "activate_at": format_time(now + 86400)},
            ]
        },
    )
    transit, destination = plan["moves"]
    assert transit["kind"] == "transit" and destination["id"] == saved["destination"]["id"]
    ranch.call_api("POST", f"/edits/{transit['id']}/cancel")
    if moves := ranch.call_api("GET", "/herds/cows/plan")["moves"]:
        yield (
            "expected no pending move, got "
            f"{[select_fields(each, 'paddock_name activate_at') for each in moves]}"
        )


def test_transit_cancellation_keeps_destination(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
