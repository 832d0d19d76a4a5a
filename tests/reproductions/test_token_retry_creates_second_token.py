"""API1: a token creation or an invitation's acceptance that is repeated across a rotation of the signing
key.

Promise: "An edit or a token creation returns the same response again" (docs/reference/api.md#retries).
For an accepted invitation, "A retry with the same Idempotency-Key returns it again"
(docs/reference/people.md#api).

Steps: create a token and accept an invitation, each with an Idempotency-Key. Restart with a new
CUESTA_SIGNING_KEY, as `cuesta deploy rotate signing-key` and an installation do. Repeat both requests, as
a client does whose answer was lost.
Expected: the same secrets, or 409, and no further token.
Bug: a second active token with another secret, and 401 invitation_used.
CONTROL=1 restarts with the same key. With `release`, the restart is an upgrade from that release.
"""

import os
import uuid

import pytest

from tests.reproductions.support.clusters import EXECUTABLE, create_cluster
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.releases import install_release
from tests.reproductions.support.responses import send_request
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations, mark_open_bug


def find_violations(cluster, release, is_key_rotated):
    cluster.start_cluster(install_release(release) if release and not IS_CONTROL else EXECUTABLE)
    ranch = Ranch(cluster)
    headers = {"Idempotency-Key": uuid.uuid4().hex}
    code = ranch.call_api("POST", "/invitations", {"name": "bea"})["code"]

    def send_requests():
        return (
            ranch.send_request("POST", "/tokens", {"name": "ana"}, headers),
            send_request(cluster.url, code, "POST", "/v1/invitation/accept", None, headers),
        )

    creation, acceptance = send_requests()
    assert (creation[0], acceptance[0]) == (201, 200)
    cluster.stop_cluster()
    if is_key_rotated and not IS_CONTROL:
        cluster.variables["CUESTA_SIGNING_KEY"] = os.urandom(32).hex()
    cluster.start_cluster()
    repeated_creation, repeated_acceptance = send_requests()
    statuses = [
        token["status"] for token in ranch.call_api("GET", "/tokens")["items"] if token["name"] == "ana"
    ]
    if statuses != ["active"]:
        yield (
            f"the repeated creation got {repeated_creation[0]}, "
            f"and one Idempotency-Key has the tokens {statuses}"
        )
    if repeated_acceptance[0] != 409 and repeated_acceptance[1].get("token") != acceptance[1]["token"]:
        yield f"the repeated acceptance got {repeated_acceptance[0]} {repeated_acceptance[1].get('code')}"


@pytest.mark.parametrize(
    ("release", "is_key_rotated"),
    [
        (None, True),
        ("0.2.0", False),
        ("0.3.0", False),
        ("0.4.0", True),
        pytest.param("0.3.0", True, marks=mark_open_bug()),
    ],
)
def test_token_retry_creates_second_token(release, is_key_rotated):
    with create_cluster() as cluster:
        assert_no_violations(find_violations(cluster, release, is_key_rotated))
