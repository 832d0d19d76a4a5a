"""Keeps a primary that has resumed from a snapshot of its memory from overwriting its standbys' WAL.

Such a machine runs no start check, and cannot tell that it was rolled back. Its connections do break, though.
So while all standbys stream, the primary refuses further replication connections, and any snapshot has that
state. It admits them again only after comparing the standbys' WAL with its own (journal/memory-snapshots.md).
"""

import asyncio
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import structlog

from cuesta.deploy.probes import Client, fetch_body, query_condition
from cuesta.deploy.recovery.database_start import DatabaseStartConfig
from cuesta.deploy.recovery.leader_state import fetch_leader_state
from cuesta.deploy.recovery.wal_comparison import compare_wal

RULES_FILE = "replication_guard.conf"  # pg_hba.conf includes this file, and postgres.sh empties it.
CHECK_INTERVAL_S = 0.5

logger = structlog.get_logger()


async def guard_replication_forever(client: Client, config: DatabaseStartConfig) -> None:
    path = Path(config.data_directory).with_name(RULES_FILE)
    hosts = sorted({str(urlsplit(peer.superuser_url).hostname) for peer in config.peers.values()})
    refusing_rules = "".join(f"host replication all {host}/32 reject\n" for host in hosts)
    is_loaded = False  # A previous process can have ended between writing the rules and their reload.
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        status = await config.local_node.fetch_status(client)
        if (status.get("role"), status.get("state")) != ("primary", "running"):
            continue
        rules = refusing_rules if _list_streaming_names(config, status) == config.peers.keys() else ""
        try:
            if await asyncio.to_thread(path.read_text) != rules and (
                rules or await _verify_standbys(client, config, status)
            ):
                is_loaded = False
                await asyncio.to_thread(path.write_text, rules)
        except FileNotFoundError:
            continue  # An earlier release has started this server.
        except OSError as error:
            logger.error("replication_guard_failed", node=config.name, reason=str(error))
        is_loaded = is_loaded or await query_condition(
            config.local_node.superuser_url, "SELECT pg_reload_conf()"
        )


def _list_streaming_names(config: DatabaseStartConfig, status: dict[str, Any]) -> set[str]:
    senders = status.get("replication", [])
    return config.peers.keys() & {
        each["application_name"] for each in senders if each["state"] == "streaming"
    }


async def _verify_standbys(client: Client, config: DatabaseStartConfig, status: dict[str, Any]) -> bool:
    """Return whether the standbys may connect. If one has WAL that this node lacks, give up the lease."""
    results = await asyncio.gather(
        *(compare_wal(client, config.local_node, peer, status["timeline"]) for peer in config.peers.values())
    )
    comparisons = {name: result for name, result in zip(config.peers, results, strict=True) if result}
    if not any(each.is_divergent for each in comparisons.values()):
        return bool(comparisons)
    logger.error("standby_has_unknown_wal", node=config.name)
    if not _list_streaming_names(
        config, status
    ):  # No commit can have been acknowledged after the comparison.
        await _hand_over(client, config, max(comparisons, key=comparisons.__getitem__))
    return False


async def _hand_over(client: Client, config: DatabaseStartConfig, successor: str) -> None:
    """This node is then copied again, because its WAL diverges before the point that a rewind assumes."""
    state = await fetch_leader_state(client, config.etcd_addresses)
    if state and state.values["leader"] == config.name and await state.transfer_lease(client, successor):
        logger.error("rolled_back_primary_replaced", node=config.name, successor=successor)
        while not await _request_copy(client, config):  # noqa: ASYNC110
            await asyncio.sleep(CHECK_INTERVAL_S)


async def _request_copy(client: Client, config: DatabaseStartConfig) -> bool:
    """Return whether another node is the primary, and Patroni has begun to copy its data."""
    for peer in config.peers.values():
        if await peer.fetch_status(client, "primary"):
            url = f"https://{config.local_node.api_address}/reinitialize"
            return await fetch_body(client, url, {"force": True}) is not None
    return False
