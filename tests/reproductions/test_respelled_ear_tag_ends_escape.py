"""ST9, PRF4: an escape is shown until a proven later inside report, and has one event.

Ear tags that differ only in case and spaces are the same tag (docs/reference/api.md#conventions).
Steps: animal "es 101" escapes and leaves coverage. The farmer corrects the spelling to "ES101". Later the
collar reports again from the same place.
Expected: the animal stays `escaped` with its last position, and the escape has one event.
Bug: `containment` and `position` are null, `escaped_count` is 0, and the proof ends the escape at the
time of the PATCH. There is no warning. The next report raises a second event.
CONTROL=1: the PATCH repeats the same spelling.
"""

import time

from tests.reproductions.support.proofs import get_statement
from tests.reproductions.support.ranch_actions import list_events, register_animal
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    start = time.time()
    ranch = Ranch(cluster)
    animal = register_animal(ranch, "cows", "es 101")
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    assert animal.walk_to((-100, 150)) == "escaped"
    ranch.exchange_frames(2)
    assert ranch.call_api("GET", "/collars/ES101")["containment"] == "escaped"
    response = ranch.call_api("PATCH", "/collars/ES101", {"animal_id": "es 101" if IS_CONTROL else "ES101"})
    time.sleep(3)
    collar = ranch.get_collar(animal)
    if collar["containment"] != "escaped" or not collar["position"]:
        incidents = get_statement(ranch, f"animal_id=ES101&start={format_time(start)}")["incidents"]
        yield (
            "the animal is still outside; got "
            f"{select_fields(collar, 'containment position needs_attention')}, "
            f"escaped_count={ranch.get_herd()['escaped_count']}, warnings={response['warnings']}, "
            "and the proof has "
            f"{incidents}"
        )
    ranch.exchange_frames(3)
    if (event_count := len(list_events(ranch, "animal_outside"))) != 1:
        yield f"expected 1 animal_outside event, got {event_count}"


def test_respelled_ear_tag_ends_escape(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
