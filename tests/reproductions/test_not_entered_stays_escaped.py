"""ST4: a herd counts its animals by their latest reports.

Steps: an animal escapes from A. The herd gets a fence B that does not join A. The collar confirms B, and
reports `not_entered` eight times: it enforces nothing.
Expected: `containment` is `not_entered`, or at least `is_unfenced` is true.
Bug: `containment` is `escaped`, `is_unfenced` is false and `unfenced_count` is 0.
CONTROL=1: the animal does not escape.
"""

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    [animal] = ranch.animals
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    if not IS_CONTROL:
        assert animal.walk_to((400, 150)) == "escaped"
    ranch.exchange_frames(2)
    ranch.save_edit(build_paddock(3))
    ranch.wait_until_ready()
    assert animal.take_fix() == "not_entered"
    ranch.exchange_frames(8)
    collar = ranch.get_collar(animal)
    if collar["containment"] != "not_entered" and not collar["is_unfenced"]:
        yield (
            f"the collar reports not_entered; got {select_fields(collar, 'containment is_unfenced')}, "
            f"{select_fields(ranch.get_herd(), 'escaped_count unfenced_count')}"
        )


def test_not_entered_stays_escaped(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
