"""Appends to and reads each ranch's event stream.

A transaction holds the ranch's counter from taking a sequence number until it commits. Sequence numbers
therefore become visible in order, and a reader that resumes after the last one it saw skips nothing.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

from cuesta.event_types import EventType
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.ranches.ranch_records import fetch_ranch


class NewEvent(NamedTuple):
    ranch_id: str
    type: EventType
    occurred_at: float
    dev_eui: str | None = None
    edit_id: str | None = None
    details: dict[str, Any] | None = None


@dataclass(frozen=True, slots=True)
class Event:
    sequence: int
    type: EventType
    occurred_at: float
    dev_eui: str | None
    edit_id: str | None
    details: dict[str, Any]
    animal_id: str | None
    herd_id: str | None


async def append_events(connection: Connection, events: Sequence[NewEvent]) -> None:
    """Call at most once per transaction, after it has acquired its other locks."""
    if not events:
        return
    await connection.execute(
        """
        WITH batch AS (
            SELECT * FROM unnest($1::text[], $2::text[], $3::float8[], $4::text[], $5::text[], $6::jsonb[])
            WITH ORDINALITY AS batch (ranch_id, type, occurred_at, dev_eui, edit_id, details, index)
        ), counters AS (
            INSERT INTO event_counters AS c SELECT ranch_id, count(*) FROM batch GROUP BY 1 ORDER BY 1
            ON CONFLICT (ranch_id) DO UPDATE SET last_sequence = c.last_sequence + excluded.last_sequence
            RETURNING *
        )
        INSERT INTO events
        SELECT ranch_id, last_sequence + 1 - row_number() OVER (PARTITION BY ranch_id ORDER BY index DESC),
            type, occurred_at, dev_eui, edit_id, coalesce(details, '{}')
        FROM batch JOIN counters USING (ranch_id)
        """,
        *zip(*events, strict=True),
    )


async def poll_last_sequences(database: Database, ranch_ids: Sequence[str]) -> dict[str, int]:
    """Return the number of each ranch's latest event. The result may only decide whether to list events."""
    query = """
        SELECT ranch_id, (SELECT coalesce(max(sequence), 0) FROM events WHERE ranch_id = listed.ranch_id)
        FROM unnest($1::text[]) AS listed (ranch_id)
    """
    return {row[0]: row[1] for row in await database.poll(query, ranch_ids)}


async def list_events(database: Database, ranch_id: str, after: int, limit: int) -> list[Event]:
    """Return the events with a sequence number above `after`, oldest first."""
    async with database.read() as connection:
        await fetch_ranch(connection, ranch_id)
        rows = await connection.fetch(
            """
            SELECT sequence, type, occurred_at, dev_eui, edit_id, details, animal_id, herd_id
            FROM described_events WHERE ranch_id = $1 AND sequence > $2 ORDER BY sequence LIMIT $3
            """,
            ranch_id,
            after,
            limit,
        )
    return [Event(*row) for row in rows]
