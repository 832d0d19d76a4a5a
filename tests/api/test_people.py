"""Invitations and the expiry of tokens."""

import asyncio
from datetime import UTC, datetime, timedelta

from cuesta.client.api import CuestaClient
from cuesta.storage.people.tokens import NewToken, save_token
from tests.support.api import assert_problem, collect_items, expect_refusal

TOMORROW = datetime.now(UTC) + timedelta(days=1)


async def accept_invitation(server, invitation, idempotency_key):
    headers = {"Idempotency-Key": idempotency_key}
    return await server.send_request("POST", "/v1/invitation/accept", token=invitation.code, headers=headers)


async def test_an_owner_invites_a_viewer_and_revokes_the_access(server, ranch):
    async with CuestaClient(server.url, (await ranch.admin.create_token("Eva", "owner")).token) as client:
        owner = client.select_ranch(ranch.id)
        invitation = await owner.create_invitation("Vet", "viewer")
        assert_problem(
            await server.send_request("GET", "/v1/identity", token=invitation.code), 401, "unauthorized"
        )
        async with CuestaClient(server.url, invitation.code) as invited_client:
            token = (await invited_client.accept_invitation()).token
        identity = (await server.send_request("GET", "/v1/identity", token=token)).json
        assert (identity["name"], identity["role"], identity["ranch_id"]) == ("Vet", "viewer", ranch.id)
        await owner.revoke_token(invitation.id)
    assert_problem(
        await server.send_request("GET", "/v1/identity", token=token), 401, "unauthorized", "revoked"
    )


async def test_one_of_concurrent_acceptances_succeeds_and_can_be_retried(server, ranch):
    invitation = await ranch.admin.create_invitation("Luis")
    replies = await asyncio.gather(*(accept_invitation(server, invitation, key) for key in "abcd"))
    ((key, accepted),) = [pair for pair in zip("abcd", replies, strict=True) if pair[1].status == 200]
    assert (await accept_invitation(server, invitation, key)).json == accepted.json
    assert_problem(await accept_invitation(server, invitation, "e"), 401, "invitation_used")


async def test_a_revoked_or_expired_invitation_is_refused(server, ranch):
    revoked, expired = [await ranch.admin.create_invitation(name) for name in "AB"]
    await ranch.admin.revoke_token(revoked.id)
    async with ranch.database.write() as connection:
        await connection.execute(
            "UPDATE tokens SET invitation_expires_at = now() WHERE ranch_id = $1", ranch.id
        )
    assert_problem(await accept_invitation(server, revoked, "a"), 401, "unauthorized", "revoked")
    assert_problem(await accept_invitation(server, expired, "a"), 401, "invitation_expired")
    statuses = {token.name: token.status for token in await collect_items(ranch.admin.list_tokens())}
    assert statuses == {"Ana": "active", "A": "revoked", "B": "expired"}


async def test_an_expired_token_is_refused(ranch):
    async with ranch.database.write() as connection:
        await connection.execute("UPDATE tokens SET expires_at = now() WHERE ranch_id = $1", ranch.id)
    assert_problem(await ranch.send_request("GET", ""), 401, "token_expired")
    with expect_refusal(422, "invalid_request"):
        await ranch.admin.create_token("Late", expires_at=TOMORROW - timedelta(days=2))


async def test_a_token_expires_no_later_than_the_token_that_created_it(server, ranch):
    temporary = await ranch.admin.create_token("Eva", "owner", TOMORROW)
    async with CuestaClient(server.url, temporary.token) as client:
        assert (await client.select_ranch(ranch.id).create_token("Eva", "owner")).expires_at == TOMORROW


async def test_only_a_retry_returns_the_same_token(server, ranch):
    async def create_token(headers):
        reply = await server.send_request(
            "POST", f"/v1/ranches/{ranch.id}/tokens", {"name": "B"}, headers=headers
        )
        assert reply.status == 201
        return reply.json["token"]

    assert await create_token({"Idempotency-Key": "a"}) == await create_token({"Idempotency-Key": "a"})
    assert await create_token(None) != await create_token(None)


async def create_as(server, ranch, creator, name, method_name="create_token"):
    async with CuestaClient(server.url, creator.token) as client:
        return await getattr(client.select_ranch(ranch.id), method_name)(name, "owner")


async def list_active_names(ranch):
    return {token.name async for token in ranch.admin.list_tokens() if token.status != "revoked"}


async def test_revoking_an_owner_revokes_every_secret_that_they_were_shown(server, ranch):
    owner = await ranch.admin.create_token("Eva", "owner")
    await create_as(server, ranch, await create_as(server, ranch, owner, "Program"), "Nested")
    await create_as(server, ranch, owner, "Open", "create_invitation")
    await accept_invitation(server, await create_as(server, ranch, owner, "Luis", "create_invitation"), "a")
    await ranch.admin.revoke_token(owner.id)
    assert await list_active_names(ranch) == {"Ana", "Luis"}

    authenticated_earlier = NewToken(ranch.id, "Late", "owner", None, ranch.id.encode(), owner.id)
    assert (await save_token(ranch.database, authenticated_earlier)).status == "revoked"


async def test_an_owner_replaces_their_own_token(server, ranch):
    old = await ranch.admin.create_token("Old", "owner")
    async with CuestaClient(server.url, (await create_as(server, ranch, old, "New")).token) as client:
        await client.select_ranch(ranch.id).revoke_token(old.id)
    assert await list_active_names(ranch) == {"Ana", "New"}


async def test_a_blank_name_is_refused(server, ranch):
    owner = await ranch.admin.create_token("Eva", "owner")
    reply = await server.send_request(
        "POST", f"/v1/ranches/{ranch.id}/tokens", {"name": "  "}, token=owner.token
    )
    assert_problem(reply, 422, "invalid_request", "must not be blank")
