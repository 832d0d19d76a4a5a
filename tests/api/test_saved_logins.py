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


async def test_a_release_tries_an_earlier_login_after_a_proxys_refusal(server, ranch, run_command):
    viewer = await ranch.admin.create_token("Vet", "viewer")
    with Proxy(server.url, lambda *_: (404, {}, False)) as proxy:
        urls = [proxy.url, server.url]
        save_login(Login(viewer.token, urls, ranch_id=ranch.id))
        assert "may have been saved" in await run_command("release", 1)
        for token in (ranch.token, viewer.token):
            save_login(Login(token, urls, ranch_id=ranch.id))
        await run_command("release")
        proxy.shutdown()


@pytest.mark.parametrize("is_revoked", [False, True])
async def test_an_invitation_to_another_ranch_keeps_a_valid_default_ranch(
    server, ranch, other_ranch, run_command, accept_invitation, is_revoked
):
    first = await accept_invitation(f"ranches/{ranch.id}", name="Eva")
    if is_revoked:
        await server.send_request("DELETE", f"/v1/ranches/{ranch.id}/people/{first['person_id']}")
    await accept_invitation(f"ranches/{other_ranch.id}", name="Eva")
    assert (await run_command("ranch show --json"))["id"] == (other_ranch if is_revoked else ranch).id
    await run_command(f"login --ranch {other_ranch.id}")
    assert (await run_command("ranch show --json"))["id"] == other_ranch.id


async def test_a_device_invitation_keeps_the_default_ranch(
    server, ranch, other_ranch, run_command, accept_invitation
):
    phone = await join_by_invitation(server, ranch, "farmer")
    phone = await join_by_invitation(server, other_ranch, "farmer", phone["token"])
    for default in (ranch, other_ranch):
        await run_command(f"login --url {server.url} --token {default.token}")
        await accept_invitation("identity", phone["token"])
        edit = await run_command("release --json")
        assert (edit["author"], (await run_command("ranch show --json"))["id"]) == ("Eva", default.id)


async def test_a_change_names_the_selected_ranch(server, ranch, other_ranch, run_command, tmp_path):
    await run_command(f"login --url {server.url} --token {ranch.token}")
    assert ranch.id not in await run_command("release", returns_errors=True)
    await run_command(f"login --url {server.url} --token {other_ranch.token}")
    errors = " ".join((await run_command("release", returns_errors=True)).split())
    assert f"changed ranch {other_ranch.id} at {server.url}; for {ranch.id}, pass --ranch" in errors
    assert "pass --ranch" not in await run_command(f"release undo --ranch {ranch.id}", returns_errors=True)
    save_login(Login("token", data_directory=str(tmp_path), ranch_id="practice"))
    errors = await run_command("release", 2)
    assert "no cluster is running" in errors
    assert ranch.id in errors
