"""P1, P2, BAK9: after a second restore, an edit shares its version with another herd's move, and its collar
gets that herd's fence.

Steps: the herd "cows" has a plan of 100 moves; restore once; the farmer saves the cows' fence and keeps
the moves, which reissues them above the ceiling; backup; restart the cluster with an empty database and
restore that backup, so that nothing is lost; save paddock 5 for the herd "heifers".
Expected: the heifers' collar enforces paddock 5, or the edit is refused.
Bug: 201, but the collar is sent one of the cows' moves under the edit's version, and enforces the cows'
paddock from that move's time.
CONTROL=1 leaves out the first restore.
"""

import time

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.commands import restore_backup, run_operator_command, write_backup
from tests.reproductions.support.ranch_actions import send_write
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    [heifer] = ranch.register_animals((2,), "heifers")
    heifer.position = get_center(4)
    ranch.save_edit(build_paddock(0))
    ranch.save_edit(build_paddock(4), herd_id="heifers")
    ranch.wait_until_ready()
    first_move_at = int(time.time()) + 60
    ranch.call_api(
        "PUT",
        "/herds/cows/plan",
        {
            "moves": [
                {
                    "geometry": build_paddock(0, index % 2 + 1),
                    "activate_at": format_time(first_move_at + index),
                }
                for index in range(100)
            ]
        },
    )
    if not IS_CONTROL:
        restore_backup(cluster, write_backup(cluster))
    ranch.save_edit(build_paddock(0), scheduled_moves="keep")
    ranch.exchange_frames(3)
    backup_path = write_backup(cluster)
    cluster.lose_database()
    exit_status, output = run_operator_command(cluster, "restore", backup_path)
    assert exit_status == 0, output
    ranch.exchange_frames(3)
    status, edit = send_write(ranch, "POST", "/edits", {"herd_id": "heifers", "geometry": build_paddock(5)})
    assert status == 201 or 400 <= status < 500, f"status {status}: {edit}"
    if status != 201:
        return
    while time.time() < first_move_at + 30 and not heifer.is_enforcing(build_paddock(5)):
        ranch.exchange_frames(1)
    ranch.exchange_frames(5)
    if not heifer.is_enforcing(build_paddock(5)):
        has_other_fence = any(heifer.is_enforcing(build_paddock(0, row)) for row in (1, 2))
        yield (
            f"edit version {edit['version']} is paddock 5; "
            f"the collar's active version is {heifer.collar.flash.active.version}, "
            f"and it enforces a paddock of the cows: {has_other_fence}; "
            f"{select_fields(ranch.get_collar(heifer), 'status flags confirmed_version has_due_fence')}, "
            f"readiness={ranch.call_api('GET', '/herds/heifers')['readiness']}"
        )


def test_second_restore_delivers_other_fence():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
