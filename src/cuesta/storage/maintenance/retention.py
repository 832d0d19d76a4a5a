"""Deletes history from before a cutoff, in short transactions.

An edit expires only when each of its collars had confirmed a later version, or was retired, before the
cutoff. Every fence that a collar can have enforced since then therefore keeps its proof, however old it is.
"""

from dataclasses import dataclass

from cuesta.storage.connection.database import BULK_TIMEOUT_S, Database

EDIT_BATCH_SIZE = 100
EVENT_BATCH_SIZE = 50_000

_DELETE_EDITS = """
    WITH batch AS (
        SELECT edit_id, version FROM edits WHERE ranch_id = $1 AND saved_at < $2 AND version > $3
        ORDER BY version LIMIT $4
    ), expired AS (
        SELECT edit_id FROM batch WHERE NOT EXISTS (
            SELECT FROM versions v JOIN herds USING (ranch_id)
            WHERE v.edit_id = batch.edit_id AND v.version = ANY (live_versions)
        ) AND NOT EXISTS (
            SELECT FROM versions v JOIN assignments a USING (ranch_id, version) JOIN collars USING (dev_eui)
            WHERE v.edit_id = batch.edit_id AND (retired_at < $2) IS NOT TRUE AND NOT EXISTS (
                SELECT FROM receipts r
                WHERE r.dev_eui = a.dev_eui AND r.version > a.version
                    AND kind = 'confirmed' AND received_at < $2 OFFSET 0
            ) OFFSET 0
        )
    ), deleted_assignments AS (
        DELETE FROM assignments a USING versions v JOIN expired USING (edit_id)
        WHERE a.ranch_id = $1 AND a.version = v.version RETURNING dev_eui, a.version
    ), deleted_receipts AS (
        DELETE FROM receipts WHERE (dev_eui, version) IN (TABLE deleted_assignments)
    ), deleted_keys AS (
        DELETE FROM idempotency_keys WHERE ranch_id = $1 AND edit_ids && ARRAY(TABLE expired)
    ), deleted_edits AS (
        DELETE FROM edits WHERE edit_id IN (TABLE expired)
    )
    SELECT (SELECT max(version) FROM batch), (SELECT count(*) FROM expired)
"""

_DELETE_EVENTS = """
    DELETE FROM events WHERE ranch_id = $1
        AND sequence IN (SELECT sequence FROM events WHERE ranch_id = $1 AND occurred_at < $2 LIMIT $3)
"""

_DELETE_APPLIED_REQUESTS = "DELETE FROM applied_requests WHERE date_part('epoch', now() - applied_at) > $1"


@dataclass
class PruneResult:
    edit_count: int = 0
    event_count: int = 0


async def prune_history(database: Database, retention_s: float) -> PruneResult:
    """Delete the events, and the expired edits with their receipts, from more than `retention_s` ago."""
    result = PruneResult()
    # A network server's wrong clock must not bring the cutoff forward.
    query = "SELECT ranch_id, least(now, date_part('epoch', now())) - $1 FROM ranch_times"
    for ranch_id, cutoff in await database.fetch(query, retention_s):
        result.edit_count += await _prune_edits(database, ranch_id, cutoff)
        result.event_count += await _prune_events(database, ranch_id, cutoff)
    async with database.write(BULK_TIMEOUT_S) as connection:
        await connection.execute(_DELETE_APPLIED_REQUESTS, retention_s)
    return result


async def _prune_edits(database: Database, ranch_id: str, cutoff: float) -> int:
    total_count, last_version = 0, 0
    while last_version is not None:
        async with database.write(BULK_TIMEOUT_S) as connection:
            [(last_version, count)] = await connection.fetch(
                _DELETE_EDITS, ranch_id, cutoff, last_version, EDIT_BATCH_SIZE
            )
        total_count += count
    return total_count


async def _prune_events(database: Database, ranch_id: str, cutoff: float) -> int:
    total_count, count = 0, EVENT_BATCH_SIZE
    while count == EVENT_BATCH_SIZE:
        async with database.write(BULK_TIMEOUT_S) as connection:
            status = await connection.execute(_DELETE_EVENTS, ranch_id, cutoff, EVENT_BATCH_SIZE)
        count = int(status.removeprefix("DELETE "))
        total_count += count
    return total_count
