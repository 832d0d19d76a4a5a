"""A restore must not revive a token that was revoked after the backup.

A token keeps the state that it had in the replaced database. Any other is suspended, which is a revocation
that the operator can undo.
"""

import json
import uuid
from collections.abc import Sequence
from hashlib import md5
from typing import NamedTuple

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import NotFoundError
from cuesta.storage.people.revocation import list_exposed_token_ids, revoke_with_descendants
from cuesta.storage.people.tokens import TOKEN_COLUMNS, TokenRecord, lock_tokens, log_token_changes
from cuesta.storage.restore.replaced_rows import IS_UNSUSPENDED, NO_ROWS, ReplacedRows

# The replaced database can come from an earlier backup, and lack this one's revocation or acceptance.
_IS_REPLACED_ROW_CURRENT = f"""{IS_UNSUSPENDED} AND (restored.revoked_at IS NULL OR restored.is_suspended)
    AND (restored.token_hash IS NULL OR replaced.token_hash IS NOT NULL OR replaced.revoked_at IS NOT NULL)"""
_IS_PENDING = "(token_hash IS NULL AND invitation_hash IS NOT NULL)"
# Either database can have the later role. The access log has the entries of both.
_APPLY_LATEST_ROLES = """
    UPDATE tokens t SET role = latest.role FROM (
        SELECT DISTINCT ON (membership_id) membership_id, details ->> 'role' AS role
        FROM access_log JOIN tokens ON token_id::text = details ->> 'token_id'
        WHERE action = 'role_changed' ORDER BY membership_id, entry_id DESC
    ) AS latest WHERE t.membership_id = latest.membership_id AND t.role <> latest.role
"""


class SuspendedToken(NamedTuple):
    id: str
    ranch_id: str | None  # None for the staff.
    name: str
    role: str
    device_name: str | None


async def suspend_unknown_tokens(connection: Connection, replaced: ReplacedRows = NO_ROWS) -> None:
    replaced = _add_missing_ids(replaced)
    query = "SELECT ARRAY(SELECT token_id::text FROM tokens WHERE revoked_at IS NULL OR is_suspended)"
    unrevoked_ids = set(await connection.fetchval(query))
    known_ids = await replaced.merge_into_table(connection, "tokens", ["token_id"], _IS_REPLACED_ROW_CURRENT)
    revoked_ids = unrevoked_ids.difference(await connection.fetchval(query))
    await connection.execute(
        """UPDATE tokens SET revoked_at = coalesce(revoked_at, now()), is_suspended = token_id <> ALL ($2)
        WHERE token_id = ANY ($1)""",
        unrevoked_ids.difference(known_ids),
        list(await list_exposed_token_ids(connection, revoked_ids)),
    )
    await connection.execute(_APPLY_LATEST_ROLES)
    await _revoke_added_descendants(connection, replaced, unrevoked_ids)


def _add_missing_ids(replaced: ReplacedRows) -> ReplacedRows:
    """Give the rows of releases 0.3.0 to 0.4.2 the ids that the migration `0210_identities` derives."""
    rows = json.loads(replaced.content)
    for row in rows:
        if "person_id" in row and "membership_id" not in row:
            secret_hash = bytes.fromhex((row["token_hash"] or row["invitation_hash"]).removeprefix("\\x"))
            row["membership_id"] = row["person_id"]
            row["device_id"] = str(uuid.UUID(bytes=md5(secret_hash, usedforsecurity=False).digest()))
    return replaced._replace(content=json.dumps(rows))


async def _revoke_added_descendants(
    connection: Connection, replaced: ReplacedRows, kept_ids: set[str]
) -> None:
    """Extend the backup's revocations and role changes to the tokens that only `replaced` has.

    `kept_ids` are valid in the backup, such as a new device that has revoked its creator.
    """
    rows = await connection.fetch(
        """SELECT child.token_id::text, creator.token_id::text
        FROM json_populate_recordset(NULL::tokens, $1::text::json) replaced
        JOIN tokens creator USING (token_id) JOIN tokens child ON child.created_by = creator.token_id
        WHERE creator.role <> replaced.role AND child.membership_id <> creator.membership_id
            OR creator.revoked_at IS NOT NULL AND NOT creator.is_suspended
                AND (replaced.revoked_at IS NULL OR replaced.is_suspended)""",
        replaced.content,
    )
    exposed_ids = await list_exposed_token_ids(connection, [row[1] for row in rows])
    child_ids = {row[0] for row in rows}.intersection(exposed_ids) - kept_ids
    await revoke_with_descendants(connection, list(child_ids), None)


async def list_suspended_tokens(database: Database) -> list[SuspendedToken]:
    query = """SELECT token_id::text, ranch_id, name, role,
        CASE WHEN coalesce(token_hash, invitation_hash) IS NULL THEN '(signed out)' ELSE device_name END
        FROM tokens WHERE is_suspended ORDER BY 2, 3"""
    return [SuspendedToken(*row) for row in await database.fetch(query)]


async def reinstate_tokens(database: Database, token_ids: Sequence[str]) -> list[str]:
    """Reinstate all of `token_ids`, or none.

    A pending invitation may have been used, so it expires. Return the ids of the others.
    """
    async with database.write() as connection:
        rows = await connection.fetch(
            f"""
            UPDATE tokens SET revoked_at = NULL, is_suspended = false,
                invitation_expires_at = CASE WHEN {_IS_PENDING} THEN now() ELSE invitation_expires_at END
            WHERE is_suspended AND token_id::text = ANY ($1)
            RETURNING {TOKEN_COLUMNS}, {_IS_PENDING} AS is_pending
            """,
            token_ids,
        )
        if unknown_ids := set(token_ids) - {row[0] for row in rows}:
            raise NotFoundError(f"no suspended token has the id {', '.join(sorted(unknown_ids))}")
        await log_token_changes(
            connection, None, "token_reinstated", [TokenRecord(*row[:-1]) for row in rows]
        )
    return [row["id"] for row in rows if not row["is_pending"]]


async def revoke_suspended_tokens(database: Database, token_ids: Sequence[str]) -> None:
    """Revoke `token_ids` permanently, with every secret that their holders can have obtained."""
    async with database.write() as connection:
        await lock_tokens(connection, None)
        await revoke_with_descendants(connection, token_ids, None)
