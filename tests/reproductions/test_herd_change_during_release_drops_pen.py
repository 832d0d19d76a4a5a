"""PLAN5, PLAN15, P6: a pen lasts through a herd change, and no operation drops a move without saying so.

Steps: a cow is penned. The ranch is released. The farmer resumes the heifers with their herd's undo,
moves the cow to the heifers, and undoes the release for the rest.
Expected: the cow is penned again, or the herd change warns `drops_suspended_moves`.
Bug: no response mentions the pen, and the cow's collar enforces the heifers' paddock.
CONTROL=1: the cow changes herd before the heifers' undo, and gets its pen back.
"""

from tests.reproductions.support.ranch_actions import wait_until_herd_ready
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import list_warning_codes
from tests.reproductions.support.shapes import build_paddock, build_rectangle
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster, (2, 2))
    cow = ranch.animals[0]
    ranch.register_animals((2,), "heifers")
    for herd_id in ("cows", "heifers"):
        ranch.save_edit(build_paddock(0), herd_id=herd_id)
    pen = build_rectangle(100, 100, 200, 200)
    ranch.call_api("POST", "/edits", {"dev_euis": [cow.dev_eui], "geometry": pen})
    ranch.wait_until_ready()
    ranch.call_api("POST", "/release", {})
    requests = [("/herds/heifers/undo", None), ("/herds/heifers/collars", {"dev_euis": [cow.dev_eui]})]
    requests = [*(reversed(requests) if IS_CONTROL else requests), ("/release/undo", None)]
    results = [ranch.send_request("POST", path, body)[:2] for path, body in requests]
    codes = list_warning_codes([response for _, response in results])
    if any(status == 409 for status, _ in results) or "drops_suspended_moves" in codes:
        return
    wait_until_herd_ready(ranch, "heifers")
    if not cow.is_enforcing(pen):
        dropped = [move for _, response in results for move in response["changes"]["dropped_moves"]]
        yield f"the pen is gone; warnings={codes} dropped_moves={dropped}"


def test_herd_change_during_release_drops_pen(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
