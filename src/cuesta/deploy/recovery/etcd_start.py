"""What a member does before each start of etcd, in local clusters and in production.

A member with an old or empty disk has forgotten votes and log entries, and cannot tell. So:

- If the other two have a quorum, they replace it with a new member, which gets its log from them.
- Otherwise it waits for both, and the stopped member with the shortest log stays out until it can be
  replaced. Each commit is on two disks, so with one old disk the longest log is complete. Only that log can
  win an election between the two members that run.
- A cluster is created only if none of the three has ever had a leader.
"""

import asyncio
import shutil
from pathlib import Path
from typing import Literal, TextIO

import msgspec

from cuesta.deploy.credentials import TlsIdentity
from cuesta.deploy.files import sync_directory
from cuesta.deploy.probes import Client, create_client, fetch_json
from cuesta.deploy.recovery.blocking import StartBlockedError, retry_while_blocked
from cuesta.deploy.recovery.etcd_exchange import RUNNING, PositionExchange
from cuesta.deploy.recovery.etcd_log import EMPTY_LOG, read_log_position

BOOTSTRAP_TERM = 1  # This is the term of the initial membership entries, which precede the first election.

ClusterState = Literal["new", "existing"]  # These are the values of etcd's initial-cluster-state.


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


async def prepare_etcd_start(config: EtcdStartConfig, log: TextIO) -> ClusterState:
    """Wait, without a timeout, until starting etcd cannot lose a commit."""
    data_directory, config_directory = Path(config.data_directory), Path(config.config_directory)
    position = await asyncio.to_thread(read_log_position, data_directory)
    async with create_client(TlsIdentity.from_directory(config_directory)) as client:
        exchange = PositionExchange(client, config.name, position)
        async with exchange.serve_position(config.peer_listen_address, config_directory):
            return await retry_while_blocked("etcd", lambda: _attempt_start(client, config, exchange), log)


async def _attempt_start(client: Client, config: EtcdStartConfig, exchange: PositionExchange) -> ClusterState:
    positions = {
        name: position
        for name, addresses in config.other_members.items()
        if (position := await exchange.fetch_position(name, addresses.peer))
    }
    if all(exchange.reported_positions.get(name, RUNNING).term <= BOOTSTRAP_TERM for name in config.members):
        return "new"
    if unreachable_names := config.other_members.keys() - positions.keys():
        if exchange.position != EMPTY_LOG and exchange.is_disk_confirmed:
            return "existing"
        raise StartBlockedError(
            f"no answer from {' or '.join(sorted(config.members[name].peer for name in unreachable_names))}; "
            "if one machine cannot be started, run `cuesta deploy resume`"
        )
    if set(positions.values()) == {RUNNING}:
        await _replace_member(client, config)
        if exchange.position != EMPTY_LOG:
            await asyncio.to_thread(_move_aside, Path(config.data_directory))
        else:  # An interrupted join leaves a member id, but no log.
            shutil.rmtree(config.data_directory, ignore_errors=True)
    elif exchange.position == EMPTY_LOG:
        raise StartBlockedError("the disk is empty, and the other members have no quorum")
    elif all((exchange.position, config.name) < (position, name) for name, position in positions.items()):
        raise StartBlockedError("the members with longer logs start first")
    return "existing"


async def _replace_member(client: Client, config: EtcdStartConfig) -> None:
    """Register this member under a new id. It is stopped, so each step needs both other members."""
    api_url = f"https://{next(iter(config.other_members.values())).client}/v3"

    async def call_etcd(path: str, request: dict[str, object]) -> list[dict[str, object]]:
        if not (response := await fetch_json(client, f"{api_url}/{path}", request)):
            raise StartBlockedError("the other members have no quorum")
        return list(response.get("members", []))

    peer_urls = [f"https://{config.members[config.name].peer}"]
    await call_etcd("kv/txn", {})  # This is a linearizable read, after which the member list is current.
    for member in await call_etcd("cluster/member/list", {}):
        if member["peerURLs"] == peer_urls:
            await call_etcd("cluster/member/remove", {"ID": member["ID"]})
    await call_etcd("cluster/member/add", {"peerURLs": peer_urls})


def _move_aside(data_directory: Path) -> None:
    replaced_directory = data_directory.with_suffix(".replaced")
    shutil.rmtree(replaced_directory, ignore_errors=True)
    data_directory.rename(replaced_directory)
    sync_directory(data_directory.parent)
