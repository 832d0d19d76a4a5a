"""P6, PLAN15, WARN6: no operation removes a fence without saying so; a retired device keeps its fence.

Steps: the ranch has a second, empty herd. It is released while one collar is out of coverage. The
emergency ends, and the farmer fences the cows again; the empty herd stays released. Later she retires the
silent collar, and it reports.
Expected: it keeps its fence, as the retirement's `keeps_fence` warning says, or the retirement warns of
the removal.
Bug: the retirement assigns it the former release, and it loses its fence.
CONTROL=1: there is no second herd.
"""

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import list_warning_codes
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster, (2, 2))
    active, silent = ranch.animals
    if not IS_CONTROL:
        ranch.call_api("POST", "/herds", {"id": "spares"})
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    silent.has_coverage = False
    ranch.call_api("POST", "/release")
    assert ranch.exchange_until(lambda: active.is_enforcing(None))
    ranch.save_edit(build_paddock(0))
    assert (
        ranch.exchange_until(lambda: active.is_enforcing(build_paddock(0)))
        and not ranch.get_herd()["is_released"]
    )
    codes = list_warning_codes(ranch.call_api("DELETE", f"/collars/{silent.dev_eui}"))
    silent.has_coverage = True
    if ranch.exchange_until(lambda: silent.is_enforcing(None), 8) and "releases_retired_collars" not in codes:
        yield f"the collar was retired from a fenced herd, and has lost its fence; warnings={codes}"


def test_retirement_sends_undone_release(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
