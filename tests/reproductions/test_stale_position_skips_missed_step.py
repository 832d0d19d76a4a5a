"""P8, PLAN4: a collar that missed a scheduled step gets that step first, so that its animal stays
contained.

Steps: A, B and C lie in a row. The herd moves from C to B to A, and the animal's last position is in C.
Out of coverage it walks to A, where the open fences close. The farmer plans A to B to C, and both moves
become due. The collar's first report afterwards has no valid GPS fix.
Expected: the collar gets B and then C, and holds the animal in A; or the plan warned of an unfenced walk.
Bug: it gets only C, without a handover, because the old position lies in C. The animal is unfenced.
CONTROL=1: that report has a valid fix.
"""

import time

from tests.reproductions.support.ranch_actions import send_uplink_without_fix
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import list_warning_codes
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.times import format_time, sleep_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    [animal] = ranch.animals
    animal.position = get_center(2)
    for column in (2, 1, 0):
        ranch.save_edit(build_paddock(column))
        ranch.wait_until_ready()
    ranch.exchange_frames(2)
    assert [animal.walk_to(get_center(column)) for column in (1, 0)] == ["contained"] * 2
    assert not animal.collar.flash.open_fences
    now = int(time.time())
    plan = ranch.call_api(
        "PUT",
        "/herds/cows/plan",
        {
            "moves": [
                {"geometry": build_paddock(column), "activate_at": format_time(now + 3 + 2 * column)}
                for column in (1, 2)
            ]
        },
    )
    sleep_until(now + 10)
    if not IS_CONTROL:
        send_uplink_without_fix(ranch, animal)
    ranch.wait_until_ready()
    assert animal.is_enforcing(build_paddock(2))
    containment, codes = animal.take_fix(), list_warning_codes(plan)
    if containment != "contained" and not {"no_handover", "unfenced_walk", "animals_outside"} & set(codes):
        yield (
            f"expected the animal in A to be contained, got {containment!r}; the plan's warnings were {codes}"
        )


def test_stale_position_skips_missed_step(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
