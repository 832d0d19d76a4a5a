"""Keeps a primary that has resumed from a snapshot of its memory from overwriting its standbys' WAL.

Such a machine runs no start check, and cannot tell that it was rolled back. Its connections do break, though.
So the primary refuses replication connections from each standby that streams or is down, and a snapshot has
that state. It admits one only after comparing the standbys' WAL with its own (journal/memory-snapshots.md).
"""

import asyncio
from contextlib import suppress
from itertools import compress
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import structlog

from cuesta.deploy.probes import Client, fetch_body, query_condition, query_value
from cuesta.deploy.recovery.database_start import RESTARTED_PREFIX, DatabaseStartConfig
from cuesta.deploy.recovery.leader_state import fetch_leader_state
from cuesta.deploy.recovery.peer import Peer
from cuesta.deploy.recovery.wal_comparison import WalComparison, compare_wal
from cuesta.deploy.recovery.wal_position import fetch_final_positions

RULES_FILE = "replication_guard.conf"  # pg_hba.conf includes this file, and postgres.sh empties it.
ROLLBACK_FILE = "rolled_back"  # While the data directory has this file, postgres.sh keeps the rules.
CHECK_INTERVAL_S = 0.5
FALLBACK_INTERVAL_S = 3
IS_REFUSING = "SELECT bool_or(auth_method = 'reject') FROM pg_hba_file_rules"

_EMPTY_RULES = f"""DO $$ BEGIN
    EXECUTE format('COPY (SELECT 1 LIMIT 0) TO %L', current_setting('data_directory') || '/../{RULES_FILE}');
    PERFORM pg_reload_conf();
END $$"""

logger = structlog.get_logger()


async def guard_replication_forever(client: Client, config: DatabaseStartConfig) -> None:
    path = Path(config.data_directory).with_name(RULES_FILE)
    is_loaded = False  # A previous process can have ended between writing the rules and their reload.
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        if not (status := await _fetch_primary_status(client, config)):
            await _copy_if_rolled_back(client, config)
            continue
        rules = await _build_rules(client, config, status)
        try:
            current_rules = set((await asyncio.to_thread(path.read_text)).splitlines(keepends=True))
            if (
                rules != current_rules
                and (rules > current_rules or await _verify_standbys(client, config, status))
                and await _fetch_primary_status(client, config)  # A probe's timeout can outlast a demotion.
            ):
                is_loaded = False
                await asyncio.to_thread(path.write_text, "".join(sorted(rules)))
        except FileNotFoundError:
            continue  # An earlier release has started this server.
        except OSError as error:
            logger.error("replication_guard_failed", node=config.name, reason=str(error))
        is_loaded = is_loaded or await query_condition(
            config.local_node.superuser_url, "SELECT pg_reload_conf()"
        )


async def _copy_if_rolled_back(client: Client, config: DatabaseStartConfig) -> None:
    """Another node can take the lease before this one hands it over. The marker remains until the copy."""
    with suppress(OSError):
        if await asyncio.to_thread(Path(config.data_directory, ROLLBACK_FILE).exists):
            await _request_copy(client, config)


async def _has_other_primary(client: Client, config: DatabaseStartConfig) -> bool:
    return any(
        await asyncio.gather(*(peer.fetch_status(client, "primary") for peer in config.peers.values()))
    )


async def _fetch_primary_status(client: Client, config: DatabaseStartConfig) -> dict[str, Any]:
    """Return this node's status, which is empty unless it is a running primary."""
    status = await config.local_node.fetch_status(client)
    return status if (status.get("role"), status.get("state")) == ("primary", "running") else {}


async def _build_rules(client: Client, config: DatabaseStartConfig, status: dict[str, Any]) -> set[str]:
    """Refuse each peer's host, unless a standby there answers and does not stream."""
    hosts = {name: urlsplit(peer.superuser_url).hostname for name, peer in config.peers.items()}
    names = hosts.keys() - _list_streaming_names(config, status)
    statuses = await asyncio.gather(*(config.peers[name].fetch_status(client) for name in names))
    admitted_hosts = {hosts[name] for name in compress(names, statuses)}
    return {f"host replication all {host}/32 reject\n" for host in set(hosts.values()) - admitted_hosts}


async def admit_standby_forever(client: Client, config: DatabaseStartConfig) -> None:
    """End the refusal from this standby if the primary's own maintenance service does not."""
    was_refused = False
    while True:
        await asyncio.sleep(FALLBACK_INTERVAL_S)
        refusal = await _find_refusing_primary(client, config)
        if refusal and was_refused:
            primary, timeline = refusal
            comparisons = await _compare_standbys(client, config, primary, timeline)
            if comparisons and not any(each.is_divergent for each in comparisons.values()):
                await query_value(primary.superuser_url, _EMPTY_RULES)
        was_refused = bool(refusal)


async def _find_refusing_primary(client: Client, config: DatabaseStartConfig) -> tuple[Peer, int] | None:
    """Return the primary and its timeline, if it refuses connections and this standby has none."""
    status = await config.local_node.fetch_status(client)
    if not status or status.get("role") == "primary" or status.get("replication_state") == "streaming":
        return None
    for peer in config.peers.values():
        timeline = (await peer.fetch_status(client, "primary")).get("timeline")
        if timeline and await query_condition(peer.superuser_url, IS_REFUSING):
            return peer, timeline
    return None


async def _compare_standbys(
    client: Client, config: DatabaseStartConfig, primary: Peer, timeline: int
) -> dict[str, WalComparison]:
    """Return the result of each standby that answers, by name."""
    nodes = {config.name: config.local_node, **config.peers}
    standbys = {name: node for name, node in nodes.items() if node != primary}
    results = await asyncio.gather(
        *(compare_wal(client, primary, each, timeline) for each in standbys.values())
    )
    return {name: result for name, result in zip(standbys, results, strict=True) if result}


def _list_streaming_names(config: DatabaseStartConfig, status: dict[str, Any]) -> set[str]:
    senders = status.get("replication", [])
    return config.peers.keys() & {
        each["application_name"] for each in senders if each["state"] == "streaming"
    }


async def _verify_standbys(client: Client, config: DatabaseStartConfig, status: dict[str, Any]) -> bool:
    """Return whether the standbys may connect. If one has WAL that this node lacks, give up the lease."""
    comparisons = await _compare_standbys(client, config, config.local_node, status["timeline"])
    marker_path = Path(config.data_directory, ROLLBACK_FILE)
    if not comparisons:
        return False
    if not any(each.is_divergent for each in comparisons.values()):
        await asyncio.to_thread(marker_path.unlink, missing_ok=True)
        return True
    await asyncio.to_thread(marker_path.touch)  # The demotion's restart can precede the promotion.
    logger.error("standby_has_unknown_wal", node=config.name)
    # Unless a standby streams, no commit can have been acknowledged after the comparison.
    if not _list_streaming_names(config, status) and (
        successor := await _select_successor(client, config, comparisons)
    ):
        await _hand_over(client, config, successor)
    return False


async def _select_successor(
    client: Client, config: DatabaseStartConfig, comparisons: dict[str, WalComparison]
) -> str | None:
    """Return the standby with the longest WAL, or None while an absent one can have later commits."""
    standbys = {name: config.peers[name] for name, each in comparisons.items() if each.end_lsn}
    positions = await fetch_final_positions(client, standbys)
    state = await fetch_leader_state(client, config.etcd_addresses)
    if not state or len(positions) < len(standbys):
        return None
    names = await state.fetch_last_synchronous_standbys(client)
    synchronous_names = {name.removeprefix(RESTARTED_PREFIX) for name in names}
    if len(standbys) < len(config.peers) and synchronous_names.isdisjoint(standbys):
        logger.error("absent_standby_may_have_later_commits", names=sorted(config.peers.keys() - standbys))
        return None
    return max(positions, key=positions.__getitem__)


async def _hand_over(client: Client, config: DatabaseStartConfig, successor: str) -> None:
    """This node is then copied again, because its WAL diverges before the point that a rewind assumes."""
    state = await fetch_leader_state(client, config.etcd_addresses)
    if state and state.values["leader"] == config.name and await state.transfer_lease(client, successor):
        logger.error("rolled_back_primary_replaced", node=config.name, successor=successor)
        while not await _request_copy(client, config):  # noqa: ASYNC110
            await asyncio.sleep(CHECK_INTERVAL_S)


async def _request_copy(client: Client, config: DatabaseStartConfig) -> bool:
    """Return whether another node is the primary, and Patroni has begun to copy its data."""
    url = f"https://{config.local_node.api_address}/reinitialize"
    if not await _has_other_primary(client, config) or await fetch_body(client, url, {"force": True}) is None:
        return False
    with suppress(OSError):  # With the marker, a second request would cancel this copy.
        await asyncio.to_thread(Path(config.data_directory, ROLLBACK_FILE).unlink)
    return True
