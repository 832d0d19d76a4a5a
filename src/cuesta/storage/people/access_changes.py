"""Revokes devices, removes people and changes roles. A revoked token keeps its row.

In each function, `caller_id` is the id of the token that made the request, or None for the administrator.
"""

from collections.abc import Collection, Sequence

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import NotFoundError
from cuesta.storage.people.tokens import (
    IS_IN_RANCH,
    TOKEN_COLUMNS,
    TokenRecord,
    lock_tokens,
    log_token_changes,
)
from cuesta.storage.ranches.attempts import Attempt, claim_request

# The creator of a token or of an open invitation saw its secret. An accepted invitation has a new one.
_IS_KNOWN_TO_CREATOR = "(invitation_hash IS NULL OR token_hash IS NULL)"


async def revoke_token(
    database: Database, ranch_id: str | None, token_id: str, caller_id: str | None = None
) -> None:
    async with database.write() as connection:
        await _lock_selected_tokens(connection, ranch_id, "token", token_id)
        await revoke_with_descendants(connection, [token_id], caller_id)


async def remove_person(
    database: Database, ranch_id: str | None, person_id: str, caller_id: str | None
) -> None:
    async with database.write() as connection:
        token_ids = await _lock_selected_tokens(connection, ranch_id, "person", person_id)
        await revoke_with_descendants(connection, token_ids, caller_id)


async def set_role(
    database: Database,
    ranch_id: str | None,
    person_id: str,
    role: str,
    caller_id: str | None,
    attempt: Attempt | None,
) -> None:
    """Whoever may no longer manage people loses the secrets that they created for others."""
    async with database.write() as connection:
        await _lock_selected_tokens(connection, ranch_id, "person", person_id)
        if not await claim_request(connection, attempt):
            return
        query = f"UPDATE tokens SET role = $2 WHERE person_id = $1 AND role <> $2 RETURNING {TOKEN_COLUMNS}"
        records = [TokenRecord(*row) for row in await connection.fetch(query, person_id, role)]
        await log_token_changes(connection, caller_id, "role_changed", records[:1])
        rows = await connection.fetch(
            f"""SELECT token_id::text FROM tokens
            WHERE created_by = ANY ($1) AND person_id <> $2 AND {_IS_KNOWN_TO_CREATOR}""",
            [record.id for record in records],
            person_id,
        )
        await revoke_with_descendants(connection, [row["token_id"] for row in rows], caller_id)


async def revoke_with_descendants(
    connection: Connection, token_ids: Sequence[str], caller_id: str | None
) -> None:
    rows = await connection.fetch(
        f"""UPDATE tokens SET revoked_at = coalesce(revoked_at, now()), is_suspended = false
        WHERE token_id = ANY ($1) AND (revoked_at IS NULL OR is_suspended) RETURNING {TOKEN_COLUMNS}""",
        await list_exposed_token_ids(connection, token_ids, caller_id),
    )
    await log_token_changes(connection, caller_id, "token_revoked", [TokenRecord(*row) for row in rows])


async def list_exposed_token_ids(
    connection: Connection, token_ids: Collection[str], caller_id: str | None = None
) -> list[str]:
    """Return `token_ids` and, recursively, each token that their holder can have obtained, but the caller's.

    Those are the tokens and open invitations that they created, and their person's devices that they
    signed in.
    """
    rows = await connection.fetch(
        f"""WITH RECURSIVE exposed AS (
            SELECT token_id, person_id FROM tokens WHERE token_id = ANY ($1)
            UNION
            SELECT child.token_id, child.person_id
            FROM tokens child JOIN exposed ON created_by = exposed.token_id
            WHERE ({_IS_KNOWN_TO_CREATOR} OR child.person_id = exposed.person_id)
                AND child.token_id IS DISTINCT FROM $2
        )
        SELECT token_id::text FROM exposed""",
        token_ids,
        caller_id,
    )
    return [row["token_id"] for row in rows]


async def _lock_selected_tokens(
    connection: Connection, ranch_id: str | None, kind: str, selected_id: str
) -> list[str]:
    """Return the ids of the tokens that the id of a "token" or of a "person" selects."""
    await lock_tokens(connection, ranch_id)
    query = f"SELECT token_id::text FROM tokens WHERE {IS_IN_RANCH} AND {kind}_id::text = $2"
    if not (rows := await connection.fetch(query, ranch_id, selected_id)):
        scope = f"ranch {ranch_id!r}" if ranch_id else "the staff"
        raise NotFoundError(f"{kind} {selected_id!r} does not exist in {scope}")
    return [row["token_id"] for row in rows]
