"""NOT3, BAK11: restore --replace leaves a destination with a person who has no access, so its alerts are
discarded without notice.

Each case has its own ranch. All take a backup, make the change below, restore --replace, run
after-restore, and report an escape.
new_person: the ranch's destination is assigned to a person who was invited after the backup.
back_to_ranch: a person's destination is assigned to the ranch, and then that person is removed.
assigned: an unassigned destination is assigned to the ranch, and then someone is removed. Its alerts are
withheld, not discarded.
new_phone: the destination's person gets a token for a new device, and the former one is revoked.
Expected: the destination gets `animal_outside`, as it does both in the backup and in the replaced
database, or after-restore lists it.
Bug: after-restore prints "No destination is suspended" and "The restore is complete"; the alert is never
sent.
CONTROL=1 takes the backup after the changes.
"""

import time

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.commands import restore_backup, run_operator_command, write_backup
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranches = {
        name: Ranch(cluster) for name in ("unchanged", "new_person", "back_to_ranch", "assigned", "new_phone")
    }
    people = {}
    for name, ranch in ranches.items():
        ranch.save_edit(build_paddock(0))
        ranch.wait_until_ready()
        people[name] = ranch.call_api("POST", "/tokens", {"name": "Ana", "role": "owner"})["person_id"]
        fields = (
            {}
            if name == "assigned"
            else {"person_id": people[name] if name in ("back_to_ranch", "new_phone") else None}
        )
        ranch.call_api("PUT", "/destinations/alarm", {"url": f"{cluster.mock.url}/notifications", **fields})
    backup_path = write_backup(cluster)
    person_id = ranches["new_person"].call_api("POST", "/tokens", {"name": "Berta", "role": "farmer"})[
        "person_id"
    ]
    ranches["new_person"].call_api("PATCH", "/destinations/alarm", {"person_id": person_id})
    for name in ("back_to_ranch", "assigned"):
        ranches[name].call_api("PATCH", "/destinations/alarm", {"person_id": None})
        ranches[name].call_api("DELETE", f"/people/{people[name]}")
    [old_token] = ranches["new_phone"].call_api("GET", "/tokens")["items"]
    ranches["new_phone"].call_api("POST", "/tokens", {"person_id": people["new_phone"]})
    ranches["new_phone"].call_api("DELETE", f"/tokens/{old_token['id']}")
    restore_backup(cluster, write_backup(cluster) if IS_CONTROL else backup_path)
    for ranch in ranches.values():
        ranch.wait_until_ready()
    exit_status, output = run_operator_command(cluster, "after-restore", input_text="\n\n\n")
    print(output)
    for ranch in ranches.values():
        assert ranch.animals[0].walk_to(get_center(2)) == "escaped"
        ranch.exchange_frames(2)
        assert "animal_outside" in ranch.list_event_types()

    def has_alert(ranch):
        return any(event["type"] == "animal_outside" for event in cluster.mock.notifications[ranch.ranch_id])

    deadline = time.monotonic() + 35
    while time.monotonic() < deadline and not all(map(has_alert, ranches.values())):
        time.sleep(1)
    assert has_alert(ranches["unchanged"]), "the unchanged destination got no alert"
    for name, ranch in ranches.items():
        if not has_alert(ranch) and f"{ranch.ranch_id}/alarm" not in output:
            [destination] = ranch.call_api("GET", "/destinations")["items"]
            yield (
                f"{name}: no alert, and after-restore exited {exit_status} without listing the destination; "
                f"{select_fields(destination, 'person_id person_name has_access is_suspended is_withheld')}"
            )


def test_restored_destination_drops_alerts():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
