"""Reads and prunes the log of the collars whose status has changed (journal/pushed-views.md).

Triggers write it, so no writer has a duty or takes a lock. An entry has its transaction's id, and a reader
takes exactly the entries that its previous snapshot did not see, in whatever order they were committed.
"""

from collections.abc import Collection

from cuesta.storage.collars.change_feed import Snapshot
from cuesta.storage.connection.database import Connection, Database

RETENTION_S = 20.0  # An entry is kept for at least this long after its commit.

_SELECT_ENTRIES = """
    SELECT ranch_id, dev_eui FROM status_log
    WHERE (transaction_id >= $1 OR transaction_id = ANY ($2)) AND ranch_id IN (SELECT unnest($3::text[]))
"""
_DELETE_ENTRIES = """
    DELETE FROM status_log
    WHERE transaction_id < $1 AND (SELECT pg_try_advisory_xact_lock(hashtext('status log')))
"""


async def read_entries(
    connection: Connection, earlier: Snapshot | None, present: Snapshot, ranch_ids: Collection[str]
) -> list[tuple[str, str]] | None:
    """Return the ranch id and DevEUI of each entry after `earlier`, or None if some can have been pruned."""
    if earlier is None or not 0 <= present.time - earlier.time < RETENTION_S:
        return None
    rows = await connection.fetch(_SELECT_ENTRIES, earlier.next_id, earlier.running_ids, ranch_ids)
    return [(ranch_id, dev_eui) for ranch_id, dev_eui in rows]


class StatusLogPruner:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._horizon = 0

    async def prune_status_log(self) -> None:
        """Delete the entries that were visible at the previous call. Wait `RETENTION_S` between calls."""
        async with self._database.write(is_poll=True) as connection:
            await connection.execute(_DELETE_ENTRIES, self._horizon)
            self._horizon = await connection.fetchval("SELECT pg_snapshot_xmin(pg_current_snapshot())")
