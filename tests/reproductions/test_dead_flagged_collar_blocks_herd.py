"""BAK8, PLAN9: a collar that reports a lost version and then dies blocks its herd's operations without a
time limit.

docs/reference/plans.md#after-a-restore: the 409 "applies while a collar keeps reporting a version that
the restore lost".
Steps: pen one collar for 20 days; backup; redraw the pen; restore --replace. The collar reports, and then
dies. The clocks advance by 2 hours (libfaketime). The farmer saves an immediate herd edit, schedules a
move and cancels it. A second ranch only cancels a move.
Expected: 201 for each.
Bug: 409 `unknown_version` for each cancellation.
CONTROL=1 lets the collar die before the restore.
"""

import time

from tests.reproductions.support.clocks import set_clock_offset, start_cluster_with_clock
from tests.reproductions.support.commands import restore_backup, write_backup
from tests.reproductions.support.ranch_actions import send_write
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock, build_rectangle
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster, (2, 2, 2))
    ranch.save_edit(build_paddock(0))
    pen = {
        "herd_id": None,
        "dev_euis": [ranch.animals[0].dev_eui],
        "until": format_time(time.time() + 20 * 86400),
    }
    ranch.save_edit(build_rectangle(50, 50, 250, 250), **pen)
    other = Ranch(cluster, (2, 2, 2))
    other.save_edit(build_paddock(0))
    move_id = other.save_edit(build_paddock(1), time.time() + 86400)["id"]
    ranch.wait_until_ready()
    other.exchange_frames(6)
    path = write_backup(cluster)
    for each in (ranch, other):
        each.save_edit(
            build_rectangle(40, 40, 260, 260),
            scheduled_moves="cancel",
            **pen | {"dev_euis": [each.animals[0].dev_eui]},
        )
        each.wait_until_ready()
    restore_backup(cluster, path)
    for each in (ranch, other):
        each.animals[0].has_coverage = not IS_CONTROL
        each.exchange_frames(3)
        each.animals[0].has_coverage = False
    time.sleep(2)
    set_clock_offset(cluster, 7200)
    time.sleep(8)
    other.exchange_frames(2)
    print(other.get_collar(other.animals[0])["flags"])
    results = {"cancel without a pen": send_write(other, "POST", f"/edits/{move_id}/cancel")}
    ranch.save_edit(build_paddock(0))
    for day in (1, 30):
        results[f"schedule day {day}"] = status, move = send_write(
            ranch,
            "POST",
            "/edits",
            {
                "herd_id": "cows",
                "geometry": build_paddock(1),
                "activate_at": format_time(time.time() + day * 86400),
            },
        )
        if status == 201:
            results[f"cancel day {day}"] = send_write(ranch, "POST", f"/edits/{move['id']}/cancel")
    for name, (status, response) in results.items():
        if status != 201:
            yield f"{name}: {status} {response['detail']}"


def test_dead_flagged_collar_blocks_herd():
    with start_cluster_with_clock() as cluster:
        assert_no_violations(find_violations(cluster))
