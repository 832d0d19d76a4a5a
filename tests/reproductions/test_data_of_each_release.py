"""UP1, UP3, UP4: the database, backup file and proof of each release open whole.

Steps: on that release, move a herd to A, B and C, and undo the last move. One animal escapes. Export a proof,
and write a backup. Then start this release on the same data, or restore the backup into an empty database.
Expected: the same edits and events, valid proofs, no second escape event, a warning for a move between
separate paddocks, a herd's Undo that returns to A, grazing records of A and B, and a warning for a neighbour
who draws on B.
"""

import subprocess

import pytest

from tests.reproductions.support.clusters import EXECUTABLE, create_cluster
from tests.reproductions.support.commands import build_environment, get_database_variables, restore_backup
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.releases import RELEASE_COMMITS, install_release
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.shapes import build_paddock, get_center


def run_release_command(executable, ranch, *arguments):
    variables = build_environment(ranch) | get_database_variables(ranch.cluster)
    return subprocess.check_output(
        [executable, *arguments], cwd=ranch.cluster.directory, env=variables, text=True
    )


def list_records(ranch):
    edits = ranch.call_api("GET", "/edits")["items"]
    events = ranch.call_api("GET", "/events")["items"]
    return [select_fields(edit, "id version geometry") for edit in edits] + [
        select_fields(event, "type dev_eui") for event in events
    ]


def list_neighbour_warnings(cluster, geometry):
    review = Ranch(cluster).call_api("POST", "/edits?dry_run=true", {"herd_id": "cows", "geometry": geometry})
    return [warning["code"] for warning in review["warnings"]]


def move_animals(ranch, paddock_index):
    assert ranch.exchange_until(
        lambda: {ranch.get_collar(each)["status"] for each in ranch.animals} == {"synced"}
    )
    for animal in ranch.animals:
        assert animal.is_enforcing(build_paddock(paddock_index))
        animal.walk_to(get_center(paddock_index))
    ranch.exchange_frames(1)


@pytest.mark.parametrize("uses_backup", [False, True])
@pytest.mark.parametrize("release", RELEASE_COMMITS)
def test_data_of_each_release(release, uses_backup):
    previous_executable = install_release(release)
    with create_cluster() as cluster:
        cluster.start_cluster(previous_executable)
        ranch = Ranch(cluster, protocols=(1, 1))
        for index in range(2):
            edit = ranch.save_edit(build_paddock(index))
        if release != "0.1.0":  # That release records only a herd's latest change.
            edit = ranch.call_api("POST", f"/edits/{ranch.save_edit(build_paddock(2))['id']}/undo")
        move_animals(ranch, 1)
        ranch.animals[0].walk_to(get_center(4))
        assert ranch.exchange_until(lambda: "animal_outside" in ranch.list_event_types())
        run_release_command(
            previous_executable, ranch, "proof", "export", "previous.json", "--edit", edit["id"]
        )
        expected_records = list_records(ranch)
        run_release_command(previous_executable, ranch, "backup", "backup.zip")

        if uses_backup:
            cluster.lose_database()
            restore_backup(cluster, "backup.zip")
        else:
            cluster.stop_cluster()
            cluster.start_cluster()
        records = list_records(ranch)
        assert [record for record in expected_records if record not in records] == []
        grazing = ranch.call_api("GET", "/grazing-records")["items"]
        assert [(each["animal_count"], each["ended_at"] is None) for each in grazing] == [
            (2, False),
            (2, True),
        ]
        assert list_neighbour_warnings(cluster, build_paddock(1)).count("overlaps_other_ranch") == 1
        run_release_command(EXECUTABLE, ranch, "proof", "export", "current.json", "--edit", edit["id"])
        public_key = run_release_command(EXECUTABLE, ranch, "proof", "key").strip()
        for name in ("previous.json", "current.json"):
            run_release_command(EXECUTABLE, ranch, "proof", "verify", name, "--public-key", public_key)
        ranch.exchange_frames()
        assert ranch.exchange_until(lambda: ranch.get_herd()["escaped_count"] == 1)
        ranch.animals[0].walk_to(get_center(1))
        assert ranch.exchange_until(lambda: ranch.get_herd()["escaped_count"] == 0)
        assert ranch.list_event_types().count("animal_outside") == 1
        review = ranch.call_api(
            "POST", "/edits?dry_run=true", {"herd_id": "cows", "geometry": build_paddock(4)}
        )
        assert "unfenced_walk" in [warning["code"] for warning in review["warnings"]]
        ranch.call_api("POST", "/herds/cows/undo")
        move_animals(ranch, 0)
