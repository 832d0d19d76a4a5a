"""What a database node does before each start of Patroni, in local clusters and in production.

Patroni promotes the leader or the synchronous standby that etcd's sync key names, whatever is on its disk.
A node cannot tell whether its own disk is old, so it gives up that eligibility whenever it starts:

- A standby starts at once. The primary makes it synchronous again after it has caught up.
- The leader releases its lease, and starts only after a node with every acknowledged commit is selected.

A synchronous standby that has not restarted is such a node. Otherwise the leader compares all disks that can
hold a commit. Each commit is on two of them, so the longest WAL is complete even if one disk is old or empty.
"""

import asyncio
from pathlib import Path
from typing import TextIO

import msgspec
from pyreqwest.client import Client

from cuesta.deploy.credentials import TlsIdentity
from cuesta.deploy.leader_state import Changes, LeaderState, fetch_leader_state
from cuesta.deploy.probes import create_client
from cuesta.deploy.wal_position import EMPTY_DISK, Peer, fetch_final_position, read_last_record_position

RETRY_INTERVAL_S = 0.5  # Half of Patroni's loop_wait.
# A name with this prefix matches no Patroni member, but still records which standby was synchronous.
RESTARTED_PREFIX = "restarted:"


class RejoinConfig(msgspec.Struct, frozen=True):
    name: str
    data_directory: str
    pg_waldump: str
    etcd_addresses: list[str]
    peers: dict[str, Peer]
    """The other database nodes, by name."""
    identity: TlsIdentity


class _StartBlockedError(Exception):
    """Patroni must not start yet."""


async def wait_until_safe_to_start(config: RejoinConfig, log: TextIO) -> None:
    """Wait, without a timeout, until starting Patroni cannot lose an acknowledged commit."""
    logged_reason = None
    async with create_client(config.identity) as client:
        while True:
            try:
                return await _prepare_start(client, config)
            except _StartBlockedError as error:
                if str(error) != logged_reason:
                    logged_reason = str(error)
                    print(f"Waiting to start Patroni: {error}", file=log, flush=True)
            await asyncio.sleep(RETRY_INTERVAL_S)


async def _prepare_start(client: Client, config: RejoinConfig) -> None:
    state = await fetch_leader_state(client, config.etcd_addresses)
    if state is None:
        raise _StartBlockedError("etcd has no quorum")
    changes = _build_withdrawal(state, config.name)
    if state.get_object("sync").get("leader") != config.name:
        await _apply_changes(client, state, changes)
        return
    if changes:
        await _apply_changes(client, state, changes)
        raise _StartBlockedError("the node was the leader")
    successor = state.values["leader"] or await _request_failover(client, config, state)
    if successor != config.name:
        raise _StartBlockedError(f"{successor} has not been promoted yet")


def _build_withdrawal(state: LeaderState, name: str) -> Changes:
    """Remove the lease, the pending failover and the synchronous standby role of node `name`."""
    changes: Changes = {}
    if state.values["leader"] == name:
        changes["leader"] = None
    if state.get_object("failover").get("member") == name:
        changes["failover"] = None
    sync = state.get_object("sync")
    if sync.get("sync_standby") == name:
        sync["sync_standby"] = RESTARTED_PREFIX + name
    if sync and sync.get("leader") != name:
        # Even if the value is unchanged, its new revision aborts a decision based on the previous disk.
        changes["sync"] = sync
    return changes


async def _request_failover(client: Client, config: RejoinConfig, state: LeaderState) -> str:
    """Return the candidate. A pending failover, such as an operator's, is kept; a switchover is replaced."""
    failover = state.get_object("failover")
    if "member" not in failover or "leader" in failover:
        failover = {"member": await _select_successor(client, config, state)}
        await _apply_changes(client, state, {"failover": failover})
    return str(failover["member"])


async def _select_successor(client: Client, config: RejoinConfig, state: LeaderState) -> str:
    standby: str = state.get_object("sync").get("sync_standby") or ""
    if standby in config.peers:
        return standby
    # While no standby is recorded as synchronous, any standby can acknowledge a commit.
    names = [standby.removeprefix(RESTARTED_PREFIX)] if standby else list(config.peers)
    positions = {}
    for name in names:
        if (position := await fetch_final_position(client, config.peers[name])) is None:
            raise _StartBlockedError(f"{name} may have newer commits, and has not reported its WAL position")
        positions[name] = position
    own_position = await asyncio.to_thread(
        read_last_record_position, config.pg_waldump, Path(config.data_directory)
    )
    if own_position == EMPTY_DISK and EMPTY_DISK in positions.values():
        raise _StartBlockedError("the disks of the leader and of a standby are both empty")
    most_advanced = max(names, key=positions.__getitem__)
    # If the positions are equal, this node's last record starts where the standby's WAL ends.
    return config.name if own_position >= positions[most_advanced] else most_advanced


async def _apply_changes(client: Client, state: LeaderState, changes: Changes) -> None:
    if not await state.compare_and_set(client, changes):
        raise _StartBlockedError("an update of etcd failed or conflicted with another")
