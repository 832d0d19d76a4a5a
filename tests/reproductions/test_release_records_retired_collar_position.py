"""A retired collar's position is no longer recorded, even after an emergency release.

Steps: retire a collar, and release the ranch. The collar is carried away and reports. Undo the release.
Expected: the collar keeps its position from before the retirement, and no event has another.
Bug: the collar has the position to which it was carried.
CONTROL=1: there is no release.
"""

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster, (2, 2))
    _, retired = ranch.animals
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()

    def get_collar():
        return ranch.call_api("GET", f"/collars/{retired.dev_eui}")

    assert ranch.exchange_until(lambda: get_collar()["position"])
    ranch.call_api("DELETE", f"/collars/{retired.dev_eui}")
    former = get_collar()
    retired.walk_to(get_center(2))
    if not IS_CONTROL:
        ranch.call_api("POST", "/release")
        assert ranch.exchange_until(lambda: retired.is_enforcing(None))
        assert wait_until(lambda: get_collar()["last_contact_at"] != former["last_contact_at"], 60)
        ranch.call_api("POST", "/release/undo")
    ranch.exchange_frames(2)
    position = get_collar()["position"]
    if abs(position["longitude"] - former["position"]["longitude"]) > 0.001:
        yield f"the retired collar has moved from {former['position']} to {position}"
    for event in ranch.call_api("GET", "/events")["items"]:
        if event["dev_eui"] == retired.dev_eui and "position" in event["details"]:
            yield f"the event {event} has the retired collar's position"


def test_release_records_retired_collar_position(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
