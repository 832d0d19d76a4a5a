"""A restore must not revive a token that was revoked after the backup.

A token keeps the state that it had in the replaced database. Any other is suspended, which is a revocation
that the operator can undo.
"""

from collections.abc import Sequence
from typing import NamedTuple

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import NotFoundError
from cuesta.storage.people.tokens import TOKEN_COLUMNS, TokenRecord, log_token_changes


class SuspendedToken(NamedTuple):
    id: str
    ranch_id: str | None  # This is None for the staff.
    name: str
    role: str


async def suspend_unknown_tokens(connection: Connection, known_states: str = "[]") -> None:
    """`known_states` is a JSON array of the rows that the restore has replaced."""
    await connection.execute(
        "UPDATE tokens SET revoked_at = now(), is_suspended = true WHERE revoked_at IS NULL"
    )
    await connection.execute(
        """
        UPDATE tokens SET revoked_at = known.revoked_at, is_suspended = known.is_suspended IS TRUE,
            role = coalesce(known.role, tokens.role),
            token_hash = known.token_hash  -- An accepted invitation must not become usable again.
        FROM json_populate_recordset(NULL::tokens, $1::text::json) known
        WHERE tokens.token_id = known.token_id
        """,
        known_states,
    )


async def list_suspended_tokens(database: Database) -> list[SuspendedToken]:
    query = "SELECT token_id::text, ranch_id, name, role FROM tokens WHERE is_suspended ORDER BY 2, 3"
    return [SuspendedToken(*row) for row in await database.fetch(query)]


async def reinstate_tokens(database: Database, token_ids: Sequence[str]) -> None:
    """Reinstate all of `token_ids`, or none. A pending invitation may have been used, so it expires."""
    async with database.write() as connection:
        rows = await connection.fetch(
            f"""
            UPDATE tokens SET revoked_at = NULL, is_suspended = false,
                invitation_expires_at = CASE WHEN token_hash IS NULL THEN now() ELSE invitation_expires_at END
            WHERE is_suspended AND token_id::text = ANY ($1) RETURNING {TOKEN_COLUMNS}
            """,
            token_ids,
        )
        if unknown_ids := set(token_ids) - {row[0] for row in rows}:
            raise NotFoundError(f"no suspended token has the id {', '.join(sorted(unknown_ids))}")
        await log_token_changes(connection, None, "token_reinstated", [TokenRecord(*row) for row in rows])


async def revoke_suspended_tokens(database: Database) -> None:
    async with database.write() as connection:
        rows = await connection.fetch(
            f"UPDATE tokens SET is_suspended = false WHERE is_suspended RETURNING {TOKEN_COLUMNS}"
        )
        await log_token_changes(connection, None, "token_revoked", [TokenRecord(*row) for row in rows])
