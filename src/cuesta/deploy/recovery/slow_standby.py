"""Stops commits from waiting for a standby that is far behind the other one, as on a slow link.

Patroni's limit does that, but it compares a sole standby with the primary, and could then leave none that may
be promoted. The limit is therefore set only while two standbys differ by more.
"""

import asyncio

import structlog

from cuesta.deploy.probes import Client, query_value
from cuesta.deploy.recovery.database_start import DatabaseStartConfig
from cuesta.deploy.recovery.leader_state import fetch_leader_state

CHECK_INTERVAL_S = 1
MAX_LAG_BYTES = 2**20
LIMIT_SETTING = "maximum_lag_on_syncnode"

_HAS_SLOW_STANDBY = f"""
    SELECT (max(flush_lsn) - min(flush_lsn) > {MAX_LAG_BYTES}) IS TRUE FROM pg_stat_replication
    WHERE application_name = ANY (string_to_array('{{}}', ','))
"""

logger = structlog.get_logger()


async def exclude_slow_standby_forever(client: Client, config: DatabaseStartConfig) -> None:
    query = _HAS_SLOW_STANDBY.format(",".join(config.peers))
    is_limited = None  # Another primary can have left either state.
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        is_primary = await config.local_node.fetch_status(client, "primary")
        is_slow = await query_value(config.local_node.superuser_url, query) if is_primary else None
        if is_slow != is_limited:
            is_applied = is_slow is not None and await _set_limit(client, config, is_slow)
            is_limited = is_slow if is_applied else None


async def _set_limit(client: Client, config: DatabaseStartConfig, is_limited: bool) -> bool:
    """Return whether etcd is known to have that state."""
    state = await fetch_leader_state(client, [config.local_etcd_address, *config.etcd_addresses])
    if not state or not (settings := state.get_object("config")):
        return False
    if (settings.pop(LIMIT_SETTING, None) is not None) == is_limited:
        return True
    if is_limited:
        logger.warning("slow_standby_excluded", node=config.name)
        settings[LIMIT_SETTING] = MAX_LAG_BYTES
    return await state.compare_and_set(client, {"config": settings})
