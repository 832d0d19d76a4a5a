"""P6, PLAN12, PLAN15: no operation removes a fence without saying so.

Steps: a fenced herd is released. The farmer creates a herd "evacuated", and merges the released herd into
it. After the emergency she undoes the release.
Expected: the merge needs `confirm_fence_removal` or warns, because the suspended fence will not resume;
or the undo restores it.
Bug: the merge has no warning and no `changes.fences` entry with a fence, the undo gets 409
`not_released`, and the collar has no fence.
CONTROL=1: the merge is before the release, where it gets 409 `fence_removal`.
"""

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    [animal] = ranch.animals
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    if not IS_CONTROL:
        ranch.call_api("POST", "/release", {})
        assert ranch.exchange_until(lambda: ranch.get_herd()["readiness"] == "no_fence")
    ranch.call_api("POST", "/herds", {"id": "evacuated"})
    status, merge, _ = ranch.send_request("POST", "/herds/evacuated/merge", {"herd_ids": ["cows"]})
    assert status in (200, 409), merge
    if status == 409 or merge["warnings"]:
        return
    status, undo, _ = ranch.send_request("POST", "/release/undo")
    if not ranch.exchange_until(lambda: animal.is_enforcing(build_paddock(0)), 8):
        groups = [select_fields(each, "before after") for each in merge["changes"]["fences"]]
        yield (
            f"the merge had no warning and fences={groups}; the undo got {status} {undo.get('code')}; "
            "the collar has no fence"
        )


def test_merge_during_release_drops_fence(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
