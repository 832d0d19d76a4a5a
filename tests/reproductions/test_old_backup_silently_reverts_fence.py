"""BAK8, BAK7: after the restore of a backup that is over 30 minutes old, an operation silently sends the
backup's fence.

Steps: a herd confirms paddock 0 and stores a move for tomorrow; backup; the herd is moved to paddock 3
and confirms it; the collars keep reporting for 31 minutes; restore --replace; before the next reports,
the farmer cancels tomorrow's move.
Expected: 409 `unknown_version` (or a response that lists the fence change or warns of it), and the
collars keep paddock 3.
Bug: 201 with empty `changes.fences` and no such warning, and the collars enforce paddock 0, which their
animals have left.
CONTROL=1 restores a backup that is under a minute old. The test takes 33 minutes, and tests three
ranches.
"""

import time

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.commands import restore_backup, write_backup
from tests.reproductions.support.ranch_actions import send_write
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import list_warning_codes, select_fields
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.violations import (
    IS_CONTROL,
    assert_no_violations,
    mark_long_running,
)

BACKUP_AGE_S = 10 if IS_CONTROL else 31 * 60


def find_violations(cluster):
    ranches, move_ids = [Ranch(cluster, (2, 2)) for _ in range(3)], {}
    for ranch in ranches:
        ranch.save_edit(build_paddock(0))
        ranch.wait_until_ready()
        move_ids[ranch] = ranch.save_edit(build_paddock(0, 1), time.time() + 86400)["id"]
        ranch.exchange_frames(8)
    time.sleep(2)
    backup_path, restore_at = write_backup(cluster), time.time() + BACKUP_AGE_S
    for ranch in ranches:
        ranch.save_edit(build_paddock(3), scheduled_moves="keep")
        ranch.wait_until_ready()
        for animal in ranch.animals:
            animal.walk_to(get_center(3))
            assert animal.is_enforcing(build_paddock(3)), "the collar does not enforce paddock 3"
    while time.time() < restore_at:
        for ranch in ranches:
            ranch.exchange_frames(1)
        time.sleep(min(60, max(0, restore_at - time.time())))
    for ranch in ranches:
        ranch.exchange_frames(1)
    restore_backup(cluster, backup_path)
    for ranch in ranches:
        print("before the cancellation:", select_fields(ranch.get_collar(ranch.animals[0]), "status flags"))
        status, response = send_write(ranch, "POST", f"/edits/{move_ids[ranch]}/cancel")
        assert status in (201, 409), f"cancel: status {status}: {response}"
        ranch.exchange_frames(15)
        reverted_count = sum(animal.is_enforcing(build_paddock(0)) for animal in ranch.animals)
        warning_codes = set(list_warning_codes(response))
        print(
            f"status={status} code={response.get('code')} warnings={warning_codes} "
            f"reverted_count={reverted_count}"
        )
        print("events:", ranch.list_event_types())
        if (
            reverted_count
            and not response["changes"]["fences"]
            and not warning_codes & {"restores_fences", "unknown_version"}
        ):
            yield (
                f"cancel returned {status} with changes.fences=[] and "
                f"warnings={sorted(warning_codes)}; {reverted_count} of 2 "
                "collars now enforce the backup's paddock; "
                f"containment={[animal.take_fix() for animal in ranch.animals]}"
            )


@mark_long_running
def test_old_backup_silently_reverts_fence():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
