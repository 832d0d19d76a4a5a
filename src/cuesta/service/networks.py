"""A network: one network server, its credentials and its radio settings."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Any

import msgspec

from cuesta.domain.network_ids import DEFAULT_NETWORK_ID, build_prefix, split_qualified_id
from cuesta.reconciler.settings import DeliverySettings
from cuesta.service.settings import NodeSettings
from cuesta.storage.networks.records import NetworkRecord

# The nodes' own policy. A stored network sets the other fields of `DeliverySettings`.
_POLICY_FIELDS = "scheduler", "encoding", "poll_hints"


@dataclass(frozen=True, repr=False)  # A repr would put the secrets into logs.
class Network:
    network_id: str
    delivery: DeliverySettings
    url: str | None
    key: str
    broker_url: str | None = None
    ranch_urls: Mapping[str, str] = field(default_factory=dict)
    ranch_broker_urls: Mapping[str, str] = field(default_factory=dict)
    # A change of a field that is compared replaces the network's clients, and fails their requests.
    token_digests: tuple[str, ...] = field(default=(), compare=False)
    # This maps the server's id of a gateway to the qualified id that it has on another network.
    shared_gateways: Mapping[str, str] = field(default_factory=dict)
    name: str | None = field(default=None, compare=False)

    @cached_property
    def prefix(self) -> str:
        return build_prefix(self.network_id)

    @property
    def has_broker(self) -> bool:
        """Return whether group frames go through a broker, without the server's knowledge."""
        return bool(self.broker_url or self.ranch_broker_urls)

    def qualify_gateway_id(self, local_id: str) -> str:
        return self.shared_gateways.get(local_id) or self.prefix + local_id

    def find_local_gateway_id(self, gateway_id: str) -> str | None:
        """Return the server's id of a gateway, or None if the gateway is not on this network."""
        network_id, local_id = split_qualified_id(gateway_id)
        return local_id if network_id == self.network_id else self._shared_local_ids.get(gateway_id)

    @cached_property
    def _shared_local_ids(self) -> dict[str, str]:
        return {gateway_id: local_id for local_id, gateway_id in self.shared_gateways.items()}


def build_default_network(settings: NodeSettings) -> Network:
    return Network(
        DEFAULT_NETWORK_ID,
        settings.delivery,
        settings.network_server_url,
        settings.network_server_key,
        settings.gateway_broker_url,
        settings.network_server_urls,
        settings.gateway_broker_urls,
    )


def build_networks(default: Network, records: Iterable[NetworkRecord]) -> dict[str, Network]:
    """Return all networks by id.

    A server counts only its own frames, so the backend enforces the duty cycle wherever a gateway is shared.
    """
    networks = {record.network_id: build_network(record, default.delivery) for record in records}
    sharing_ids = {
        network_id
        for network in networks.values()
        for gateway_id in network.shared_gateways.values()
        for network_id in (network.network_id, split_qualified_id(gateway_id)[0])
    }
    networks[DEFAULT_NETWORK_ID] = default
    for network in [networks[network_id] for network_id in sharing_ids & networks.keys()]:
        if not network.delivery.basics_station:  # Such a gateway counts the frames of all servers itself.
            delivery = replace(network.delivery, network_enforces_duty_cycle=False)
            networks[network.network_id] = replace(network, delivery=delivery)
    return networks


def build_network(record: NetworkRecord, node_settings: DeliverySettings) -> Network:
    """Raise ValueError if the settings contradict each other."""
    values: dict[str, Any] = record.settings | {name: getattr(node_settings, name) for name in _POLICY_FIELDS}
    return Network(
        record.network_id,
        msgspec.convert(values | {"network_server": values["dialect"]}, DeliverySettings),
        values["url"],
        record.secrets.key,
        record.secrets.gateway_broker_url,
        token_digests=record.token_digests,
        shared_gateways=values["shared_gateways"],
        name=values["name"],
    )
