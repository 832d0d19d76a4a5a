"""PRF1, PRF2: a proof's assignment names the collar's "animal and herd at the time".

Steps: animal B is registered in herd "calves", and joins herd "cows". Later "cows" gets a fence. Read
that edit's proof.
Expected: B's assignment and period have `herd_id` "cows".
Bug: both have "calves", which the period says that B has never left.
CONTROL=1: B is registered in "cows".
"""

import time

from tests.reproductions.support.proofs import get_statement, list_assignments
from tests.reproductions.support.ranch_actions import register_animal
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    register_animal(ranch, "cows" if IS_CONTROL else "calves", "B")
    ranch.call_api("POST", "/herds/cows/collars", {"dev_euis": ["B"]})
    time.sleep(2)
    edit = ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    statement = get_statement(ranch, f"edit_id={edit['id']}")
    herd_ids = [each["herd_id"] for each in list_assignments(statement) if each["animal_id"] == "B"]
    if herd_ids != ["cows"]:
        yield (
            f"B was in herd 'cows' when the edit was saved, but its assignment has {herd_ids=}, "
            "and its periods are "
            f"{statement['periods']}"
        )


def test_edit_proof_names_first_herd(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
