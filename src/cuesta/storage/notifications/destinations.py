"""The destinations of a ranch's notifications. A new one receives the events after its creation."""

from dataclasses import dataclass
from datetime import datetime
from typing import NamedTuple, get_args

import asyncpg

from cuesta.event_types import EventType
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import ConflictError, NotFoundError
from cuesta.storage.ranches.attempts import Attempt, claim_request
from cuesta.storage.ranches.ranch_records import fetch_ranch

# The events about single edits are for programs: `herd_ready` tells a person the same.
_DEFAULT_EVENT_TYPES = [name for name in get_args(EventType) if not name.startswith("edit_")]
_COLUMNS = """destination_id, service, webhook_secret, language, event_types, is_test_pending,
    last_delivered_at, failure_count, is_suspended"""


class NewDestination(NamedTuple):
    ranch_id: str
    destination_id: str
    url: str
    service: str
    webhook_secret: str | None
    language: str | None
    event_types: list[EventType] | None
    may_replace: bool


@dataclass(frozen=True, slots=True)
class DestinationRecord:
    id: str
    service: str
    webhook_secret: str | None
    language: str
    event_types: list[EventType]
    is_test_pending: bool
    last_delivered_at: datetime | None
    failure_count: int
    is_suspended: bool


async def put_destination(
    database: Database, destination: NewDestination, attempt: Attempt | None = None
) -> DestinationRecord:
    """An existing destination keeps its undelivered events, omitted fields and, for the same URL, secret."""
    async with database.write() as connection:
        await fetch_ranch(connection, destination.ranch_id)
        if not await claim_request(connection, attempt):
            return await _fetch_destination(connection, destination.ranch_id, destination.destination_id)
        rows = await connection.fetch(
            f"""
            INSERT INTO destinations AS d (
                ranch_id, destination_id, url, service, webhook_secret, language, event_types,
                delivered_sequence
            )
            SELECT $1, $2, $3, $4, $5, coalesce($6, 'en'), coalesce($7, $9::text[]),
                coalesce(max(last_sequence), 0)
            FROM event_counters WHERE ranch_id = $1
            ON CONFLICT (ranch_id, destination_id) DO UPDATE SET
                url = $3, service = $4, failure_count = 0,
                language = CASE WHEN d.url IS NULL THEN excluded.language ELSE coalesce($6, d.language) END,
                event_types = CASE WHEN d.url IS NULL
                    THEN excluded.event_types ELSE coalesce($7, d.event_types) END,
                webhook_secret = CASE WHEN d.url = $3 THEN d.webhook_secret ELSE $5 END,
                delivered_sequence = CASE WHEN d.url IS NULL
                    THEN excluded.delivered_sequence ELSE d.delivered_sequence END,
                next_attempt_at = now(), is_suspended = false
            WHERE $8 OR d.url IS NULL OR d.url = $3
            RETURNING {_COLUMNS}
            """,
            *destination,
            _DEFAULT_EVENT_TYPES,
        )
        if not rows:
            message = f"destination {destination.destination_id!r} has another URL, and replace is not set"
            raise ConflictError(message, "destination_exists", name=destination.destination_id)
    return DestinationRecord(*rows[0])


async def update_destination(
    database: Database,
    ranch_id: str,
    destination_id: str,
    *,
    language: str | None = None,
    event_types: list[EventType] | None = None,
    is_test_requested: bool = False,
    attempt: Attempt | None = None,
) -> DestinationRecord:
    async with database.write() as connection:
        if not await claim_request(connection, attempt):
            return await _fetch_destination(connection, ranch_id, destination_id)
        rows = await connection.fetch(
            f"""
            UPDATE destinations SET language = coalesce($3, language),
                event_types = coalesce($4, event_types), is_test_pending = is_test_pending OR $5
            WHERE ranch_id = $1 AND destination_id = $2 AND url IS NOT NULL RETURNING {_COLUMNS}
            """,
            *(ranch_id, destination_id, language, event_types, is_test_requested),
        )
        return _require_record(rows, ranch_id, destination_id)


async def delete_destination(
    database: Database, ranch_id: str, destination_id: str, attempt: Attempt | None = None
) -> None:
    query = f"""
        UPDATE destinations
        SET url = NULL, webhook_secret = NULL, is_test_pending = false, last_delivered_at = NULL,
            is_suspended = false
        WHERE ranch_id = $1 AND destination_id = $2 AND url IS NOT NULL RETURNING {_COLUMNS}
    """
    async with database.write() as connection:
        if await claim_request(connection, attempt):
            _require_record(await connection.fetch(query, ranch_id, destination_id), ranch_id, destination_id)


async def list_destinations(
    database: Database, ranch_id: str, after: str, limit: int
) -> list[DestinationRecord]:
    async with database.read() as connection:
        await fetch_ranch(connection, ranch_id)
        rows = await connection.fetch(
            f"""SELECT {_COLUMNS} FROM destinations
            WHERE ranch_id = $1 AND destination_id > $2 AND url IS NOT NULL
            ORDER BY destination_id LIMIT $3""",
            *(ranch_id, after, limit),
        )
    return [DestinationRecord(*row) for row in rows]


async def _fetch_destination(connection: Connection, ranch_id: str, destination_id: str) -> DestinationRecord:
    rows = await connection.fetch(
        f"SELECT {_COLUMNS} FROM destinations WHERE ranch_id = $1 AND destination_id = $2 AND url NOTNULL",
        *(ranch_id, destination_id),
    )
    return _require_record(rows, ranch_id, destination_id)


def _require_record(rows: list[asyncpg.Record], ranch_id: str, destination_id: str) -> DestinationRecord:
    if not rows:
        raise NotFoundError(f"destination {destination_id!r} does not exist in ranch {ranch_id!r}")
    return DestinationRecord(*rows[0])
