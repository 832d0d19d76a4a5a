"""PRF1, PRF2: an animal's proof must not state a fence for a time before the animal wore the
collar.

Steps: animal X of herd "cows" is fenced in "River". Its collar is retired. Later it replaces the collar
of animal Y of herd "bulls", which is fenced in "Hill". Read Y's proof from an early start.
Expected: no assignment of Y can have been enforced (`possible_from`) before its collar was fitted to Y.
Bug: "River" is stated for Y from the time when X received it. A proof of an instant in that period omits
it.
CONTROL=1: Y gets a new collar.
"""

import time

from tests.reproductions.support.proofs import get_statement, list_assignments
from tests.reproductions.support.ranch_actions import register_animal, wait_until_herd_ready
from tests.reproductions.support.ranches import Animal, Ranch
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.times import format_time, parse_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    start = time.time() - 60
    ranch = Ranch(cluster)
    ranch.animals.clear()
    ranch.call_api("DELETE", "/collars/" + ranch.call_api("GET", "/collars")["items"][0]["dev_eui"])
    x, y = register_animal(ranch, "cows", "X"), register_animal(ranch, "bulls", "Y", get_center(5))
    ranch.save_edit(build_paddock(0), paddock_name="River")
    ranch.call_api(
        "POST", "/edits", {"herd_id": "bulls", "geometry": build_paddock(5), "paddock_name": "Hill"}
    )
    wait_until_herd_ready(ranch, "cows")
    wait_until_herd_ready(ranch, "bulls")
    ranch.call_api("DELETE", f"/collars/{x.dev_eui}")
    time.sleep(2)
    before_fitting = time.time()
    time.sleep(2)
    fitted = Animal() if IS_CONTROL else x
    fitted.position, ranch.animals = y.position, [fitted]
    ranch.call_api("POST", "/collars/Y/replace", {"dev_eui": fitted.dev_eui, "key": fitted.key.hex()})
    wait_until_herd_ready(ranch, "bulls")
    statement = get_statement(ranch, f"animal_id=Y&start={format_time(start)}")
    fitted_at = next(each["started_at"] for each in statement["periods"] if each["dev_eui"] == fitted.dev_eui)
    instant = list_assignments(get_statement(ranch, f"animal_id=Y&at={format_time(before_fitting)}"))
    for each in list_assignments(statement):
        is_possible = (each["dev_eui"], each["animal_id"]) == (fitted.dev_eui, "Y") and each["possible_from"]
        if is_possible and parse_time(each["possible_from"]) < parse_time(fitted_at) - 1:
            yield (
                f"the collar was fitted to Y at {fitted_at}, but Y's proof states "
                f"{select_fields(each, 'paddock_name animal_id herd_id possible_from possible_until')} "
                "with receipts at "
                f"{[receipt['received_at'] for receipt in each['receipts']]}; "
                f"the proof at {format_time(before_fitting)} "
                f"has only {[other['paddock_name'] for other in instant]}"
            )


def test_reused_collar_proof_has_previous_animal(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
