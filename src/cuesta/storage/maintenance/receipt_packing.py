"""Moves the older receipts and settled versions of each collar into blocks, which take a fifth of the space.

Delivery and status read only a collar's latest receipts, which stay rows. History is read through the SQL
functions of migration 0371, which give the same result before and after packing (journal/receipt-blocks.md).
"""

from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress

from cuesta.storage.connection.database import BULK_TIMEOUT_S, Connection, Database
from cuesta.storage.errors import PreemptedError
from cuesta.storage.plans.versions import LOADED_RECEIPT_COUNT

BLOCK_SIZE = 32  # Such a block stays below the 2 kB from which PostgreSQL compresses a row.

_BATCH_COLLAR_COUNT = 20  # Receipts and edits of these collars wait for the transaction.
_SCAN_COLLAR_COUNT = 2000
_LOCK_CLASS = int.from_bytes(b"pack")

# The lowest version of the receipts of the collar `c` that an owner can load.
_SELECT_KEPT_VERSION = f"""
    SELECT version AS kept_version FROM receipts WHERE dev_eui = c.dev_eui AND version <= c.confirmed_version
    ORDER BY version DESC OFFSET {LOADED_RECEIPT_COUNT - 1} LIMIT 1
"""

_SELECT_COLLARS = f"""
    SELECT dev_eui, EXISTS (
        SELECT FROM receipts
        WHERE dev_eui = c.dev_eui AND kind = 'confirmed' AND version < ({_SELECT_KEPT_VERSION}) OFFSET $3 - 1
    ) FROM collars c WHERE ranch_id = $1 AND dev_eui > $2 ORDER BY dev_eui LIMIT {_SCAN_COLLAR_COUNT}
"""

_LOCK_COLLARS = """
    SELECT ARRAY(SELECT dev_eui FROM collars WHERE dev_eui = ANY ($1) FOR NO KEY UPDATE SKIP LOCKED)
"""

# A receipt that arrives after a higher version was packed stays a row. The update of `collars` makes a
# concurrent insertion of receipts start again, with a snapshot that has the new blocks.
_PACK_RECEIPTS = f"""
    WITH candidates AS (
        SELECT r.*, (row_number() OVER versions - 1) / $2 AS block_index,
            count(*) OVER (PARTITION BY r.dev_eui, kind) / $2 AS block_count
        FROM collars c, LATERAL (
            {_SELECT_KEPT_VERSION}
        ) AS kept, LATERAL (
            SELECT kind AS block_kind, (
                SELECT coalesce(max(last_version), -1) FROM receipt_blocks b
                WHERE dev_eui = c.dev_eui AND b.kind = kinds.kind
            ) AS packed_version FROM unnest('{{confirmed, stored, settled}}'::text[]) AS kinds (kind) OFFSET 0
        ) AS packed, LATERAL (
            SELECT * FROM unpacked_receipts WHERE dev_eui = c.dev_eui AND kind = block_kind
                AND version > packed.packed_version AND version < kept_version
                AND (kind <> 'stored' OR version < stored_version) AND coalesce(length(tag), 4) = 4 OFFSET 0
        ) r WHERE c.dev_eui = ANY ($1) WINDOW versions AS (PARTITION BY r.dev_eui, kind ORDER BY version)
    ), entries AS (
        SELECT *, dense_rank() OVER (PARTITION BY dev_eui, kind, block_index ORDER BY source) AS source_index
        FROM candidates, LATERAL (SELECT (ranch_id || gateway_ids)::text COLLATE "C" AS source) AS s
        WHERE block_index < block_count
    ), grouped AS (
        SELECT dev_eui, kind, max(version) AS last_version, min(version) AS first_version,
            min(received_at) AS first_at, max(received_at) AS last_at,
            array_agg(version ORDER BY version) AS versions, array_agg(received_at ORDER BY version) AS times,
            array_agg(('x' || encode(tag, 'hex'))::bit(32)::integer ORDER BY version)
                FILTER (WHERE kind <> 'settled') AS tags,
            array_agg(has_handover ORDER BY version) FILTER (WHERE kind <> 'settled') AS handovers,
            array_agg(previous_fingerprint ORDER BY version) FILTER (WHERE kind <> 'settled') AS fingerprints,
            array_agg(source_index ORDER BY version) FILTER (WHERE kind <> 'settled') AS source_indexes,
            array_agg(DISTINCT source ORDER BY source) FILTER (WHERE kind <> 'settled') AS sources
        FROM entries GROUP BY dev_eui, kind, block_index
    ), blocks AS (
        INSERT INTO receipt_blocks
        SELECT dev_eui, kind, last_version, first_version, first_at, last_at, versions, times, tags,
            handovers, fingerprints, source_indexes, (
                SELECT array_agg(array_to_string(ARRAY(
                    SELECT array_position(names, name) FROM unnest(source::text[]) AS name
                ), ' ') ORDER BY source) FROM unnest(sources) AS source
            ), names
        FROM grouped, LATERAL (
            SELECT array_agg(DISTINCT name) AS names
            FROM unnest(sources) AS source, unnest(source::text[]) AS name
        ) AS dictionary RETURNING dev_eui, kind, last_version, versions
    ), deleted_receipts AS (
        DELETE FROM receipts r USING blocks b
        WHERE r.dev_eui = ANY (ARRAY[b.dev_eui]) AND r.version = ANY (versions) AND r.kind || '' = b.kind
    ), deleted_versions AS (
        DELETE FROM settled_versions s USING blocks b
        WHERE s.dev_eui = ANY (ARRAY[b.dev_eui]) AND s.version = ANY (versions) AND b.kind = 'settled'
    )
    UPDATE collars c SET packed_version = greatest(packed_version, b.last_version)
    FROM (SELECT dev_eui, max(last_version) AS last_version FROM blocks GROUP BY dev_eui) b
    WHERE c.dev_eui = ANY (ARRAY[b.dev_eui])
"""


async def pack_receipts(database: Database, ranch_id: str, block_size: int = BLOCK_SIZE) -> None:
    """Pack each full block of the ranch's collars, except of those that another transaction needs."""
    after = ""
    while rows := await database.poll(_SELECT_COLLARS, ranch_id, after, block_size, reuses_plans=True):
        dev_euis = [dev_eui for dev_eui, has_full_block in rows if has_full_block]
        for start in range(0, len(dev_euis), _BATCH_COLLAR_COUNT):
            with suppress(PreemptedError):
                await _pack_batch(
                    database, ranch_id, dev_euis[start : start + _BATCH_COLLAR_COUNT], block_size
                )
        after = rows[-1]["dev_eui"]


async def _pack_batch(database: Database, ranch_id: str, dev_euis: Sequence[str], block_size: int) -> None:
    async with write_receipt_history(database, ranch_id) as connection:
        locked_dev_euis = await connection.fetchval(_LOCK_COLLARS, dev_euis)
        await connection.execute(_PACK_RECEIPTS, locked_dev_euis, block_size)


@asynccontextmanager
async def write_receipt_history(database: Database, ranch_id: str) -> AsyncIterator[Connection]:
    """Run a transaction that moves or deletes a ranch's receipts, and excludes all others that do."""
    async with database.write(
        BULK_TIMEOUT_S, reuses_plans=True, lock_timeout_s=BULK_TIMEOUT_S, priority="preemptible"
    ) as connection:
        await connection.execute("SELECT pg_advisory_xact_lock($1, hashtext($2))", _LOCK_CLASS, ranch_id)
        yield connection


def build_block_trim(blocks: str, is_expired: str) -> str:
    """Return a statement that removes the entries that meet `is_expired`, a condition on `b` and `version`.

    The query `blocks` selects the ctid and the columns of each `b`, a row of `receipt_blocks`, at most once.
    """
    columns = "versions", "times", "tags", "handovers", "previous_fingerprints", "source_indexes"
    assignments = ", ".join(
        f"{name} = CASE WHEN {name} NOTNULL THEN ARRAY(SELECT {name}[i] FROM unnest(indexes) AS i) END"
        for name in columns
    )
    return f"""
        WITH trimmed AS MATERIALIZED (
            SELECT b.ctid AS block_id, cardinality(versions) AS entry_count, ARRAY(
                SELECT index FROM unnest(versions) WITH ORDINALITY AS entry (version, index)
                WHERE ({is_expired}) IS NOT TRUE
            ) AS indexes FROM ({blocks}) b
        ), emptied AS (
            DELETE FROM receipt_blocks
            WHERE ctid = ANY (ARRAY(SELECT block_id FROM trimmed WHERE indexes = '{{}}'))
        )
        UPDATE receipt_blocks SET {assignments} FROM trimmed
        WHERE ctid = block_id AND cardinality(indexes) BETWEEN 1 AND entry_count - 1
            AND cardinality(versions) = entry_count  -- A prune of the collar's other ranch can be concurrent.
    """
