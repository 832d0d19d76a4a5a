"""NOT3, UP1: restore --replace over a database of 0.2.0 reverts the migrations of each destination's
event_types.

Steps: on 0.2.0, add a destination with the default events and write a backup. Stop the nodes, and run
only PostgreSQL. Restore the backup with this release and --replace. Start this release, and release the
ranch.
Expected: the destination gets `ranch_released`, as after an upgrade or the same restore by 0.3.0.
Bug: no alert. It also lacks animal_unfenced, collars_off_plan, move_delayed and notification_failing.
CONTROL=1 lets a node migrate the database before the restore.
"""

import contextlib
import os
import pwd
import subprocess
from pathlib import Path

from tests.reproductions.support.clusters import create_cluster
from tests.reproductions.support.commands import get_database_variables, run_operator_command
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.releases import install_release
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


@contextlib.contextmanager
def run_postgres(cluster):
    data_directory = next(cluster.data_directory.rglob("postmaster.opts")).parent
    for directory in (cluster.data_directory, data_directory.parent):
        directory.chmod(0o711)  # PostgreSQL runs as an unprivileged user.
    program = Path((data_directory / "postmaster.opts").read_text().split()[0]).with_name("pg_ctl")
    options = {"check": True, "cwd": "/", "user": pwd.getpwuid(data_directory.stat().st_uid).pw_name}
    subprocess.run([program, "restart", "-w", "-D", data_directory], **options)
    try:
        yield
    finally:
        subprocess.run([program, "stop", "-w", "-D", data_directory], **options)


def find_violations(cluster):
    previous_executable = install_release("0.2.0")
    cluster.start_cluster(previous_executable)
    ranch = Ranch(cluster)
    ranch.save_edit(build_paddock(0))
    ranch.call_api("PUT", "/destinations/alarm", {"url": f"{cluster.mock.url}/notifications"})
    path = cluster.directory / "backup.zip"
    subprocess.run(
        [previous_executable, "backup", path], check=True, env=os.environ | get_database_variables(cluster)
    )
    cluster.stop_cluster()
    if IS_CONTROL:
        cluster.start_cluster()
        cluster.stop_cluster()
    with run_postgres(cluster):
        exit_status, output = run_operator_command(cluster, "restore", path, "--replace")
        assert exit_status == 0, output
    cluster.start_cluster()
    ranch.call_api("POST", "/release", {})
    if not wait_until(
        lambda: any(each["type"] == "ranch_released" for each in cluster.mock.notifications[ranch.ranch_id]),
        15,
    ):
        yield (
            "no ranch_released alert; "
            f"event_types={ranch.call_api('GET', '/destinations')['items'][0]['event_types']}"
        )


def test_restore_over_old_schema_drops_alert_types():
    with create_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
