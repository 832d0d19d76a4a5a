"""Describes a test cluster on several hosts: which services each host runs, their ports and their secrets.

Every host reads the same specification, so all of them derive the same addresses without an exchange.
"""

import ipaddress
from itertools import compress
from pathlib import Path
from typing import Annotated, Self

import msgspec
from msgspec import Meta, Struct

from cuesta.cluster.network.ports import LOOPBACK_HOST
from cuesta.deploy.configuration import REPLICATED_NODE_COUNT, format_database_url
from cuesta.deploy.credentials import Secrets, TlsIdentity
from cuesta.deploy.errors import ClusterError

MAX_NODE_COUNT = 64
MAX_GENERATOR_COUNT = 128

# A host has at most one service of these kinds. The index of an endpoint is its offset from `first_port`.
_SINGLE_ENDPOINTS = (
    "etcd.peer",
    "etcd.client",
    "database.postgres",
    "database.api",
    "nginx.http",
    "ingress.http",
)
_FIRST_NODE_OFFSET = 10
_FIRST_GENERATOR_OFFSET = _FIRST_NODE_OFFSET + MAX_NODE_COUNT
_PORTS_PER_GENERATOR = 2  # One is for its queue API, and the next for its MQTT broker.

_Count = Annotated[int, Meta(ge=0, le=MAX_NODE_COUNT)]


class Host(Struct, frozen=True, forbid_unknown_fields=True):
    address: str
    database: bool = False
    nodes: _Count = 0
    api_nodes: _Count = 1  # So many of `nodes`, at most, have API workers.
    ingress_workers: _Count = 0
    generators: _Count = 0

    def __post_init__(self) -> None:
        ipaddress.IPv4Address(self.address)  # Certificates and PostgreSQL's access rules name it.

    def count_services(self, kind: str) -> int:
        """Each host with API workers has a load balancer, as in production."""
        has_api = min(self.nodes, self.api_nodes) > 0
        counts = {"backend": self.nodes, "nginx": has_api, "ingress": self.ingress_workers > 0}
        return int((counts | {"database": self.database, "etcd": self.database})[kind])


class Layout(Struct, frozen=True, forbid_unknown_fields=True):
    hosts: list[Host]
    first_port: Annotated[int, Meta(ge=1024, le=65_000)] = 12_000
    environment: dict[str, str] = {}
    database_parameters: dict[str, str] = {}

    def __post_init__(self) -> None:
        addresses = [host.address for host in self.hosts]
        if repeated := {address for address in addresses if addresses.count(address) > 1}:
            raise ValueError(f"hosts has the address {min(repeated)} twice")
        for description, count, minimum, maximum in [
            (
                "hosts with a database",
                len(self.list_hosts("database")),
                REPLICATED_NODE_COUNT,
                REPLICATED_NODE_COUNT,
            ),
            ("nodes", len(self.list_hosts("backend")), 1, MAX_NODE_COUNT),
            ("nodes with API workers", len(self.list_api_node_indexes()), 1, MAX_NODE_COUNT),
            ("hosts with ingress_workers", len(self.list_hosts("ingress")), 1, len(self.hosts)),
            ("generators", len(self.list_queue_urls()), 1, MAX_GENERATOR_COUNT),
        ]:
            if not minimum <= count <= maximum:
                expected = minimum if minimum == maximum else f"{minimum} to {maximum}"
                raise ValueError(f"the layout has {count} {description}, but needs {expected}")

    @classmethod
    def load_file(cls, path: Path) -> Self:
        try:
            return msgspec.toml.decode(path.read_bytes(), type=cls)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise ClusterError(f"{path} is not a valid layout: {error}") from None

    def list_hosts(self, kind: str) -> list[Host]:
        """Return the host of each service of `kind`. The service at index i is named `{kind}-{i}`."""
        return [host for host in self.hosts for _ in range(host.count_services(kind))]

    def list_api_node_indexes(self) -> list[int]:
        has_workers = [index < host.api_nodes for host in self.hosts for index in range(host.nodes)]
        return list(compress(range(MAX_NODE_COUNT), has_workers))

    def get_host(self, service_name: str) -> Host:
        kind, index = service_name.split("-")
        return self.list_hosts(kind)[int(index)]

    def get_address(self, service_name: str, purpose: str) -> str:
        kind, index = service_name.split("-")
        offset = (
            _FIRST_NODE_OFFSET + int(index)
            if kind == "backend"
            else _SINGLE_ENDPOINTS.index(f"{kind}.{purpose}")
        )
        return f"{self.get_host(service_name).address}:{self.first_port + offset}"

    def list_addresses(self, kind: str, purpose: str = "http") -> list[str]:
        return [self.get_address(f"{kind}-{index}", purpose) for index in range(len(self.list_hosts(kind)))]

    def list_queue_urls(self) -> list[str]:
        """Return the URL at which each load generator serves the network server's API."""
        first_port = self.first_port + _FIRST_GENERATOR_OFFSET
        return [
            f"http://{host.address}:{first_port + _PORTS_PER_GENERATOR * index}"
            for host in self.hosts
            for index in range(host.generators)
        ]

    def list_client_hosts(self) -> list[str]:
        """Connections to any loopback address come from LOOPBACK_HOST."""
        return sorted({LOOPBACK_HOST, *(host.address for host in self.hosts)})


class ClusterSpec(Struct, frozen=True):
    layout: Layout
    secrets: Secrets
    identity: TlsIdentity

    @classmethod
    def generate(cls, layout: Layout) -> Self:
        secrets = Secrets.generate().apply_overrides(layout.environment)
        return cls(layout, secrets, TlsIdentity.generate(layout.list_client_hosts()))

    @property
    def database_url(self) -> str:
        addresses = self.layout.list_addresses("database", "postgres")
        return format_database_url(addresses, "cuesta", self.secrets.database_password)
