"""Ranch tokens. Only their hashes are stored, and a revoked token keeps its row."""

from dataclasses import dataclass
from datetime import datetime

from cuesta.storage.connection.database import Database
from cuesta.storage.errors import NotFoundError
from cuesta.storage.ranches.ranch_records import fetch_ranch

_COLUMNS = "token_id::text AS id, ranch_id, name, created_at, revoked_at"


@dataclass(frozen=True, slots=True)
class TokenRecord:
    id: str
    ranch_id: str
    name: str
    created_at: datetime
    revoked_at: datetime | None


async def save_token(database: Database, ranch_id: str, name: str, token_hash: bytes) -> TokenRecord:
    """Save a token. Saving the same hash again returns the existing record."""
    async with database.write() as connection:
        await fetch_ranch(connection, ranch_id)
        (row,) = await connection.fetch(
            f"""INSERT INTO tokens (ranch_id, name, token_hash) VALUES ($1, $2, $3)
            ON CONFLICT (token_hash) DO UPDATE SET name = tokens.name RETURNING {_COLUMNS}""",
            ranch_id,
            name,
            token_hash,
        )
    return TokenRecord(*row)


async def find_valid_token(database: Database, token_hash: bytes) -> TokenRecord | None:
    query = f"SELECT {_COLUMNS} FROM tokens WHERE token_hash = $1 AND revoked_at IS NULL"
    rows = await database.fetch(query, token_hash)
    return TokenRecord(*rows[0]) if rows else None


async def list_tokens(database: Database, ranch_id: str, after: str, limit: int) -> list[TokenRecord]:
    query = f"SELECT {_COLUMNS} FROM tokens WHERE ranch_id = $1 AND token_id::text > $2 ORDER BY id LIMIT $3"
    async with database.read() as connection:
        await fetch_ranch(connection, ranch_id)
        rows = await connection.fetch(query, ranch_id, after, limit)
    return [TokenRecord(*row) for row in rows]


async def revoke_token(database: Database, ranch_id: str, token_id: str) -> None:
    async with database.write() as connection:
        is_found = await connection.fetchval(
            """UPDATE tokens SET revoked_at = coalesce(revoked_at, now())
            WHERE ranch_id = $1 AND token_id::text = $2 RETURNING true""",
            ranch_id,
            token_id,
        )
        if not is_found:
            raise NotFoundError(f"token {token_id!r} does not exist in ranch {ranch_id!r}")
