"""Invitations and devices."""

import uuid

from tests.reproductions.support.responses import send_request


def call_api(cluster, token, method, path, body=None, headers=None):
    headers = {"Idempotency-Key": uuid.uuid4().hex, **(headers or {})}
    status, response, _ = send_request(cluster.url, token, method, path, body, headers)
    assert 200 <= status < 300, f"{method} {path}: status {status}: {response}"
    return response


def create_invitation(ranch, name, role="farmer", token=None):
    path = f"/v1/ranches/{ranch.ranch_id}/invitations"
    return call_api(
        ranch.cluster, token or ranch.cluster.admin_token, "POST", path, {"name": name, "role": role}
    )["code"]


def invite_member(ranch, name, token=None):
    """Create an invitation for a further device of the only member with this name."""
    [person] = [person for person in ranch.call_api("GET", "/people")["items"] if person["name"] == name]
    path, body = f"/v1/ranches/{ranch.ranch_id}/invitations", {"person_id": person["id"]}
    return call_api(ranch.cluster, token or ranch.cluster.admin_token, "POST", path, body)["code"]


def accept_invitation(cluster, code, device_name, current_token=None):
    """Send the request of the console's invitation page, and return the new token."""
    headers = {"Current-Token": current_token} if current_token else {}
    return call_api(cluster, code, "POST", f"/v1/invitation/accept?device_name={device_name}", None, headers)[
        "token"
    ]


def get_read_status(ranch, token):
    return ranch.send_request("GET", "/collars", token=token)[0]
