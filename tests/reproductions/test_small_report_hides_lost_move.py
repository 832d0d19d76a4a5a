"""BAK7, BAK11: after a restore, one 11-byte report makes a herd ready although its collar stores a move that
the restore lost.

Steps: a herd confirms paddock 0; backup; the collar stores a move to paddock 3 in one hour; restore
--replace; the collar sends one report at the lowest US915 data rate (11 bytes), which has the active
version but not the stored one; after-restore.
Expected: "from its next report" the collar is flagged `unknown_version`, or at least it is still awaited,
and after-restore exits 1.
Bug: `ready`, `synced`, no flags, and "The restore is complete" with exit status 0. The next report
changes the status to `pending`.
CONTROL=1 sends 51-byte reports.
"""

import base64
import time

from cuesta.protocol.report import decode_report
from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.commands import restore_backup, run_operator_command, write_backup
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

MAX_PAYLOAD_BYTES = 51 if IS_CONTROL else 11


def find_violations(cluster):
    ranch = Ranch(cluster)
    [animal] = ranch.animals
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    ranch.exchange_frames(3)
    backup_path = write_backup(cluster)
    ranch.save_edit(build_paddock(3), time.time() + 3600)
    assert ranch.exchange_until(lambda: ranch.get_collar(animal)["status"] == "stored"), (
        "the move was not stored"
    )
    ranch.exchange_frames(3)
    restore_backup(cluster, backup_path)
    for _ in range(
        12
    ):  # The sections rotate. The reports before the first one with the active section are lost on the air.
        uplink = animal.build_uplink(MAX_PAYLOAD_BYTES)
        if decode_report(base64.b64decode(uplink["uplink_message"]["frm_payload"])).active:
            break
    assert ranch.post_webhook(uplink) == 204
    time.sleep(3)
    readiness, collar = ranch.get_herd()["readiness"], select_fields(ranch.get_collar(animal), "status flags")
    exit_status, output = run_operator_command(cluster, "after-restore")
    if exit_status == 0:
        yield (
            f"the collar stores a lost move; got readiness={readiness}, {collar}, "
            f"after-restore: {output.splitlines()[-1]}"
        )


def test_small_report_hides_lost_move():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
