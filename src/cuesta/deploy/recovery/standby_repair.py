"""Copies a standby again when the primary no longer has the WAL that it needs. Patroni only retries."""

import asyncio
from pathlib import Path

import structlog

from cuesta.deploy.errors import ClusterError
from cuesta.deploy.probes import Client, fetch_body, query_value
from cuesta.deploy.recovery.database_start import DatabaseStartConfig
from cuesta.deploy.recovery.peer import is_disconnected_standby
from cuesta.deploy.recovery.wal_position import WalPosition, read_last_record_position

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
    """Return this standby's position if it is not streaming, and all of the primary's WAL is later."""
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
        if position.lsn < (await query_value(peer.superuser_url, OLDEST_PRIMARY_LSN) or 0):
            return position
    return None
