"""Ranch tokens and invitations. Only hashes of secrets are stored, and a revoked token keeps its row."""

from dataclasses import dataclass
from datetime import datetime, timedelta
from typing import Literal, NamedTuple

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import InvalidInputError, NotFoundError
from cuesta.storage.ranches.ranch_records import fetch_ranch

INVITATION_LIFETIME = timedelta(days=7)

_STATUS = """CASE
    WHEN revoked_at IS NOT NULL THEN 'revoked'
    WHEN expires_at <= now() OR token_hash IS NULL AND invitation_expires_at <= now() THEN 'expired'
    WHEN token_hash IS NULL THEN 'invited'
    ELSE 'active'
END"""
_COLUMNS = f"""token_id::text AS id, ranch_id, name, role, {_STATUS}, created_at, expires_at,
    invitation_expires_at, revoked_at, created_by::text"""

_Role = Literal["viewer", "farmer", "owner"]


class NewToken(NamedTuple):
    ranch_id: str
    name: str
    role: _Role
    expires_at: datetime | None
    secret_hash: bytes
    created_by: str | None = None


@dataclass(frozen=True, slots=True)
class TokenRecord:
    id: str
    ranch_id: str
    name: str
    role: _Role
    status: Literal["active", "invited", "expired", "revoked"]
    created_at: datetime
    expires_at: datetime | None
    invitation_expires_at: datetime | None
    revoked_at: datetime | None
    created_by: str | None


async def save_token(database: Database, token: NewToken, *, is_invitation: bool = False) -> TokenRecord:
    """Save a token or an invitation. Saving the same hash again returns the existing record."""
    hash_column = "invitation_hash" if is_invitation else "token_hash"
    async with database.write() as connection:
        await fetch_ranch(connection, token.ranch_id)
        await _lock_tokens(connection, token.ranch_id)
        # The creator can have been revoked since the request was authenticated.
        (row,) = await connection.fetch(
            f"""INSERT INTO tokens
                (ranch_id, name, role, expires_at, {hash_column}, created_by, invitation_expires_at,
                revoked_at)
            VALUES ($1, $2, $3, $4, $5, $6::text::uuid, now() + $7,
                (SELECT revoked_at FROM tokens WHERE token_id = $6::text::uuid))
            ON CONFLICT ({hash_column}) DO UPDATE SET name = tokens.name RETURNING {_COLUMNS}""",
            *token,
            INVITATION_LIFETIME if is_invitation else None,
        )
        record = TokenRecord(*row)
        if record.status == "expired":
            raise InvalidInputError(f"expires_at ({record.expires_at}) is in the past")
    return record


async def find_token(database: Database, token_hash: bytes) -> TokenRecord | None:
    rows = await database.fetch(f"SELECT {_COLUMNS} FROM tokens WHERE token_hash = $1", token_hash)
    return TokenRecord(*rows[0]) if rows else None


async def find_invitation(database: Database, code_hash: bytes) -> TokenRecord | None:
    rows = await database.fetch(f"SELECT {_COLUMNS} FROM tokens WHERE invitation_hash = $1", code_hash)
    return TokenRecord(*rows[0]) if rows else None


async def accept_invitation(database: Database, token_id: str, token_hash: bytes) -> TokenRecord | None:
    """Give an invitation its token. Return None if it has another one, or is no longer valid."""
    async with database.write() as connection:
        rows = await connection.fetch(
            f"""UPDATE tokens SET token_hash = $2
            WHERE token_id = $1::text::uuid AND ({_STATUS} = 'invited' OR token_hash = $2)
            RETURNING {_COLUMNS}""",
            token_id,
            token_hash,
        )
    return TokenRecord(*rows[0]) if rows else None


async def list_tokens(database: Database, ranch_id: str, after: str, limit: int) -> list[TokenRecord]:
    query = f"SELECT {_COLUMNS} FROM tokens WHERE ranch_id = $1 AND token_id::text > $2 ORDER BY id LIMIT $3"
    async with database.read() as connection:
        await fetch_ranch(connection, ranch_id)
        rows = await connection.fetch(query, ranch_id, after, limit)
    return [TokenRecord(*row) for row in rows]


async def revoke_token(
    database: Database, ranch_id: str, token_id: str, caller_id: str | None = None
) -> None:
    """Revoke a token and, recursively, every secret that its holder was shown, except that of `caller_id`.

    Those are the tokens and open invitations that it created. An accepted invitation has a new secret.
    """
    async with database.write() as connection:
        await _lock_tokens(connection, ranch_id)
        rows = await connection.fetch(
            """WITH RECURSIVE exposed AS (
                SELECT token_id FROM tokens WHERE ranch_id = $1 AND token_id::text = $2
                UNION
                SELECT tokens.token_id FROM tokens JOIN exposed ON created_by = exposed.token_id
                WHERE ranch_id = $1 AND (invitation_hash IS NULL OR token_hash IS NULL)
                    AND tokens.token_id::text IS DISTINCT FROM $3
            )
            UPDATE tokens SET revoked_at = coalesce(revoked_at, now()), is_suspended = false
            WHERE token_id IN (TABLE exposed) RETURNING token_id""",
            ranch_id,
            token_id,
            caller_id,
        )
        if not rows:
            raise NotFoundError(f"token {token_id!r} does not exist in ranch {ranch_id!r}")


async def _lock_tokens(connection: Connection, ranch_id: str) -> None:
    await connection.execute("SELECT pg_advisory_xact_lock(hashtext('tokens'), hashtext($1))", ranch_id)
