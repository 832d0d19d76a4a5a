"""PLAN14 and API12: a further saved login neither hides nor deletes one that can release a ranch."""

import pytest

from cuesta.cli.common.logins import Login, load_logins, save_login
from tests.reproductions.support.http_proxy import Proxy
from tests.support.api import join_by_invitation


@pytest.fixture
def accept_invitation(server, run_command):
    async def create_and_accept(path, token=None, **body):
        options = {"token": token} if token else {}
        invitation = (await server.send_request("POST", f"/v1/{path}/invitations", body, **options)).json
        await run_command(f"devices accept '{server.url}/console/#invitation={invitation['code']}'")
        return invitation

    return create_and_accept


async def test_a_revoked_login_yields_to_a_valid_one(server, ranch, run_command, accept_invitation):
    await accept_invitation(f"ranches/{ranch.id}", name="Owner", role="owner")
    staff = await accept_invitation("staff", name="Owner")
    await server.send_request("DELETE", f"/v1/staff/people/{staff['person_id']}")
    assert (await run_command(f"release --ranch {ranch.id} --json"))["author"] == "Owner"
    assert "as Owner" in await run_command(f"login --ranch {ranch.id}")
    assert await run_command("herds list", returns_errors=True) == ""


@pytest.mark.parametrize("is_staff", [False, True])
async def test_a_viewers_login_yields_to_an_earlier_one(ranch, run_command, accept_invitation, is_staff):
    await accept_invitation("staff" if is_staff else f"ranches/{ranch.id}", name="Writer")
    await accept_invitation(f"ranches/{ranch.id}", name="Vet", role="viewer")
    await run_command(f"login --ranch {ranch.id}")
    assert (await run_command("release --json"))["author"] == "Writer"


@pytest.mark.parametrize("is_invitation", [False, True])
async def test_a_new_login_keeps_the_other_ranches_of_the_former_one(
    server, ranch, other_ranch, run_command, accept_invitation, is_invitation
):
    phone = await join_by_invitation(server, ranch, "farmer")
    phone = await join_by_invitation(server, other_ranch, "farmer", phone["token"])
    await accept_invitation("identity", phone["token"])
    if load_logins()[0].ranch_id != ranch.id:
        ranch, other_ranch = other_ranch, ranch
    if is_invitation:
        await accept_invitation(f"ranches/{ranch.id}", name="Eva")
    else:
        await run_command(f"login --url {server.url} --token {ranch.token}")
    assert (await run_command(f"release --ranch {other_ranch.id} --json"))["author"] == "Eva"


async def test_a_refused_command_uses_no_replaced_login_and_no_other_ranch_or_server(
    server, ranch, other_ranch, run_command
):
    viewer = await ranch.admin.create_token("Vet", "viewer")
    with Proxy(server.url) as other_server:
        save_login(Login("other-token", [other_server.url], ranch_id=ranch.id))
        for token in (ranch.token, other_ranch.token, viewer.token):
            await run_command(f"login --url {server.url} --token {token}")
        assert "role" in await run_command("release", 2)
        other_server.shutdown()
    assert other_server.log == []


async def test_only_a_release_uses_another_persons_login(server, ranch, run_command, accept_invitation):
    await accept_invitation(f"ranches/{ranch.id}", name="Owner", role="owner")
    viewer = await accept_invitation(f"ranches/{ranch.id}", name="Vet", role="viewer")
    assert "role" in await run_command("tokens create Luis", 2)
    await server.send_request("DELETE", f"/v1/ranches/{ranch.id}/tokens/{viewer['id']}")
    assert "revoked" in await run_command("devices invite", 2)
    assert "Owner" in await run_command("release", returns_errors=True)
