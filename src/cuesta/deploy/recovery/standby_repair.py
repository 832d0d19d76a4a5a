"""Copies a standby again when it cannot start, or the primary's WAL cannot continue its own.

Patroni only retries.
"""

import asyncio
from pathlib import Path
from typing import Any

import structlog

from cuesta.deploy.configuration import SUFFICIENT_FREE_BYTES
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.probes import Client, fetch_body, query_value
from cuesta.deploy.recovery.database_start import DatabaseStartConfig
from cuesta.deploy.recovery.full_disk import is_space_below
from cuesta.deploy.recovery.leader_state import fetch_leader_state
from cuesta.deploy.recovery.peer import has_streaming_standby, is_disconnected_standby
from cuesta.deploy.recovery.wal_fingerprint import WalFingerprint, contains_wal, read_last_fingerprint
from cuesta.deploy.recovery.wal_position import has_wal_gap

CHECK_INTERVAL_S = 5
FAILED_START_CHECK_COUNT = 4
# In the last state, the server runs, but Patroni cannot query it.
FAILED_STATES = "stopped", "start failed", "restart failed", "crashed", "unknown"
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
    previous_end = None
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        end = await _find_unrecoverable_end(client, config)
        if end and end == previous_end:
            await _request_copy(client, config, f"no primary continues the WAL at {end.end_lsn}", force=True)
        previous_end = end


async def replace_damaged_data_forever(client: Client, config: DatabaseStartConfig) -> None:
    """Copy once for each series of failed starts, because the cause need not be in the data."""
    failure_count, is_copied = 0, False
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        status = await config.local_node.fetch_status(client)
        if status.get("replication_state") == "streaming" or status.get("xlog", {}).get("location"):
            failure_count, is_copied = 0, False
        elif status.get("state") in FAILED_STATES and not status.get("pause") and not is_copied:
            has_failed = await _can_replace_data(client, config) and not await _may_be_rewinding(
                client, config
            )
            failure_count = failure_count + 1 if has_failed else 0
            if failure_count >= FAILED_START_CHECK_COUNT:
                is_copied = await _request_copy(client, config, "the server does not start", force=False)
                failure_count = 0


async def _may_be_rewinding(client: Client, config: DatabaseStartConfig) -> bool:
    """The server is also stopped before and during a rewind, which gives the data directory another name."""
    if not await asyncio.to_thread(Path(config.data_directory).exists):
        return True
    state = await fetch_leader_state(client, config.ordered_etcd_addresses)
    return state is None or await state.is_checkpoint_pending(client)


async def _can_replace_data(client: Client, config: DatabaseStartConfig) -> bool:
    """Return whether the disk has space, and both other nodes have the current data."""
    statuses = await asyncio.gather(*(peer.fetch_status(client, "primary") for peer in config.peers.values()))
    return any(map(has_streaming_standby, statuses)) and not await is_space_below(
        config, SUFFICIENT_FREE_BYTES
    )


async def _request_copy(client: Client, config: DatabaseStartConfig, reason: str, force: bool) -> bool:
    """Return whether Patroni has accepted the request. `force` cancels its current action."""
    url = f"https://{config.local_node.api_address}/reinitialize"
    if await fetch_body(client, url, {"force": force}) is None:
        return False
    logger.warning("standby_reinitializing", node=config.name, reason=reason)
    return True


async def _find_unrecoverable_end(client: Client, config: DatabaseStartConfig) -> WalFingerprint | None:
    """Return the end of this standby's WAL if it is disconnected, and diverges or precedes the primary's."""
    if not is_disconnected_standby(await config.local_node.fetch_status(client)):
        return None
    data_directory = Path(config.data_directory)
    try:
        end = await asyncio.to_thread(read_last_fingerprint, config.pg_waldump, data_directory)
    except (ClusterError, OSError):
        return None
    for peer in config.peers.values():
        await query_value(peer.superuser_url, DROP_INVALID_SLOTS)
        oldest_lsn = await query_value(peer.superuser_url, OLDEST_PRIMARY_LSN)
        if (end and oldest_lsn) and (
            end.end_lsn < oldest_lsn
            # A rewind copies the primary's segments, which can start after the fork.
            or await asyncio.to_thread(has_wal_gap, data_directory, int(oldest_lsn))
            # Patroni compares only positions, so it does not rewind WAL that diverges before a fork.
            or (
                _supersedes_wal(await peer.fetch_status(client, "primary"), end)
                and await contains_wal(peer.superuser_url, end) is False
            )
        ):
            return end
    return None


def _supersedes_wal(primary_status: dict[str, Any], end: WalFingerprint) -> bool:
    """Otherwise the primary can have been rolled back, and this node can have the only copy of a commit."""
    return (primary_status.get("timeline") or 0) > end.timeline or has_streaming_standby(primary_status)
