"""PRF1, PRF3: a proof must contain the fence that held the animal.

Steps: a herd moves from A to B to C with handovers. The animal stays in A, leaves it and returns. Read
the proof of the period of the escape.
Expected: the proof has the corners of A, as an edit or as a handover, because the collar enforces A.
Bug: it has only B and C.
CONTROL=1: the herd moves only to B.
"""

import time

from tests.reproductions.support.proofs import get_statement
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock, convert_geometry, convert_rings, get_center
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    [animal] = ranch.animals
    for column, name in enumerate("AB" if IS_CONTROL else "ABC"):
        ranch.save_edit(build_paddock(column), paddock_name=name)
        ranch.wait_until_ready()
    ranch.exchange_frames(2)
    start = time.time()
    assert animal.walk_to((-100, 150)) == "escaped"
    ranch.exchange_frames(2)
    assert animal.walk_to(get_center(0)) == "contained"
    ranch.exchange_frames(3)
    held = convert_geometry(build_paddock(0))
    assert held in [each.fence.rings for each in animal.collar.flash.open_fences]
    statement = get_statement(ranch, f"dev_eui={animal.dev_eui}&start={format_time(start)}")
    assert [each["ended_as"] for each in statement["incidents"] if each["kind"] == "escaped"] == [
        "contained"
    ], statement["incidents"]
    stated = [
        convert_rings(each["rings"]) for edit in statement["edits"] for each in (edit, *edit["handovers"])
    ]
    if held not in stated:
        yield (
            "the collar enforces A, and the proof ends the escape as 'contained' at "
            f"{statement['incidents'][-1]['end_position']} "
            "in A, but it lacks A; its edits are "
            f"{[edit['paddock_name'] for edit in statement['edits']]}, and its first "
            f"corners are {[rings[0][0] for rings in stated]}, expected {held[0][0]}"
        )


def test_straggler_proof_omits_open_fence(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
