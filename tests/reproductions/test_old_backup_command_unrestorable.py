"""UP1, BAK2: after an upgrade, a backup job that still runs 0.2.0 reports success, and no release restores
its file.

Promise: a backup "is one consistent snapshot, and appears only when it is complete"; "A backup of an
earlier release is migrated" (docs/operator/backup.md, docs/reference/backups.md#backup-files).

Steps: upgrade a 0.2.0 database. Run `cuesta backup` of 0.2.0. Restore that file with each release.
Expected: the backup fails, or one of the restores succeeds.
Bug: "Wrote ..." and exit status 0. This release says "extra data after last expected column", and 0.2.0
"upgrade cuesta".
CONTROL=1 writes the same backup before the upgrade.
"""

import json
import os
import subprocess

from tests.reproductions.support.clusters import EXECUTABLE, create_cluster
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.releases import install_release
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    def run_command(executable, *arguments):
        fleet_key = json.loads((cluster.data_directory / "secrets.json").read_text())["fleet_key"]
        variables = {"CUESTA_DATABASE_URL": cluster.descriptor["database_url"], "CUESTA_FLEET_KEY": fleet_key}
        return subprocess.run(
            [executable, *arguments],
            env=os.environ | variables,
            cwd=cluster.directory,
            capture_output=True,
            text=True,
        )

    cluster.start_cluster(install_release("0.2.0"))
    ranch = Ranch(cluster)
    ranch.save_edit(build_paddock(0))
    backup = run_command(install_release("0.2.0"), "backup", "cuesta.zip") if IS_CONTROL else None
    cluster.stop_cluster()
    cluster.start_cluster()
    backup = backup or run_command(install_release("0.2.0"), "backup", "cuesta.zip")
    errors = []
    for executable in (EXECUTABLE, install_release("0.2.0")):
        restore = run_command(executable, "restore", "cuesta.zip", "--replace")
        if backup.returncode or not restore.returncode:
            return
        errors.append(restore.stderr.strip())
    yield f"the backup printed {backup.stdout.strip()!r}, but both restores failed: {errors}"


def test_old_backup_command_unrestorable():
    with create_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
