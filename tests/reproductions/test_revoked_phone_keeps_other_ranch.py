"""SEC4: a revoked device is signed out. A fix must keep SEC3.

Steps (docs/farmer/people.md, "Use a second device"): Eva's only phone has ranches A and B. She loses it.
The owner of A adds a device for her, and on that device she revokes the phone under My devices.

Expected, any of: the phone gets 401 in B; the revocation is refused; the revocation's response has a
body, such as a warning; the phone stays in the list; or the console's dialog no longer has the
unqualified sentence DIALOG_SENTENCE. In each case the owner of A, by the owner's own routes, must not end
Eva's access to B (SEC3).
Bug: 204, the phone leaves the list, the dialog says "It is signed out at once", and the phone reads and
edits B.
CONTROL=1: the owner of B also invites the new device, which then has both ranches.
"""

import re

from tests.reproductions.support.people import accept_invitation, call_api, create_invitation, get_read_status
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.responses import send_request
from tests.reproductions.support.shapes import build_paddock
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations

DIALOG_SENTENCE = "It is signed out at once, and so is any device that was added from it."


def sign_in_to_ranches(cluster, ranches, name, device_name):
    token = None
    for ranch in ranches:
        token = accept_invitation(cluster, create_invitation(ranch, name), device_name, token)
    return token


def find_violations(cluster):
    ranch_a, ranch_b = Ranch(cluster), Ranch(cluster)
    owner_token = accept_invitation(cluster, create_invitation(ranch_a, "Owner", "owner"), "office")
    phone_token = sign_in_to_ranches(cluster, [ranch_a, ranch_b], "Eva", "lost-phone")
    new_token = accept_invitation(cluster, create_invitation(ranch_a, "Eva", token=owner_token), "new-phone")
    if IS_CONTROL:
        new_token = accept_invitation(cluster, create_invitation(ranch_b, "Eva"), "new-phone", new_token)

    def list_lost_phones():
        devices = call_api(cluster, new_token, "GET", "/v1/identity/devices")["items"]
        return [device for device in devices if device["device_name"] == "lost-phone"]

    status, response, _ = send_request(
        cluster.url, new_token, "DELETE", f"/v1/identity/devices/{list_lost_phones()[0]['id']}"
    )
    assert 200 <= status < 500, f"DELETE of the device: status {status}: {response}"
    asset_path = re.search(r"assets/\w+", send_request(cluster.url, "none", "GET", "/console/")[1])[0]
    view_status, view_source, _ = send_request(
        cluster.url, "none", "GET", f"/console/{asset_path}/js/views/people/devices.js"
    )
    assert view_status == 200, f"GET of the console's devices.js: status {view_status}"
    is_disclosed = status >= 400 or response or list_lost_phones() or DIALOG_SENTENCE not in view_source
    if not is_disclosed and get_read_status(ranch_b, phone_token) == 200:
        edit_status = ranch_b.send_request(
            "POST", "/edits", {"herd_id": "cows", "geometry": build_paddock(0)}, token=phone_token
        )[0]
        yield (
            f"the revoked phone gets {get_read_status(ranch_a, phone_token)} in ranch A, "
            "but in ranch B 200 for a read "
            f"and {edit_status} for an edit"
        )

    other_token = sign_in_to_ranches(cluster, [ranch_a, ranch_b], "Luis", "phone")
    person = next(each for each in ranch_a.call_api("GET", "/people")["items"] if each["name"] == "Luis")
    call_api(
        cluster, owner_token, "DELETE", f"/v1/ranches/{ranch_a.ranch_id}/tokens/{person['devices'][0]['id']}"
    )
    if get_read_status(ranch_b, other_token) != 200:
        yield "SEC3: the owner of ranch A has ended a person's access to ranch B"


def test_revoked_phone_keeps_other_ranch(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
