"""PLAN10, P6: a herd's undo reverts its latest change that is not an undo.

Steps: a herd is in paddock 0. A plan's move to paddock 1 becomes due. The farmer undoes that edit, and
then undoes the herd's latest change.
Expected: the second undo goes further back, or gets 409.
Bug: it reverts the first undo, and the collar enforces paddock 1 again.
CONTROL=1: the move is saved as a scheduled edit instead of a plan.
"""

import time

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import format_time, sleep_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    [animal] = ranch.animals
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    activate_at = int(time.time()) + 4
    if IS_CONTROL:
        edit = ranch.save_edit(build_paddock(1), activate_at)
    else:
        moves = [{"geometry": build_paddock(1), "activate_at": format_time(activate_at)}]
        [edit] = ranch.call_api("PUT", "/herds/cows/plan", {"moves": moves})["moves"]
    sleep_until(activate_at + 0.5)
    ranch.call_api("POST", f"/edits/{edit['id']}/undo")
    ranch.wait_until_ready()
    assert animal.is_enforcing(build_paddock(0))
    status, undo, _ = ranch.send_request("POST", "/herds/cows/undo")
    if ranch.exchange_until(lambda: animal.is_enforcing(build_paddock(1)), 8):
        yield (
            f"the herd's undo got {status}, reverted a change of kind "
            f"{undo['reverted_change']['kind']!r}, and restored paddock 1"
        )


def test_herd_undo_redoes_undone_plan_move(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
