"""P8, ST9, PRF4: each escape has one event.

Steps: an animal escapes from A. The herd gets a fence B that does not join A, and the collar reports
`not_entered`. Between two reports the animal enters B and leaves it. The collar reports `escaped` for B's
version. No uplink is lost.
Expected: a second `animal_outside` event, because the animal has escaped from another fence.
Bug: one event, and one escape in the proof with A's version and without `is_uncertain`.
CONTROL=1: the collar reports once from inside B.
"""

import time

from tests.reproductions.support.proofs import get_statement
from tests.reproductions.support.ranch_actions import list_events
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    start = time.time()
    ranch = Ranch(cluster)
    [animal] = ranch.animals
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    assert animal.walk_to((400, 150)) == "escaped"
    ranch.exchange_frames(2)
    ranch.save_edit(build_paddock(3))
    ranch.wait_until_ready()
    assert animal.take_fix() == "not_entered"
    ranch.exchange_frames(3)
    assert animal.walk_to(get_center(3)) == "contained"
    if IS_CONTROL:
        ranch.exchange_frames(1)
    assert animal.walk_to((1300, 150)) == "escaped"
    ranch.exchange_frames(4)
    events = list_events(ranch, "animal_outside")
    incidents = get_statement(ranch, f"dev_eui={animal.dev_eui}&start={format_time(start)}")["incidents"]
    if len(events) < 2:
        yield (
            f"expected 2 animal_outside events, got {len(events)}; the proof's incidents are "
            f"{[select_fields(each, 'kind version ended_at is_uncertain') for each in incidents]}"
        )


def test_escape_from_next_fence_has_no_event(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
