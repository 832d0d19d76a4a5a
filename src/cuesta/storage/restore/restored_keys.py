"""A restore does not change the key that a collar holds, so it keeps each key change that it knows of."""

from cuesta.storage.connection.database import Connection

_CREATE_TABLE = """CREATE TEMPORARY TABLE replaced_keys (dev_eui text, key bytea, former_keys bytea[])
    ON COMMIT DROP"""
# The replaced database can come from an earlier backup. The latest entry that only one log has decides.
_KEEP_LATER_KEYS = """
    WITH latest AS (
        SELECT DISTINCT ON (subject) subject, restored.entry_id IS NULL AS is_replaced
        FROM json_populate_recordset(NULL::access_log, $1::text::json) replaced
        FULL JOIN access_log restored USING (entry_id, action, subject)
        WHERE action = 'key_changed' AND (restored.entry_id IS NULL OR replaced.entry_id IS NULL)
        ORDER BY subject, entry_id DESC
    )
    UPDATE collars c SET key = r.key, former_keys = ARRAY(
        SELECT former_key
        FROM unnest(c.former_keys || coalesce(c.key, '') || r.former_keys) WITH ORDINALITY k (former_key, i)
        WHERE former_key <> r.key GROUP BY former_key ORDER BY min(i)
    )
    FROM replaced_keys r JOIN latest ON subject = r.dev_eui WHERE is_replaced AND r.dev_eui = c.dev_eui
"""


async def copy_changed_keys(connection: Connection) -> None:
    """Call this before the tables are replaced. Releases before 0.3.0 logged no key change."""
    await connection.execute(_CREATE_TABLE)
    if await connection.fetchval("SELECT to_regclass('access_log') IS NOT NULL"):
        await connection.execute(
            """INSERT INTO replaced_keys SELECT dev_eui, key, former_keys FROM collars
            WHERE key IS NOT NULL
                AND dev_eui IN (SELECT subject FROM access_log WHERE action = 'key_changed')"""
        )


async def keep_changed_keys(connection: Connection, replaced_log: str) -> None:
    """Call this before the entries of `replaced_log` are added to the restored access log."""
    await connection.execute(_KEEP_LATER_KEYS, replaced_log)
