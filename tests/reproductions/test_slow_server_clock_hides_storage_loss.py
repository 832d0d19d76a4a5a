"""ST3, ST7, P6: `has_due_fence` is false while a newer report names another version, whatever the network
server's clock.

Steps: the network server's clock is 30 minutes behind. A collar confirms its fence, loses its storage,
and reports version 0 four times. The challenges that answer those reports are lost on the radio.
Expected: the herd is not `ready`, and `animal_unfenced` is raised.
Bug: the herd stays `ready`, with no event.
CONTROL=1: the network server's clock is right.
"""

import time

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    [animal] = ranch.animals
    build_uplink = animal.build_uplink
    animal.build_uplink = lambda: (
        build_uplink() | {"received_at": format_time(time.time() - (0 if IS_CONTROL else 1800))}
    )
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    assert animal.walk_to(get_center(0)) == "contained"
    ranch.exchange_frames(2)
    animal.collar.erase_storage()
    for _ in range(4):
        assert ranch.post_webhook(animal.build_uplink()) == 204
        cluster.mock.pop_item(animal.device_id)
        time.sleep(1.5)
    herd = select_fields(ranch.get_herd(), "readiness unfenced_count")
    if herd["readiness"] == "ready":
        yield f"the collar has reported no fence four times; herd={herd} events={ranch.list_event_types()}"


def test_slow_server_clock_hides_storage_loss(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
