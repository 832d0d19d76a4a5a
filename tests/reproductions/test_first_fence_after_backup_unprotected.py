"""BAK11, BAK8: collars without a confirmed fence in the backup are not awaited after a restore.

Steps: register a herd; save paddock 0 and a move for tomorrow; backup before the collars have confirmed;
they confirm; the herd is moved to paddock 3 and confirms it; restore --replace; before the next reports,
run after-restore and cancel tomorrow's move.
Expected: after-restore lists the herd as "Yet to report" and exits 1; the cancellation gets 409
`unknown_version`.
Bug: "No collar has a fence that the backup lacks, or has yet to report. The restore is complete.", exit
status 0; the cancellation gets 201 with empty `changes.fences`, and the collars return to paddock 0.
CONTROL=1 lets the collars confirm paddock 0 before the backup.
"""

import time

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.commands import restore_backup, run_operator_command, write_backup
from tests.reproductions.support.ranch_actions import send_write
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import list_warning_codes
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster, (2, 2))
    ranch.exchange_frames(2)
    ranch.save_edit(build_paddock(0))
    move_id = ranch.save_edit(build_paddock(0, 1), time.time() + 86400)["id"]
    if IS_CONTROL:
        ranch.wait_until_ready()
    backup_path = write_backup(cluster)
    ranch.wait_until_ready()
    ranch.save_edit(build_paddock(3), scheduled_moves="keep")
    ranch.wait_until_ready()
    for animal in ranch.animals:
        animal.walk_to(get_center(3))
    ranch.exchange_frames(5)
    restore_backup(cluster, backup_path)
    exit_status, output = run_operator_command(cluster, "after-restore")
    print(output)
    if exit_status == 0:
        yield (
            "after-restore exited 0 while 2 collars held a lost fence and had not reported since the restore"
        )
    status, response = send_write(ranch, "POST", f"/edits/{move_id}/cancel")
    assert status in (201, 409), f"cancel: status {status}: {response}"
    ranch.exchange_frames(15)
    reverted_count = sum(animal.is_enforcing(build_paddock(0)) for animal in ranch.animals)
    warning_codes = set(list_warning_codes(response))
    if (
        reverted_count
        and not response["changes"]["fences"]
        and not warning_codes & {"restores_fences", "unknown_version"}
    ):
        yield (
            f"cancel returned {status} with changes.fences=[] and warnings={sorted(warning_codes)}; "
            f"{reverted_count} of 2 "
            "collars now enforce the backup's paddock; "
            f"containment={[animal.take_fix() for animal in ranch.animals]}"
        )


def test_first_fence_after_backup_unprotected():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
