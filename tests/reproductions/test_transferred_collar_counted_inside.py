"""ST4: `inside_count` counts the animals that the due fence alone holds.

Steps: two ranches each have one fence, 2 km apart, and both have version 1. A collar is transferred from
the first to the second. It reports from the first ranch's fence, and its downlinks are lost.
Expected: the second herd does not count it in `inside_count`.
Bug: it does, because the former ranch's version number is looked up in the new ranch.
CONTROL=1: the second ranch's due fence has version 2.
"""

import time

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    former, ranch = Ranch(cluster), Ranch(cluster)
    [animal] = former.animals
    ranch.animals[0].position = get_center(9)
    former.save_edit(build_paddock(0))
    if IS_CONTROL:
        ranch.save_edit(build_paddock(8))
    ranch.save_edit(build_paddock(9))
    former.wait_until_ready()
    ranch.wait_until_ready()
    ranch.animals[0].walk_to(get_center(9))
    ranch.exchange_frames(2)
    former.call_api(
        "POST", f"/collars/{animal.dev_eui}/transfer", {"ranch_id": ranch.ranch_id, "herd_id": "cows"}
    )
    for _ in range(4):
        time.sleep(1)
        ranch.post_webhook(animal.build_uplink())
    time.sleep(2)
    assert animal.is_enforcing(build_paddock(0)) and ranch.get_collar(animal)["containment"] == "contained"
    if (herd := ranch.get_herd())["inside_count"] > 1:
        yield (
            "one of two animals is 2 km from the due fence; "
            f"got {select_fields(herd, 'inside_count previous_count')}"
        )


def test_transferred_collar_counted_inside(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
