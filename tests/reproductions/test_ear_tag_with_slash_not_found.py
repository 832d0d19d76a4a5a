"""docs/reference/api.md#conventions: a path can name a collar by the ear tag of an active collar.

Steps: give a collar the ear tag `24/017`, and GET R/collars/24%2F017.
Expected: that collar, or a refusal of the ear tag when it is set. Bug: 404 "Not Found".
CONTROL=1: the ear tag is `24-017`.
"""

from urllib.parse import quote

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch, ear_tag = Ranch(cluster), "24-017" if IS_CONTROL else "24/017"
    status = ranch.send_request("PATCH", f"/collars/{ranch.animals[0].dev_eui}", {"animal_id": ear_tag})[0]
    assert status in (200, 422), f"PATCH of the ear tag: status {status}"
    if status == 200:
        status, response, _ = ranch.send_request("GET", f"/collars/{quote(ear_tag, safe='')}")
        if status != 200:
            yield f"GET by the ear tag {ear_tag!r}: status {status}: {response}"


def test_ear_tag_with_slash_not_found(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
