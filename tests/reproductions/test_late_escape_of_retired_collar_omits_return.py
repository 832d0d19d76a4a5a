"""ST8, PRF4: an escape counts once in any order, and a return is as durable as its escape.

Steps: an animal escapes, and that webhook is delayed. It returns, and three inside reports get 204. Its
collar is replaced, and the delayed webhook arrives.
Expected: `animal_outside` has `has_returned`, and the proof's escape ends at the return.
Bug: the alert says that the animal is out, and the signed proof states an uncertain escape that covers
the inside reports.
CONTROL=1: the delayed webhook arrives just before the replacement.
"""

import time

from tests.reproductions.support.proofs import get_statement
from tests.reproductions.support.ranch_actions import list_events, register_animal
from tests.reproductions.support.ranches import Animal, Ranch
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.times import format_time, parse_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch, started_at = Ranch(cluster), time.time()
    animal, spare = register_animal(ranch, "cows", "17"), Animal()
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    ranch.exchange_frames(8)  # A new owner commits every report for 5 s.
    assert animal.walk_to(get_center(0)) == "contained" and animal.walk_to((-200, 150)) == "escaped"
    uplink = animal.build_uplink()
    time.sleep(1)
    assert animal.walk_to(get_center(0)) == "contained"
    ranch.exchange_frames(1)
    returned_by = time.time()
    ranch.exchange_frames(2)
    assert not IS_CONTROL or ranch.post_webhook(uplink) == 204
    ranch.call_api("POST", "/collars/17/replace", {"dev_eui": spare.dev_eui, "key": spare.key.hex()})
    time.sleep(2)
    assert IS_CONTROL or ranch.post_webhook(uplink) == 204
    time.sleep(2)
    for each in get_statement(ranch, f"animal_id=17&start={format_time(started_at)}")["incidents"]:
        if each["kind"] == "escaped" and (not each["ended_at"] or parse_time(each["ended_at"]) > returned_by):
            yield (
                f"the animal had returned by {format_time(returned_by)}: {each}; "
                f"events={list_events(ranch, 'animal_outside')}"
            )


def test_late_escape_of_retired_collar_omits_return(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
