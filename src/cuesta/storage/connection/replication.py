"""The redundancy of the store, as its primary reports it."""

from cuesta.storage.connection.database import Database


async def count_streaming_standbys(database: Database) -> int | None:
    """Return None for a store without synchronous replication. The role needs pg_read_all_stats."""
    rows = await database.fetch(
        """
        SELECT count(*) FROM pg_stat_replication
        WHERE state = 'streaming' AND replay_lsn IS NOT NULL  -- A base backup streams, but does not replay.
        HAVING current_setting('synchronous_standby_names') <> ''
        """
    )
    return rows[0][0] if rows else None
