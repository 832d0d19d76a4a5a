"""Records in etcd how far the WAL reaches on all synchronous standbys.

While they are down, no other WAL shows whether the primary still has the commits that they acknowledged.
Every later leader must contain the witness (journal/memory-snapshots.md).
"""

import asyncio
from contextlib import suppress
from pathlib import Path

import msgspec

from cuesta.deploy.probes import Client
from cuesta.deploy.recovery.database_start import DatabaseStartConfig
from cuesta.deploy.recovery.leader_state import LeaderState, fetch_leader_state
from cuesta.deploy.recovery.wal_fingerprint import WalFingerprint, contains_wal, read_fingerprint

WITNESS_INTERVAL_S = 1


class Witness(msgspec.Struct, frozen=True):
    standby_names: list[str]
    fingerprint: WalFingerprint


def get_witness(state: LeaderState) -> Witness | None:
    return msgspec.json.decode(value, type=Witness) if (value := state.values["witness"]) else None


async def contains_witness(superuser_url: str, state: LeaderState) -> bool | None:
    """Return None if the server does not answer."""
    witness = get_witness(state)
    return await contains_wal(superuser_url, witness.fingerprint) if witness else True


async def record_witness_forever(client: Client, config: DatabaseStartConfig) -> None:
    while True:
        await asyncio.sleep(WITNESS_INTERVAL_S)
        with suppress(OSError):  # A copy or rewind can move the data directory.
            await _record_witness(client, config)


async def _record_witness(client: Client, config: DatabaseStartConfig) -> None:
    """Of two standbys, the first by name records what both have, because either can be promoted."""
    if not await config.local_node.fetch_status(client, "synchronous"):
        return
    state = await fetch_leader_state(client, config.ordered_etcd_addresses)
    names = sorted(state.list_synchronous_standbys()) if state else []
    if not state or names[:1] != [config.name] or not config.nodes.keys() >= set(names):
        return
    statuses = [await config.nodes[name].fetch_status(client, "synchronous") for name in names]
    end_lsn = min(status.get("xlog", {}).get("received_location") or 0 for status in statuses)
    if end_lsn <= (previous.fingerprint.end_lsn if (previous := get_witness(state)) else 0):
        return
    if fingerprint := await asyncio.to_thread(read_fingerprint, Path(config.data_directory), end_lsn):
        await state.compare_and_set(client, {"witness": msgspec.to_builtins(Witness(names, fingerprint))})
