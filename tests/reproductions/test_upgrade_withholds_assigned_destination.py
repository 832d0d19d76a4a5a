"""NOT2, NOT3, UP1: a destination that an owner assigned to a person with access keeps its alerts through an
upgrade.

Steps: on 0.3.0, remove the viewer "Ana Ruiz" and invite her again as "Ana". Add `ana-ruiz` with Ana's
person_id. Upgrade, and report an escape.
Expected: the alert names the animal.
Bug: migration 0092 unassigns the destination, and its alerts are withheld.
Control: the cluster restarts on 0.3.0.
"""

from tests.reproductions.support.clusters import EXECUTABLE, create_cluster
from tests.reproductions.support.people import accept_invitation, create_invitation
from tests.reproductions.support.ranch_actions import create_fenced_ranch, report_escapes
from tests.reproductions.support.receivers import Receiver, get_destination
from tests.reproductions.support.releases import install_release
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    cluster.start_cluster(install_release("0.3.0"))
    ranch, receiver = create_fenced_ranch(cluster), Receiver()
    for name, role in [("Ana Ruiz", "viewer"), ("Ana", "farmer")]:
        accept_invitation(cluster, create_invitation(ranch, name, role), "phone")
    person_ids = {person["name"]: person["id"] for person in ranch.call_api("GET", "/people")["items"]}
    ranch.call_api("DELETE", f"/people/{person_ids['Ana Ruiz']}")
    ranch.call_api(
        "PUT",
        "/destinations/ana-ruiz",
        {
            "url": f"json://{receiver.address}/",
            "person_id": person_ids["Ana"],
            "event_types": ["animal_outside"],
        },
    )
    cluster.stop_cluster()
    cluster.start_cluster(install_release("0.3.0") if IS_CONTROL else EXECUTABLE)
    ranch.exchange_frames()
    report_escapes(ranch, ranch.animals)
    if not wait_until(lambda: ranch.animals[0].dev_eui in "".join(receiver.list_bodies()), 10):
        yield (
            f"{select_fields(get_destination(ranch), 'person_id is_unassigned is_withheld')}; "
            f"received {receiver.list_bodies()}"
        )


def test_upgrade_withholds_assigned_destination():
    with create_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
