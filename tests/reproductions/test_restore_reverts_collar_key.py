"""P2, P4: restore --replace reverts a key change, although the replaced database has it.

Steps: backup; a collar whose key has leaked gets a new one; restore --replace; save an edit.
Expected: a device with the leaked key confirms nothing, and the collar gets the fence.
Bug: the device with the leaked key makes the herd ready, and the collar gets no fence.
CONTROL=1 takes the backup after the key change.
"""

import os

from cuesta.protocol.capabilities import REFERENCE_CAPABILITIES
from cuesta.protocol.collar import Collar
from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.commands import restore_backup, write_backup
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    [animal] = ranch.animals
    backup_path = write_backup(cluster)
    key = os.urandom(16)
    ranch.call_api("PATCH", f"/collars/{animal.dev_eui}", {"key": key.hex(), "confirm_key_change": True})
    restore_backup(cluster, write_backup(cluster) if IS_CONTROL else backup_path)
    ranch.save_edit(build_paddock(0))
    if ranch.exchange_until(lambda: ranch.get_herd()["readiness"] == "ready", 6):
        yield "a device with the former key has confirmed the fence"
    animal.collar = Collar(animal.dev_eui, key, REFERENCE_CAPABILITIES)
    ranch.save_edit(build_paddock(1))
    if not ranch.exchange_until(lambda: animal.is_enforcing(build_paddock(1))):
        yield "the collar with the new key got no fence"


def test_restore_reverts_collar_key():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
