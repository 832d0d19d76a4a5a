"""Detects completed edits and overdue collars, and appends their events exactly once.

A rollout is open until each of its collars has confirmed the edit or no longer needs it. It remembers one
unconfirmed assignment, and looks for another only when that one is resolved, so a check costs one row lookup
per open rollout.
"""

from collections.abc import Sequence

from cuesta.storage.connection.database import Database
from cuesta.storage.ranches.event_log import NewEvent, append_events

# SKIP LOCKED leaves a rollout to a concurrent edit or to a second owner.
_LOCK_ROLLOUTS = """
    SELECT edit_id FROM rollouts r JOIN ranch_times USING (ranch_id)
    WHERE ranch_id = ANY ($1) AND (due_at <= now OR (
        SELECT awaited_version = ANY (live_versions) AND awaited_version > confirmed_version
        FROM collars WHERE dev_eui = awaited_dev_eui
    ) IS NOT TRUE)
    LIMIT $2 FOR UPDATE OF r SKIP LOCKED
"""

_UPDATE_AWAITED = """
    UPDATE rollouts r SET (awaited_dev_eui, awaited_version) = (
        SELECT dev_eui, version FROM list_assignment_states(r.edit_id)
        WHERE state NOT IN ('confirmed', 'superseded') LIMIT 1
    ) WHERE edit_id = ANY ($1)
"""

_CLOSE_ROLLOUTS = """
    DELETE FROM rollouts r USING ranch_times t
    WHERE edit_id = ANY ($1) AND awaited_dev_eui IS NULL AND t.ranch_id = r.ranch_id
    RETURNING r.ranch_id, (
        SELECT CASE WHEN bool_and(state = 'confirmed') THEN 'edit_complete' ELSE 'edit_superseded' END
        FROM list_assignment_states(r.edit_id)
    ), now, NULL, edit_id
"""

_MARK_OVERDUE = """
    WITH due AS (
        UPDATE rollouts r SET due_at = NULL FROM ranch_times t
        WHERE edit_id = ANY ($1) AND t.ranch_id = r.ranch_id AND due_at <= now
        RETURNING r.ranch_id, now, edit_id
    )
    SELECT ranch_id, 'collar_overdue', now, dev_eui, edit_id FROM due, list_assignment_states(edit_id)
    WHERE state NOT IN ('confirmed', 'superseded')
"""

# Bounds a transaction to about 20,000 collars. Later transactions handle the other rollouts.
BATCH_SIZE = 200


async def check_rollouts(database: Database, ranch_ids: Sequence[str]) -> None:
    """Append the events that are due in `ranch_ids`. Each ranch's owner calls this every few seconds."""
    has_more = True
    while has_more:
        async with database.write() as connection:
            edit_ids = [
                row["edit_id"] for row in await connection.fetch(_LOCK_ROLLOUTS, ranch_ids, BATCH_SIZE)
            ]
            if edit_ids:
                await connection.execute(_UPDATE_AWAITED, edit_ids)
                rows = await connection.fetch(_CLOSE_ROLLOUTS, edit_ids)
                rows += await connection.fetch(_MARK_OVERDUE, edit_ids)
                await append_events(connection, [NewEvent(*row) for row in rows])
        has_more = len(edit_ids) == BATCH_SIZE
