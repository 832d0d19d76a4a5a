"""P8, ST9, ST11: every reported escape raises an event; only a fix far from the collar's fence is discarded.

Steps: a herd grazes paddock 0. The farmer schedules next week's move to a summer pasture 5 degrees away
(`confirm_far_fence`). The node restarts. The animal leaves paddock 0, and reports from 100 m outside it.
Expected: `animal_outside`, and the collar shows `escaped`.
Bug: every fix is discarded with its containment, so there is no event, and the herd counts the animal as
inside.
CONTROL=1: the scheduled paddock is 3 degrees away.
"""

import signal
import time

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.processes import list_own_processes, signal_processes
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    [animal] = ranch.animals
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    assert animal.walk_to(get_center(0)) == "contained"
    ranch.save_edit(
        build_paddock(1000 if IS_CONTROL else 1667), time.time() + 7 * 86400, confirm_far_fence=True
    )
    assert ranch.exchange_until(lambda: ranch.get_collar(animal)["status"] == "stored")
    ranch.exchange_frames(2)
    pid = cluster.read_descriptor()["nodes"][0]["pid"]
    signal_processes(list_own_processes([pid])[:1], signal.SIGTERM)
    assert wait_until(lambda: cluster.read_descriptor()["nodes"][0]["pid"] not in (pid, None), 60)
    assert wait_until(lambda: ranch.post_webhook(animal.build_uplink()) == 204, 90)
    assert animal.walk_to((-120, 150)) == "escaped"
    for _ in range(8):
        assert ranch.post_webhook(animal.build_uplink()) == 204
        time.sleep(1)
    if "animal_outside" not in ranch.list_event_types():
        collar = select_fields(ranch.get_collar(animal), "containment flags")
        herd = select_fields(ranch.get_herd(), "readiness inside_count escaped_count")
        yield f"8 escaped reports got 204 and raised no event; collar={collar} herd={herd}"


def test_far_pending_move_discards_escape():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
