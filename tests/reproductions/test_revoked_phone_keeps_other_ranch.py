"""SEC4: a revoked device is signed out. A fix must keep SEC3.

Steps (docs/farmer/people.md, "Use a second device"): Eva's only phone has ranches A and B. She loses it.
The owner of A adds a device for her, and on that device she revokes the phone under My devices.

Expected: the phone gets 401 in B, or else the dry run warns, the phone stays in the list and B is told. It
gets 401 once B has invited the new device. The owner of A must not end Eva's access to B (SEC3).
Bug: 204, the phone leaves the list, and it reads and edits B.
CONTROL=1: the owner of B also invites the new device, which then has both ranches.
"""

from tests.reproductions.support.people import (
    accept_invitation,
    call_api,
    create_invitation,
    get_read_status,
    invite_member,
)
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import send_request
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def sign_in_to_ranches(cluster, ranches, name, device_name):
    token = None
    for ranch in ranches:
        token = accept_invitation(cluster, create_invitation(ranch, name), device_name, token)
    return token


def find_violations(cluster):
    ranch_a, ranch_b = Ranch(cluster), Ranch(cluster)
    owner_token = accept_invitation(cluster, create_invitation(ranch_a, "Owner", "owner"), "office")
    phone_token = sign_in_to_ranches(cluster, [ranch_a, ranch_b], "Eva", "lost-phone")
    new_token = accept_invitation(cluster, invite_member(ranch_a, "Eva", owner_token), "new-phone")
    if IS_CONTROL:
        new_token = accept_invitation(cluster, invite_member(ranch_b, "Eva"), "new-phone", new_token)

    def list_lost_phones():
        devices = call_api(cluster, new_token, "GET", "/v1/identity/devices?include_revoked=true")["items"]
        return [device for device in devices if device["device_name"] == "lost-phone"]

    path = f"/v1/identity/devices/{list_lost_phones()[0]['id']}"
    warnings = call_api(cluster, new_token, "DELETE", f"{path}?dry_run=true")["warnings"]
    status, response, _ = send_request(cluster.url, new_token, "DELETE", path)
    assert 200 <= status < 500, f"DELETE of the device: status {status}: {response}"
    is_disclosed = (
        "revocation_requested" in [warning["code"] for warning in warnings]
        and list_lost_phones()
        and ranch_b.call_api("GET", "/access-log")["items"][0]["action"] == "revoked_elsewhere"
    )
    if not is_disclosed and get_read_status(ranch_b, phone_token) == 200:
        edit_status = ranch_b.send_request(
            "POST", "/edits", {"herd_id": "cows", "geometry": build_paddock(0)}, token=phone_token
        )[0]
        yield (
            f"the revoked phone gets {get_read_status(ranch_a, phone_token)} in ranch A, "
            "but in ranch B 200 for a read "
            f"and {edit_status} for an edit"
        )

    accept_invitation(cluster, create_invitation(ranch_b, "Eva"), "new-phone", new_token)
    if get_read_status(ranch_b, phone_token) == 200:
        yield "the revoked phone still reads ranch B after B has invited the new device"

    other_token = sign_in_to_ranches(cluster, [ranch_a, ranch_b], "Luis", "phone")
    person = next(each for each in ranch_a.call_api("GET", "/people")["items"] if each["name"] == "Luis")
    call_api(
        cluster, owner_token, "DELETE", f"/v1/ranches/{ranch_a.ranch_id}/tokens/{person['devices'][0]['id']}"
    )
    if get_read_status(ranch_b, other_token) != 200:
        yield "SEC3: the owner of ranch A has ended a person's access to ranch B"


def test_revoked_phone_keeps_other_ranch(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
