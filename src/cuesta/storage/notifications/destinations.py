"""The destinations of a ranch, or of the cooperative. A new one receives the events after its creation."""

from collections.abc import Collection
from dataclasses import dataclass
from datetime import datetime
from typing import Any, NamedTuple, get_args

from cuesta.event_types import EventType
from cuesta.plurals import format_count
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import ConflictError, ForbiddenError, InvalidInputError, NotFoundError
from cuesta.storage.notifications.outbox import PERMANENT_FAILURE_COUNT
from cuesta.storage.notifications.recipients import add_placeholders, delete_unused_recipients
from cuesta.storage.people.access_log import Action, NewEntry, append_entries
from cuesta.storage.people.entitlement import AWAITS_REINSTATEMENT, HAS_ACCESS, IS_UNASSIGNED, IS_WITHHELD
from cuesta.storage.people.tokens import fetch_member
from cuesta.storage.ranches.attempts import Attempt, claim_request
from cuesta.storage.ranches.ranch_records import COOPERATIVE_ID, fetch_ranch

# The events about single edits are for programs: `herd_ready` tells a person the same.
_DEFAULT_EVENT_TYPES = [name for name in get_args(EventType) if not name.startswith("edit_")]
# All types, of all ranches, would hide the few that the staff must act on.
_DEFAULT_COOPERATIVE_EVENT_TYPES = [
    "ranch_released",
    "animal_outside",
    "gateway_silent",
    "notification_failing",
]
MAX_COUNTED_EVENTS = 1000
_IS_SELECTED = "ranch_id = $1 AND destination_id = $2"
_IS_OWN_RECIPIENT = "(r.ranch_id, r.destination_id) = (d.ranch_id, d.destination_id)"
_CURSOR = f"(SELECT min(delivered_sequence) FROM recipients r WHERE {_IS_OWN_RECIPIENT})"
_SELECT_DESTINATIONS = f"""
    SELECT destination_id, service, webhook_secret, language, event_types, is_suspended, membership_id::text,
        member.*, {HAS_ACCESS}, {IS_UNASSIGNED}, {IS_WITHHELD}, summary.*, (
            SELECT count(*) FROM (
                SELECT FROM events WHERE ranch_id = d.ranch_id AND type = ANY (event_types)
                    AND sequence > {_CURSOR}
                UNION ALL
                SELECT FROM events WHERE d.ranch_id = '{COOPERATIVE_ID}' AND type = ANY (event_types)
                    AND stream_sequence > {_CURSOR}
                LIMIT {MAX_COUNTED_EVENTS}
            ) AS undelivered WHERE {HAS_ACCESS} OR {AWAITS_REINSTATEMENT}
        )
    FROM destinations d LEFT JOIN LATERAL (
        SELECT person_id::text, name FROM tokens WHERE membership_id = d.membership_id
        ORDER BY grants_access(tokens) DESC LIMIT 1
    ) AS member ON true, LATERAL (
        SELECT bool_or(is_test_pending), max(last_delivered_at), max(failure_count),
            max(failure_count) >= {PERMANENT_FAILURE_COUNT} AND {HAS_ACCESS},
            coalesce(jsonb_agg(r ORDER BY label)
                FILTER (WHERE recipient_key <> '' OR failure_count > 0), '[]')
        FROM recipients r WHERE {_IS_OWN_RECIPIENT}
    ) AS summary
    WHERE url IS NOT NULL
"""


class DestinationChange(NamedTuple):
    """A request to change a destination. It is limited to those of `membership_ids`, unless that is None."""

    ranch_id: str
    destination_id: str
    author: str
    membership_ids: Collection[str] | None = None
    attempt: Attempt | None = None


class Address(NamedTuple):
    url: str
    service: str
    webhook_secret: str | None


@dataclass(frozen=True, slots=True)
class DestinationRecord:
    id: str
    service: str
    webhook_secret: str | None
    language: str
    event_types: list[EventType]
    is_suspended: bool
    membership_id: str | None
    person_id: str | None
    person_name: str | None
    has_access: bool
    is_unassigned: bool
    is_withheld: bool
    is_test_pending: bool
    last_delivered_at: datetime | None
    failure_count: int
    is_failing: bool
    recipients: list[dict[str, Any]]
    undelivered_count: int


async def put_destination(
    database: Database,
    change: DestinationChange,
    address: Address,
    settings: dict[str, Any],
    may_replace: bool,
) -> DestinationRecord:
    """An existing one keeps its undelivered events, omitted settings and, for the same URL, secret."""
    async with database.write() as connection:
        await _check_ranch(connection, change.ranch_id)
        if await claim_request(connection, change.attempt):
            await _save_address(connection, change, address, may_replace)
            await _save_settings(connection, change, settings)
            if not (record := await _fetch_destination(connection, change)).has_access:
                raise InvalidInputError(
                    f"destination {record.id!r} belongs to {record.person_name}, whose access has ended; "
                    "set person_id to say whose it is now"
                )
            await _log_change(
                connection, change, "destination_saved", settings | {"service": address.service}
            )
        return await _fetch_destination(connection, change)


async def update_destination(
    database: Database, change: DestinationChange, settings: dict[str, Any]
) -> DestinationRecord:
    """`settings` has any of the keys `language`, `event_types` and `person_id`."""
    async with database.write() as connection:
        if await _claim_change(connection, change):
            await _save_settings(connection, change, settings)
            await _log_change(connection, change, "destination_changed", settings)
        return await _fetch_destination(connection, change)


async def request_test_message(database: Database, change: DestinationChange) -> DestinationRecord:
    """A failing recipient is tried at once, so that whoever has repaired it sees the result."""
    query = f"""
        UPDATE recipients SET is_test_pending = true,
            next_attempt_at = CASE WHEN failure_count > 0 THEN now() ELSE next_attempt_at END
        WHERE {_IS_SELECTED}
    """
    async with database.write() as connection:
        if await _claim_change(connection, change):
            await connection.execute(query, change.ranch_id, change.destination_id)
        return await _fetch_destination(connection, change)


async def delete_destination(
    database: Database, change: DestinationChange, confirm_discard: bool = False
) -> None:
    query = f"""UPDATE destinations SET url = NULL, webhook_secret = NULL, is_suspended = false
        WHERE {_IS_SELECTED}"""
    async with database.write() as connection:
        if await _claim_change(connection, change):
            count = (await _fetch_destination(connection, change)).undelivered_count
            if count and not confirm_discard:
                message = (
                    f"destination {change.destination_id!r} has {format_count(count, 'undelivered event')}, "
                    "and confirm_discard is not set"
                )
                raise ConflictError(message, "undelivered_events", count=count)
            await connection.execute(query, change.ranch_id, change.destination_id)
            await delete_unused_recipients(connection)
            details = {"discarded_count": count} if count else {}
            await _log_change(connection, change, "destination_removed", details)


async def list_destinations(
    database: Database, ranch_id: str, after: str, limit: int
) -> list[DestinationRecord]:
    query = f"{_SELECT_DESTINATIONS} AND ranch_id = $1 AND destination_id > $2 ORDER BY 1 LIMIT $3"
    async with database.read() as connection:
        await _check_ranch(connection, ranch_id)
        rows = await connection.fetch(query, ranch_id, after, limit)
    return [DestinationRecord(*row) for row in rows]


async def _check_ranch(connection: Connection, ranch_id: str) -> None:
    if ranch_id != COOPERATIVE_ID:
        await fetch_ranch(connection, ranch_id)


async def _save_address(
    connection: Connection, change: DestinationChange, address: Address, may_replace: bool
) -> None:
    query = f"DELETE FROM destinations WHERE {_IS_SELECTED} AND url IS NULL"
    await connection.execute(query, change.ranch_id, change.destination_id)
    is_saved = await connection.fetchval(
        f"""
        INSERT INTO destinations AS d (
            ranch_id, destination_id, url, service, webhook_secret, language, event_types, membership_id,
            unassigned_since
        )
        VALUES ($1, $2, $3, $4, $5, 'en', $6, find_namesake($1, $2), now())
        ON CONFLICT (ranch_id, destination_id) DO UPDATE SET url = $3, service = $4, is_suspended = false,
            webhook_secret = CASE WHEN d.url = $3 THEN d.webhook_secret ELSE $5 END,
            membership_id = CASE WHEN {HAS_ACCESS} THEN d.membership_id
                ELSE coalesce(excluded.membership_id, d.membership_id) END
        WHERE $7 OR d.url = $3 RETURNING true
        """,
        change.ranch_id,
        change.destination_id,
        address.url,
        address.service,
        address.webhook_secret,
        _DEFAULT_COOPERATIVE_EVENT_TYPES if change.ranch_id == COOPERATIVE_ID else _DEFAULT_EVENT_TYPES,
        may_replace,
    )
    if not is_saved:
        message = f"destination {change.destination_id!r} has another URL, and replace is not set"
        raise ConflictError(message, "destination_exists", name=change.destination_id)
    await add_placeholders(connection, change.ranch_id, change.destination_id)


async def _save_settings(connection: Connection, change: DestinationChange, settings: dict[str, Any]) -> None:
    person_id = settings.get("person_id")
    membership_id = await _fetch_membership_id(connection, change.ranch_id, person_id) if person_id else None
    await connection.execute(
        f"""
        UPDATE destinations SET language = coalesce($3, language), event_types = coalesce($4, event_types),
            membership_id = CASE WHEN $5 THEN $6 ELSE membership_id END,
            unassigned_since = CASE WHEN NOT $5 THEN unassigned_since END
        WHERE {_IS_SELECTED}
        """,
        change.ranch_id,
        change.destination_id,
        settings.get("language"),
        settings.get("event_types"),
        "person_id" in settings,
        membership_id,
    )


async def _fetch_membership_id(connection: Connection, ranch_id: str, person_id: str) -> str:
    """Return the person's membership of the ranch, or else of the staff."""
    for scope in (ranch_id, None):
        if (member := await fetch_member(connection, scope, person_id)) and member.grants_access:
            return member.membership_id
    raise InvalidInputError(f"person_id {person_id!r} has no access to ranch {ranch_id!r}")


async def _claim_change(connection: Connection, change: DestinationChange) -> bool:
    """Lock the destination and check the permission. Return False if another attempt has made the change."""
    if not await claim_request(connection, change.attempt):
        return False
    query = f"SELECT FROM destinations WHERE {_IS_SELECTED} FOR NO KEY UPDATE"
    await connection.execute(query, change.ranch_id, change.destination_id)
    await _fetch_destination(connection, change)
    return True


async def _fetch_destination(connection: Connection, change: DestinationChange) -> DestinationRecord:
    query = f"{_SELECT_DESTINATIONS} AND {_IS_SELECTED}"
    if (row := await connection.fetchrow(query, change.ranch_id, change.destination_id)) is None:
        raise NotFoundError(
            f"destination {change.destination_id!r} does not exist in ranch {change.ranch_id!r}"
        )
    record = DestinationRecord(*row)
    if change.membership_ids is not None and record.membership_id not in change.membership_ids:
        raise ForbiddenError(
            f"destination {record.id!r} is not yours, so changing it requires the role owner"
        )
    return record


async def _log_change(
    connection: Connection, change: DestinationChange, action: Action, details: dict[str, Any]
) -> None:
    entry = NewEntry(change.ranch_id, change.author, action, change.destination_id, details)
    await append_entries(connection, [entry])
