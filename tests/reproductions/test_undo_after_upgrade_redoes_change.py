"""PLAN10, UP1: after an upgrade from 0.2.0, a herd's Undo redoes the change that was undone before the
upgrade.

Promise: "`cuesta herds undo` and Undo go further back when they are repeated" (CHANGELOG.md,
docs/reference/plans.md#undo).

Steps: on 0.2.0, move a herd to A and then to B, start an emergency release, and undo the release. On a
second ranch, move a herd to A, B and C, and undo the move to C. Upgrade. Send POST herds/cows/undo on
both.
Expected: both herds return to A, or the request is refused.
Bug: 201. The first herd is released again and has no fence. The second is sent to C, the move that its
farmer undid.
CONTROL=1 runs the steps before the restart on this release too.
"""

from tests.reproductions.support.clusters import EXECUTABLE, create_cluster
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.releases import install_release
from tests.reproductions.support.shapes import build_paddock, convert_geometry
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def describe_fence(ranch):
    herd = ranch.get_herd()
    fence = convert_geometry(herd["current_edit"]["geometry"])
    names = {convert_geometry(build_paddock(index)): name for index, name in enumerate("ABC")}
    return names.get(fence, f"no fence (is_released={herd['is_released']})")


def find_violations(cluster):
    cluster.start_cluster(EXECUTABLE if IS_CONTROL else install_release("0.2.0"))
    ranches = {"release": Ranch(cluster), "move to C": Ranch(cluster)}
    for ranch in ranches.values():
        ranch.save_edit(build_paddock(0))
        ranch.save_edit(build_paddock(1))
    ranches["release"].call_api("POST", "/release", {})
    ranches["release"].call_api("POST", "/release/undo")
    edit = ranches["move to C"].save_edit(build_paddock(2))
    ranches["move to C"].call_api("POST", f"/edits/{edit['id']}/undo")
    cluster.stop_cluster()
    cluster.start_cluster()
    for name, ranch in ranches.items():
        assert describe_fence(ranch) == "B"
        status, response, _ = ranch.send_request("POST", "/herds/cows/undo")
        assert status in (201, 409), (status, response)
        if status == 201 and describe_fence(ranch) != "A":
            yield (
                f"the {name} was undone before the restart; Undo then gave {describe_fence(ranch)}, "
                "expected A; "
                f"reverted_change.kind={response['reverted_change']['kind']}"
            )


def test_undo_after_upgrade_redoes_change():
    with create_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
