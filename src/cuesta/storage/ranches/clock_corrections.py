"""Lets a ranch's time follow a clock that has stepped back. A move that has become due stays due."""

from cuesta.storage.connection.database import BULK_TIMEOUT_S, Database
from cuesta.storage.ranches.transactions import write_ranch

MIN_STEP_S = (
    120.0  # A ranch's time stands still for a smaller step. A request in progress can be half this old.
)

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
    ("collars", _OF_RANCH, ["registered_at", "retired_at"]),
    ("periods", _OF_RANCH, ["started_at", "ended_at"]),
    ("versions", _OF_RANCH, ["assigned_at", "withdrawn_at"]),
]
_CONTACT_TIMES = [
    ("contacts", _OF_COLLARS, ["seen_at", "reported_at", "stored_reported_at", "position_at"]),
    ("contacts", _OF_COLLARS, ["unfenced_since", "checked_unfenced_since"]),
    ("incidents", f"{_OF_COLLARS} AND kind = 'unfenced'", ["started_at", "ended_at"]),
    ("recording_gaps", f"{_OF_RANCH} AND started_at < $2", ["ended_at"]),
]


async def list_ranches_ahead(database: Database, times: dict[str, float]) -> list[str]:
    query = f"""
        SELECT ranch_id FROM ranches JOIN unnest($1::text[], $2::float8[]) AS times (ranch_id, now)
        USING (ranch_id) WHERE plan_time > now + {MIN_STEP_S}
    """
    return [row[0] for row in await database.poll(query, list(times), list(times.values()))]


async def rewind_ranch(database: Database, ranch_id: str, now: float, was_clock_ahead: bool) -> None:
    """Recorded times are corrected only if `was_clock_ahead`. Otherwise `now` may be the wrong time."""
    async with write_ranch(database, ranch_id, now, BULK_TIMEOUT_S, "preemptible") as ranch:
        connection = ranch.connection
        plan_time = max(
            now, await connection.fetchval(_SELECT_LATEST_DUE_TIME, ranch_id, ranch.plan_time) or 0
        )
        for entry in _HISTORY_TIMES + _CONTACT_TIMES * was_clock_ahead:
            table, condition, columns = entry
            for column in columns:
                is_later = f"{condition} AND {column} > $2 AND {column} < 'Infinity'"
                if was_clock_ahead:
                    query = f"UPDATE {table} SET {column} = $2 WHERE {is_later}"
                    await connection.execute(query, ranch_id, plan_time if entry in _HISTORY_TIMES else now)
                else:
                    query = f"SELECT coalesce(max({column}), $2) FROM {table} WHERE {is_later}"
                    plan_time = await connection.fetchval(query, ranch_id, plan_time)
        query = "UPDATE ranches SET plan_time = least(plan_time, $2) WHERE ranch_id = $1"
        await connection.execute(query, ranch_id, plan_time)
