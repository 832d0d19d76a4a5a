"""Saves and deletes networks, and moves ranches between them."""

from collections.abc import Callable
from dataclasses import replace

from cuesta.domain.network_ids import DEFAULT_NETWORK_ID, split_qualified_id
from cuesta.storage.connection.database import Connection, Database, get_changed_ranch_ids
from cuesta.storage.errors import ConflictError, InvalidInputError
from cuesta.storage.networks.records import (
    NETWORKS_CHANGE_ID,
    NetworkNotFoundError,
    NetworkRecord,
    fetch_networks,
)
from cuesta.storage.networks.secrets import encrypt_secrets
from cuesta.storage.people.access_log import NewEntry, append_entries
from cuesta.storage.ranches.attempts import Attempt, claim_request

_Networks = dict[str, NetworkRecord]


async def save_network(
    database: Database,
    fleet_key: bytes,
    record: NetworkRecord,
    author: str,
    attempt: Attempt | None,
    must_be_new: bool = False,
) -> NetworkRecord:
    """An existing network keeps its tokens. Return the stored record."""

    def apply_change(networks: _Networks) -> None:
        if must_be_new and record.network_id in networks:
            raise ConflictError(f"network {record.network_id!r} already exists", "network_exists")
        stored = networks.get(record.network_id, record)
        networks[record.network_id] = replace(record, token_digests=stored.token_digests)

    networks = await _change_network(database, fleet_key, record.network_id, apply_change, author, attempt)
    return _get_record(networks, record.network_id)


async def change_webhook_tokens(
    database: Database,
    fleet_key: bytes,
    network_id: str,
    new_digest: str | None,
    author: str,
    attempt: Attempt | None,
) -> NetworkRecord:
    """Add the token with `new_digest`, or for None revoke the previous token."""

    def apply_change(networks: _Networks) -> None:
        record = _get_record(networks, network_id)
        digests = record.token_digests[:1]
        if new_digest:
            if len(record.token_digests) > 1:
                message = f"network {network_id!r} has two webhook tokens; first revoke the previous one"
                raise ConflictError(message, "webhook_token_limit")
            digests = new_digest, *digests
        networks[network_id] = replace(record, token_digests=digests)

    networks = await _change_network(database, fleet_key, network_id, apply_change, author, attempt)
    return _get_record(networks, network_id)


async def delete_network(
    database: Database, fleet_key: bytes, network_id: str, author: str, attempt: Attempt | None
) -> None:
    def apply_change(networks: _Networks) -> None:
        del networks[_get_record(networks, network_id).network_id]

    await _change_network(database, fleet_key, network_id, apply_change, author, attempt)


def check_stored(network_id: str) -> None:
    if network_id == DEFAULT_NETWORK_ID:
        message = "the nodes' CUESTA_* variables define the default network; change those instead"
        raise ConflictError(message, "default_network")


def _get_record(networks: _Networks, network_id: str) -> NetworkRecord:
    if network_id not in networks:
        raise NetworkNotFoundError(network_id)
    return networks[network_id]


async def _change_network(
    database: Database,
    fleet_key: bytes,
    network_id: str,
    apply_change: Callable[[_Networks], None],
    author: str,
    attempt: Attempt | None,
) -> _Networks:
    """Let `apply_change` replace or delete the entry of `network_id`, and return all networks."""
    check_stored(network_id)
    async with database.write() as connection:
        await connection.execute("SELECT FROM installation FOR NO KEY UPDATE")
        networks = {network.network_id: network for network in await fetch_networks(connection, fleet_key)}
        if not await claim_request(connection, attempt):
            return networks
        apply_change(networks)
        _check_shared_gateways(networks)
        if record := networks.get(network_id):
            await connection.execute(
                """INSERT INTO networks VALUES ($1, $2, $3, $4)
                ON CONFLICT (network_id) DO UPDATE SET settings = $2, secrets = $3, token_digests = $4""",
                network_id,
                record.settings,
                encrypt_secrets(fleet_key, network_id, record.secrets),
                record.token_digests,
            )
        else:
            await _delete_row(connection, network_id)
        entry = NewEntry(None, author, "network_saved" if record else "network_removed", network_id, {})
        await append_entries(connection, [entry])
        await connection.execute(
            """UPDATE installation SET networks_revision = greatest(
                networks_revision + 1, counter_floor + 1, date_part('epoch', now()) * 1e6
            )"""
        )
        get_changed_ranch_ids(connection).add(NETWORKS_CHANGE_ID)
    return networks


async def _delete_row(connection: Connection, network_id: str) -> None:
    await connection.execute("SELECT FROM networks WHERE network_id = $1 FOR UPDATE", network_id)
    query = "SELECT min(ranch_id) FROM ranches WHERE $1 IN (network_id, previous_network_id)"
    if ranch_id := await connection.fetchval(query, network_id):
        message = f"ranch {ranch_id!r} still uses network {network_id!r}"
        raise ConflictError(message, "network_in_use", ranch_id=ranch_id)
    await connection.execute("DELETE FROM networks WHERE network_id = $1", network_id)


def _check_shared_gateways(networks: _Networks) -> None:
    """A gateway must have one qualified id, whichever network reports it."""
    for network_id, record in networks.items():
        shared_gateways: dict[str, str] = record.settings["shared_gateways"]
        is_unique = len(set(shared_gateways.values())) == len(shared_gateways)
        for gateway_id in shared_gateways.values():
            other_id, local_id = split_qualified_id(gateway_id)
            if other_id == network_id or (other_id not in networks and other_id != DEFAULT_NETWORK_ID):
                cause = "which is not on another existing network"
            elif gateway_id.startswith(f"{DEFAULT_NETWORK_ID}:"):
                cause = "but the default network's gateways have no prefix"
            elif other_id in networks and local_id in networks[other_id].settings["shared_gateways"]:
                cause = f"which network {other_id!r} itself declares as shared"
            elif not is_unique:
                cause = "or another gateway twice"
            else:
                continue
            message = f"shared_gateways of network {network_id!r} names {gateway_id!r}, {cause}"
            raise InvalidInputError(message, "invalid_shared_gateway", gateway_id=gateway_id)
