"""Creates and finds tokens and invitations. Only hashes of secrets are stored."""

import json
import uuid
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime, timedelta
from operator import attrgetter
from typing import Literal, NamedTuple, NoReturn

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import ConflictError, IdempotencyKeyReusedError, InvalidInputError
from cuesta.storage.people.access_log import Action, NewEntry, append_entries
from cuesta.storage.ranches.ranch_records import fetch_ranch

ADMINISTRATOR_NAME = "administrator"
INVITATION_LIFETIME = timedelta(days=7)
LAST_USE_RESOLUTION = timedelta(minutes=5)

TOKEN_COLUMNS = """token_id::text AS id, ranch_id,
    (SELECT name FROM ranches WHERE ranch_id = tokens.ranch_id), person_id::text, name, role, device_name,
    get_token_status(tokens), created_at, expires_at, invitation_expires_at, revoked_at, last_used_at,
    created_by::text, is_suspended"""
# This selects the tokens of the ranch $1, or those of the staff if $1 is NULL.
IS_IN_RANCH = "coalesce(ranch_id, '') = coalesce($1, '')"


class NewToken(NamedTuple):
    ranch_id: str | None
    name: str
    role: str
    expires_at: datetime | None
    secret_hash: bytes
    created_by: str | None = None
    device_name: str | None = None
    creator_role: str | None = None  # This was the creator's role when the request was authorized.


@dataclass(frozen=True, slots=True)
class TokenRecord:
    id: str
    ranch_id: str | None
    ranch_name: str | None
    person_id: str
    name: str
    role: str
    device_name: str | None
    status: Literal["active", "invited", "expired", "revoked"]
    created_at: datetime
    expires_at: datetime | None
    invitation_expires_at: datetime | None
    revoked_at: datetime | None
    last_used_at: datetime | None
    created_by: str | None
    is_suspended: bool  # A restore has revoked the token, and the operator can reinstate it.


async def save_token(
    database: Database, token: NewToken, idempotency_key: str | None = None, *, is_invitation: bool = False
) -> TokenRecord:
    """Save a token or an invitation. Saving the same hash again returns the existing record.

    It is a further device of the person who has access with that name and role, or else a new person.
    """
    hash_column = "invitation_hash" if is_invitation else "token_hash"
    request = json.dumps([hash_column, token.ranch_id, token.created_by, idempotency_key])
    token_id = uuid.uuid5(uuid.NAMESPACE_OID, request) if idempotency_key else uuid.uuid4()
    async with database.write() as connection:
        if token.ranch_id:
            await fetch_ranch(connection, token.ranch_id)
        await lock_tokens(connection, token.ranch_id)
        query = f"SELECT {TOKEN_COLUMNS} FROM tokens WHERE {IS_IN_RANCH} AND {hash_column} = $2"
        if existing := await connection.fetchrow(query, token.ranch_id, token.secret_hash):
            return TokenRecord(*existing)
        query = f"SELECT {TOKEN_COLUMNS} FROM tokens WHERE token_id = $1"
        if existing := await connection.fetchrow(query, token_id):
            _refuse_repetition(TokenRecord(*existing), token)
        # The creator can have been revoked or demoted since the request was authorized.
        (row,) = await connection.fetch(
            f"""
            INSERT INTO tokens (
                token_id, person_id, ranch_id, name, role, expires_at, {hash_column}, created_by, device_name,
                invitation_expires_at, revoked_at
            )
            SELECT new_id, coalesce((
                SELECT person_id FROM tokens
                WHERE {IS_IN_RANCH} AND name = $2 AND role = $3 AND grants_access(tokens)
                ORDER BY token_id = $6::text::uuid DESC, created_at LIMIT 1
            ), new_id), $1, $2, $3, $4, $5, $6::text::uuid, $7, now() + $9, (
                SELECT CASE WHEN role <> $8 THEN now() ELSE revoked_at END
                FROM tokens WHERE token_id = $6::text::uuid
            )
            FROM CAST($10 AS uuid) AS new_id RETURNING {TOKEN_COLUMNS}
            """,
            *token,
            INVITATION_LIFETIME if is_invitation else None,
            token_id,
        )
        record = TokenRecord(*row)
        if record.status == "expired":
            raise InvalidInputError(f"expires_at ({record.expires_at}) is in the past")
        if record.person_id == record.id and record.name.strip().casefold() == ADMINISTRATOR_NAME:
            message = f"the name {record.name!r} is reserved for the administrator's token"
            raise InvalidInputError(message, "reserved_name", name=record.name)
        action: Action = "invitation_created" if is_invitation else "token_created"
        await log_token_changes(connection, token.created_by, action, [record])
    return record


def _refuse_repetition(existing: TokenRecord, token: NewToken) -> NoReturn:
    """One idempotency key has given two secrets, so the request or the signing key has changed."""
    get_request = attrgetter("name", "role", "expires_at", "device_name")
    if get_request(existing) != get_request(token):
        raise IdempotencyKeyReusedError("the Idempotency-Key was used for a different request")
    message = f"this request has created token {existing.id}, whose secret cannot be returned again"
    raise ConflictError(message, "already_applied", token_id=existing.id)


async def find_tokens(database: Database, token_hash: bytes) -> list[TokenRecord]:
    """Return the record of each ranch for which a secret is or was valid. That of the staff comes first."""
    query = f"SELECT {TOKEN_COLUMNS} FROM tokens WHERE token_hash = $1 ORDER BY ranch_id NULLS FIRST"
    return [TokenRecord(*row) for row in await database.fetch(query, token_hash)]


async def is_secret_stored(database: Database, secret_hash: bytes) -> bool:
    return bool(
        await database.fetch(
            "SELECT 1 FROM tokens WHERE token_hash = $1 OR invitation_hash = $1", secret_hash
        )
    )


async def list_tokens(
    database: Database, ranch_id: str | None, after: str = "", limit: int | None = None
) -> list[TokenRecord]:
    query = (
        f"SELECT {TOKEN_COLUMNS} FROM tokens WHERE {IS_IN_RANCH} AND token_id::text > $2 ORDER BY id LIMIT $3"
    )
    async with database.read() as connection:
        if ranch_id:
            await fetch_ranch(connection, ranch_id)
        rows = await connection.fetch(query, ranch_id, after, limit)
    return [TokenRecord(*row) for row in rows]


async def record_use(database: Database, token_id: str) -> None:
    async with database.write() as connection:
        await connection.execute(
            """UPDATE tokens SET last_used_at = now()
            WHERE token_id = (SELECT token_id FROM tokens WHERE token_id = $1 FOR UPDATE SKIP LOCKED)""",
            token_id,
        )


async def log_token_changes(
    connection: Connection, caller_id: str | None, action: Action, records: Sequence[TokenRecord]
) -> None:
    """`caller_id` is the id of the token that made the request, or None for the administrator."""
    author = await connection.fetchval("SELECT name FROM tokens WHERE token_id = $1", caller_id)
    entries = []
    for record in records:
        details = {"token_id": record.id, "role": record.role, "device_name": record.device_name}
        entries.append(NewEntry(record.ranch_id, author or ADMINISTRATOR_NAME, action, record.name, details))
    await append_entries(connection, entries)


async def lock_tokens(connection: Connection, ranch_id: str | None) -> None:
    """Serialize with the other changes of a ranch's tokens, or of all tokens if `ranch_id` is None."""
    if ranch_id is None:
        await connection.execute("SELECT pg_advisory_xact_lock(hashtext('tokens'))")
    else:
        await connection.execute(
            """SELECT pg_advisory_xact_lock_shared(hashtext('tokens')),
                pg_advisory_xact_lock(hashtext('tokens'), hashtext($1))""",
            ranch_id,
        )
