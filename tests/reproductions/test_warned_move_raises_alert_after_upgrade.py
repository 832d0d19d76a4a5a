"""ST14: after an upgrade, `animal_unfenced` is raised for animals of which the saved edit had warned.

Promise: the event means that "no operation had warned of that" (docs/reference/events.md#animals).

Steps: on 0.2.0, move a herd to a distant paddock. The edit warns `animals_outside`, and the collar
confirms it. Upgrade before the animal has arrived, and keep reporting.
Expected: no animal_unfenced event.
Bug: one for each such animal. The migration subscribes every destination of escape alerts to that type.
CONTROL=1 runs the steps before the restart on this release too.
"""

from tests.reproductions.support.clusters import EXECUTABLE, create_cluster
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.releases import install_release
from tests.reproductions.support.responses import list_warning_codes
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
    codes = list_warning_codes(ranch.save_edit(build_paddock(4)))
    assert {"animals_outside", "unfenced_walk"}.intersection(codes), codes
    ranch.wait_until_ready()
    assert animal.walk_to(get_center(0)) == "not_entered"
    ranch.exchange_frames(2)
    cluster.stop_cluster()
    cluster.start_cluster()
    if ranch.exchange_until(lambda: "animal_unfenced" in ranch.list_event_types(), 70):
        yield f"animal_unfenced was raised, although the edit had the warnings {codes}"


def test_warned_move_raises_alert_after_upgrade():
    with create_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
