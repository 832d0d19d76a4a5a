"""Records in etcd how far the WAL reaches while one standby alone acknowledges commits.

If that standby fails, the other one cannot tell from its own WAL whether the primary still has those commits.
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
    standby_name: str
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
    status = await config.local_node.fetch_status(client, "synchronous")
    if not (end_lsn := status.get("xlog", {}).get("received_location")):
        return
    state = await fetch_leader_state(client, config.ordered_etcd_addresses)
    if not state or state.list_synchronous_standbys() != [config.name]:
        return
    if (previous := get_witness(state)) and previous.fingerprint.end_lsn >= end_lsn:
        return
    if fingerprint := await asyncio.to_thread(read_fingerprint, Path(config.data_directory), end_lsn):
        witness = msgspec.to_builtins(Witness(config.name, fingerprint))
        await state.compare_and_set(client, {"witness": witness})
