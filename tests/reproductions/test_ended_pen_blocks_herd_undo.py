"""PLAN10: each repetition of a herd's undo goes one change further back, until the answer is
`nothing_to_undo`.

Steps: the herd moves from A to B. One animal is penned with `until`, and that time passes. Undo for the
herd three times.
Expected: one of the requests undoes the move to B.
Bug: 409 `superseded` every time.
CONTROL=1: no pen.
"""

import time

from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    ranch.save_edit(build_paddock(0), paddock_name="A")
    ranch.save_edit(build_paddock(1), paddock_name="B")
    if not IS_CONTROL:
        ranch.call_api(
            "POST",
            "/edits",
            {
                "dev_euis": [ranch.animals[0].dev_eui],
                "geometry": build_paddock(2),
                "until": format_time(time.time() + 3),
            },
        )
    time.sleep(6)
    answers = []
    for _ in range(3):
        status, response, _ = ranch.send_request("POST", "/herds/cows/undo")
        if status == 201 and response["paddock_name"] == "A":
            return
        answers.append((status, response.get("code")))
    yield f"the move to B was never undone: {answers}"


def test_ended_pen_blocks_herd_undo(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
