"""BAK7, BAK11, PLAN14: a collar that was retired in the backup, and was fenced after it, is hidden and never
released.

Steps: register a spare collar in a herd without a fence, and retire it. Write a backup. Put the spare
into the fenced herd, where it confirms the fence. Restore. Let all collars report, run `after-restore`,
and start an emergency release.
Expected: `after-restore` reports the collar's lost fence, and the release removes it, as for any retired
collar.
Bug: "No collar has a fence that the backup lacks", the release completes, and the collar keeps its fence.
CONTROL=1 writes the backup after the collar has returned to service.
"""

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.commands import restore_backup, run_operator_command, write_backup
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    [spare] = ranch.register_animals([2], "spares")
    ranch.call_api("DELETE", f"/collars/{spare.dev_eui}")
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    path = write_backup(cluster)
    ranch.call_api("POST", "/collars", {"collars": [{"dev_eui": spare.dev_eui, "herd_id": "cows"}]})
    ranch.wait_until_ready()
    assert spare.is_enforcing(build_paddock(0))
    restore_backup(cluster, write_backup(cluster) if IS_CONTROL else path)
    ranch.exchange_frames(4)
    exit_status, output = run_operator_command(cluster, "after-restore")
    if not IS_CONTROL and "No collar has a fence that the backup lacks" in output:
        yield f"after-restore exits {exit_status}, and says that no collar has a fence that the backup lacks"
    ranch.call_api("POST", "/release", {})
    if not ranch.exchange_until(lambda: spare.is_enforcing(None), 15):
        yield (
            "the collar keeps its fence after 15 reports; "
            f"the release has progress {ranch.call_api('GET', '/release')['edit']['progress']}"
        )


def test_restore_hides_reused_spare_collar():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
