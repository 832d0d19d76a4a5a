"""P6, PLAN1, docs/reference/time.md#one-clock: if a single machine's clock steps back, a ranch's time
follows it, but never back past a move that has become due.

Steps: the machine's clock is a day ahead for some seconds, in which an ear tag is entered. No move is
saved or becomes due. The clock is corrected. The farmer schedules a move for one hour from now.
Expected: the move is saved as pending.
Bug: 422 `activation_in_past`, "it is now" tomorrow. That lasts for as long as the clock was ahead.
CONTROL=1: the clock stays right.
"""

import time

from tests.reproductions.support.clocks import set_clock_offset, start_cluster_with_clock
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    set_clock_offset(cluster, 0 if IS_CONTROL else 86400)
    time.sleep(3)
    ranch.call_api("PATCH", f"/collars/{ranch.animals[0].dev_eui}", {"animal_id": "17"})
    set_clock_offset(cluster, 0)
    time.sleep(3)
    ranch.get_herd()
    for delay_s in (3600, 86300):
        status, edit, _ = ranch.send_request(
            "POST",
            "/edits",
            {
                "herd_id": "cows",
                "geometry": build_paddock(1),
                "activate_at": format_time(time.time() + delay_s),
            },
        )
        assert status < 500, edit
        if status != 201:
            yield f"a move in {delay_s} s got {status}: {edit['detail']}"
        elif edit["changes"]["fences"]:
            yield f"a move in {delay_s} s is due at once"


def test_ranch_time_stays_ahead_after_clock_correction():
    with start_cluster_with_clock() as cluster:
        assert_no_violations(find_violations(cluster))
