"""One resumable stream of all ranches' events (journal/cooperative-stream.md).

Ranches append their events independently, so the order of the stream is assigned afterwards, to committed
events and by one transaction at a time. A reader that resumes after the last number it saw skips nothing.
"""

from typing import Any, NamedTuple

from cuesta.domain.ear_tags import normalize_ear_tag
from cuesta.event_types import EventType
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.cooperative.search import build_ear_tag_pattern, extract_dev_eui_part, find_candidates

NUMBERING_BATCH_SIZE = 5000
_LOCK_KEY = "hashtext('event stream')"

# Numbers follow the clock in microseconds, so neither a restore nor pruning makes one repeat.
_NUMBER_EVENTS = """
    WITH batch AS (
        SELECT ranch_id, sequence FROM events WHERE stream_sequence IS NULL
        ORDER BY ranch_id, sequence LIMIT $1 FOR UPDATE SKIP LOCKED
    ), numbered AS (
        SELECT *, row_number() OVER (ORDER BY ranch_id, sequence) + (
            SELECT greatest(max(stream_sequence), (date_part('epoch', now()) * 1e6)::bigint) FROM events
        ) AS stream_sequence FROM batch
    )
    UPDATE events SET stream_sequence = numbered.stream_sequence FROM numbered
    WHERE (events.ranch_id, events.sequence) = (numbered.ranch_id, numbered.sequence)
"""
_SELECT_EVENTS = """
    SELECT e.*, name AS ranch_name, time_zone FROM described_events e JOIN ranches USING (ranch_id)
    WHERE stream_sequence > $1 AND (stream_sequence < $2 OR $2 IS NULL) AND (type = ANY ($3) OR $3 IS NULL)
        AND (ranch_id = $4 OR $4 IS NULL) AND (occurred_at >= $5 OR $5 IS NULL)
        AND (occurred_at < $6 OR $6 IS NULL)
        AND (dev_eui = ANY ($7) AND (dev_eui = $8 OR animal_id = ANY ($9)) OR $7 IS NULL)
        AND (dev_eui = ANY ($11) AND (animal_id ~ $12 OR strpos(dev_eui, $13) > 0) OR $11 IS NULL)
"""


class EventFilter(NamedTuple):
    types: tuple[EventType, ...] = ()
    ranch_id: str | None = None
    animal: str | None = None  # An ear tag or a DevEUI.
    since: float | None = None
    until: float | None = None
    search: str | None = None  # Part of an ear tag or a DevEUI.


async def number_events(database: Database, waits_for_lock: bool = True) -> None:
    """Add the committed events to the stream. Without `waits_for_lock`, leave them to its holder."""
    has_more = bool(
        await database.poll(
            "SELECT FROM events WHERE stream_sequence IS NULL ORDER BY ranch_id, sequence LIMIT 1"
        )
    )
    while has_more:
        async with database.write(lock_key="event stream", is_poll=not waits_for_lock) as connection:
            if waits_for_lock:
                await connection.execute(f"SELECT pg_advisory_xact_lock({_LOCK_KEY})")
            elif not await connection.fetchval(f"SELECT pg_try_advisory_xact_lock({_LOCK_KEY})"):
                return
            status = await connection.execute(_NUMBER_EVENTS, NUMBERING_BATCH_SIZE)
        has_more = status == f"UPDATE {NUMBERING_BATCH_SIZE}"


async def list_events(
    database: Database,
    selection: EventFilter,
    after: int,
    limit: int,
    *,
    before: int | None = None,
    is_newest_first: bool = False,
) -> list[dict[str, Any]]:
    """Return the selected events whose numbers in the stream lie between `after` and `before`."""
    await number_events(database)
    async with database.read() as connection:
        dev_euis, spellings = None, None
        if selection.animal:
            dev_euis, spellings = await _find_animal(connection, selection.animal)
        rows = await connection.fetch(
            f"{_SELECT_EVENTS} ORDER BY stream_sequence {'DESC' if is_newest_first else ''} LIMIT $10",
            after,
            before,
            selection.types or None,
            selection.ranch_id,
            selection.since,
            selection.until,
            dev_euis,
            selection.animal and selection.animal.upper(),
            spellings,
            limit,
            *await _search_animals(connection, selection.search),
        )
    return [dict(row) for row in rows]


async def _find_animal(connection: Connection, name: str) -> tuple[set[str], set[str]]:
    """Return the DevEUIs that `name` can refer to, and the stored spellings of it as an ear tag."""
    rows = await connection.fetch(
        """SELECT dev_eui, animal_id FROM periods WHERE ranch_id = ANY (ARRAY(SELECT ranch_id FROM ranches))
        AND build_ear_tag_key(animal_id) = build_ear_tag_key($1)""",
        name,
    )
    rows = [row for row in rows if normalize_ear_tag(row["animal_id"]) == normalize_ear_tag(name)]
    return {name.upper(), *(row["dev_eui"] for row in rows)}, {row["animal_id"] for row in rows}


async def _search_animals(
    connection: Connection, text: str | None
) -> tuple[list[str] | None, str, str | None]:
    """Return the DevEUIs that `text` can refer to, its pattern as an ear tag, and its form in a DevEUI."""
    if not text:
        return None, "", None
    parts = build_ear_tag_pattern(text), extract_dev_eui_part(text)
    return await find_candidates(connection, text), *parts
