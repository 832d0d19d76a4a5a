"""PLAN10: a herd's undo goes further back when it is repeated.

Steps: a herd moves from paddock 0 to 1. A cow is penned, and her collar is then retired, or joins another
herd. The farmer repeats the herd's undo.
Expected: the herd returns to paddock 0.
Bug: every undo gets 409 `superseded`.
CONTROL=1: the collar stays in the herd.
"""

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock, convert_geometry
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    for method, body in (("DELETE", None), ("PATCH", {"herd_id": "hospital"})):
        ranch = Ranch(cluster, (2, 2))
        dev_eui = ranch.animals[0].dev_eui
        ranch.save_edit(build_paddock(0))
        ranch.save_edit(build_paddock(1))
        ranch.call_api("POST", "/edits", {"dev_euis": [dev_eui], "geometry": build_paddock(2)})
        if not IS_CONTROL:
            ranch.call_api(method, f"/collars/{dev_eui}", body)
        results = []
        while len(results) < 3 and convert_geometry(
            ranch.get_herd()["current_edit"]["geometry"]
        ) != convert_geometry(build_paddock(0)):
            results.append(ranch.send_request("POST", "/herds/cows/undo")[1].get("code"))
        if len(results) == 3:
            yield f"after {method} of the penned collar, the herd's undos got {results}"


def test_superseded_change_blocks_herd_undo(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
