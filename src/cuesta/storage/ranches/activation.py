"""Records that moves have become due: their schedules advance, and their rollouts start."""

from collections.abc import Collection

from cuesta.domain.schedules import MIN_MOVE_HORIZON, OVERTAKEN_MOVE_KEY, Schedule
from cuesta.storage.connection.database import Connection
from cuesta.storage.connection.write_batches import WriteBatch

OVERDUE_AFTER_S = 3600  # Farmers plan on an hour for a rollout.

_ADVANCE_COHORT = """
    WITH herd AS (UPDATE herds SET awaits_ready = true WHERE herd_key = $2 RETURNING ranch_id, herd_id),
    cohort AS (UPDATE cohorts SET (versions, start_times, move_keys) = ($4, $5, $6) WHERE cohort_id = $1)
    UPDATE collars c SET revision = $3 FROM herd h
    WHERE (c.ranch_id, c.herd_id) = (h.ranch_id, h.herd_id) AND cohort_id = $1
"""

_SET_NEXT_DUE_TIME = """
    UPDATE ranches SET next_due_at = least((SELECT min(start_times[2]) FROM cohorts WHERE ranch_id = $1), (
        SELECT min(starts_at) FROM herds, json_to_recordset(moves) AS move (starts_at float8)
        WHERE ranch_id = $1 AND starts_at > plan_time
    )) WHERE ranch_id = $1
"""

_START_ROLLOUTS = f"""
    started_rollouts AS (
        INSERT INTO rollouts (ranch_id, edit_id, due_at)
        SELECT ranch_id, edit_id, greatest(activate_at, $2::float8) + {OVERDUE_AFTER_S}
        FROM edits WHERE edit_id = ANY ($1)
        ON CONFLICT (edit_id) DO UPDATE
        SET due_at = coalesce(rollouts.due_at, excluded.due_at), recheck_at = NULL
    )
"""


async def activate_due_moves(
    connection: Connection, ranch_id: str, plan_time: float, revision: int
) -> set[str]:
    """Return the keys of the herds in which a schedule can need versions for further moves.

    Call this with the ranch's lock, before locking any collar.
    """
    query = """
        WITH plans AS MATERIALIZED (
            SELECT herd_key, coalesce((moves -> -1 ->> 'starts_at')::float8, 0) AS last_move_at
            FROM herds WHERE ranch_id = $1
        )
        SELECT cohort_id, herd_key, versions, start_times, move_keys, last_move_at
        FROM cohorts JOIN plans USING (herd_key) WHERE ranch_id = $1
    """
    updates = []
    due_versions = []
    herd_keys = set()
    rows = await connection.fetch(query, ranch_id)
    for cohort_id, herd_key, versions, start_times, move_keys, last_move_at in rows:
        schedule = Schedule(versions, start_times, move_keys).advance(plan_time)
        if OVERTAKEN_MOVE_KEY in move_keys:  # A migration has invalidated the versions.
            herd_keys.add(herd_key)
        if schedule.versions[0] != versions[0]:
            updates.append((cohort_id, herd_key, revision, *schedule))
            due_versions += [version for version in versions[1:] if version <= schedule.versions[0]]
            if len(versions) > MIN_MOVE_HORIZON and start_times[-1] < last_move_at:
                herd_keys.add(herd_key)
    if updates:
        # This locks all of the rows, because the transaction may lock others later, and must not do so out of
        # order.
        await connection.execute(
            "SELECT FROM collars WHERE ranch_id = $1 ORDER BY dev_eui FOR NO KEY UPDATE", ranch_id
        )
        await connection.executemany(_ADVANCE_COHORT, updates)
        edit_ids = await connection.fetchval(
            "SELECT array_agg(DISTINCT edit_id) FROM versions WHERE ranch_id = $1 AND version = ANY ($2)",
            ranch_id,
            due_versions,
        )
        writes = WriteBatch(connection)
        start_rollouts(writes, edit_ids, min(update[4][0] for update in updates))
        await writes.flush()
    await connection.execute(_SET_NEXT_DUE_TIME, ranch_id)
    return herd_keys


def start_rollouts(writes: WriteBatch, edit_ids: Collection[str], started_at: float) -> None:
    writes.add(_START_ROLLOUTS, edit_ids, started_at)
