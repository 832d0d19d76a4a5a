"""The record of who changed access and collar keys. `cuesta prune` keeps all of it."""

from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime
from typing import Any, Literal, NamedTuple

from cuesta.storage.connection.database import Connection, Database

Action = Literal[
    "token_created",
    "invitation_created",
    "invitation_accepted",
    "role_changed",
    "token_revoked",
    "signed_out",
    "revoked_elsewhere",
    "token_reinstated",
    "key_changed",
    "key_rotation_requested",
    "signing_key_rotated",
    "keys_exported",
    "destination_saved",
    "destination_changed",
    "destination_removed",
    "network_saved",
    "network_removed",
]


class NewEntry(NamedTuple):
    ranch_id: str | None
    author: str
    action: Action
    subject: str
    details: dict[str, Any]


@dataclass(frozen=True, slots=True)
class Entry:
    id: str
    ranch_id: str | None
    occurred_at: datetime
    author: str
    action: Action
    subject: str
    details: dict[str, Any]


async def append_entries(connection: Connection, entries: Sequence[NewEntry]) -> None:
    """Call in the transaction that makes the change."""
    if entries:
        await connection.execute(
            """INSERT INTO access_log (ranch_id, author, action, subject, details)
            SELECT * FROM unnest($1::text[], $2::text[], $3::text[], $4::text[], $5::jsonb[])""",
            *zip(*entries, strict=True),
        )


async def list_entries(
    database: Database, ranch_id: str | None, before: str | None, limit: int
) -> list[Entry]:
    """Return the newest first. For a `ranch_id` of None, include every ranch and the staff."""
    query = """
        SELECT entry_id, ranch_id, occurred_at, author, action, subject, details FROM access_log
        WHERE (ranch_id = $1 OR $1 IS NULL) AND (entry_id < $2 OR $2 IS NULL) ORDER BY entry_id DESC LIMIT $3
    """
    return [Entry(*row) for row in await database.fetch(query, ranch_id, before, limit)]
