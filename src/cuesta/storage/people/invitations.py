"""Exchanges an invitation's code for a token."""

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import ConflictError
from cuesta.storage.people.access_log import NewEntry, append_entries
from cuesta.storage.people.devices import complete_revocations
from cuesta.storage.people.entitlement import HAS_ACCESS
from cuesta.storage.people.tokens import TOKEN_COLUMNS, TokenRecord, lock_tokens, log_token_changes

_IS_IN_FURTHER_RANCH = """token_hash = $1 AND grants_access(tokens)
    AND coalesce(ranch_id, '') NOT IN (SELECT coalesce(ranch_id, '') FROM tokens WHERE token_hash = $2)"""


async def find_invitations(database: Database, code_hash: bytes) -> list[TokenRecord]:
    """Return a record for each ranch of the invitation."""
    query = f"SELECT {TOKEN_COLUMNS} FROM tokens WHERE invitation_hash = $1"
    return [TokenRecord(*row) for row in await database.fetch(query, code_hash)]


async def accept_invitation(
    database: Database,
    code_hash: bytes,
    token_hash: bytes,
    device_name: str | None = None,
    current_token_hash: bytes | None = None,
    *,
    confirm_person_change: bool = False,
    same_name_only: bool = False,
) -> TokenRecord | None:
    """Give an invitation its token. Return None if it has another one, or is no longer valid.

    The new token also gets the other ranches of the device's current token. With `same_name_only`, it gets
    them only if both have the same name.
    """
    async with database.write() as connection:
        await lock_tokens(connection, None)
        if current_token_hash and not confirm_person_change:
            await _refuse_other_person(connection, code_hash, current_token_hash)
        rows = await connection.fetch(
            f"""UPDATE tokens SET token_hash = $2, device_name = coalesce($3, device_name)
            WHERE invitation_hash = $1 AND get_token_status(tokens) = 'invited' RETURNING {TOKEN_COLUMNS}""",
            code_hash,
            token_hash,
            device_name,
        )
        for record in (TokenRecord(*row) for row in rows):
            await log_token_changes(connection, record.id, "invitation_accepted", [record])
        if same_name_only and rows:
            query = "SELECT bool_and(name = $2) FROM tokens WHERE token_hash = $1 AND grants_access(tokens)"
            if not await connection.fetchval(query, current_token_hash, rows[0]["name"]):
                current_token_hash = None
        if rows and current_token_hash:
            await _transfer_ranches(connection, current_token_hash, token_hash, code_hash, device_name)
            await _revoke_replaced_tokens(connection, current_token_hash, token_hash)
            await complete_revocations(connection, token_hash)
        row = await connection.fetchrow(
            f"""SELECT {TOKEN_COLUMNS} FROM tokens WHERE invitation_hash = $1 AND token_hash = $2
            ORDER BY created_at LIMIT 1""",
            code_hash,
            token_hash,
        )
    return TokenRecord(*row) if row else None


async def _refuse_other_person(connection: Connection, code_hash: bytes, current_hash: bytes) -> None:
    row = await connection.fetchrow(
        """SELECT invited.name, invited.role, own.name AS current_name, own.role AS current_role
        FROM tokens invited JOIN tokens own ON own.ranch_id IS NOT DISTINCT FROM invited.ranch_id
        WHERE invited.invitation_hash = $1 AND get_token_status(invited) = 'invited'
            AND own.token_hash = $2 AND grants_access(own) AND own.person_id <> invited.person_id""",
        code_hash,
        current_hash,
    )
    if row:
        message = (
            "the invitation is for {name} ({role}), and would replace this device's sign-in as "
            "{current_name} ({current_role}); confirm_person_change is not set"
        )
        raise ConflictError(message.format(**row), "person_change", **row)


async def _transfer_ranches(
    connection: Connection, old_hash: bytes, new_hash: bytes, code_hash: bytes, device_name: str | None
) -> None:
    """A secret never gains a ranch, because somebody in its first ranch may know it.

    A token from an invitation is on this device alone, and takes the new secret. Any other token can also
    be in use elsewhere, so it stays valid, and the device gets a copy that is revoked with it.
    """
    await connection.execute(
        f"UPDATE tokens SET token_hash = $2 WHERE {_IS_IN_FURTHER_RANCH} AND invitation_hash IS NOT NULL",
        old_hash,
        new_hash,
    )
    rows = await connection.fetch(
        f"""INSERT INTO tokens (
            ranch_id, person_id, name, role, expires_at, created_by, token_hash, invitation_hash, device_name
        )
        SELECT ranch_id, person_id, name, role, expires_at, token_id, $2, $3, $4
        FROM tokens WHERE {_IS_IN_FURTHER_RANCH} RETURNING {TOKEN_COLUMNS}""",
        old_hash,
        new_hash,
        code_hash,
        device_name,
    )
    for record in (TokenRecord(*row) for row in rows):
        await log_token_changes(connection, record.created_by, "token_created", [record])


async def _revoke_replaced_tokens(connection: Connection, old_hash: bytes, new_hash: bytes) -> None:
    """End the device's old secret in the invited ranches, unless it can also be in use elsewhere.

    The new token becomes the creator of what the old one created, so that revoking the device covers that.
    It also inherits the revocations that the old one has requested.
    """
    await connection.execute(
        """UPDATE tokens SET revocation_requested_by = revocation_requested_by
            || ARRAY(SELECT token_id FROM tokens WHERE token_hash = $2)
        WHERE revocation_requested_by
            && ARRAY(SELECT token_id FROM tokens own WHERE token_hash = $1 AND grants_access(own))""",
        old_hash,
        new_hash,
    )
    await connection.execute(
        """UPDATE tokens child SET created_by = successor.token_id
        FROM tokens replaced JOIN tokens successor USING (person_id)
        WHERE replaced.token_hash = $1 AND replaced.invitation_hash IS NOT NULL AND grants_access(replaced)
            AND successor.token_hash = $2 AND child.created_by = replaced.token_id
            AND child.token_id <> successor.token_id""",
        old_hash,
        new_hash,
    )
    rows = await connection.fetch(
        f"""UPDATE tokens SET revoked_at = now()
        WHERE token_hash = $1 AND invitation_hash IS NOT NULL AND grants_access(tokens)
        RETURNING {TOKEN_COLUMNS}""",
        old_hash,
    )
    for record in (TokenRecord(*row) for row in rows):
        await log_token_changes(connection, record.id, "token_revoked", [record])
        await _transfer_destinations(connection, record, new_hash)


async def _transfer_destinations(connection: Connection, replaced: TokenRecord, new_hash: bytes) -> None:
    """An invitation with the same name and another role makes a new person, who keeps the notifications."""
    rows = await connection.fetch(
        f"""WITH successor AS (
            SELECT person_id AS id FROM tokens
            WHERE token_hash = $1 AND ranch_id IS NOT DISTINCT FROM $2 AND name = $3
        )
        UPDATE destinations d SET person_id = successor.id FROM successor
        WHERE d.person_id::text = $4 AND url IS NOT NULL AND NOT {HAS_ACCESS}
        RETURNING d.ranch_id, destination_id, d.person_id::text""",
        new_hash,
        replaced.ranch_id,
        replaced.name,
        replaced.person_id,
    )
    entries = [
        NewEntry(ranch_id, replaced.name, "destination_changed", destination_id, {"person_id": person_id})
        for ranch_id, destination_id, person_id in rows
    ]
    await append_entries(connection, entries)
