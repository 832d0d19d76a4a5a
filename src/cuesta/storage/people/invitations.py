"""Exchanges an invitation's code for a token."""

from cuesta.storage.connection.database import Connection, Database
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
) -> TokenRecord | None:
    """Give an invitation its token. Return None if it has another one, or is no longer valid.

    The new token also gets the other ranches of the device's current token.
    """
    async with database.write() as connection:
        await lock_tokens(connection, None)
        rows = await connection.fetch(
            f"""UPDATE tokens SET token_hash = $2, device_name = coalesce($3, device_name)
            WHERE invitation_hash = $1 AND get_token_status(tokens) = 'invited' RETURNING {TOKEN_COLUMNS}""",
            code_hash,
            token_hash,
            device_name,
        )
        for record in (TokenRecord(*row) for row in rows):
            await log_token_changes(connection, record.id, "invitation_accepted", [record])
        if rows and current_token_hash:
            await _transfer_ranches(connection, current_token_hash, token_hash, code_hash, device_name)
        row = await connection.fetchrow(
            f"""SELECT {TOKEN_COLUMNS} FROM tokens WHERE invitation_hash = $1 AND token_hash = $2
            ORDER BY created_at LIMIT 1""",
            code_hash,
            token_hash,
        )
    return TokenRecord(*row) if row else None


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
    await connection.execute(
        f"""INSERT INTO tokens (
            ranch_id, person_id, name, role, expires_at, created_by, token_hash, invitation_hash, device_name
        )
        SELECT ranch_id, person_id, name, role, expires_at, token_id, $2, $3, $4
        FROM tokens WHERE {_IS_IN_FURTHER_RANCH}""",
        old_hash,
        new_hash,
        code_hash,
        device_name,
    )
