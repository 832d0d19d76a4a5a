"""Copies a standby again when the primary's WAL cannot continue its own. Patroni only retries."""

import asyncio
from pathlib import Path
from typing import Any

import structlog

from cuesta.deploy.errors import ClusterError
from cuesta.deploy.probes import Client, fetch_body, query_condition, query_value
from cuesta.deploy.recovery.database_start import DatabaseStartConfig
from cuesta.deploy.recovery.peer import is_disconnected_standby
from cuesta.deploy.recovery.wal_position import (
    HAS_REPLAYED_ALL_WAL,
    WalPosition,
    has_wal_gap,
    read_last_record_position,
    read_timeline_starts,
)

CHECK_INTERVAL_S = 5
# Patroni creates the slot again. An invalidated one refuses even a standby that has just been copied.
DROP_INVALID_SLOTS = """
    SELECT count(pg_drop_replication_slot(slot_name)) FROM pg_replication_slots
    WHERE wal_status = 'lost' AND slot_type = 'physical' AND NOT active
"""
OLDEST_PRIMARY_LSN = """
    SELECT min(('0x' || substr(name, 9, 8))::bigint * 4294967296 + ('0x' || substr(name, 17))::bigint * size)
    FROM pg_ls_waldir() WHERE name ~ '^[0-9A-F]{24}$' AND NOT pg_is_in_recovery()
"""

logger = structlog.get_logger()


async def repair_standby_forever(client: Client, config: DatabaseStartConfig) -> None:
    previous_position = None
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        position = await _find_unrecoverable_position(client, config)
        if position and position == previous_position:
            logger.warning("standby_reinitializing", node=config.name, lsn=position.lsn)
            await fetch_body(client, f"https://{config.local_node.api_address}/reinitialize", {"force": True})
        previous_position = position


async def _find_unrecoverable_position(client: Client, config: DatabaseStartConfig) -> WalPosition | None:
    """Return this standby's position if it is disconnected, and diverges or precedes the primary's WAL."""
    status = await config.local_node.fetch_status(client)
    if not is_disconnected_standby(status) or status.get("state") not in ("starting", "running"):
        return None
    try:
        position = await asyncio.to_thread(
            read_last_record_position, config.pg_waldump, Path(config.data_directory)
        )
    except ClusterError:
        return None
    for peer in config.peers.values():
        await query_value(peer.superuser_url, DROP_INVALID_SLOTS)
        oldest_lsn = await query_value(peer.superuser_url, OLDEST_PRIMARY_LSN)
        if oldest_lsn and (
            position.lsn < oldest_lsn
            # A rewind copies the primary's segments, which can start after the fork.
            or await asyncio.to_thread(has_wal_gap, Path(config.data_directory), int(oldest_lsn))
            or await _has_diverged_before_fork(config, status)
        ):
            return position
    return None


async def _has_diverged_before_fork(config: DatabaseStartConfig, status: dict[str, Any]) -> bool:
    """Return whether this standby refuses to replay the WAL that it has received of an earlier timeline.

    A primary that resumed from a snapshot has written its own records there. Patroni compares only the LSNs.
    """
    wal = status.get("xlog", {})
    starts = await asyncio.to_thread(read_timeline_starts, Path(config.data_directory))
    fork_lsn = max(starts.values(), default=0)
    end_lsn = min(wal.get("received_location") or 0, fork_lsn)
    return (wal.get("replayed_location") or end_lsn) < end_lsn and await query_condition(
        config.local_node.superuser_url, HAS_REPLAYED_ALL_WAL
    )
