"""PLAN9, P6: cancelling drops only that pending move. A move with `handover: false` has no handover.

Steps: tomorrow's move is planned. The east half of the paddock floods, so the farmer saves the west half
with `urgent: true` and `handover: false`. Before the collar's next report she cancels tomorrow's move.
The animal is in the west half, 4 m from the new boundary, and later walks east.
Expected: the collar enforces only the west half, so the walk is an escape; or the cancellation warns of
the change.
Bug: the due fence is reissued as not urgent and with a handover. The animal is `contained` in the flooded
half.
CONTROL=1: no cancellation.
"""

import time

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import list_warning_codes, select_fields
from tests.reproductions.support.shapes import build_paddock, build_rectangle
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    [animal] = ranch.animals
    animal.position = (295, 150)
    ranch.save_edit(build_rectangle(0, 0, 600, 300))
    ranch.wait_until_ready()
    pending = ranch.save_edit(build_paddock(0, 1), time.time() + 86400)
    assert ranch.exchange_until(lambda: ranch.get_collar(animal)["stored_version"] == pending["version"])
    ranch.save_edit(build_paddock(0), urgent=True, handover=False, scheduled_moves="keep")
    codes = [] if IS_CONTROL else list_warning_codes(ranch.call_api("POST", f"/edits/{pending['id']}/cancel"))
    ranch.wait_until_ready()
    assert animal.is_enforcing(build_paddock(0)) and animal.walk_to(animal.position) == "contained"
    containment = animal.walk_to((450, 150))
    if containment != "escaped" and not set(codes) - {"may_still_switch"}:
        yield (
            f"expected an escape 130 m beyond the fence, got {containment!r}; "
            f"the cancellation's warnings were {codes}, and the "
            f"due edit has {select_fields(ranch.get_herd()['current_edit'], 'urgent handover')}"
        )


def test_cancellation_rewrites_urgent_edit(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
