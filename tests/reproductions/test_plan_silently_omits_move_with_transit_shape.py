"""PLAN8, P6, B5: `PUT` of a plan saves its moves; no operation drops a move without saying so.

Steps: a herd has a pending transit move to a distant paddock. The farmer reads the plan, appends the
return trip through the same corridor, and saves it.
Expected: the plan has every submitted move, or the response refuses or names the omitted one.
Bug: 200. The appended move whose fence equals the transit fence is not saved, and is not in
`dropped_moves`.
CONTROL=1: that move has another fence.
"""

import time

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock, build_rectangle
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    now = int(time.time())
    ranch = Ranch(cluster)
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    transit = ranch.call_api(
        "POST",
        "/transit-moves",
        {
            "herd_id": "cows",
            "geometry": build_paddock(2),
            "transit_start_at": format_time(now + 3600),
            "activate_at": format_time(now + 7200),
        },
    )["transit"]
    fences = [build_rectangle(0, 0, 910, 310) if IS_CONTROL else transit["geometry"], build_paddock(0)]
    plan = ranch.call_api("GET", "/herds/cows/plan")
    plan["moves"] += [
        {"geometry": fence, "activate_at": format_time(now + 86400 + 3600 * index)}
        for index, fence in enumerate(fences)
    ]
    status, saved, _ = ranch.send_request("PUT", "/herds/cows/plan", plan)
    if status == 200 and len(saved["moves"]) < len(plan["moves"]) and not saved["changes"]["dropped_moves"]:
        yield (
            f"{len(plan['moves'])} moves submitted, {len(saved['moves'])} saved, dropped_moves=[], "
            f"warnings={[each['code'] for each in saved['warnings']]}"
        )


def test_plan_silently_omits_move_with_transit_shape(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
