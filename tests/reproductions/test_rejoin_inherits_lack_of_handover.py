"""PLAN4, P8: a non-urgent move between joining fences has a handover, and so has an urgent undo.

Steps, case "shared_edit": the herd's fence was saved as urgent, and a silent collar still lacks it. That
collar has a pen for tomorrow. Another animal is in a pen that adjoins the herd's paddock. The farmer
rejoins both in one request. Case "urgent_undo": an animal has a pen for tomorrow. An urgent herd move
with a handover is undone while the animal walks into the new paddock. The farmer rejoins it before its
collar reports again.
Expected: the animal stays contained, by a handover.
Bug: the rejoin is urgent and has no handover, so the animal is unfenced.
CONTROL=1: only the penned animal is rejoined; no rejoin follows the undo.
"""

import time

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import list_warning_codes
from tests.reproductions.support.shapes import build_paddock, build_rectangle, get_center
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def save_pen(ranch, animal, geometry, **fields):
    ranch.call_api("POST", "/edits", {"dev_euis": [animal.dev_eui], "geometry": geometry, **fields})


def prepare_shared_edit(ranch, animal, other):
    other.has_coverage = False
    ranch.save_edit(build_rectangle(0, 0, 300, 280), urgent=True)
    save_pen(ranch, other, build_paddock(0, 1), activate_at=format_time(time.time() + 86400))
    ranch.exchange_frames(4)
    save_pen(ranch, animal, build_paddock(1))
    assert ranch.exchange_until(lambda: animal.is_enforcing(build_paddock(1)))
    assert animal.walk_to(get_center(1)) == "contained"
    ranch.exchange_frames(2)
    return [animal] if IS_CONTROL else [animal, other]


def prepare_urgent_undo(ranch, animal, other):
    save_pen(ranch, animal, build_paddock(1, 1), activate_at=format_time(time.time() + 86400))
    edit = ranch.save_edit(build_paddock(1), urgent=True, handover=True)
    ranch.wait_until_ready()
    assert animal.walk_to(get_center(1)) == "contained"
    ranch.call_api("POST", f"/edits/{edit['id']}/undo")
    return [] if IS_CONTROL else [animal]


def find_violations(cluster):
    for prepare_case in (prepare_shared_edit, prepare_urgent_undo):
        ranch = Ranch(cluster, (2, 2))
        animal = ranch.animals[0]
        ranch.save_edit(build_paddock(0))
        ranch.wait_until_ready()
        dev_euis = [each.dev_eui for each in prepare_case(ranch, *ranch.animals)]
        response = ranch.call_api("POST", "/rejoin", {"dev_euis": dev_euis}) if dev_euis else {}
        assert ranch.exchange_until(lambda: not animal.is_enforcing(build_paddock(1)))
        if (containment := animal.walk_to(get_center(1))) != "contained":
            yield (
                f"{prepare_case.__name__}: containment={containment!r} "
                f"warnings={sorted(set(list_warning_codes(response)))}"
            )


def test_rejoin_inherits_lack_of_handover(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
