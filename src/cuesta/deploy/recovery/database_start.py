"""What a database node does before each start of Patroni, in local clusters and in production.

Patroni promotes the leader or a synchronous standby that etcd's sync key names, whatever is on its disk.
A node cannot tell whether its own disk is old, so it gives up that eligibility whenever it starts:

- A standby starts at once. The primary makes it synchronous again after it has caught up.
- The leader releases its lease, and starts only after a node with every acknowledged commit is selected.

A synchronous standby that has not restarted is such a node. Otherwise the leader compares enough disks that
each commit is on two of them, so the longest WAL is complete even if one disk is old or empty.
"""

import asyncio
import time
from pathlib import Path
from typing import TextIO

import msgspec

from cuesta.deploy.configuration import SYNCHRONOUS_NODE_COUNT
from cuesta.deploy.credentials import TlsIdentity
from cuesta.deploy.probes import Client, create_client
from cuesta.deploy.recovery.blocking import StartBlockedError, retry_while_blocked
from cuesta.deploy.recovery.leader_state import Changes, LeaderState, fetch_leader_state
from cuesta.deploy.recovery.peer import Peer
from cuesta.deploy.recovery.position_survey import PositionSurvey
from cuesta.deploy.recovery.wal_position import EMPTY_DISK, read_last_record_position

# A name with this prefix matches no Patroni member, but still records which standby was synchronous.
RESTARTED_PREFIX = "restarted:"


class DatabaseStartConfig(msgspec.Struct, frozen=True):
    name: str
    data_directory: str
    pg_waldump: str
    etcd_addresses: list[str]
    local_node: Peer
    peers: dict[str, Peer]
    """The other database nodes, by name."""
    identity: TlsIdentity
    required_parameters: dict[str, str]
    """PostgreSQL parameters that this node sets for the running nodes too, such as those of TLS."""

    @property
    def nodes(self) -> dict[str, Peer]:
        return {self.name: self.local_node, **self.peers}

    @property
    def local_etcd_address(self) -> str:
        return self.etcd_addresses[sorted(self.nodes).index(self.name)]

    @property
    def ordered_etcd_addresses(self) -> list[str]:
        """The local member is first, because another can be on a machine that does not answer."""
        return sorted(self.etcd_addresses, key=lambda address: address != self.local_etcd_address)


async def prepare_database_start(config: DatabaseStartConfig, log: TextIO) -> None:
    """Wait, without a timeout, until starting Patroni cannot lose an acknowledged commit."""
    async with create_client(config.identity) as client:
        survey = PositionSurvey(client)
        await retry_while_blocked("Patroni", lambda: _attempt_start(client, config, survey), log)


async def _attempt_start(client: Client, config: DatabaseStartConfig, survey: PositionSurvey) -> None:
    state = await fetch_leader_state(client, config.etcd_addresses)
    if state is None:
        raise StartBlockedError("etcd has no quorum")
    _move_partial_data_aside(Path(config.data_directory), state)
    changes = _build_withdrawal(state, config.name) | _build_settings_update(state, config)
    if state.get_object("sync").get("leader") != config.name:
        await _apply_changes(client, state, changes)
        return
    if changes:
        await _apply_changes(client, state, changes)
        raise StartBlockedError("the node was the leader")
    successor = state.values["leader"] or await _request_failover(client, config, state, survey)
    if successor != config.name:
        raise StartBlockedError(f"{successor} has not been promoted yet")


def _move_partial_data_aside(data_directory: Path, state: LeaderState) -> None:
    """Patroni would adopt a half-initialized database, and never replaces one without a control file."""
    # A database that was restored during the bootstrap is complete, and has a history file.
    required_pattern = "pg_wal/*.history" if state.is_bootstrap_unfinished else "global/pg_control"
    if any(data_directory.glob("*")) and not any(data_directory.glob(required_pattern)):
        data_directory.rename(data_directory.with_suffix(f".unfinished-{time.time_ns()}"))


def _build_withdrawal(state: LeaderState, name: str) -> Changes:
    """Remove the lease, the pending failover and the synchronous standby role of node `name`."""
    changes: Changes = {}
    if state.values["leader"] == name:
        changes["leader"] = None
    if state.get_object("failover").get("member") == name:
        changes["failover"] = None
    sync = state.get_object("sync")
    if name in (standbys := state.list_synchronous_standbys()):
        standbys[standbys.index(name)] = RESTARTED_PREFIX + name
        sync["sync_standby"] = ",".join(standbys)
    if sync and sync.get("leader") != name:
        # Even if the value is unchanged, its new revision aborts a decision based on the previous disk.
        changes["sync"] = sync
    return changes


def _build_settings_update(state: LeaderState, config: DatabaseStartConfig) -> Changes:
    """Patroni copies the cluster's settings from its file only once, so an upgrade has to add new ones."""
    if not (settings := state.get_object("config")):
        return {}
    settings["synchronous_node_count"] = SYNCHRONOUS_NODE_COUNT
    settings["postgresql"]["parameters"] |= config.required_parameters
    return {} if settings == state.get_object("config") else {"config": settings}


async def _request_failover(
    client: Client, config: DatabaseStartConfig, state: LeaderState, survey: PositionSurvey
) -> str:
    """Return the candidate. A pending failover, such as an operator's, is kept."""
    failover = state.get_object("failover")
    if "member" not in failover or "leader" in failover:
        for name in config.peers.keys() & state.list_synchronous_standbys():
            if await config.peers[name].fetch_status(client, "health"):
                return "a synchronous standby"  # Patroni selects the one with more WAL.
        failover = {"member": await _select_successor(config, state, survey)}
        await _apply_changes(client, state, {"failover": failover, "positions": None})
    return str(failover["member"])


async def _select_successor(config: DatabaseStartConfig, state: LeaderState, survey: PositionSurvey) -> str:
    synchronous_names = [name.removeprefix(RESTARTED_PREFIX) for name in state.list_synchronous_standbys()]
    names = synchronous_names or list(config.peers)
    result = await survey.fetch_positions(state, {name: config.peers[name] for name in names})
    positions = result.positions
    # Each synchronous standby has every commit. While none is recorded, any standby can acknowledge one.
    if len(positions) < (1 if synchronous_names else len(names)):
        missing_names = " or ".join(name for name in names if name not in positions)
        raise StartBlockedError(
            f"{missing_names} may have newer commits, and has not reported its WAL position"
        )
    own_position = await asyncio.to_thread(
        read_last_record_position, config.pg_waldump, Path(config.data_directory)
    )
    if own_position == EMPTY_DISK and (max if synchronous_names else min)(positions.values()) == EMPTY_DISK:
        raise StartBlockedError("the disks of the leader and of a standby are both empty")
    most_advanced = result.find_most_advanced()
    # If the positions are equal, this node's last record starts where the standby's WAL ends.
    if own_position >= positions[most_advanced]:
        return config.name
    if most_advanced in result.stopped_names:
        raise StartBlockedError(f"{most_advanced} has the longest WAL, and has not finished starting")
    return most_advanced


async def _apply_changes(client: Client, state: LeaderState, changes: Changes) -> None:
    if not await state.compare_and_set(client, changes):
        raise StartBlockedError("an update of etcd failed or conflicted with another")
