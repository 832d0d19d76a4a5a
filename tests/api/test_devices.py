"""People with several ranches and devices, the staff, and the access log."""

import asyncio
import time

import pytest

from cuesta.cluster.tasks import wait_until
from cuesta.schema.people import TokenRequest
from cuesta.storage.gateways.links import GatewayContact, write_gateway_contacts
from cuesta.storage.people.tokens import NewToken, save_token
from cuesta.storage.ranches.event_log import NewEvent, append_events
from tests.support.api import (
    ADMIN_TOKEN,
    HERD_ID,
    WEST_PADDOCK,
    accept_code,
    assert_problem,
    collect_items,
    join_as_member,
    join_by_invitation,
)
from tests.support.resources import WEBHOOK_URL


async def get_roles(server, token):
    reply = await server.send_request("GET", "/v1/identity", token=token)
    return {each["ranch_id"]: each["role"] for each in reply.json.get("ranches", [])}


async def add_device(server, token, device_name="Laptop"):
    invitation = await server.send_request("POST", "/v1/identity/invitations", token=token)
    return (await accept_code(server, invitation.json["code"], device_name=device_name))["token"]


async def join_both(server, ranch, other_ranch):
    first = await join_by_invitation(server, ranch, "farmer")
    return first, await join_by_invitation(server, other_ranch, "viewer", first["token"])


async def test_a_second_invitation_adds_a_ranch_under_a_new_secret(server, ranch, other_ranch):
    first, second = await join_both(server, ranch, other_ranch)
    assert await get_roles(server, second["token"]) == {ranch.id: "farmer", other_ranch.id: "viewer"}
    assert await get_roles(server, first["token"]) == {}


async def test_a_token_that_an_owner_has_seen_never_gains_another_ranch(server, ranch, other_ranch):
    [original] = await collect_items(ranch.admin.list_tokens())
    joined = await join_by_invitation(server, other_ranch, "owner", ranch.token, "Ana")
    assert await get_roles(server, ranch.token) == {ranch.id: "farmer"}
    assert await get_roles(server, joined["token"]) == {ranch.id: "farmer", other_ranch.id: "owner"}

    impostor = (await join_as_member(server, ranch, original.person_id))["token"]
    assert await get_roles(server, await add_device(server, impostor)) == {ranch.id: "farmer"}
    await ranch.admin.revoke_token(original.id)
    assert await get_roles(server, joined["token"]) == {other_ranch.id: "owner"}


async def test_an_acceptance_whose_response_was_lost_is_repeated_with_both_ranches(
    server, ranch, other_ranch
):
    first = await join_by_invitation(server, ranch, "farmer")
    code = (await other_ranch.admin.create_invitation("Eva")).code
    headers = {"Idempotency-Key": "a", "Current-Token": first["token"]}
    attempts = [
        server.send_request("POST", "/v1/invitation/accept", token=code, headers=headers) for _ in range(3)
    ]
    [token] = {reply.json["token"] for reply in await asyncio.gather(*attempts)}
    assert set(await get_roles(server, token)) == {ranch.id, other_ranch.id}


async def test_a_person_revokes_a_lost_phone_in_all_ranches_from_another_device(server, ranch, other_ranch):
    _, phone = await join_both(server, ranch, other_ranch)
    laptop = await add_device(server, phone["token"])
    finder = await add_device(server, phone["token"], "Finder")
    devices = (await server.send_request("GET", "/v1/identity/devices", token=laptop)).json["items"]
    expected = [("Phone", False), ("Laptop", True), ("Finder", False)]
    assert [(each["device_name"], each["is_current"]) for each in devices] == expected
    await server.send_request("DELETE", f"/v1/identity/devices/{devices[0]['id']}", token=laptop)
    assert await get_roles(server, phone["token"]) == await get_roles(server, finder) == {}
    assert await get_roles(server, laptop) == {ranch.id: "farmer", other_ranch.id: "viewer"}


async def test_an_owner_sees_the_name_and_last_use_of_each_device(server, ranch):
    await add_device(server, (await join_by_invitation(server, ranch, "viewer"))["token"])

    async def is_use_recorded():
        _, eva = await collect_items(ranch.admin.people.list_people())
        uses = [(device.device_name, bool(device.last_used_at)) for device in eva.devices]
        return uses == [("Phone", True), ("Laptop", False)]

    async with asyncio.timeout(30):
        await wait_until("the phone's use is recorded", is_use_recorded)


async def test_a_demoted_owner_loses_the_secrets_that_they_created(server, ranch):
    eva = await join_by_invitation(server, ranch, "owner")
    path = f"/v1/ranches/{ranch.id}"
    laptop = await add_device(server, eva["token"])
    body = {"name": "Spare", "role": "owner"}
    spare = (await server.send_request("POST", f"{path}/tokens", body, token=laptop)).json["token"]
    await server.send_request("PATCH", f"{path}/people/{eva['person_id']}", {"role": "viewer"})
    assert await get_roles(server, laptop) == {ranch.id: "viewer"}
    assert await get_roles(server, spare) == {}

    authorized_earlier = NewToken(ranch.id, "Eva", "owner", None, b"late", eva["id"], creator_role="owner")
    assert (await save_token(ranch.database, authorized_earlier)).status == "revoked"


async def test_staff_act_under_their_names_and_their_secrets_end_with_them(server, ranch):
    marta = await join_by_invitation(server, None, "manager", name="Marta")
    path = f"/v1/ranches/{ranch.id}"

    async def send_request(method, suffix, body=None):
        return await server.send_request(method, path + suffix, body, token=marta["token"])

    edit = await send_request("POST", "/edits", {"herd_id": HERD_ID, "geometry": WEST_PADDOCK})
    assert edit.json["author"] == "Marta"
    assert_problem(await send_request("GET", "/collar-keys"), 403, "forbidden")
    program = (await send_request("POST", "/tokens", {"name": "Feeder"})).json["token"]
    await server.send_request("DELETE", f"/v1/staff/people/{marta['person_id']}")
    assert await get_roles(server, program) == {}
    entries = [
        (each.author, each.action, each.subject) async for each in ranch.admin.people.list_access_log()
    ]
    assert entries[:2] == [("administrator", "token_revoked", "Feeder"), ("Marta", "token_created", "Feeder")]


async def test_commands_switch_between_the_ranches_of_one_login(server, ranch, other_ranch, run_command):
    _, phone = await join_both(server, ranch, other_ranch)
    options = f"--url {server.url} --token {phone['token']}"
    assert "choose one with --ranch" in await run_command(f"collars list {options}", 2)
    link = await run_command(f"devices invite {options}")
    assert "as Eva" in await run_command(f"devices accept '{link.strip()}' --device Office")
    assert "Office  this device" in await run_command("devices")
    for selected in (ranch, other_ranch, ranch):
        assert selected.dev_euis[0] in await run_command(f"collars list --ranch {selected.id}")
        await run_command(f"login --ranch {selected.id}")
        assert selected.dev_euis[0] in await run_command("collars list")


async def test_commands_manage_people_and_staff_by_name(server, ranch, run_command):
    options = f"--url {server.url} --token {ADMIN_TOKEN}"
    token = await run_command(f"staff create-token Iñigo --role manager --device Office {options}")
    await run_command(f"login --url {server.url} --token {token}")
    assert "Office" in await run_command("staff")
    await run_command(f"people set-role ana owner --ranch {ranch.id}")
    assert [each["role"] for each in await run_command(f"people --json --ranch {ranch.id}")] == ["owner"]
    for name, expected in [
        ("ana-hook", "for Ana."),
        ("barn --person ana", "for Ana."),
        ("office", "nobody yet"),
    ]:
        assert expected in await run_command(f"notifications add {name} --to {server.url} --ranch {ranch.id}")
    errors = await run_command(f"people remove Ana --ranch {ranch.id}", returns_errors=True)
    assert "withheld from: office" in errors
    assert (await run_command(f"notifications list --ranch {ranch.id}")).count("access ended") == 2
    assert "nobody with the name" in await run_command(f"people remove Ana --ranch {ranch.id}", 2)
    assert "role_changed" in await run_command(f"people log --ranch {ranch.id}")
    await run_command("staff remove IÑIGO")
    assert "revoked" in await run_command("staff log", 2)


async def test_the_command_revokes_a_device_with_any_saved_login(server, ranch, other_ranch, run_command):
    first, phone = await join_both(server, ranch, other_ranch)
    for link in [
        await run_command(
            f"people invite {first['person_id']} --existing --ranch {ranch.id} "
            f"--url {server.url} --token {ADMIN_TOKEN}"
        ),
        f"{server.url}/console/#invitation={(await other_ranch.admin.create_invitation('Vet')).code}",
    ]:
        await run_command(f"devices accept '{link.strip()}'")
    await run_command(f"devices revoke {phone['id']} --ranch {other_ranch.id}")
    assert await get_roles(server, phone["token"]) == {other_ranch.id: "viewer"}
    assert "revoked in these ranches" in await run_command(f"devices list --ranch {ranch.id}")
    invitation = await other_ranch.admin.people.create_invitation(TokenRequest(person_id=first["person_id"]))
    await run_command(f"devices accept '{server.url}/console/#invitation={invitation.code}' --other-person")
    await run_command(f"devices revoke {phone['id']} --ranch {ranch.id}")
    assert await get_roles(server, phone["token"]) == {}
    for selected in (ranch, other_ranch):
        await run_command(f"herds list --ranch {selected.id}")


async def test_a_replaced_token_ends_and_its_successor_covers_what_it_created(server, ranch):
    first = (await join_by_invitation(server, ranch, "farmer"))["token"]
    laptop = await add_device(server, first)
    second = await join_by_invitation(server, ranch, "farmer", first)
    assert await get_roles(server, first) == {}
    assert await get_roles(server, laptop) == {ranch.id: "farmer"}
    await server.send_request("DELETE", f"/v1/ranches/{ranch.id}/tokens/{second['id']}")
    assert await get_roles(server, laptop) == {}


async def test_an_invitation_for_someone_else_replaces_a_sign_in_only_if_confirmed(server, ranch):
    owner = (await join_by_invitation(server, ranch, "owner"))["token"]
    options = {
        "token": (await ranch.admin.create_invitation("Luis")).code,
        "headers": {"Current-Token": owner},
    }
    path = "/v1/invitation/accept"
    assert_problem(await server.send_request("POST", path, **options), 409, "person_change", "Luis (farmer)")
    assert await get_roles(server, owner) == {ranch.id: "owner"}
    reply = await server.send_request("POST", f"{path}?confirm_person_change=true", **options)
    assert reply.json["name"] == "Luis"


async def test_the_copy_of_a_token_is_logged_in_its_ranch(server, ranch, other_ranch):
    await join_by_invitation(server, other_ranch, "farmer", ranch.token, "Ana")
    logged_ids = {each.details["token_id"] async for each in ranch.admin.people.list_access_log()}
    assert logged_ids == {each.id async for each in ranch.admin.list_tokens()}


async def test_nobody_gets_the_name_of_the_administrator(server, ranch):
    for path in (f"/v1/ranches/{ranch.id}/tokens", "/v1/staff/invitations"):
        assert_problem(
            await server.send_request("POST", path, {"name": "Administrator"}), 422, "reserved_name"
        )


async def test_an_open_stream_gets_no_event_from_after_its_revocation(server, ranch):
    phone = await join_by_invitation(server, ranch, "viewer")
    builder = server.http_client.get(f"{server.url}/v1/ranches/{ranch.id}/events/stream")
    async with builder.bearer_auth(phone["token"]).streamed_read_buffer_limit(1).build_streamed() as response:
        assert response.status == 200
        await server.send_request("DELETE", f"/v1/ranches/{ranch.id}/tokens/{phone['id']}")
        async with ranch.database.write() as connection:
            details = {"gateway_id": "mast", "gateway_name": None}
            await append_events(
                connection, [NewEvent(ranch.id, "gateway_silent", time.time(), details=details)]
            )
        assert "gateway_silent" not in await response.text()


async def test_a_ranch_does_not_see_where_its_former_gateway_has_moved(server, ranch, other_ranch):
    for each, age_s, location in [(ranch, 86_400, [1, 2]), (other_ranch, 0, [3, 4])]:
        contact = GatewayContact(each.id, f"{ranch.id}-mast", time.time() - age_s, 0, *location, None)
        await write_gateway_contacts(ranch.database, [contact])
    for token, expected in [(ranch.token, [1, 2]), (ADMIN_TOKEN, [3, 4])]:
        reply = await server.send_request("GET", f"/v1/ranches/{ranch.id}/gateways", token=token)
        assert [each["location"] for each in reply.json["items"] if each["location"]] == [expected]


async def test_the_command_says_that_a_revocation_has_ended_notifications(server, ranch, run_command):
    phone = await join_by_invitation(server, ranch, "farmer")
    await add_device(server, phone["token"])
    body = {"url": WEBHOOK_URL, "person_id": phone["person_id"]}
    await server.send_request("PUT", f"/v1/ranches/{ranch.id}/destinations/eva", body)
    options = f"--url {server.url} --token {ADMIN_TOKEN} --ranch {ranch.id}"
    assert "destinations end: eva" in await run_command(
        f"tokens revoke {phone['id']} {options}", returns_errors=True
    )


@pytest.mark.parametrize(
    ("name", "query"), [("Eva", "&confirm_same_person=true"), ("Luis", "&confirm_person_change=true")]
)
async def test_an_invitation_to_another_role_keeps_the_persons_notifications(server, ranch, name, query):
    phone = await join_by_invitation(server, ranch, "farmer")
    body = {"url": WEBHOOK_URL, "person_id": phone["person_id"]}
    await server.send_request("PUT", f"/v1/ranches/{ranch.id}/destinations/eva", body)
    code = (await ranch.admin.create_invitation(name, "owner")).code
    accepted = await accept_code(server, code, phone["token"], query=query)
    assert await get_roles(server, phone["token"]) == {}
    assert await get_roles(server, accepted["token"]) == {ranch.id: "owner"}
    assert (accepted["person_id"] == phone["person_id"]) == (name == "Eva")
    [destination] = await collect_items(ranch.admin.notifications.list_destinations())
    assert (destination.person_id, destination.has_access) == (phone["person_id"], True)
