"""ST14, P8: `animal_unfenced` is raised if no operation warned. A warning counts until the collar has passed
its move.

Steps: the herd moves to a paddock that does not join (warning `unfenced_walk`), and the animal arrives
there. Later there is an emergency release. Its undo has no warning, because the animal was last seen
inside. The animal walks out before the fence arrives, so its collar enforces nothing.
Expected: an `animal_unfenced` event.
Bug: only `herd_ready`. The warning of the completed walk still counts, because the undo restores the same
move.
CONTROL=1: the earlier move is to an adjoining paddock, and so has no warning.
"""

from tests.reproductions.support.ranch_actions import list_events
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import list_warning_codes
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    [animal] = ranch.animals
    column = 1 if IS_CONTROL else 3
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    ranch.save_edit(build_paddock(column))
    ranch.wait_until_ready()
    assert animal.walk_to(get_center(column)) == "contained"
    ranch.exchange_frames(2)
    ranch.call_api("POST", "/release", {})
    assert ranch.exchange_until(lambda: ranch.get_herd()["readiness"] == "no_fence")
    ranch.exchange_frames(2)
    undo_codes = list_warning_codes(ranch.call_api("POST", "/release/undo"))
    animal.walk_to((450, -500))
    ranch.wait_until_ready()
    ranch.exchange_frames(8)
    assert animal.take_fix() == "not_entered" and ranch.get_collar(animal)["is_unfenced"]
    if not undo_codes and not list_events(ranch, "animal_unfenced"):
        event_types = ranch.list_event_types()
        yield (
            "the animal is unfenced and the undo had no warning, "
            f"but the events since are {event_types[event_types.index('ranch_released') :]}"
        )


def test_old_warning_suppresses_unfenced_event(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
