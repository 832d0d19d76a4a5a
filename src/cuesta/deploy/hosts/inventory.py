"""The hosts of a deployment and their roles, as in hosts.toml. A layout that cannot work is refused."""

import ipaddress
import re
import socket
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta, Struct, structs

from cuesta.deploy.configuration import POSTGRESQL_PARAMETERS, REPLICATED_NODE_COUNT
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.hosts.layout import get_node_port

INVENTORY_FILE = "hosts.toml"
MAX_NODE_COUNT = 64
# The limits of a node without API workers, and with the default number (docs/reference/operations.md)
_NODE_CONNECTION_COUNT = 9
_API_NODE_CONNECTION_COUNT = 36
_RESERVED_CONNECTION_COUNT = 20  # For replication, maintenance and the operator
NODE_MEMORY_GIB = 1  # Its API workers need as much again.
_DATABASE_MEMORY_GIB = 2
_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9.-]{0,252}")

_Count = Annotated[int, Meta(ge=0, le=32)]


class Host(Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    """A private IPv4 address or a host name. It names the host's directory."""
    cores: Annotated[int, Meta(ge=1)]
    memory_gib: Annotated[float, Meta(gt=0, le=2**16)]
    address: str = ""
    """By default, what `name` resolves to. The services use only addresses, so they do not depend on DNS."""
    database: bool = False
    nodes: _Count = 0
    api_nodes: _Count = 0
    """So many of `nodes` have API workers."""
    load_balancer: bool = False
    """The host runs nginx and an ingress."""
    ingress_workers: _Count = 0
    """0 selects the default."""

    def list_node_addresses(self, count: int) -> list[str]:
        return [f"{self.address}:{get_node_port(index)}" for index in range(count)]


class Inventory(Struct, frozen=True, forbid_unknown_fields=True):
    hosts: list[Host]
    max_connections: Annotated[int, Meta(ge=1, le=10_000)] = int(POSTGRESQL_PARAMETERS["max_connections"])
    network_server_ingress_workers: _Count = 0

    @property
    def database_addresses(self) -> list[str]:
        return [host.address for host in self.hosts if host.database]

    @property
    def load_balancer_addresses(self) -> list[str]:
        return [host.address for host in self.hosts if host.load_balancer]

    def list_node_addresses(self) -> list[str]:
        return [address for host in self.hosts for address in host.list_node_addresses(host.nodes)]

    def list_api_addresses(self) -> list[str]:
        return [address for host in self.hosts for address in host.list_node_addresses(host.api_nodes)]

    def count_connections(self) -> int:
        """Return the number of database connections that the deployment can open."""
        return _RESERVED_CONNECTION_COUNT + sum(
            (host.nodes - host.api_nodes) * _NODE_CONNECTION_COUNT
            + host.api_nodes * _API_NODE_CONNECTION_COUNT
            for host in self.hosts
        )


def build_inventory(addresses: Sequence[str]) -> Inventory:
    """The first three hosts run every service, and the others a node. Each has the smallest size."""
    if not len(addresses) == len(set(addresses)) >= REPLICATED_NODE_COUNT:
        raise ClusterError(
            f"expected {REPLICATED_NODE_COUNT} distinct hosts or more, but got: {' '.join(addresses)}"
        )
    hosts = []
    for index, address in enumerate(addresses):
        is_initial = index < REPLICATED_NODE_COUNT
        hosts.append(Host(address, 2, 4, address, is_initial, nodes=1, api_nodes=1, load_balancer=is_initial))
    return _validate_inventory(Inventory(hosts))


def read_inventory(path: Path) -> Inventory:
    try:
        inventory = msgspec.toml.decode(path.read_text("utf-8-sig"), type=Inventory)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ClusterError(f"{path} is not valid: {error}") from None
    return _validate_inventory(structs.replace(inventory, hosts=list(map(_resolve_host, inventory.hosts))))


def _resolve_host(host: Host) -> Host:
    if not _NAME_PATTERN.fullmatch(host.name):
        raise ClusterError(f"host {host.name!r} is neither an IPv4 address nor a host name")
    if host.address:
        return host
    try:
        addresses = {
            str(address_info[4][0]) for address_info in socket.getaddrinfo(host.name, None, socket.AF_INET)
        }
    except (OSError, UnicodeError) as error:
        raise ClusterError(f"host {host.name} cannot be resolved ({error}); give its address") from None
    if len(addresses) > 1:
        raise ClusterError(f"host {host.name} resolves to {', '.join(sorted(addresses))}; give its address")
    return structs.replace(host, address=addresses.pop())


def _validate_inventory(inventory: Inventory) -> Inventory:
    hosts = inventory.hosts
    problems = [problem for host in hosts for problem in _list_host_problems(host)]
    names = Counter(name for host in hosts for name in {host.name, host.address})
    problems += [f"{name} is listed {count} times" for name, count in names.items() if count > 1]
    if (count := len(inventory.database_addresses)) not in (0, REPLICATED_NODE_COUNT):
        problems.append(
            f"{count} hosts have a database, but it needs {REPLICATED_NODE_COUNT}, or none with your own"
        )
    for role in ("nodes", "api_nodes", "load_balancer"):
        if (count := sum(bool(getattr(host, role)) for host in hosts)) < 2:
            problems.append(f"{role} is set on {count} of the hosts, but 2 are needed to survive a failure")
    if (count := len(inventory.list_node_addresses())) > MAX_NODE_COUNT:
        problems.append(f"the hosts have {count} nodes, but the limit is {MAX_NODE_COUNT}")
    if (count := inventory.count_connections()) > inventory.max_connections:
        problems.append(
            f"the nodes can open {count} database connections, but max_connections is "
            f"{inventory.max_connections}; raise it in {INVENTORY_FILE}, or use fewer api_nodes"
        )
    if problems:
        raise ClusterError("; ".join(problems))
    return inventory


def _list_host_problems(host: Host) -> list[str]:
    try:
        address = ipaddress.IPv4Address(host.address)
    except ValueError:
        return [f"host {host.address!r} is not an IPv4 address"]
    memory_gib = (host.nodes + host.api_nodes) * NODE_MEMORY_GIB + host.database * _DATABASE_MEMORY_GIB
    conditions = {
        "is not a private address; a node's metrics need no token": address.is_global
        or address.is_unspecified,
        "has no database, node or load_balancer": not (host.database or host.nodes or host.load_balancer),
        f"has {host.api_nodes} api_nodes, but only {host.nodes} nodes": host.api_nodes > host.nodes,
        "has ingress_workers, but no load_balancer": host.ingress_workers and not host.load_balancer,
        f"has {host.cores} cores, but each of its nodes and ingress_workers needs one": (
            host.nodes + host.ingress_workers > host.cores
        ),
        f"has {host.memory_gib:g} GiB, but its services need {memory_gib:g}": host.memory_gib < memory_gib,
    }
    return [f"host {host.name} {text}" for text, is_wrong in conditions.items() if is_wrong]
