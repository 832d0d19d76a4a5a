"""SEC4: a device that its person has revoked has no ranch, whatever the revoking device accepts later.

Steps: Ana's lost phone and her office computer have ranches A and B. Her new phone has A, and revokes the
lost one. It then gets B by a link from the office computer's My devices, which is an invitation to A and
B.
Expected: the lost phone has no access to B.
Bug: it still reads B.
Control: the invitation is to B alone.
"""

from tests.reproductions.support.people import (
    accept_invitation,
    call_api,
    create_invitation,
    get_read_status,
    invite_member,
)
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    first, second = Ranch(cluster), Ranch(cluster)
    tokens = {}
    for name, ranches in [("office", (first, second)), ("lost", (first, second)), ("new", (first,))]:
        for ranch in ranches:
            code = (create_invitation if name == "office" else invite_member)(ranch, "Ana")
            tokens[name] = accept_invitation(cluster, code, name, tokens.get(name))
    devices = call_api(cluster, tokens["new"], "GET", "/v1/identity/devices")["items"]
    [device_id] = [device["id"] for device in devices if "lost" in device.values()]
    call_api(cluster, tokens["new"], "DELETE", f"/v1/identity/devices/{device_id}")
    code = (
        invite_member(second, "Ana")
        if IS_CONTROL
        else call_api(cluster, tokens["office"], "POST", "/v1/identity/invitations")["code"]
    )
    assert get_read_status(second, accept_invitation(cluster, code, "new", tokens["new"])) == 200
    if get_read_status(second, tokens["lost"]) == 200:
        yield "the revoked phone still reads ranch B after the revoking device accepted an invitation to B"


def test_replaced_token_forgets_revocation(shared_cluster):
    assert_no_violations(find_violations(shared_cluster))
