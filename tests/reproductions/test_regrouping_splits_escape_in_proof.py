"""PRF1, PRF4: an escape in a proof starts with its first report and ends with the report of the return.

Steps: an animal escapes. The farmer renames its herd. The animal returns. Read the animal's proof.
Expected: one escape, as there is one event.
Bug: two, neither with `is_uncertain`. The first ends at the renaming, and the printed page says "Escapes:
2".
CONTROL=1: no renaming.
"""

import re
import time

from tests.reproductions.support.proofs import get_statement
from tests.reproductions.support.ranch_actions import list_events, register_animal
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    start = time.time()
    ranch = Ranch(cluster)
    animal = register_animal(ranch, "cows", "ES-101")
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    assert animal.walk_to((-100, 150)) == "escaped"
    ranch.exchange_frames(2)
    if not IS_CONTROL:
        ranch.call_api("PATCH", "/herds/cows", {"id": "suckler cows"})
    ranch.exchange_frames(2)
    assert animal.walk_to(get_center(0)) == "contained"
    ranch.exchange_frames(3)
    assert len(list_events(ranch, "animal_outside")) == 1
    query = f"animal_id=ES-101&start={format_time(start)}"
    escapes = [each for each in get_statement(ranch, query)["incidents"] if each["kind"] == "escaped"]
    printed = re.search(r"Escapes: \d+", ranch.call_api("GET", f"/proof.html?{query}"))[0]
    if len(escapes) != 1:
        yield (
            f"the animal escaped once; the page says {printed!r}, and the proof has "
            f"{[select_fields(each, 'started_at ended_at ended_as is_uncertain') for each in escapes]}"
        )


def test_regrouping_splits_escape_in_proof(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
