"""A person has one id and several devices across ranches, and no name decides who someone is."""

import pytest

from cuesta.cli.common.logins import load_logins
from cuesta.client.api import CuestaClient
from cuesta.schema.people import RoleRequest, TokenRequest
from tests.api.test_devices import add_device, get_roles, join_both
from tests.support.api import (
    ADMIN_TOKEN,
    accept_code,
    assert_problem,
    collect_items,
    expect_refusal,
    join_as_member,
    join_by_invitation,
)
from tests.support.resources import TOMORROW, WEBHOOK_URL

SAME_PERSON = "&confirm_same_person=true"


async def list_devices(server, token, query=""):
    return (await server.send_request("GET", f"/v1/identity/devices{query}", token=token)).json["items"]


async def revoke_device(server, token, device_id, query=""):
    return await server.send_request("DELETE", f"/v1/identity/devices/{device_id}{query}", token=token)


async def list_members(ranch, name="Eva"):
    return [person async for person in ranch.admin.people.list_people() if person.name == name]


async def add_destination(ranch, person_id):
    body = {"url": WEBHOOK_URL, "person_id": person_id}
    await ranch.server.send_request("PUT", f"/v1/ranches/{ranch.id}/destinations/phone", body)


async def has_notifications(ranch):
    [destination] = await collect_items(ranch.admin.notifications.list_destinations())
    return destination.has_access


def get_warnings(reply):
    return {warning["code"]: warning["parameters"]["names"] for warning in reply.json["warnings"]}


async def test_a_person_has_one_id_in_all_ranches(server, ranch, other_ranch):
    first = await join_by_invitation(server, ranch, "farmer")
    invitation = await other_ranch.admin.create_invitation("Eva")
    await add_destination(other_ranch, invitation.person_id)
    second = await accept_code(server, invitation.code, first["token"])
    [destination] = await collect_items(other_ranch.admin.notifications.list_destinations())
    assert first["person_id"] == second["person_id"] == destination.person_id
    await other_ranch.admin.people.remove_person(invitation.person_id)
    rejoined = await join_by_invitation(server, other_ranch, "farmer", second["token"])
    assert rejoined["person_id"] == first["person_id"]
    assert not await has_notifications(other_ranch)


async def test_two_people_with_one_name_and_role_stay_apart(server, ranch):
    first, second = [await join_by_invitation(server, ranch, "farmer") for _ in range(2)]
    assert len(await list_members(ranch)) == 2
    assert len(await list_devices(server, second["token"])) == 1
    assert_problem(await revoke_device(server, second["token"], first["id"]), 404, "not_found")
    link = await server.send_request("POST", "/v1/identity/invitations", token=first["token"])
    options = {"token": link.json["code"], "headers": {"Current-Token": second["token"]}}
    assert_problem(
        await server.send_request("POST", "/v1/invitation/accept", **options), 409, "person_change"
    )
    await ranch.admin.people.remove_person(first["person_id"])
    assert await get_roles(server, second["token"]) == {ranch.id: "farmer"}


@pytest.mark.parametrize(("name", "role"), [("Eva", "owner"), ("éva", "viewer"), (None, "viewer")])
@pytest.mark.parametrize("is_revoked_by_owner", [False, True])
async def test_a_revocation_reaches_another_ranch_when_the_new_device_joins_it(
    server, ranch, other_ranch, name, role, is_revoked_by_owner
):
    first, lost = await join_both(server, ranch, other_ranch)
    await add_destination(other_ranch, first["person_id"])
    phone = (await join_as_member(server, ranch, first["person_id"]))["token"]
    if is_revoked_by_owner:
        await ranch.admin.revoke_token(first["id"])
    await revoke_device(server, phone, first["id"])
    assert await get_roles(server, lost["token"]) == {other_ranch.id: "viewer"}
    [eva] = await list_members(other_ranch)
    assert eva.devices[0].revoked_elsewhere_at
    assert (await anext(other_ranch.admin.people.list_access_log())).action == "revoked_elsewhere"
    finder = await add_device(server, lost["token"], "Finder")

    request = TokenRequest(name=name, role=role) if name else TokenRequest(person_id=eva.id)
    code = (await other_ranch.admin.people.create_invitation(request)).code
    joined = await accept_code(server, code, phone, query=SAME_PERSON)
    assert await get_roles(server, lost["token"]) == await get_roles(server, finder) == {}
    assert await get_roles(server, joined["token"]) == {ranch.id: "farmer", other_ranch.id: role}
    assert joined["person_id"] == first["person_id"]
    assert await has_notifications(other_ranch)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="An owner who poses as the person sends the same requests."
)
async def test_a_revocation_reaches_a_ranch_that_the_new_device_lacks(server, ranch, other_ranch):
    first, phone = await join_both(server, ranch, other_ranch)
    replacement = (await join_as_member(server, ranch, first["person_id"]))["token"]
    await revoke_device(server, replacement, first["id"])
    assert await get_roles(server, phone["token"]) == {}


async def test_an_owner_who_poses_as_a_person_ends_no_access_to_another_ranch(server, ranch, other_ranch):
    first, phone = await join_both(server, ranch, other_ranch)
    phone = await join_by_invitation(server, None, "observer", phone["token"])
    impostor = (await join_as_member(server, ranch, first["person_id"]))["token"]
    assert (await revoke_device(server, impostor, first["id"])).status == 204
    code = (await other_ranch.admin.create_invitation("Neighbour", "viewer")).code
    impostor = (await accept_code(server, code, impostor, query=SAME_PERSON))["token"]
    assert (await revoke_device(server, impostor, first["id"])).status == 204
    await join_both(server, ranch, other_ranch)
    await join_as_member(server, other_ranch, first["person_id"])
    assert await get_roles(server, phone["token"]) == {other_ranch.id: "viewer"}
    assert (await server.send_request("GET", "/v1/identity", token=phone["token"])).json["role"] == "observer"


async def test_an_owner_who_poses_as_a_person_sees_nothing_of_another_ranch(server, ranch, other_ranch):
    observations = []
    for has_other_ranch in (False, True):
        first = await join_by_invitation(server, ranch, "farmer")
        if has_other_ranch:
            phone = await join_by_invitation(server, other_ranch, "owner", first["token"])
        impostor = (await join_as_member(server, ranch, first["person_id"]))["token"]
        warnings = get_warnings(await revoke_device(server, impostor, first["id"], "?dry_run=true"))
        status = (await revoke_device(server, impostor, first["id"])).status
        if has_other_ranch:
            await add_device(server, phone["token"], "Office")
        assert len(await list_devices(server, impostor)) == 1
        devices = await list_devices(server, impostor, "?include_revoked=true")
        fields = ("device_name", "status", "ranch_names", "revoked_elsewhere_at")
        observations.append((warnings, status, [[device[key] for key in fields] for device in devices]))
    names = [(await ranch.admin.get_ranch()).name]
    expected_devices = [["New phone", "active", names, None], ["Phone", "revoked", names, None]]
    assert observations == [({"ranches_ended": names, "revocation_requested": []}, 204, expected_devices)] * 2


async def test_an_owner_who_poses_as_a_person_takes_no_signed_out_membership(server, ranch, other_ranch):
    first, phone = await join_both(server, ranch, other_ranch)
    await server.send_request("POST", "/v1/identity/sign-out", token=phone["token"])
    impostor = (await join_as_member(server, ranch, first["person_id"]))["token"]
    code = (await other_ranch.admin.create_invitation("Neighbour", "farmer")).code
    await accept_code(server, code, impostor, query=SAME_PERSON)
    assert [(person.role, person.devices) for person in await list_members(other_ranch)] == [("viewer", [])]


async def test_a_completed_revocation_does_not_end_a_readmitted_device(server, ranch, other_ranch):
    first, lost = await join_both(server, ranch, other_ranch)
    phone = (await join_as_member(server, ranch, first["person_id"]))["token"]
    await revoke_device(server, phone, first["id"])
    found = await join_as_member(server, ranch, first["person_id"], lost["token"])
    await join_as_member(server, ranch, first["person_id"], phone)
    assert await get_roles(server, found["token"]) == {ranch.id: "farmer", other_ranch.id: "viewer"}


async def test_an_owner_who_poses_as_a_person_gains_and_removes_no_membership(server, ranch, other_ranch):
    first, phone = await join_both(server, ranch, other_ranch)
    await other_ranch.admin.people.set_role(first["person_id"], RoleRequest(role="owner"))
    office = await join_as_member(server, other_ranch, first["person_id"], device_name="Office")
    impostor = await join_as_member(server, ranch, first["person_id"])
    assert_problem(await revoke_device(server, impostor["token"], office["id"]), 404, "not_found")
    joined = await join_by_invitation(server, other_ranch, "viewer", impostor["token"])
    assert await get_roles(server, joined["token"]) == {ranch.id: "farmer", other_ranch.id: "viewer"}
    await revoke_device(server, joined["token"], phone["id"])
    assert await get_roles(server, office["token"]) == {other_ranch.id: "owner"}
    entry = await anext(other_ranch.admin.people.list_access_log())
    assert (entry.action, entry.details["author_token_id"]) == ("token_revoked", impostor["id"])


async def test_an_owners_revocation_is_told_to_the_other_ranch_and_to_the_person(server, ranch, other_ranch):
    owner = (await ranch.admin.create_token("Luis", "owner")).token
    first, phone = await join_both(server, ranch, other_ranch)
    office = await join_as_member(server, other_ranch, first["person_id"])
    path = f"/v1/ranches/{ranch.id}/tokens/{first['id']}"
    assert get_warnings(await server.send_request("DELETE", f"{path}?dry_run=true", token=owner)) == {}
    reply = await server.send_request("DELETE", f"{path}?all_ranches=true", token=owner)
    assert_problem(reply, 403, "forbidden", "all_ranches")
    await server.send_request("DELETE", path, token=owner)
    assert await get_roles(server, phone["token"]) == {other_ranch.id: "viewer"}
    [eva] = await list_members(other_ranch)
    assert [bool(device.revoked_elsewhere_at) for device in eva.devices] == [True, False]
    assert (await list_devices(server, office["token"]))[0]["revoked_elsewhere_at"]
    assert (await anext(other_ranch.admin.people.list_access_log())).action == "revoked_elsewhere"


async def test_a_manager_does_not_become_another_person_unasked(server, ranch):
    manager = await join_by_invitation(server, None, "manager", name="Marc")
    code = (await ranch.admin.create_invitation("Luis", "owner")).code
    async with CuestaClient(server.url, code) as client:
        details = await client.get_invitation(manager["token"])
    assert (details.name, details.current_name, details.is_same_person) == ("Luis", "Marc", False)
    assert [(role.ranch_id, role.role) for role in details.roles] == [(ranch.id, "owner")]
    headers = {"Current-Token": manager["token"]}
    reply = await server.send_request("POST", "/v1/invitation/accept", token=code, headers=headers)
    assert_problem(reply, 409, "person_change")
    luis = await accept_code(server, code, manager["token"], query="&confirm_person_change=true")
    for token in (manager["token"], luis["token"]):
        assert (await server.send_request("GET", "/v1/staff/people", token=token)).status in (401, 403)


async def test_ending_a_staff_role_names_the_remaining_ranches_and_can_end_them(server, ranch):
    manager = await join_by_invitation(server, None, "manager", name="Marc")
    code = (await ranch.admin.create_invitation("Luis", "owner")).code
    phone = await accept_code(server, code, manager["token"], query=SAME_PERSON)
    path = f"/v1/staff/people/{manager['person_id']}"
    warnings = get_warnings(await server.send_request("DELETE", f"{path}?dry_run=true"))
    assert warnings["other_ranches_remain"] == [(await ranch.admin.get_ranch()).name]
    await server.send_request("DELETE", f"{path}?all_ranches=true")
    assert await get_roles(server, phone["token"]) == {}


async def test_signing_out_ends_the_token_but_neither_the_membership_nor_its_invitations(
    server, ranch, other_ranch
):
    first, phone = await join_both(server, ranch, other_ranch)
    await add_destination(ranch, first["person_id"])
    async with CuestaClient(server.url, phone["token"]) as client:
        invitation = await client.invite_own_device()
        await client.sign_out()
        with expect_refusal(401, "unauthorized"):
            await client.get_identity()
    assert await has_notifications(ranch)
    laptop = await accept_code(server, invitation.code)
    assert await get_roles(server, laptop["token"]) == {ranch.id: "farmer", other_ranch.id: "viewer"}
    [eva] = await list_members(ranch)
    await ranch.admin.revoke_token(eva.devices[0].id)
    assert not await has_notifications(ranch)


async def test_a_dry_run_names_the_invitations_that_end_and_saves_nothing(server, ranch):
    phone = await join_by_invitation(server, ranch, "owner")
    laptop = await add_device(server, phone["token"])
    path = f"/v1/ranches/{ranch.id}"
    invitation = await server.send_request(
        "POST", f"{path}/invitations", {"name": "Vet"}, token=phone["token"]
    )
    preview = await revoke_device(server, laptop, phone["id"], "?dry_run=true")
    assert get_warnings(preview) == {
        "ranches_ended": [(await ranch.admin.get_ranch()).name],
        "revocation_requested": [],
        "invitations_ended": ["Vet"],
    }
    assert {token["id"] for token in preview.json["ended_tokens"]} == {phone["id"], invitation.json["id"]}
    assert await get_roles(server, phone["token"]) == {ranch.id: "owner"}


@pytest.mark.parametrize("has_second_owner", [False, True])
@pytest.mark.parametrize("change", ["removal", "revocation", "demotion", "sign-out", "own revocation"])
async def test_each_way_to_end_the_last_owner_warns(server, ranch, change, has_second_owner):
    eva = await join_by_invitation(server, ranch, "owner")
    await (ranch.admin.create_token if has_second_owner else ranch.admin.create_invitation)("Luis", "owner")
    path = f"/v1/ranches/{ranch.id}"
    request = {
        "removal": ("DELETE", f"{path}/people/{eva['person_id']}"),
        "revocation": ("DELETE", f"{path}/tokens/{eva['id']}"),
        "demotion": ("PATCH", f"{path}/people/{eva['person_id']}", {"role": "farmer"}),
        "sign-out": ("POST", "/v1/identity/sign-out"),
        "own revocation": ("DELETE", f"/v1/identity/devices/{eva['id']}"),
    }[change]
    reply = await server.send_request(*request, token=eva["token"])
    assert reply.status == 204 if has_second_owner else list(get_warnings(reply)) == ["last_owner"]


async def test_a_further_device_has_its_persons_role_and_expiry(ranch):
    vet = await ranch.admin.create_token("Vet", "viewer", TOMORROW)
    people = ranch.admin.people
    device = await people.create_token(TokenRequest(person_id=vet.person_id))
    assert (device.name, device.role, device.expires_at) == ("Vet", "viewer", TOMORROW)
    for body in ({}, {"person_id": vet.id, "name": "Eva"}, {"person_id": vet.id, "role": "owner"}):
        reply = await ranch.server.send_request("POST", f"/v1/ranches/{ranch.id}/tokens", body)
        assert_problem(reply, 422, "invalid_request", "person_id")
    await people.remove_person(vet.person_id)
    with expect_refusal(404, "not_found"):
        await people.create_token(TokenRequest(person_id=vet.person_id))


async def test_an_owner_cannot_add_a_device_for_a_person_of_another_ranch(ranch, other_ranch):
    eva = await other_ranch.admin.create_token("Eva")
    with expect_refusal(404, "not_found"):
        await ranch.admin.people.create_invitation(TokenRequest(person_id=eva.person_id))


async def test_a_temporary_promotion_by_invitation_expires_on_every_device(server, ranch):
    phone = await join_by_invitation(server, ranch, "farmer")
    await add_device(server, phone["token"])
    code = (await ranch.admin.create_invitation("Eva", "owner", TOMORROW)).code
    await accept_code(server, code, phone["token"], query=SAME_PERSON)
    [eva] = await list_members(ranch)
    assert [(device.role, device.expires_at) for device in eva.devices] == [("owner", TOMORROW)] * 2


async def test_commands_join_two_ranches_and_log_out(server, ranch, other_ranch, run_command):
    for selected, option in [(ranch, ""), (other_ranch, "--same-person")]:
        code = (await selected.admin.create_invitation("Eva")).code
        await run_command(f"devices accept '{server.url}/console/#invitation={code}' {option}")
    [token] = {login.token for login in load_logins()}
    assert set(await get_roles(server, token)) == {ranch.id, other_ranch.id}
    await run_command("logout")
    assert (load_logins(), await get_roles(server, token)) == ([], {})
    options = f"--url {server.url} --token {ADMIN_TOKEN} --ranch {ranch.id}"
    assert "signed out" in await run_command(f"people list {options}")
    assert "second person" in await run_command(f"people invite Eva {options}", returns_errors=True)
    assert "2 people are named" in await run_command(f"people remove Eva {options}", 2)


async def test_a_programs_token_keeps_a_ranch_that_its_invitation_has_lost(server, ranch, other_ranch):
    first, phone = await join_both(server, ranch, other_ranch)
    link = await server.send_request("POST", "/v1/identity/invitations", token=phone["token"])
    program = await ranch.admin.people.create_token(TokenRequest(person_id=first["person_id"]))
    await ranch.admin.revoke_token(first["id"])
    accepted = await accept_code(server, link.json["code"], program.token)
    assert await get_roles(server, accepted["token"]) == {ranch.id: "farmer", other_ranch.id: "viewer"}
