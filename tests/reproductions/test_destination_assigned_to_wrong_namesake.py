"""NOT2: a person's destination ends with their access. By default it belongs to the person whom it is named
after.

Steps: a ranch has "Ana" and "Ana Ruiz", as the manual asks for different names. The manager adds the
destination "ana-ruiz". The owner removes Ana Ruiz. An animal escapes.
Expected: her address gets no details.
Bug: the destination belongs to the other Ana, so Ana Ruiz still gets each alert with its position.
Removing Ana would end it.
Control: the other person is "Eva".
"""

from tests.reproductions.support.commands import run_command
from tests.reproductions.support.people import accept_invitation, create_invitation
from tests.reproductions.support.ranch_actions import create_fenced_ranch, report_escapes
from tests.reproductions.support.receivers import Receiver, get_destination
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch, receiver = create_fenced_ranch(cluster), Receiver()
    for name in ["Eva" if IS_CONTROL else "Ana", "Ana Ruiz"]:
        accept_invitation(cluster, create_invitation(ranch, name), "phone")
    run_command(
        ranch, "notifications", "add", "ana-ruiz", "--to", f"http://{receiver.address}/"
    ).check_returncode()
    run_command(ranch, "people", "remove", "Ana Ruiz").check_returncode()
    report_escapes(ranch, ranch.animals)
    if wait_until(lambda: "position" in "".join(receiver.list_bodies()), 15):
        yield f"the removed person got the escape; person_name={get_destination(ranch)['person_name']!r}"


def test_destination_assigned_to_wrong_namesake(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
