"""WARN6 and P6: a warning of dropped moves is true, and each collar gets the fence that the operations mean.

Steps: a herd has a move to paddock B planned. During an emergency release, replace its plan with one move
for tomorrow. The response warns that the move to B "will not resume when the release is undone". Undo the
release.
Expected: the move to B does not happen, or there was no such warning.
Bug: the collar makes the move to B.
Control: the herd is fenced by an immediate edit, which gives the same warning.
"""

import time

from tests.reproductions.support.ranch_actions import create_fenced_ranch
from tests.reproductions.support.responses import list_warning_codes
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = create_fenced_ranch(cluster)
    activate_at = time.time() + 10
    ranch.save_edit(build_paddock(1), activate_at)
    ranch.call_api("POST", "/release", {})
    move = {"geometry": build_paddock(0, 1), "activate_at": format_time(time.time() + 86400)}
    result = (
        ranch.save_edit(build_paddock(0))
        if IS_CONTROL
        else ranch.call_api("PUT", "/herds/cows/plan", {"moves": [move]})
    )
    ranch.send_request("POST", "/release/undo")
    ranch.exchange_until(lambda: time.time() > activate_at + 5)
    if "drops_suspended_moves" in list_warning_codes(result) and ranch.animals[0].is_enforcing(
        build_paddock(1)
    ):
        yield "the collar made a move of which drops_suspended_moves said that it would not resume"


def test_suspended_moves_resume_despite_warning(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
