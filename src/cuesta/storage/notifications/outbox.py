"""At-least-once delivery of the event log (journal/notification-progress.md).

Each recipient has a cursor in its ranch's log. Any node may lease a recipient whose cursor is behind, and
sends it one message. The cursor advances only after the recipient has accepted that, so another node repeats
the message when the lease of a failed node expires. While a destination's events are withheld, the cursor
stays where it is. A destination of the whole cooperative has its cursor in the stream of all ranches' events.
"""

from collections.abc import Callable
from dataclasses import dataclass
from datetime import timedelta
from functools import partial
from typing import Any

from cuesta.event_types import EventType
from cuesta.storage.connection.database import Database
from cuesta.storage.people.entitlement import AWAITS_REINSTATEMENT, HAS_ACCESS, IS_WITHHELD
from cuesta.storage.progress.herd_states import fetch_herds
from cuesta.storage.ranches.event_log import NewEvent, append_events
from cuesta.storage.ranches.ranch_records import COOPERATIVE_ID
from cuesta.storage.ranches.transactions import read_ranch

LEASE = timedelta(seconds=20)
MESSAGE_INTERVAL = timedelta(seconds=10)  # Events within this interval share the next message.
RETRY_STEP = timedelta(seconds=5)  # The delay grows by this much with each consecutive failure.
MAX_RETRY_DELAY = timedelta(minutes=5)
MAX_EVENTS_PER_MESSAGE = 1000
PERMANENT_FAILURE_COUNT = 10  # These attempts take about four minutes, and try every size twice.

# A time beyond the longest delay comes from a clock that was ahead. LEASE is the margin.
IS_DUE = f"""(next_attempt_at <= now() OR next_attempt_at > now() + interval '{LEASE}' + CASE
    WHEN failure_count = 0 THEN interval '{LEASE}' ELSE interval '{MAX_RETRY_DELAY}' END)"""
# This adds `last_sequence` to the destination `d`.
JOIN_LAST_SEQUENCE = f"""
    CROSS JOIN LATERAL (
        SELECT CASE WHEN d.ranch_id = '{COOPERATIVE_ID}' THEN (SELECT max(stream_sequence) FROM events)
            ELSE (SELECT last_sequence FROM event_counters c WHERE c.ranch_id = d.ranch_id) END
        OFFSET 0
    ) AS log (last_sequence)
"""
RECIPIENTS = f"recipients r JOIN destinations d USING (ranch_id, destination_id) {JOIN_LAST_SEQUENCE}"
HAS_WORK = f"""(
    url IS NOT NULL AND NOT is_suspended AND ({HAS_ACCESS} OR NOT {AWAITS_REINSTATEMENT}) AND (
        is_test_pending OR recipient_key = '' OR CASE WHEN {IS_WITHHELD}
            THEN NOT is_withholding_announced ELSE last_sequence > delivered_sequence END
    )
)"""
# A recipient that has failed yields to the others, but for a limited time, since it may work again.
_FAILURE_PENALTY = f"least(failure_count * interval '1 minute', interval '{MAX_RETRY_DELAY}')"
_EVENT_COLUMNS = (
    "type, to_timestamp(occurred_at) AS occurred_at, dev_eui, edit_id, details, animal_id, herd_id"
)
_SELECT_RANCH_EVENTS = f"""
    SELECT sequence, {_EVENT_COLUMNS} FROM described_events
    WHERE ranch_id = $1 AND sequence > $2 AND sequence <= $3 AND type = ANY ($4) ORDER BY sequence LIMIT $5
"""
_SELECT_COOPERATIVE_EVENTS = f"""
    SELECT stream_sequence AS sequence, {_EVENT_COLUMNS}, ranch_id, name AS ranch_name, time_zone
    FROM described_events JOIN ranches USING (ranch_id)
    WHERE $1 = '{COOPERATIVE_ID}' AND stream_sequence > $2 AND stream_sequence <= $3 AND type = ANY ($4)
    ORDER BY stream_sequence LIMIT $5
"""
_IS_LEASED_RECIPIENT = "(ranch_id, destination_id, recipient_key) = ($1, $2, $3)"


@dataclass(frozen=True, slots=True)
class Lease:
    ranch_id: str
    destination_id: str
    recipient_key: str
    ranch_name: str
    time_zone: str
    url: str
    webhook_secret: str | None
    language: str
    event_types: list[EventType]
    has_access: bool
    is_withheld: bool
    is_test_pending: bool
    size_limit: int | None
    cursor: int
    last_sequence: int


async def lease_recipients(database: Database, ranch_ids: list[str], limit: int) -> list[Lease]:
    async with database.write(reuses_plans=True, is_poll=True) as connection:
        rows = await connection.fetch(
            f"""
            WITH due AS (
                SELECT ranch_id, destination_id, recipient_key, url, webhook_secret, language, event_types,
                    {HAS_ACCESS} AS has_access, {IS_WITHHELD} AS is_withheld, delivered_sequence AS cursor,
                    coalesce(last_sequence, 0) AS last_sequence
                FROM {RECIPIENTS} WHERE ranch_id = ANY ($3) AND {IS_DUE} AND {HAS_WORK}
                ORDER BY next_attempt_at + {_FAILURE_PENALTY} LIMIT $1 FOR UPDATE OF r SKIP LOCKED
            )
            UPDATE recipients r SET next_attempt_at = now() + $2
            FROM due LEFT JOIN ranches USING (ranch_id)
            WHERE (r.ranch_id, r.destination_id, r.recipient_key)
                = (due.ranch_id, due.destination_id, due.recipient_key)
            RETURNING r.ranch_id, r.destination_id, r.recipient_key, coalesce(name, ''),
                coalesce(time_zone, 'UTC'), url, webhook_secret, language,
                event_types, has_access, is_withheld, is_test_pending, size_limit, due.cursor,
                due.last_sequence
            """,
            limit,
            LEASE,
            ranch_ids,
        )
    return [Lease(*row) for row in rows]


async def read_undelivered_events(
    database: Database, lease: Lease, get_time: Callable[[str], float]
) -> tuple[list[dict[str, Any]], int]:
    """Return the next events that the recipient is to be told of, and the cursor after them."""
    if lease.is_withheld:
        return [], lease.cursor
    rows = await database.fetch(
        _SELECT_COOPERATIVE_EVENTS if lease.ranch_id == COOPERATIVE_ID else _SELECT_RANCH_EVENTS,
        lease.ranch_id,
        lease.cursor,
        lease.last_sequence,
        lease.event_types,
        MAX_EVENTS_PER_MESSAGE,
    )
    cursor = rows[-1]["sequence"] if len(rows) == MAX_EVENTS_PER_MESSAGE else lease.last_sequence
    # A farmer opens the gate on `herd_ready`, so it is sent only while it is true.
    ready_edit_ids = set()
    for ranch_id in sorted(
        {row.get("ranch_id", lease.ranch_id) for row in rows if row["type"] == "herd_ready"}
    ):
        async with read_ranch(database, ranch_id, partial(get_time, ranch_id)) as ranch:
            herds = await fetch_herds(ranch, None)
        ready_edit_ids |= {herd.due_move.edit_id for herd in herds if herd.readiness == "ready"}
    rows = [row for row in rows if row["type"] != "herd_ready" or row["edit_id"] in ready_edit_ids]
    return [dict(row) for row in rows], cursor


async def record_delivery(database: Database, lease: Lease, cursor: int) -> None:
    is_complete = cursor == lease.last_sequence or lease.is_withheld
    await _update_recipient(
        database,
        lease,
        """delivered_sequence = greatest(delivered_sequence, $4), is_withholding_announced = $8,
        is_test_pending = is_test_pending AND NOT $5, next_attempt_at = now() + $6, size_limit = $7,
        last_delivered_at = now(), failure_count = 0, failing_since = NULL, last_error = NULL""",
        cursor,
        lease.is_test_pending,
        MESSAGE_INTERVAL if is_complete else timedelta(),
        None if is_complete else lease.size_limit,
        lease.is_withheld,
    )


async def skip_events(database: Database, lease: Lease, cursor: int) -> None:
    """Advance over events that needed no message. That says nothing about whether the recipient works."""
    assignments = """delivered_sequence = greatest(delivered_sequence, $4),
        is_test_pending = is_test_pending AND NOT $5, next_attempt_at = now()"""
    await _update_recipient(database, lease, assignments, cursor, lease.is_test_pending)


async def reduce_size_limit(database: Database, lease: Lease, size_limit: int) -> None:
    """Make the recipient due again at once, for a message of at most `size_limit` bytes."""
    await _update_recipient(database, lease, "size_limit = $4, next_attempt_at = now()", size_limit)


async def record_failure(
    database: Database, lease: Lease, reason: str, size_limit: int | None, now: float
) -> None:
    """Schedule the next attempt. A failure that has become permanent is an event for the other recipients."""
    async with database.write() as connection:
        failure_count = await connection.fetchval(
            f"""
            UPDATE recipients SET failure_count = failure_count + 1, last_error = $4, size_limit = $5,
                failing_since = coalesce(failing_since, now()),
                next_attempt_at = now() + least((failure_count + 1) * $6::interval, $7)
            WHERE {_IS_LEASED_RECIPIENT} RETURNING failure_count
            """,
            lease.ranch_id,
            lease.destination_id,
            lease.recipient_key,
            reason,
            size_limit,
            RETRY_STEP,
            MAX_RETRY_DELAY,
        )
        if failure_count == PERMANENT_FAILURE_COUNT and lease.ranch_id != COOPERATIVE_ID:
            details = {"destination_id": lease.destination_id}
            await append_events(
                connection, [NewEvent(lease.ranch_id, "notification_failing", now, details=details)]
            )


async def _update_recipient(database: Database, lease: Lease, assignments: str, *values: object) -> None:
    """The parameters of the SQL `assignments` start at $4."""
    async with database.write() as connection:
        query = f"UPDATE recipients SET {assignments} WHERE {_IS_LEASED_RECIPIENT}"
        await connection.execute(query, lease.ranch_id, lease.destination_id, lease.recipient_key, *values)
