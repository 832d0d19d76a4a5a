"""Stops commits from waiting for a standby that is far behind the other one, as on a slow link.

With one synchronous standby instead of two, Patroni selects the one with more WAL, and keeps it for as long
as it streams. The other is added again before it can take over, so one of them can always be promoted.
"""

import asyncio
from typing import NamedTuple

import structlog

from cuesta.deploy.configuration import SYNCHRONOUS_NODE_COUNT
from cuesta.deploy.probes import Client, query_value
from cuesta.deploy.recovery.database_start import DatabaseStartConfig
from cuesta.deploy.recovery.leader_state import fetch_leader_state

CHECK_INTERVAL_S = 1
MAX_LAG_BYTES = 2**20

_COUNT_SETTING = "synchronous_node_count"
_SELECT_LEAD = f"""
    SELECT (
        (array_agg(application_name ORDER BY flush_lsn DESC))[1],
        (max(flush_lsn) - min(flush_lsn) > {MAX_LAG_BYTES}) IS TRUE,
        (pg_current_wal_flush_lsn() - max(flush_lsn) <= {MAX_LAG_BYTES}) IS TRUE
    ) FROM pg_stat_replication
    WHERE flush_lsn IS NOT NULL AND application_name = ANY (string_to_array('{{}}', ','))
"""

logger = structlog.get_logger()


class Lead(NamedTuple):
    name: str | None  # This is the standby with the most WAL.
    is_far_ahead: bool
    is_current: bool  # Otherwise the primary's own link can be slow, and the lead can alternate.


async def exclude_slow_standby_forever(client: Client, config: DatabaseStartConfig) -> None:
    query = _SELECT_LEAD.format(",".join(config.peers))
    count = None  # Another primary can have left either count.
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        is_primary = await config.local_node.fetch_status(client, "primary")
        if not is_primary or not (row := await query_value(config.local_node.superuser_url, query)):
            count = None
        elif (lead := Lead(*row)).is_far_ahead or count != SYNCHRONOUS_NODE_COUNT:
            count = await _update_count(client, config, lead)


async def _update_count(client: Client, config: DatabaseStartConfig, lead: Lead) -> int | None:
    """Return the count of synchronous standbys that etcd now requests, or None after a failure."""
    state = await fetch_leader_state(client, [config.local_etcd_address, *config.etcd_addresses])
    if not state or not (settings := state.get_object("config")):
        return None
    previous_count = settings.get(_COUNT_SETTING)
    can_exclude = lead.is_far_ahead and lead.name in state.list_synchronous_standbys()
    count = 1 if can_exclude and (lead.is_current or previous_count == 1) else SYNCHRONOUS_NODE_COUNT
    if count != previous_count:
        if not await state.compare_and_set(client, {"config": settings | {_COUNT_SETTING: count}}):
            return None
        logger.warning("synchronous_standby_count_changed", node=config.name, count=count)
    return count
