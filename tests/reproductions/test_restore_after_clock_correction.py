"""P2, PLAN10, BAK4: a restore that follows one with a clock that was ahead lowers the ranch's revision.

Steps: restore with a clock that is two hours ahead; correct the clock; save fences 1 and 2; backup; save
fence 3, which the collar does not receive; restore --replace; save fence 4.
Expected: the node reloads, so the collar gets fence 2 and never fence 3. Fence 4 is the latest change.
Bug: the node delivers the lost fence 3, and the changes in the backup count as later than new ones.
CONTROL=1: the clock stays right.
"""

import time

from tests.reproductions.support.clocks import set_clock_offset, start_cluster_with_clock
from tests.reproductions.support.commands import restore_backup, write_backup
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    [animal] = ranch.animals
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    backup_path = write_backup(cluster)
    set_clock_offset(cluster, 0 if IS_CONTROL else 7200)
    time.sleep(3)
    restore_backup(cluster, backup_path)
    set_clock_offset(cluster, 0)
    time.sleep(3)
    ranch.save_edit(build_paddock(1))
    ranch.wait_until_ready()
    ranch.save_edit(build_paddock(2))
    backup_path = write_backup(cluster)
    ranch.save_edit(build_paddock(3))
    restore_backup(cluster, backup_path)
    if not ranch.exchange_until(lambda: animal.is_enforcing(build_paddock(2))):
        yield f"the collar lacks fence 2; it has the lost fence 3: {animal.is_enforcing(build_paddock(3))}"
    edit = ranch.save_edit(build_paddock(4))
    [latest_change] = ranch.call_api("GET", "/changes?limit=1")["items"]
    if latest_change["id"] != edit["changes"]["id"]:
        yield "a change of the backup is listed as later than the new one"


def test_restore_after_clock_correction():
    with start_cluster_with_clock() as cluster:
        assert_no_violations(find_violations(cluster))
