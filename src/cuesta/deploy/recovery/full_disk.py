"""Takes a node whose disk is full out of service, if the other two can work alone (journal/full-disks.md).

Such a node goes on writing WAL into recycled segments, so it looks healthy. As the primary it cannot extend a
table, and as a standby it could be elected, but not promoted.
"""

import asyncio
from pathlib import Path

import structlog

from cuesta.deploy.configuration import SUFFICIENT_FREE_BYTES
from cuesta.deploy.files import measure_disk_space
from cuesta.deploy.health_reports import SELECT_HEALTH_REPORTS
from cuesta.deploy.probes import Client, fetch_body, query_value
from cuesta.deploy.recovery.database_start import DatabaseStartConfig
from cuesta.deploy.recovery.leader_state import LeaderState, fetch_leader_state

CHECK_INTERVAL_S = 1
MIN_FREE_BYTES = SUFFICIENT_FREE_BYTES // 2  # The difference keeps a node from leaving and returning in turn.

_LIST_WORKING_NODES = f"""
    SELECT array_agg(name ORDER BY flush_lsn DESC)
    FROM ({SELECT_HEALTH_REPORTS}) AS reports LEFT JOIN pg_stat_replication ON application_name = name
    WHERE free_bytes >= {SUFFICIENT_FREE_BYTES} AND (state = 'streaming' OR name = '{{leader_name}}')
"""
_END_REPLICATION = "SELECT pg_terminate_backend(pid) FROM pg_stat_replication WHERE application_name = '{}'"

logger = structlog.get_logger()


async def withdraw_on_full_disk_forever(client: Client, config: DatabaseStartConfig) -> None:
    needs_reload = False
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        if await is_space_below(config, MIN_FREE_BYTES):
            needs_reload = True
            await _withdraw_node(client, config)
        elif needs_reload:  # Patroni does not repeat a write of postgresql.conf that has failed.
            url = f"https://{config.local_node.api_address}/reload"
            needs_reload = await fetch_body(client, url, {}) is None


async def is_space_below(config: DatabaseStartConfig, free_bytes: int) -> bool:
    space = await asyncio.to_thread(measure_disk_space, Path(config.data_directory).parent)
    return space.free_bytes < free_bytes


async def find_substitute(config: DatabaseStartConfig, state: LeaderState) -> str | None:
    """Return the other synchronous standby with the most WAL, if both peers replicate and have space."""
    leader_name = state.values["leader"]
    if not (leader := config.nodes.get(leader_name)):
        return None
    names = await query_value(leader.superuser_url, _LIST_WORKING_NODES.format(leader_name=leader_name)) or []
    candidates = config.peers.keys() & state.list_synchronous_standbys()
    return next(filter(candidates.__contains__, names), None) if config.peers.keys() <= set(names) else None


async def _withdraw_node(client: Client, config: DatabaseStartConfig) -> None:
    state = await fetch_leader_state(client, config.ordered_etcd_addresses)
    if not state or state.get_object("config").get("pause"):
        return
    if not (substitute := await find_substitute(config, state)):
        return
    if leader := config.peers.get(state.values["leader"]):  # `replication_permit` prevents a new connection.
        is_withdrawn = await query_value(leader.superuser_url, _END_REPLICATION.format(config.name))
    else:
        is_withdrawn = await state.transfer_lease(client, substitute)
    if is_withdrawn:
        logger.error("node_with_full_disk_withdrawn", node=config.name, substitute=substitute)
