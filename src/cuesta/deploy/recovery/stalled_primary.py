"""Replaces a primary that cannot write, as with a hung disk. Its Patroni would renew the lease forever.

The standbys detect this and reassign the lease, because any process on the failed machine can block. Safety
does not depend on the detection: the successor is a synchronous standby, without which the former primary
cannot commit.
"""

import asyncio
import time
from typing import NamedTuple

import structlog

from cuesta.deploy.probes import PROBE_TIMEOUT_S, Client, query_condition
from cuesta.deploy.recovery.database_start import DatabaseStartConfig
from cuesta.deploy.recovery.leader_state import LeaderState, fetch_leader_state
from cuesta.deploy.recovery.peer import Peer

CHECK_INTERVAL_S = 1
STALL_TIMEOUT_S = 10  # A disk that completes one flush within this time is only busy.
WRITE_PROBE = "SELECT set_config('synchronous_commit', 'local', false), pg_logical_emit_message(true, '', '')"

logger = structlog.get_logger()


class Observation(NamedTuple):
    state: LeaderState
    primary_name: str
    received_lsns: dict[str, int]
    """The end of each standby's WAL, by name. A primary sends only what it has flushed."""


async def replace_stalled_primary_forever(client: Client, config: DatabaseStartConfig) -> None:
    previous_lsn = None
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        lsn = await _fetch_received_lsn(client, config.local_node)
        if lsn and lsn == previous_lsn and (observation := await _detect_stall(client, config)):
            await _promote_successor(client, observation)
        previous_lsn = lsn


async def _detect_stall(client: Client, config: DatabaseStartConfig) -> Observation | None:
    """Return the latest observation if no write succeeds and no standby receives WAL for STALL_TIMEOUT_S."""
    if not (first := await _observe_cluster(client, config)):
        return None
    stalled_s = 0.0
    while True:
        started_at = time.monotonic()
        if await query_condition(config.peers[first.primary_name].superuser_url, WRITE_PROBE):
            return None
        await asyncio.sleep(started_at + CHECK_INTERVAL_S - time.monotonic())
        latest = await _observe_cluster(client, config)
        if not latest or latest.received_lsns != first.received_lsns:
            return None
        # A pause of this machine is no evidence against the primary.
        stalled_s += min(time.monotonic() - started_at, PROBE_TIMEOUT_S)
        if stalled_s + CHECK_INTERVAL_S >= STALL_TIMEOUT_S:  # The caller has observed the first interval.
            return latest


async def _observe_cluster(client: Client, config: DatabaseStartConfig) -> Observation | None:
    """Return None during a failover or `patronictl pause`, and unless both standbys answer."""
    state = await fetch_leader_state(client, [config.local_etcd_address])
    if not state or "member" in state.get_object("failover") or state.get_object("config").get("pause"):
        return None
    primary_name = state.get_object("sync").get("leader", "")
    if primary_name not in config.peers or state.values["leader"] not in ("", primary_name):
        return None
    received_lsns = {
        name: await _fetch_received_lsn(client, node)
        for name, node in config.nodes.items()
        if name != primary_name
    }
    return Observation(state, primary_name, received_lsns) if all(received_lsns.values()) else None


async def _fetch_received_lsn(client: Client, node: Peer) -> int:
    """Return 0 unless `node` is a running standby."""
    wal = (await node.fetch_status(client)).get("xlog", {})
    return max(wal.get("received_location") or 0, wal.get("replayed_location") or 0)


async def _promote_successor(client: Client, observation: Observation) -> None:
    state, primary_name, received_lsns = observation
    if candidates := received_lsns.keys() & state.list_synchronous_standbys():
        successor = max(candidates, key=received_lsns.__getitem__)
        if await state.transfer_lease(client, successor):
            logger.warning("stalled_primary_replaced", node=primary_name, successor=successor)
