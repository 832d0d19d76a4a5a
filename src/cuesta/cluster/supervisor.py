"""Starts, restarts and stops the services of one data directory, and publishes their manifest."""

import contextlib
import json
import math
import sys
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self

from cuesta.cluster.context import ClusterContext
from cuesta.cluster.services.backend import BackendNode
from cuesta.cluster.services.database import LocalDatabase, create_database
from cuesta.cluster.services.ingress import Ingress
from cuesta.cluster.services.load_balancer import LoadBalancer, Upstreams
from cuesta.cluster.services.service import MANIFEST_NAME, Service
from cuesta.cluster.spec import MAX_NODE_COUNT
from cuesta.cluster.tasks import run_concurrently
from cuesta.deploy.configuration import POSTGRESQL_PARAMETERS, REPLICATED_NODE_COUNT
from cuesta.deploy.credentials import Secrets
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import write_private_file

# These add up the pools of a node's processes, each with its control connection.
CONNECTIONS_PER_NODE = 9
CONNECTIONS_PER_API_NODE = 36
SPARE_CONNECTION_COUNT = 40  # For commands, preemption, and the sessions that a failed node has left.
MIN_API_NODE_COUNT = 4
NODES_PER_API_NODE = 6


@dataclass(frozen=True)
class ClusterConfig:
    data_directory: Path
    node_count: int = 3
    """0 starts only the database."""
    database_node_count: int = REPLICATED_NODE_COUNT
    environment: Mapping[str, str] = field(default_factory=dict)
    """Variables for the backend nodes, which do not inherit CUESTA_*. They override generated secrets."""
    partitionable: bool = False
    """Enables the partition fault. Off by default, because it relays all connections through one proxy
    process, which limits throughput (journal/fault-injection.md)."""
    is_encrypted: bool = False
    """Connections to the nodes and to a replicated store use TLS, as in production. Off by default, because
    they stay on one machine. Benchmarks and fault scenarios enable it (journal/node-tls.md)."""
    ingress_worker_count: int | None = 1
    """None selects the default of production, which depends on the number of CPUs."""
    api_node_indexes: Collection[int] | None = None
    """The nodes that have API workers, and that the load balancers use. None selects the first few."""
    backend_command: Sequence[str] = (sys.executable, "-P", "-m", "cuesta", "serve")
    on_database_ready: Callable[["Supervisor"], Awaitable[None]] | None = None
    """Is awaited during the start, while the backend nodes may still be starting."""

    def __post_init__(self) -> None:
        if not 0 <= self.node_count <= MAX_NODE_COUNT:
            raise ClusterError(f"the node count must be from 0 to {MAX_NODE_COUNT}, not {self.node_count}")
        if self.database_node_count not in (1, REPLICATED_NODE_COUNT):
            raise ClusterError(f"the database node count must be 1 or 3, not {self.database_node_count}")

    @property
    def machine_count(self) -> int:
        return min(max(self.node_count, self.database_node_count), REPLICATED_NODE_COUNT)

    def has_api_workers(self, node_index: int) -> bool:
        default_indexes = range(max(MIN_API_NODE_COUNT, math.ceil(self.node_count / NODES_PER_API_NODE)))
        return node_index in (self.api_node_indexes or default_indexes)

    @property
    def database_parameters(self) -> dict[str, str]:
        """Return the parameters of PostgreSQL that this number of nodes must change."""
        connection_count = SPARE_CONNECTION_COUNT + sum(
            CONNECTIONS_PER_API_NODE if self.has_api_workers(index) else CONNECTIONS_PER_NODE
            for index in range(self.node_count)
        )
        is_enough = connection_count <= int(POSTGRESQL_PARAMETERS["max_connections"])
        return {} if is_enough else {"max_connections": str(connection_count)}


class Supervisor(ABC):
    """Use one event loop from `start` to `stop`: its tasks restart the services that crash."""

    context: ClusterContext
    secrets: Secrets
    database: LocalDatabase
    nodes: list[BackendNode]
    load_balancers: list[LoadBalancer]
    ingresses: list[Ingress]

    def __init__(self, config: ClusterConfig, load_balancer_count: int) -> None:
        self.config = config
        self._load_balancer_count = load_balancer_count
        self.manifest_path = config.data_directory / MANIFEST_NAME
        self._cleanup = contextlib.AsyncExitStack()

    async def __aenter__(self) -> Self:
        await self.start()
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.stop()

    @property
    def url(self) -> str:
        return self.load_balancers[0].url

    @property
    def urls(self) -> list[str]:
        """Return one URL per machine. A client moves to the next after a connection error or a timeout."""
        return [load_balancer.url for load_balancer in self.load_balancers]

    @property
    def webhook_url(self) -> str:
        """Return the URL of the ingress. The load balancers also accept webhooks and forward them to it."""
        return self.ingresses[0].url

    @property
    @abstractmethod
    def services(self) -> list[Service]:
        """Return the services that this process supervises."""

    async def start(self) -> None:
        """Start all services, wait until they are ready, and write the manifest."""
        async with contextlib.AsyncExitStack() as cleanup:
            self.context = await cleanup.enter_async_context(self._open_context())
            self.manifest_path.unlink(missing_ok=True)
            self._create_services()
            cleanup.callback(self.manifest_path.unlink, missing_ok=True)
            cleanup.push_async_callback(self._stop_services)
            await self.context.network.apply_changes()
            # Backend nodes wait for the database, so their imports overlap with its initialization.
            stateless_services = [*self.nodes, *self.ingresses, *self.load_balancers]
            await run_concurrently(
                [self._start_database(), *(service.start() for service in stateless_services)]
            )
            self._publish_manifest()
            self._cleanup = cleanup.pop_all()

    async def stop(self) -> None:
        """Stop all services, whatever faults are active, and remove the manifest."""
        await self._cleanup.aclose()

    @abstractmethod
    def _open_context(self) -> contextlib.AbstractAsyncContextManager[ClusterContext]: ...

    @abstractmethod
    def _create_ingresses(self, node_addresses: list[str], environment: dict[str, str]) -> list[Ingress]: ...

    @abstractmethod
    async def _start_database(self) -> None: ...

    def _create_services(self) -> None:
        config = self.config
        self.secrets = self.context.secrets.apply_overrides(config.environment)
        self.database = create_database(self.context, config.database_node_count)
        self._upstreams = Upstreams()
        self.load_balancers = [
            LoadBalancer(f"nginx-{index}", self.context, self._upstreams)
            for index in range(self._load_balancer_count)
        ]
        self.nodes = [self._create_node(index) for index in range(config.node_count)]
        self.ingresses = []
        if addresses := [node.endpoint.address for node in self.nodes]:
            environment = {**config.environment, **self.secrets.to_environment()}
            self.ingresses = self._create_ingresses(addresses, environment)
            self._upstreams.addresses = [
                address for index, address in enumerate(addresses) if config.has_api_workers(index)
            ]
            self._upstreams.ingress_address = self.ingresses[0].endpoint.address

    def _create_node(self, index: int) -> BackendNode:
        route_addresses = self.context.network.route_external_addresses
        environment = {
            **{name: route_addresses(value) for name, value in self.config.environment.items()},
            **self.secrets.to_environment(),
            "CUESTA_DATABASE_URL": self.database.url,
        }
        if self.config.has_api_workers(index):
            environment["CUESTA_LOAD_BALANCER_URLS"] = ",".join(self.urls)
        else:
            environment["CUESTA_API_WORKERS"] = "0"
        return BackendNode(f"backend-{index}", self.context, self.config.backend_command, environment)

    async def _stop_services(self) -> None:
        await self.context.network.heal_partitions()
        for service in self.services:
            service.resume()
        await run_concurrently(
            service.stop() for service in [*self.load_balancers, *self.ingresses, *self.nodes]
        )
        await self.database.stop()

    def _publish_manifest(self) -> None:
        """Write the manifest now, and again whenever a service gets a new pid."""
        for service in self.services:
            service.on_spawn = self._publish_manifest
        manifest = {
            "url": self.url if self.load_balancers else None,
            "urls": self.urls,
            "webhook_url": self.webhook_url if self.ingresses else None,
            "admin_token": self.secrets.admin_token,
            "webhook_token": self.secrets.webhook_token,
            "database_url": self.database.url,
            "nodes": [{"url": node.url, "pid": node.pid} for node in self.nodes],
            "pids": {service.name: service.pid for service in self.services},
        }
        write_private_file(self.manifest_path, json.dumps(manifest, indent=2) + "\n")
