"""PRF1, PRF4: an edit's proof has the incidents of the time in which its collars can have enforced it.

Steps: a collar without an ear tag confirms a fence. The farmer enters its ear tag. The animal escapes
from that same fence and returns. Read the edit's proof.
Expected: it has the escape, and the fence is still due.
Bug: it has no escape, and `due_until` is the time at which the ear tag was entered.
CONTROL=1: the ear tag is entered before the edit.
"""

from tests.reproductions.support.proofs import get_statement, list_assignments
from tests.reproductions.support.ranch_actions import list_events
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    [animal] = ranch.animals
    if IS_CONTROL:
        ranch.call_api("PATCH", f"/collars/{animal.dev_eui}", {"animal_id": "ES-101"})
    edit = ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    ranch.exchange_frames(2)
    ranch.call_api("PATCH", f"/collars/{animal.dev_eui}", {"animal_id": "ES-101"})
    for position, containment in (
        (get_center(0), "contained"),
        ((-100, 150), "escaped"),
        (get_center(0), "contained"),
    ):
        assert animal.walk_to(position) == containment
        ranch.exchange_frames(2)
    assert (
        len(list_events(ranch, "animal_outside")) == 1
        and animal.collar.flash.active.version == edit["version"]
    )
    statement = get_statement(ranch, f"edit_id={edit['id']}")
    kinds = [each["kind"] for each in statement["incidents"]]
    if "escaped" not in kinds:
        yield (
            f"the animal escaped from version {edit['version']}, "
            f"but the incidents of that edit's proof are {kinds}"
        )
    if all(due_until := [each["due_until"] for each in list_assignments(statement)]):
        yield f"the fence is still due, but the proof states {due_until=}"


def test_edit_proof_omits_escape_after_retag(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
