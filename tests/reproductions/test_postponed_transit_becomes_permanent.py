"""P6, plans.md#transit-moves: any later operation removes a transit fence that has lost its purpose, and
says so.

Steps: a transit move is planned. In one draft of the console's plan, the farmer cancels the destination
and postpones the plan by a day. The PUT therefore names the transit fence by its `id`, with a new time.
Expected: the transit fence is removed.
Bug: it becomes an ordinary move with no end, which opens the cancelled paddock and the corridor, without
a warning.
CONTROL=1: no postponement.
"""

import time

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import list_warning_codes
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
                    "activate_at": format_time(now + 82800 + (0 if IS_CONTROL else 86400)),
                }
            ]
        },
    )
    if plan["moves"]:
        yield (
            f"expected no move, got kinds={[each['kind'] for each in plan['moves']]} "
            f"warnings={list_warning_codes(plan)}"
        )


def test_postponed_transit_becomes_permanent(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
