"""PRF1: a proof states each collar without a receipt, and the manual says to read the counts that it prints.

Steps: an animal's collar confirms a fence, and is replaced. The new collar never reports, so the animal
has no fence. Read the printed page of the edit's proof.
Expected: its heading does not say that all collars confirmed.
Bug: "1 of 1 collars confirmed", because the former collar's receipt counts for the new one.
CONTROL=1: the new collar confirms.
"""

import re

from tests.reproductions.support.ranches import Animal, Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    ranch.call_api("PATCH", f"/collars/{ranch.animals[0].dev_eui}", {"animal_id": "ES-101"})
    edit = ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    ranch.animals = [replacement := Animal()]
    ranch.call_api(
        "POST", "/collars/ES-101/replace", {"dev_eui": replacement.dev_eui, "key": replacement.key.hex()}
    )
    if IS_CONTROL:
        ranch.wait_until_ready()
    counts = re.search(
        r"(\d+) of (\d+) collars? confirmed", ranch.call_api("GET", f"/proof.html?edit_id={edit['id']}")
    )
    if counts[1] == counts[2] and not replacement.is_enforcing(build_paddock(0)):
        yield (
            f"the animal's collar has no fence and readiness is {ranch.get_herd()['readiness']!r}, "
            f"but the page says {counts[0]!r}"
        )


def test_proof_counts_replacement_as_confirmed(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
