"""BAK6, NOT3: rows that an earlier restore suspended overwrite the newer rows of a later backup.

Steps: write backup 1. Demote an owner to viewer, remove one destination, change the URL of a second, and
add `animal_outside` to the event_types of a third. Write backup 2. Lose the database. Restore backup 1 by
mistake, and at once backup 2 with --replace. Nothing changed after backup 2, so the operator reinstates
every token and destination. An animal escapes.
Expected: the state of backup 2.
Bug: the state of backup 1. Release 0.3.0 keeps backup 2's event_types, and has the other three
violations.
CONTROL=1 restores only backup 2.
"""

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.commands import restore_backup, run_operator_command, write_backup
from tests.reproductions.support.ranch_actions import send_write
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.receivers import Receiver
from tests.reproductions.support.shapes import build_paddock, get_center
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch = Ranch(cluster)
    ranch.save_edit(build_paddock(0))
    ranch.wait_until_ready()
    receivers = {name: Receiver() for name in ("removed", "old-url", "new-url", "event-types")}
    urls = {name: f"http://{receiver.address}/" for name, receiver in receivers.items()}
    person = ranch.call_api("POST", "/tokens", {"name": "Ana", "role": "owner"})
    for name in ("removed", "old-url", "event-types"):
        ranch.call_api("PUT", f"/destinations/{name}", {"url": urls[name], "person_id": None})
    ranch.call_api("PATCH", "/destinations/event-types", {"event_types": ["herd_ready"]})
    first_path = write_backup(cluster)
    ranch.call_api("PATCH", f"/people/{person['person_id']}", {"role": "viewer"})
    ranch.call_api("DELETE", "/destinations/removed")
    ranch.call_api("DELETE", "/destinations/old-url")
    ranch.call_api("PUT", "/destinations/old-url", {"url": urls["new-url"], "person_id": None})
    ranch.call_api("PATCH", "/destinations/event-types", {"event_types": ["herd_ready", "animal_outside"]})
    second_path = write_backup(cluster)
    cluster.lose_database()
    if not IS_CONTROL:
        restore_backup(cluster, first_path)
    restore_backup(cluster, second_path)
    print(run_operator_command(cluster, "after-restore", input_text="\nnone\nnone\n")[1])
    assert get_status(ranch, person) == 200, "the token was not reinstated"
    ranch.wait_until_ready()
    assert ranch.animals[0].walk_to(get_center(2)) == "escaped"
    ranch.exchange_frames(16)
    if send_write(ranch, "POST", "/tokens", {"name": "Eva", "role": "owner"}, person["token"])[0] != 403:
        yield "the viewer of backup 2 created an owner's token"
    for name, receiver in receivers.items():
        has_alert = "animal_outside" in "".join(receiver.list_bodies())
        if has_alert != (name in ("new-url", "event-types")):
            yield f"receiver {name!r}: has_alert={has_alert}"


def get_status(ranch, person):
    return ranch.send_request("GET", "/collars", token=person["token"])[0]


def test_earlier_restore_overrides_later_backup():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
