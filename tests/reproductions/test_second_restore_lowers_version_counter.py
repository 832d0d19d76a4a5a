"""PLAN14, BAK9, P1: a restore into an empty database sets the version counter below the backup's own
versions.

Steps: restore once, which sets the counter to the ceiling; the farmer saves a fence and a plan of 200
daily moves, as the manual permits ("a ranch may run 20,000 versions ahead of the ceiling"); backup;
restart the cluster with an empty database and restore that backup, so that nothing is lost; save an edit,
and start an emergency release.
Expected: both get 201 with versions above the backup's, and the collar drops its fence.
Bug: the counter is below versions that the backup contains, so both fail.
CONTROL=1 leaves out the first restore.
"""

import time
import uuid

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.commands import restore_backup, run_operator_command, write_backup
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.times import format_time
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    [animal] = ranch.animals
    if not IS_CONTROL:
        restore_backup(cluster, write_backup(cluster))
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    plan = ranch.call_api(
        "PUT",
        "/herds/cows/plan",
        {
            "moves": [
                {"geometry": build_paddock(0, day % 2), "activate_at": format_time(time.time() + day * 86400)}
                for day in range(1, 201)
            ]
        },
    )
    highest_version = max(move["version"] for move in plan["moves"])
    ranch.exchange_frames(5)
    backup_path = write_backup(cluster)
    cluster.lose_database()
    exit_status, output = run_operator_command(cluster, "restore", backup_path)
    assert exit_status == 0, output
    ranch.wait_until_ready()
    print(
        run_operator_command(cluster, "after-restore", input_text=f"{format_time(time.time() - 5)}\n")[
            1
        ].splitlines()[-1]
    )
    edit = {"herd_id": "cows", "geometry": build_paddock(1), "scheduled_moves": "cancel"}
    for name, path, body in (("edit", "/edits", edit), ("release", "/release", {})):
        for _ in range(3):
            status, response, _ = ranch.send_request(
                "POST", path, body, {"Idempotency-Key": uuid.uuid4().hex}
            )
            if status == 201:
                break
            time.sleep(2)
        print(name, status, str(response)[:300])
        if status != 201:
            yield f"{name}: expected 201, got {status} in 3 attempts: {response}"
        elif response["version"] <= highest_version:
            yield f"{name}: version {response['version']} is not above the backup's version {highest_version}"
    if not ranch.exchange_until(lambda: animal.is_enforcing(None), 15):
        yield "the collar still enforces its fence after the release"


def test_second_restore_lowers_version_counter():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
