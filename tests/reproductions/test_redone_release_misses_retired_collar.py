"""PLAN10, PLAN14: an undo restores what the change dropped, and a release reaches retired collars.

Steps: a retired collar is still on its animal. The ranch is released, and the release is undone by
mistake before that collar reports. The farmer undoes the undo, so the ranch is released again.
Expected: the retired collar loses its fence when it reports.
Bug: it keeps its fence, with no warning.
CONTROL=1: the farmer saves a new release instead.
"""

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import list_warning_codes
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster, (2, 2))
    active, retired = ranch.animals
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    ranch.call_api("DELETE", f"/collars/{retired.dev_eui}")
    ranch.call_api("POST", "/release")
    undo = ranch.call_api("POST", "/release/undo")
    redo = ranch.call_api("POST", "/release" if IS_CONTROL else f"/changes/{undo['changes']['id']}/undo")
    assert ranch.exchange_until(lambda: active.is_enforcing(None)) and ranch.get_herd()["is_released"]
    if not ranch.exchange_until(lambda: retired.is_enforcing(None), 8):
        yield (
            "the ranch is released, and the retired collar keeps its fence; "
            f"warnings={list_warning_codes(redo)}"
        )


def test_redone_release_misses_retired_collar(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
