"""NOT3: each recipient gets every event. A destination belongs by default to the person whom it is named
after.

Steps: Ana has the destination "ana". She loses her only phone; the owner revokes it and invites her
again, which ends her notifications. The manager adds them again: `cuesta notifications add ana --to URL`.
An animal escapes.
Expected: Ana gets the alert, or the command fails.
Bug: exit status 0 and "Saved destination ana (Signed webhook) for Ana.", but the destination still
belongs to Ana's former person id. The alert is skipped for good, with failure_count 0 and no banner.
Control: the manager first runs `cuesta notifications remove ana`.
"""

from tests.reproductions.support.commands import run_command
from tests.reproductions.support.people import accept_invitation, create_invitation
from tests.reproductions.support.ranch_actions import create_fenced_ranch, report_escapes
from tests.reproductions.support.receivers import Receiver, get_destination
from tests.reproductions.support.responses import select_fields
from tests.reproductions.support.times import wait_until
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch, receiver = create_fenced_ranch(cluster), Receiver()
    command = "notifications", "add", "ana", "--to", f"http://{receiver.address}/"
    accept_invitation(cluster, create_invitation(ranch, "Ana"), "old-phone")
    assert run_command(ranch, *command).returncode == 0
    ranch.call_api("DELETE", f"/tokens/{ranch.call_api('GET', '/tokens')['items'][0]['id']}")
    accept_invitation(cluster, create_invitation(ranch, "Ana"), "new-phone")
    if IS_CONTROL:
        run_command(ranch, "notifications", "remove", "ana")
    result = run_command(ranch, *command)
    report_escapes(ranch, ranch.animals)
    if result.returncode == 0 and not wait_until(
        lambda: "animal_outside" in "".join(receiver.list_bodies()), 20
    ):
        yield (
            f"{result.stdout.partition(' Its')[0]!r}, but the escape was not sent; "
            f"{select_fields(get_destination(ranch), 'has_access failure_count is_failing is_withheld')}"
        )


def test_readded_destination_stays_ended(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
