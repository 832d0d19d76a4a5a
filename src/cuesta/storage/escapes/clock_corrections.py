"""Lets a ranch's time follow a clock that has stepped back. A move that has become due stays due."""

from collections.abc import Callable, Iterator

from cuesta.domain.clock_leads import MIN_STEP_S, ClockLead
from cuesta.domain.status import SILENCE_S
from cuesta.domain.timestamps import MAX_WEBHOOK_LATENCY_S
from cuesta.storage.connection.database import BULK_TIMEOUT_S, Connection, Database
from cuesta.storage.escapes.escapes import correct_escape_times
from cuesta.storage.ranches.transactions import write_ranch
from cuesta.storage.welfare.clock_corrections import correct_stimulus_times

# It takes an encoded uplink order, the lead and the present time, and returns the corrected order.
OrderCorrection = Callable[[bytes, ClockLead, float], bytes]

_SELECT_LATEST_DUE_TIME = """
    WITH timelines AS (
        SELECT moves FROM herds WHERE ranch_id = $1
        UNION ALL SELECT individual_moves FROM cohorts WHERE ranch_id = $1
    )
    SELECT max(due_at) FROM (
        SELECT unnest(ARRAY[starts_at, ends_at, ends_after])
        FROM timelines, json_to_recordset(moves) AS move (starts_at float8, ends_at float8, ends_after float8)
        UNION ALL SELECT activate_at FROM versions WHERE ranch_id = $1 AND activate_at <= withdrawn_at
    ) AS times (due_at) WHERE due_at <= $2
"""
_OF_RANCH = "ranch_id = $1"
_OF_COLLARS = "dev_eui IN (SELECT dev_eui FROM collars WHERE ranch_id = $1)"
# Later records must not precede these times. Each entry is a table, a condition and columns.
_HISTORY_TIMES = [
    ("collars", _OF_RANCH, ["registered_at", "retired_at", "stolen_at"]),
    ("periods", _OF_RANCH, ["started_at", "ended_at"]),
    ("versions", _OF_RANCH, ["assigned_at", "withdrawn_at"]),
    ("former_paddocks", _OF_RANCH, ["replaced_at"]),
]
_CONTACT_TIMES = [
    ("contacts", _OF_COLLARS, ["seen_at", "reported_at", "stored_reported_at", "position_at"]),
    ("contacts", _OF_COLLARS, ["unfenced_since", "checked_unfenced_since", "unknown_until"]),
    ("incidents", f"{_OF_COLLARS} AND kind <> 'unrecorded' AND escape IS NULL", ["started_at", "ended_at"]),
]
_GAP_TIMES = [("recording_gaps", f"{_OF_RANCH} AND started_at < $2", ["ended_at"])]

_LOCK_ORDERS = f"""
    SELECT dev_eui, uplink_order FROM contacts WHERE {_OF_COLLARS} ORDER BY dev_eui FOR NO KEY UPDATE
"""
_UPDATE_ORDERS = """
    UPDATE contacts c SET uplink_order = r.uplink_order
    FROM unnest($1::text[], $2::bytea[]) AS r (dev_eui, uplink_order) WHERE c.dev_eui = r.dev_eui
"""
# The first report after the step forward to $2 has ended a silence that includes the lead $3.
_DELETE_FALSE_SILENCES = f"""
    DELETE FROM incidents WHERE {_OF_COLLARS} AND kind = 'silent' AND started_at < $2 AND ended_at >= $2
        AND ended_at - started_at - $3 <= {SILENCE_S}
"""


async def list_ranches_ahead(database: Database, times: dict[str, float]) -> list[str]:
    query = f"""
        SELECT ranch_id FROM ranches JOIN unnest($1::text[], $2::float8[]) AS times (ranch_id, now)
        USING (ranch_id) WHERE plan_time > now + {MIN_STEP_S}
    """
    return [row[0] for row in await database.poll(query, list(times), list(times.values()))]


async def rewind_ranch(
    database: Database, ranch_id: str, now: float, lead: ClockLead | None, correct_order: OrderCorrection
) -> None:
    """Recorded times are corrected only for a `lead`. Otherwise `now` may be the wrong time."""
    async with write_ranch(database, ranch_id, now, BULK_TIMEOUT_S, "preemptible") as ranch:
        connection = ranch.connection
        plan_time = max(
            now, await connection.fetchval(_SELECT_LATEST_DUE_TIME, ranch_id, ranch.plan_time) or 0
        )
        if lead and not await _has_skipped_times(connection, ranch_id, lead, now):
            await correct_stimulus_times(connection, ranch_id, now)
            await _correct_reports(connection, ranch_id, lead, now, correct_order)
            for tables, time in ((_HISTORY_TIMES, plan_time), (_CONTACT_TIMES + _GAP_TIMES, now)):
                for table, column, is_later in _list_columns(tables):
                    await connection.execute(
                        f"UPDATE {table} SET {column} = $2 WHERE {is_later}", ranch_id, time
                    )
        for table, column, is_later in _list_columns(_HISTORY_TIMES):
            query = f"SELECT coalesce(max({column}), $2) FROM {table} WHERE {is_later}"
            plan_time = await connection.fetchval(query, ranch_id, plan_time)
        query = "UPDATE ranches SET plan_time = least(plan_time, $2) WHERE ranch_id = $1"
        await connection.execute(query, ranch_id, plan_time)


def _list_columns(tables: list[tuple[str, str, list[str]]]) -> Iterator[tuple[str, str, str]]:
    """Yield each table and column, with the condition for the ranch's times after $2."""
    for table, condition, columns in tables:
        for column in columns:
            yield table, column, f"{condition} AND {column} > $2 AND {column} < 'Infinity'"


async def _has_skipped_times(connection: Connection, ranch_id: str, lead: ClockLead, now: float) -> bool:
    """Return whether a future time precedes those of `lead`. It was recorded earlier, so `now` is wrong."""
    for table, column, is_later in _list_columns(_HISTORY_TIMES + _CONTACT_TIMES):
        query = f"SELECT EXISTS (SELECT FROM {table} WHERE {is_later} AND {column} < $3)"
        if await connection.fetchval(query, ranch_id, now + MAX_WEBHOOK_LATENCY_S, lead.first_wrong_time):
            return True
    return False


async def _correct_reports(
    connection: Connection, ranch_id: str, lead: ClockLead, now: float, correct_order: OrderCorrection
) -> None:
    """Each report gets a time after that of the previous one, so no future time may remain."""
    rows = await connection.fetch(_LOCK_ORDERS, ranch_id)
    orders = {dev_eui: correct_order(order, lead, now) for dev_eui, order in rows if order}
    await connection.execute(_UPDATE_ORDERS, list(orders), list(orders.values()))
    await correct_escape_times(connection, [row["dev_eui"] for row in rows], lead, now)
    await connection.execute(_DELETE_FALSE_SILENCES, ranch_id, *lead)
