"""A node's copy of the networks, and the network of each ranch that it has loaded."""

import asyncio
from collections.abc import Callable
from dataclasses import astuple, replace
from http import HTTPStatus

from msgspec.structs import force_setattr

from cuesta.domain.network_ids import DEFAULT_NETWORK_ID, split_qualified_id
from cuesta.integrations.dialect import Dialect
from cuesta.lorawan.events import DownlinkSent, NetworkEvent, Uplink
from cuesta.reconciler.settings import DeliverySettings
from cuesta.service.http.asgi import HttpError
from cuesta.service.networks import Network, build_networks
from cuesta.service.webhooks.sources import SourceList, import_adapters
from cuesta.storage.connection.database import Database
from cuesta.storage.networks.records import NetworkRecord, load_networks, poll_networks_revision


class NetworkTable:
    def __init__(self, default: Network, fleet_key: bytes) -> None:
        self.source_list = SourceList()
        self.by_id = {DEFAULT_NETWORK_ID: default}
        self._by_source = {"": default}  # The key is `Webhook.source`.
        # The value is the ranch's network and, during a move, its previous one.
        self.ranch_network_ids: dict[str, tuple[str, str | None]] = {}
        self.list_queue_addresses: Callable[[str], list[str]] = lambda _ranch_id: []
        self.shared_gateway_ids: set[str] = set()
        # Each is called after a load, with the ids of the networks that have changed or were deleted.
        self.listeners: list[Callable[[set[str]], None]] = []
        self._default = default
        self._fleet_key = fleet_key
        self._load_lock = asyncio.Lock()

    def get_ranch_network(self, ranch_id: str) -> Network:
        return self.by_id.get(self.list_ranch_network_ids(ranch_id)[0], self._default)

    def list_ranch_network_ids(self, ranch_id: str) -> list[str]:
        return list(filter(None, self.ranch_network_ids.get(ranch_id, [DEFAULT_NETWORK_ID])))

    def get_source_network(self, source: str) -> Network:
        if network := self._by_source.get(source):
            return network
        raise HttpError(HTTPStatus.UNAUTHORIZED, "unauthorized", "the webhook token was revoked")

    def get_gateway_network(self, gateway_id: str) -> Network:
        return self.by_id.get(split_qualified_id(gateway_id)[0], self._default)

    def get_gateway_settings(self, gateway_id: str) -> DeliverySettings:
        return self.get_gateway_network(gateway_id).delivery

    def qualify_event(self, network: Network, event: NetworkEvent) -> None:
        """Replace the server's ids in `event` with qualified ones. Call it once for each event."""
        if isinstance(event, Uplink):
            force_setattr(event, "queue_address", network.prefix + event.queue_address)
            for reception in event.receptions:
                reception.gateway_id = network.qualify_gateway_id(reception.gateway_id)
        elif isinstance(event, DownlinkSent) and event.gateway_id:
            force_setattr(event, "gateway_id", network.qualify_gateway_id(event.gateway_id))

    async def poll_store(self, database: Database) -> None:
        async with self._load_lock:
            if await poll_networks_revision(database) != self.source_list.revision:
                revision, records = await load_networks(database, self._fleet_key)
                await import_adapters(Dialect(record.settings["dialect"]) for record in records)
                self.set_records(revision, records)

    def set_records(self, revision: int, records: list[NetworkRecord]) -> None:
        previous = self.by_id
        # Settings are cached and compared by identity, and new ones reload the network's ranches.
        settings = {astuple(network.delivery): network.delivery for network in previous.values()}
        self.by_id = networks = {
            network_id: replace(
                network, delivery=settings.setdefault(astuple(network.delivery), network.delivery)
            )
            for network_id, network in build_networks(self._default, records).items()
        }
        sources = {digest: network for network in networks.values() for digest in network.token_digests}
        self._by_source = sources | {"": networks[DEFAULT_NETWORK_ID]}
        self.source_list = SourceList.from_digests(
            revision,
            ((digest, Dialect(network.delivery.network_server)) for digest, network in sources.items()),
        )
        self.shared_gateway_ids = {
            key for network in networks.values() for key in network.shared_gateways.values()
        }
        changed_ids = {key for key in previous.keys() | networks if previous.get(key) != networks.get(key)}
        for listener in self.listeners:
            listener(changed_ids)
