"""A complete cluster of local processes on loopback ports.

    async with LocalCluster(ClusterConfig(data_directory)) as cluster:
        fault = await cluster.inject_fault("kill", "database_primary")
        await cluster.recover_fault(fault)

Services are grouped into at most three machines, as in production. Machine i holds load balancer i,
database node i, etcd member i, and each backend node whose index is i modulo the machine count. The ingress
belongs to none of them, like that on a network server's host.
"""

import contextlib
import json
import sys
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self

from cuesta.cluster.context import ClusterContext, open_context
from cuesta.cluster.faults import Fault, FaultAction, FaultTarget, apply_fault, revert_fault
from cuesta.cluster.services.backend import BackendNode
from cuesta.cluster.services.database import LocalDatabase, create_database
from cuesta.cluster.services.ingress import Ingress
from cuesta.cluster.services.load_balancer import LoadBalancer, Upstreams
from cuesta.cluster.services.service import MANIFEST_NAME, Service
from cuesta.cluster.tasks import run_concurrently
from cuesta.deploy.configuration import REPLICATED_NODE_COUNT
from cuesta.deploy.credentials import Secrets
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import write_private_file

MAX_NODE_COUNT = 16  # The connection pools of all nodes have to fit PostgreSQL's max_connections.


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
    backend_command: Sequence[str] = (sys.executable, "-P", "-m", "cuesta", "serve")
    on_database_ready: Callable[["LocalCluster"], Awaitable[None]] | None = None
    """Is awaited during the start, while the backend nodes may still be starting."""

    def __post_init__(self) -> None:
        if not 0 <= self.node_count <= MAX_NODE_COUNT:
            raise ClusterError(f"the node count must be from 0 to {MAX_NODE_COUNT}, not {self.node_count}")
        if self.database_node_count not in (1, REPLICATED_NODE_COUNT):
            raise ClusterError(f"the database node count must be 1 or 3, not {self.database_node_count}")

    @property
    def machine_count(self) -> int:
        return min(max(self.node_count, self.database_node_count), REPLICATED_NODE_COUNT)


class LocalCluster:
    """Use one event loop from `start` to `stop`: its tasks restart the services that crash."""

    context: ClusterContext
    secrets: Secrets
    database: LocalDatabase
    nodes: list[BackendNode]
    load_balancers: list[LoadBalancer]
    ingresses: list[Ingress]
    """One, unless there is no node."""

    def __init__(self, config: ClusterConfig) -> None:
        self.config = config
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
    def services(self) -> list[Service]:
        machines = map(self._list_machine_services, range(self.config.machine_count))
        return [*(service for machine in machines for service in machine), *self.ingresses]

    async def start(self) -> None:
        """Start all services, wait until they are ready, and write the manifest."""
        config = self.config
        async with contextlib.AsyncExitStack() as cleanup:
            self.context = await cleanup.enter_async_context(
                open_context(
                    config.data_directory,
                    partitionable=config.partitionable,
                    is_encrypted=config.is_encrypted,
                )
            )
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

    async def add_node(self) -> BackendNode:
        """Start another backend node, and route requests to it once it is ready."""
        node = self._create_node(len(self.nodes))
        self.nodes.append(node)
        await self.context.network.apply_changes()
        await node.start()
        self._upstreams.addresses.append(node.endpoint.address)
        await self._reload_load_balancers()
        self._publish_manifest()
        return node

    async def restart_nodes(self) -> None:
        """Drain and restart one backend node at a time, without failing a request."""
        if len(self.nodes) < 2:
            raise ClusterError(f"a rolling restart requires at least 2 backend nodes, not {len(self.nodes)}")
        try:
            for node in self.nodes:
                self._upstreams.drained_addresses = {node.endpoint.address}
                await self._reload_load_balancers()
                await node.stop()
                await node.start()
        finally:
            self._upstreams.drained_addresses = set()
            await self._reload_load_balancers()

    async def inject_fault(self, action: FaultAction, target: FaultTarget, index: int | None = None) -> Fault:
        """Apply a fault, which lasts until `recover_fault`.

        `index` selects the backend node, database node or machine. The defaults are backend node 0, the
        current primary, the current synchronous standby, and the machine of the current primary.
        """
        if action == "wipe" and target != "backend" and self.config.database_node_count == 1:
            raise ClusterError(f"a wipe of target {target} requires {REPLICATED_NODE_COUNT} database nodes")
        if index is None:
            index = await self._find_default_index(target)
        fault = Fault(action, target, index, tuple(self._list_target_services(target, index)))
        await apply_fault(fault, self.context.network)
        return fault

    async def recover_fault(self, fault: Fault) -> None:
        """Resume or reconnect the fault's services, or restart them and wait until they are ready.

        A former primary can wait for its standbys, so recover overlapping faults concurrently.
        """
        await revert_fault(fault, self.context.network)

    def _create_services(self) -> None:
        config = self.config
        self.secrets = self.context.secrets.apply_overrides(config.environment)
        self.database = create_database(self.context, config.database_node_count)
        self._upstreams = Upstreams()
        self.load_balancers = [
            LoadBalancer(f"nginx-{index}", self.context, self._upstreams)
            for index in range(config.machine_count if config.node_count else 0)
        ]
        self.nodes = [self._create_node(index) for index in range(config.node_count)]
        self.ingresses = []
        if addresses := [node.endpoint.address for node in self.nodes]:
            environment = {**config.environment, **self.secrets.to_environment()}
            ingress = Ingress(self.context, addresses, environment, config.ingress_worker_count)
            self._upstreams.addresses = addresses
            self._upstreams.ingress_address = ingress.endpoint.address
            self.ingresses = [ingress]

    def _create_node(self, index: int) -> BackendNode:
        route_addresses = self.context.network.route_external_addresses
        environment = {
            **{name: route_addresses(value) for name, value in self.config.environment.items()},
            **self.secrets.to_environment(),
            "CUESTA_DATABASE_URL": self.database.url,
            "CUESTA_LOAD_BALANCER_URLS": ",".join(self.urls),
        }
        return BackendNode(f"backend-{index}", self.context, self.config.backend_command, environment)

    async def _start_database(self) -> None:
        await self.database.start()
        if self.config.on_database_ready:
            await self.config.on_database_ready(self)

    async def _stop_services(self) -> None:
        await self.context.network.heal_partitions()
        for service in self.services:
            service.resume()
        await run_concurrently(
            service.stop() for service in [*self.load_balancers, *self.ingresses, *self.nodes]
        )
        await self.database.stop()

    async def _reload_load_balancers(self) -> None:
        await run_concurrently(load_balancer.reload_upstreams() for load_balancer in self.load_balancers)

    async def _find_default_index(self, target: FaultTarget) -> int:
        if target == "backend":
            return 0
        if target == "database_replica":
            return await self.database.find_replica()
        return await self.database.find_primary()

    def _list_target_services(self, target: FaultTarget, index: int) -> Sequence[Service]:
        groups: Sequence[Sequence[Service]]
        if target == "machine":
            groups = [self._list_machine_services(machine) for machine in range(self.config.machine_count)]
        else:
            groups = [[node] for node in (self.nodes if target == "backend" else self.database.nodes)]
        if not 0 <= index < len(groups):
            raise ClusterError(
                f"the index of target {target} must be from 0 to {len(groups) - 1}, not {index}"
            )
        return groups[index]

    def _list_machine_services(self, index: int) -> list[Service]:
        step = self.config.machine_count
        return [
            *self.database.list_services(index),
            *self.nodes[index::step],
            *self.load_balancers[index::step],
        ]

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
