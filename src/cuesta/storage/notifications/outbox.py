"""At-least-once delivery of the event log.

Each destination has a cursor in its ranch's log. Any node may lease a destination whose cursor is behind. It
advances the cursor only after the destination has accepted the events, so another node repeats the delivery
when the lease of a failed node expires.
"""

from dataclasses import dataclass
from datetime import timedelta
from typing import Any

from cuesta.event_types import EventType
from cuesta.storage.connection.database import Database

LEASE = timedelta(seconds=20)
MESSAGE_INTERVAL = timedelta(seconds=10)  # Events within it share the next message.
RETRY_STEP = timedelta(seconds=5)  # The delay grows by this much with each consecutive failure.
MAX_RETRY_DELAY = timedelta(minutes=5)
MAX_EVENTS_PER_MESSAGE = 1000


@dataclass(frozen=True, slots=True)
class Lease:
    ranch_id: str
    destination_id: str
    ranch_name: str
    time_zone: str
    url: str
    webhook_secret: str | None
    language: str
    event_types: list[EventType]
    is_test_pending: bool
    delivered_sequence: int
    last_sequence: int


async def lease_destinations(database: Database, limit: int) -> list[Lease]:
    async with database.write() as connection:
        rows = await connection.fetch(
            """
            WITH due AS (
                SELECT ranch_id, destination_id, coalesce(last_sequence, 0) AS last_sequence
                FROM destinations d LEFT JOIN event_counters USING (ranch_id)
                WHERE next_attempt_at <= now() AND (is_test_pending OR last_sequence > delivered_sequence)
                    AND url IS NOT NULL AND NOT is_suspended
                ORDER BY failure_count, next_attempt_at LIMIT $1 FOR UPDATE OF d SKIP LOCKED
            )
            UPDATE destinations d SET next_attempt_at = now() + $2
            FROM due JOIN ranches r USING (ranch_id)
            WHERE (d.ranch_id, d.destination_id) = (due.ranch_id, due.destination_id)
            RETURNING d.ranch_id, d.destination_id, r.name, r.time_zone, url, webhook_secret, language,
                event_types, is_test_pending, delivered_sequence, due.last_sequence
            """,
            limit,
            LEASE,
        )
    return [Lease(*row) for row in rows]


async def read_undelivered_events(database: Database, lease: Lease) -> tuple[list[dict[str, Any]], int]:
    """Return the next events that the destination subscribes to, and the cursor after them."""
    rows = await database.fetch(
        """
        SELECT sequence, type, to_timestamp(occurred_at) AS occurred_at, dev_eui, edit_id, details, animal_id,
            coalesce(details ->> 'herd_id', herd_id) AS herd_id
        FROM events LEFT JOIN collars USING (ranch_id, dev_eui)
        WHERE ranch_id = $1 AND sequence > $2 AND sequence <= $3 AND type = ANY ($4)
        ORDER BY sequence LIMIT $5
        """,
        *(lease.ranch_id, lease.delivered_sequence, lease.last_sequence, lease.event_types),
        MAX_EVENTS_PER_MESSAGE,
    )
    cursor = rows[-1]["sequence"] if len(rows) == MAX_EVENTS_PER_MESSAGE else lease.last_sequence
    return [dict(row) for row in rows], cursor


async def record_delivery(database: Database, lease: Lease, cursor: int, is_message_sent: bool) -> None:
    interval = MESSAGE_INTERVAL if is_message_sent and cursor == lease.last_sequence else timedelta()
    async with database.write() as connection:
        await connection.execute(
            """
            UPDATE destinations SET delivered_sequence = greatest(delivered_sequence, $3),
                is_test_pending = is_test_pending AND NOT $4, next_attempt_at = now() + $5,
                last_delivered_at = CASE WHEN $6 THEN now() ELSE last_delivered_at END, failure_count = 0
            WHERE ranch_id = $1 AND destination_id = $2
            """,
            *(lease.ranch_id, lease.destination_id, cursor, lease.is_test_pending, interval, is_message_sent),
        )


async def record_failure(database: Database, lease: Lease) -> None:
    async with database.write() as connection:
        await connection.execute(
            """
            UPDATE destinations SET failure_count = failure_count + 1,
                next_attempt_at = now() + least((failure_count + 1) * $3::interval, $4)
            WHERE ranch_id = $1 AND destination_id = $2
            """,
            *(lease.ranch_id, lease.destination_id, RETRY_STEP, MAX_RETRY_DELAY),
        )
