"""WARN3, WARN4: a move must warn of an animal that no fence holds, and of a road on its walk.

Steps: the herd has fence A, which the animal has not entered: it is south of a recorded road. Its latest
report has no valid GPS fix. The farmer moves the herd to the adjoining B.
Expected: `animals_outside` and `hazard_on_route`, because the collar gets no handover.
Bug: neither, although the collar then enforces nothing and the API shows `is_unfenced` before the edit.
CONTROL=1: the latest report has a valid fix. With `small`, it has 11 bytes instead of an invalid fix.
"""

import time

import pytest

from tests.reproductions.support.ranch_actions import send_small_uplink, send_uplink_without_fix
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_line, build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster, trigger):
    ranch = Ranch(cluster)
    [animal] = ranch.animals
    animal.position = (300, -400)
    ranch.call_api(
        "PUT", "/hazards/road", {"name": "Road", "geometry": build_line((-900, -200), (1500, -200))}
    )
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    ranch.exchange_frames(3)
    if trigger == "small" and not IS_CONTROL:
        send_small_uplink(ranch, animal)
    elif not IS_CONTROL:
        send_uplink_without_fix(ranch, animal)
    time.sleep(2)
    collar = ranch.get_collar(animal)
    assert collar["is_unfenced"], collar
    codes = [each["code"] for each in ranch.save_edit(build_paddock(1))["warnings"]]
    ranch.wait_until_ready()
    assert animal.walk_to((400, -200)) == "not_entered"
    if not {"animals_outside", "unfenced_walk", "no_handover"} & set(codes) or "hazard_on_route" not in codes:
        yield (
            f"expected animals_outside and hazard_on_route, got {codes}; the collar enforces nothing, "
            "and its animal crosses the road"
        )


@pytest.mark.parametrize("trigger", ["invalid_fix", "small"])
def test_invalid_fix_hides_animals_outside(shared_cluster, trigger):
    assert_no_violations(find_violations(shared_cluster, trigger))
