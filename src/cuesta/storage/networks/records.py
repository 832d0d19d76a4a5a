"""Reads the stored networks. One revision covers all of them, so a node polls a single row."""

from collections.abc import Collection
from dataclasses import dataclass
from typing import Any

from asyncpg import Record

from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import NotFoundError
from cuesta.storage.networks.secrets import NetworkSecrets, decrypt_secrets

# Change listeners receive this in place of a ranch id after a network has changed.
NETWORKS_CHANGE_ID = "/networks"
# A restore raises `counter_floor` above every revision that the backup lacks.
SELECT_NETWORKS_REVISION = "SELECT greatest(networks_revision, counter_floor) FROM installation"


@dataclass(frozen=True, slots=True)
class NetworkRecord:
    network_id: str
    settings: dict[str, Any]
    secrets: NetworkSecrets
    token_digests: tuple[str, ...]


class NetworkNotFoundError(NotFoundError):
    def __init__(self, network_id: str) -> None:
        super().__init__(f"network {network_id!r} does not exist")


async def poll_networks_revision(database: Database) -> int:
    [(revision,)] = await database.poll(SELECT_NETWORKS_REVISION)
    return int(revision)


async def load_networks(database: Database, fleet_key: bytes) -> tuple[int, list[NetworkRecord]]:
    """Return the revision, and every network but the default one."""
    async with database.read() as connection:
        return await connection.fetchval(SELECT_NETWORKS_REVISION), await fetch_networks(
            connection, fleet_key
        )


async def fetch_networks(connection: Connection, fleet_key: bytes) -> list[NetworkRecord]:
    rows = await connection.fetch("SELECT * FROM networks WHERE settings IS NOT NULL ORDER BY network_id")
    return [_build_record(row, fleet_key) for row in rows]


async def list_serving_network_ids(database: Database, ranch_ids: Collection[str]) -> dict[str, list[str]]:
    """Return, by ranch id, the ranch's network and then any that it is leaving."""
    rows = await database.fetch(
        """SELECT ranch_id, array_remove(ARRAY[network_id, previous_network_id], NULL)
        FROM ranches WHERE ranch_id = ANY ($1)""",
        ranch_ids,
    )
    return {row[0]: row[1] for row in rows}


async def count_ranches(database: Database) -> dict[str, tuple[int, int]]:
    """Return, by network id, the number of its ranches and of those that are leaving it."""
    rows = await database.fetch(
        """SELECT id, count(*) FILTER (WHERE id = network_id), count(*) FILTER (WHERE id <> network_id)
        FROM ranches, unnest(array_remove(ARRAY[network_id, previous_network_id], NULL)) id GROUP BY id"""
    )
    return {row[0]: (row[1], row[2]) for row in rows}


def _build_record(row: Record, fleet_key: bytes) -> NetworkRecord:
    secrets = decrypt_secrets(fleet_key, row["network_id"], row["secrets"])
    return NetworkRecord(row["network_id"], row["settings"], secrets, tuple(row["token_digests"]))
