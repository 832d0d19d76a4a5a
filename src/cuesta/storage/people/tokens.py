"""Creates and finds tokens and invitations. Only hashes of secrets are stored."""

import json
import uuid
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import datetime, timedelta
from operator import attrgetter
from typing import Literal, NamedTuple, NoReturn

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import ConflictError, IdempotencyKeyReusedError, InvalidInputError, NotFoundError
from cuesta.storage.people.access_log import Action, NewEntry, append_entries
from cuesta.storage.ranches.ranch_records import fetch_ranch

ADMINISTRATOR_NAME = "administrator"
INVITATION_LIFETIME = timedelta(days=7)
LAST_USE_RESOLUTION = timedelta(minutes=5)

TOKEN_COLUMNS = """token_id::text AS id, ranch_id,
    (SELECT name FROM ranches WHERE ranch_id = tokens.ranch_id), person_id::text, name, role, device_name,
    get_token_status(tokens), created_at, expires_at, invitation_expires_at, revoked_at, last_used_at,
    created_by::text, is_suspended, membership_id::text, device_id::text, revoked_elsewhere_at"""
# This selects the tokens of the ranch $1, or those of the staff if $1 is NULL.
IS_IN_RANCH = "coalesce(ranch_id, '') = coalesce($1, '')"
IS_SIGNED_IN = "token_hash = $1 AND grants_access(tokens)"
_IS_VALID_MEMBER = "membership_id = $1 AND grants_access(tokens)"


class NewToken(NamedTuple):
    ranch_id: str | None
    name: str
    role: str
    expires_at: datetime | None
    secret_hash: bytes
    created_by: str | None = None
    device_name: str | None = None
    creator_role: str | None = None  # This was the creator's role when the request was authorized.
    membership_id: str | None = None  # A further device has this membership's name and role.


@dataclass(frozen=True, slots=True)
class TokenRecord:
    id: str
    ranch_id: str | None
    ranch_name: str | None
    person_id: str
    name: str
    role: str
    device_name: str | None
    status: Literal["active", "invited", "signed_out", "expired", "revoked"]
    created_at: datetime
    expires_at: datetime | None
    invitation_expires_at: datetime | None
    revoked_at: datetime | None
    last_used_at: datetime | None
    created_by: str | None
    is_suspended: bool  # A restore has revoked the token, and the operator can reinstate it.
    membership_id: str
    device_id: str
    revoked_elsewhere_at: datetime | None

    @property
    def grants_access(self) -> bool:
        return self.status in ("active", "invited", "signed_out")


async def save_token(
    database: Database, token: NewToken, idempotency_key: str | None = None, *, is_invitation: bool = False
) -> TokenRecord:
    """Save a token or an invitation. Saving the same hash again returns the existing record."""
    async with database.write() as connection:
        if token.ranch_id:
            await fetch_ranch(connection, token.ranch_id)
        await lock_tokens(connection, token.ranch_id)
        return await insert_token(connection, token, idempotency_key, is_invitation=is_invitation)


async def insert_token(
    connection: Connection, token: NewToken, idempotency_key: str | None, *, is_invitation: bool
) -> TokenRecord:
    """Act like `save_token`, after `lock_tokens`. The rows of one secret get one device id."""
    hash_column = "invitation_hash" if is_invitation else "token_hash"
    request = json.dumps([hash_column, token.ranch_id, token.created_by, idempotency_key])
    token_id = str(uuid.uuid5(uuid.NAMESPACE_OID, request) if idempotency_key else uuid.uuid4())
    siblings = await fetch_tokens(connection, f"{hash_column} = $1", token.secret_hash)
    if existing := [record for record in siblings if record.ranch_id == token.ranch_id]:
        return existing[0]
    if existing := await fetch_tokens(connection, "token_id = $1", token_id):
        _refuse_repetition(existing[0], token)
    person_id = token_id
    if token.membership_id:
        if not (members := await fetch_tokens(connection, _IS_VALID_MEMBER, token.membership_id)):
            raise NotFoundError(f"the access of {token.name} has ended; invite them as a new person")
        token, person_id = token._replace(role=members[0].role), members[0].person_id
    elif token.name.strip().casefold() == ADMINISTRATOR_NAME:
        message = f"the name {token.name!r} is reserved for the administrator's token"
        raise InvalidInputError(message, "reserved_name", name=token.name)
    # The creator can have been revoked or demoted since the request was authorized.
    (row,) = await connection.fetch(
        f"""
        INSERT INTO tokens (
            ranch_id, name, role, expires_at, {hash_column}, created_by, device_name, revoked_at,
            membership_id, token_id, person_id, device_id, invitation_expires_at
        )
        VALUES (
            $1, $2, $3, $4, $5, $6, $7,
            (SELECT CASE WHEN role <> $8 THEN now() ELSE revoked_at END FROM tokens WHERE token_id = $6),
            coalesce($9::uuid, $10), $10, $11, $12, now() + $13
        ) RETURNING {TOKEN_COLUMNS}
        """,
        *token,
        token_id,
        person_id,
        siblings[0].device_id if siblings else token_id,
        INVITATION_LIFETIME if is_invitation else None,
    )
    record = TokenRecord(*row)
    if record.status == "expired":
        raise InvalidInputError(f"expires_at ({record.expires_at}) is in the past")
    if record.status == "active":
        await end_signed_out_rows(connection, [record])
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


async def fetch_tokens(connection: Connection, condition: str, *arguments: object) -> list[TokenRecord]:
    """Return the rows that meet the SQL `condition`, oldest first."""
    query = f"SELECT {TOKEN_COLUMNS} FROM tokens WHERE {condition} ORDER BY created_at, ranch_id NULLS FIRST"
    return [TokenRecord(*row) for row in await connection.fetch(query, *arguments)]


async def fetch_member(connection: Connection, ranch_id: str | None, person_id: str) -> TokenRecord | None:
    """Return the row that expires last of a person's present membership, or else a row of a former one.

    `person_id` can be a token's id. That is the provisional `person_id` of a new person's invitation.
    """
    row = await connection.fetchrow(
        f"""SELECT {TOKEN_COLUMNS} FROM tokens WHERE membership_id IN (
            SELECT membership_id FROM tokens WHERE {IS_IN_RANCH} AND $2 IN (person_id::text, token_id::text)
        ) ORDER BY grants_access(tokens) DESC, expires_at DESC, created_at DESC LIMIT 1""",
        ranch_id,
        person_id,
    )
    return TokenRecord(*row) if row else None


async def require_member(connection: Connection, ranch_id: str | None, person_id: str) -> TokenRecord:
    if member := await fetch_member(connection, ranch_id, person_id):
        return member
    raise NotFoundError(f"person {person_id!r} does not exist in {describe_scope(ranch_id)}")


async def get_member(database: Database, ranch_id: str | None, person_id: str) -> TokenRecord:
    async with database.read() as connection:
        return await require_member(connection, ranch_id, person_id)


def describe_scope(ranch_id: str | None) -> str:
    return f"ranch {ranch_id!r}" if ranch_id else "the staff"


async def end_signed_out_rows(connection: Connection, signed_in: Sequence[TokenRecord]) -> None:
    """The memberships of `signed_in` have a device again, and end if an owner revokes their last one."""
    await connection.execute(
        """UPDATE tokens SET revoked_at = now()
        WHERE membership_id = ANY ($1) AND get_token_status(tokens) = 'signed_out'""",
        [record.membership_id for record in signed_in],
    )


async def find_tokens(database: Database, token_hash: bytes) -> list[TokenRecord]:
    """Return the record of each ranch for which a secret is or was valid. That of the staff comes first."""
    query = f"SELECT {TOKEN_COLUMNS} FROM tokens WHERE token_hash = $1 ORDER BY ranch_id NULLS FIRST"
    return [TokenRecord(*row) for row in await database.fetch(query, token_hash, reuses_plans=True)]


async def is_secret_stored(database: Database, secret_hash: bytes) -> bool:
    return bool(
        await database.fetch(
            "SELECT 1 FROM tokens WHERE token_hash = $1 OR invitation_hash = $1", secret_hash
        )
    )


async def list_tokens(
    database: Database, ranch_id: str | None, after: str = "", limit: int | None = None
) -> list[TokenRecord]:
    """Omit a row without a secret once it has ended."""
    query = f"""SELECT {TOKEN_COLUMNS} FROM tokens WHERE {IS_IN_RANCH} AND token_id::text > $2
        AND (coalesce(token_hash, invitation_hash) IS NOT NULL OR grants_access(tokens))
        ORDER BY id LIMIT $3"""
    async with database.read() as connection:
        if ranch_id:
            await fetch_ranch(connection, ranch_id)
        rows = await connection.fetch(query, ranch_id, after, limit)
    return [TokenRecord(*row) for row in rows]


async def record_uses(database: Database, token_ids: Iterable[str]) -> None:
    await database.commit(
        """UPDATE tokens SET last_used_at = now() WHERE token_id = ANY (ARRAY(
            SELECT token_id FROM tokens WHERE token_id = ANY ($1) FOR UPDATE SKIP LOCKED
        ))""",
        list(token_ids),
    )


async def log_token_changes(
    connection: Connection,
    caller_id: str | None,
    action: Action,
    records: Sequence[TokenRecord],
    author: str | None = None,
) -> None:
    """`caller_id` is the id of the token that made the request, or None for the administrator."""
    if author is None:
        query = "SELECT name FROM tokens WHERE token_id = $1"
        author = await connection.fetchval(query, caller_id) or ADMINISTRATOR_NAME
    entries = []
    for record in records:
        details = {"token_id": record.id, "role": record.role, "device_name": record.device_name}
        details["author_token_id"] = caller_id
        entries.append(NewEntry(record.ranch_id, author, action, record.name, details))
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
