"""What a member does before each start of etcd, in local clusters and in production.

A member with an old or empty disk has forgotten votes and log entries, and cannot tell. So:

- If the other two have a quorum, they replace it with a new member, which gets its log from them.
- Otherwise it waits for both, and the stopped member with the shortest log stays out until it can be
  replaced. Each commit is on two disks, so with one old disk the longest log is complete. Only that log can
  win an election between the two members that run.
- If a replacement was interrupted, every commit is on both of the other disks. The longer log starts
  first, and the other member then votes for it, with any disk.
- A cluster is created only if none of the three has ever had a leader.
"""

import asyncio
import json
from pathlib import Path
from typing import Literal, NamedTuple, TextIO

import msgspec

from cuesta.deploy.credentials import TlsIdentity
from cuesta.deploy.probes import Client, create_client, fetch_body
from cuesta.deploy.recovery.blocking import StartBlockedError, retry_while_blocked
from cuesta.deploy.recovery.etcd_exchange import RUNNING, PositionExchange
from cuesta.deploy.recovery.etcd_log import read_member_id
from cuesta.deploy.recovery.etcd_replacement import (
    JOINING,
    begin_join,
    commit_on_other_members,
    discard_log,
    read_member_position,
    register_new_id,
)

BOOTSTRAP_TERM = 1  # The term of the initial membership entries, which precede the first election.
# A member that has just started lists earlier members while it replays its log. A leader without a quorum
# also resigns within this time.
MEMBERSHIP_SETTLING_TIME_S = 2


class StartMode(NamedTuple):
    cluster_state: Literal["new", "existing"]
    """The value of etcd's initial-cluster-state."""
    absent_member: str | None = None
    """A member that was removed, and has not been added again. etcd joins only with an exact member list."""

    @property
    def config_name(self) -> str:
        suffix = f"-without-{self.absent_member}" if self.absent_member else ""
        return f"etcd-{self.cluster_state}{suffix}.yml"


class EtcdAddresses(msgspec.Struct, frozen=True):
    peer: str
    client: str


class EtcdStartConfig(msgspec.Struct, frozen=True):
    name: str
    data_directory: str
    config_directory: str
    peer_listen_address: str
    members: dict[str, EtcdAddresses]

    @property
    def other_members(self) -> dict[str, EtcdAddresses]:
        return {name: addresses for name, addresses in self.members.items() if name != self.name}

    def list_start_modes(self) -> list[StartMode]:
        return [StartMode("new"), *(StartMode("existing", name) for name in (None, *self.other_members))]


async def prepare_etcd_start(config: EtcdStartConfig, log: TextIO) -> StartMode:
    """Wait, without a timeout, until starting etcd cannot lose a commit."""
    data_directory, config_directory = Path(config.data_directory), Path(config.config_directory)
    position = await asyncio.to_thread(read_member_position, data_directory)
    async with create_client(TlsIdentity.from_directory(config_directory)) as client:
        exchange = PositionExchange(client, config.name, position)
        async with exchange.serve_position(config.peer_listen_address, config_directory):
            return await retry_while_blocked("etcd", lambda: _attempt_start(client, config, exchange), log)


async def _attempt_start(client: Client, config: EtcdStartConfig, exchange: PositionExchange) -> StartMode:
    positions = {
        name: position
        for name, addresses in config.other_members.items()
        if (position := await exchange.fetch_position(name, addresses.peer))
    }
    reported_positions = [exchange.reported_positions.get(name, RUNNING) for name in config.members]
    if JOINING not in reported_positions and max(reported_positions).term <= BOOTSTRAP_TERM:
        return StartMode("new")
    running_members = [config.members[name] for name, position in positions.items() if position == RUNNING]
    has_log = exchange.position > JOINING
    longer_log_count = sum(
        (exchange.position, config.name) < (peer_position, name) for name, peer_position in positions.items()
    )
    if unreachable_names := config.other_members.keys() - positions.keys():
        if exchange.is_disk_confirmed and has_log:
            return StartMode("existing")
        if exchange.is_disk_confirmed and exchange.position == JOINING and running_members:
            return await _restore_quorum(client, config, running_members[0])
        raise StartBlockedError(
            f"no answer from {' or '.join(sorted(config.members[name].peer for name in unreachable_names))}; "
            "if one machine cannot be started, run `cuesta deploy resume`"
        )
    if len(running_members) == len(positions):
        api_address = running_members[0].client
        cluster_position = await commit_on_other_members(client, api_address)
        await asyncio.to_thread(begin_join, Path(config.data_directory), cluster_position)
        exchange.position = JOINING
        await register_new_id(client, api_address, config.members[config.name].peer)
        return StartMode("existing")
    is_other_joining = JOINING in positions.values()
    if is_other_joining and running_members:
        return await _restore_quorum(client, config, running_members[0])
    if not has_log:
        raise StartBlockedError("the disk has no log, and the other members have no quorum")
    if longer_log_count >= (1 if is_other_joining else len(positions)):
        raise StartBlockedError("the members with longer logs start first")
    return StartMode("existing")


async def _restore_quorum(
    client: Client, config: EtcdStartConfig, running_member: EtcdAddresses
) -> StartMode:
    """Prepare to vote for `running_member`, whose log is complete, under the id that it knows."""
    member_ids = await _fetch_member_ids(client, running_member)
    await asyncio.sleep(MEMBERSHIP_SETTLING_TIME_S)
    own_id = member_ids.get(config.members[config.name].peer)
    if not own_id or member_ids != await _fetch_member_ids(client, running_member):
        raise StartBlockedError(f"{running_member.peer} has no id for this member")
    data_directory = Path(config.data_directory)
    if own_id != await asyncio.to_thread(read_member_id, data_directory):
        await asyncio.to_thread(discard_log, data_directory)
    absent_names = (name for name, addresses in config.members.items() if addresses.peer not in member_ids)
    return StartMode("existing", next(absent_names, None))


async def _fetch_member_ids(client: Client, member: EtcdAddresses) -> dict[str, int]:
    """Return the ids by peer address. Only the peer port answers without a quorum."""
    entries = json.loads(await fetch_body(client, f"https://{member.peer}/members") or "[]")
    return {entry["peerURLs"][0].removeprefix("https://"): entry["id"] for entry in entries or []}
