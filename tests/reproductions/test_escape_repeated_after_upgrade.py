"""B3, ST8, ST9, UP1: after an upgrade, a repeated webhook of an ended escape shows the animal as escaped
again.

Promise: "duplicate, reordered or replayed uplinks change nothing"; "a duplicate or a replay raises no
second event"; a duplicate of the last 16 uplinks never becomes the latest
(docs/reference/time.md#uplink-order and #escapes).

Steps: on 0.2.0, an animal escapes and returns, with one report each. Upgrade. The network server repeats
the webhook of the escape, unchanged.
Expected: one animal_outside event, and containment stays `contained`.
Bug: a second animal_outside event without has_returned, and containment `escaped` with the earlier
position.
CONTROL=1 runs the steps before the restart on this release too.
"""

import time

from tests.reproductions.support.clusters import EXECUTABLE, create_cluster
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.releases import install_release
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    cluster.start_cluster(EXECUTABLE if IS_CONTROL else install_release("0.2.0"))
    ranch = Ranch(cluster, protocols=(1,))
    [animal] = ranch.animals
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    assert animal.walk_to(get_center(0)) == "contained"
    ranch.exchange_frames(2)
    assert animal.walk_to(get_center(2)) == "escaped"
    escape_uplink = ranch.send_uplink(animal)
    time.sleep(2)
    assert animal.walk_to(get_center(0)) == "contained"
    ranch.exchange_frames(1)
    time.sleep(1)
    cluster.stop_cluster()
    cluster.start_cluster()
    assert ranch.get_collar(animal)["containment"] == "contained"
    assert ranch.list_event_types().count("animal_outside") == 1
    assert ranch.post_webhook(escape_uplink) == 204
    time.sleep(2)
    if (containment := ranch.get_collar(animal)["containment"]) != "contained":
        yield f"containment={containment} after the repeated webhook, although the animal is inside"
    events = [
        event for event in ranch.call_api("GET", "/events")["items"] if event["type"] == "animal_outside"
    ]
    if len(events) != 1:
        yield f"one escape has {len(events)} animal_outside events: {[event['details'] for event in events]}"
    for report_count in range(12):  # noqa: B007
        if ranch.get_collar(animal)["containment"] == "contained":
            break
        ranch.exchange_frames(1)
    print(
        f"containment={ranch.get_collar(animal)['containment']} after {report_count} further inside reports"
    )


def test_escape_repeated_after_upgrade():
    with create_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
