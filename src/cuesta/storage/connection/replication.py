"""The redundancy of the store, as its primary reports it."""

from typing import NamedTuple

from cuesta.deploy.health_reports import SELECT_HEALTH_REPORTS
from cuesta.storage.connection.database import Database


class Redundancy(NamedTuple):
    streaming_standby_count: int
    healthy_etcd_member_count: int
    disk_free_ratio: float
    """That of the fullest disk, or NaN if no node reports."""


async def fetch_redundancy(database: Database) -> Redundancy | None:
    """Return None for a store without synchronous replication. The role needs pg_read_all_stats."""
    rows = await database.fetch(
        f"""
        SELECT (
                SELECT count(*) FROM pg_stat_replication
                WHERE state = 'streaming' AND replay_lsn IS NOT NULL  -- A base backup does not replay.
            ),
            count(*) FILTER (WHERE is_etcd_healthy),
            coalesce(min(free_bytes::float8 / greatest(size_bytes, 1)), 'NaN')
        FROM ({SELECT_HEALTH_REPORTS}) AS reports
        HAVING current_setting('synchronous_standby_names') <> ''
        """
    )
    return Redundancy(*rows[0]) if rows else None


async def list_server_problems(database: Database, connection_count: int) -> list[str]:
    """Describe each setting that can lose a saved edit, or that refuses some of `connection_count`."""
    [(max_connections, standby_names, fsync)] = await database.fetch(
        """SELECT current_setting('max_connections')::int, current_setting('synchronous_standby_names'),
            current_setting('fsync')::bool"""
    )
    conditions = {
        f"max_connections is {max_connections}, but the nodes can open {connection_count}": (
            max_connections < connection_count
        ),
        "synchronous_standby_names is empty, so a failover can lose saved edits": not standby_names,
        "fsync is off, so a power failure can lose saved edits": not fsync,
    }
    return [text for text, is_wrong in conditions.items() if is_wrong]
