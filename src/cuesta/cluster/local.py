"""A complete cluster of local processes on loopback ports.

    async with LocalCluster(ClusterConfig(data_directory)) as cluster:
        fault = await cluster.inject_fault("kill", "database_primary")
        await cluster.recover_fault(fault)

Services are grouped into at most three machines, as in production. Machine i holds load balancer i,
database node i, etcd member i, and each backend node whose index is i modulo the machine count. The ingress
belongs to none of them, like that on a network server's host.
"""

import contextlib
from collections.abc import Sequence

from cuesta.cluster.context import ClusterContext, open_context
from cuesta.cluster.faults import Fault, FaultAction, FaultTarget, apply_fault, revert_fault
from cuesta.cluster.services.backend import BackendNode
from cuesta.cluster.services.ingress import Ingress
from cuesta.cluster.services.service import Service
from cuesta.cluster.supervisor import ClusterConfig, Supervisor
from cuesta.cluster.tasks import run_concurrently
from cuesta.deploy.configuration import REPLICATED_NODE_COUNT
from cuesta.deploy.errors import ClusterError

__all__ = ["ClusterConfig", "LocalCluster"]


class LocalCluster(Supervisor):
    def __init__(self, config: ClusterConfig) -> None:
        super().__init__(config, load_balancer_count=config.machine_count if config.node_count else 0)

    @property
    def services(self) -> list[Service]:
        machines = map(self._list_machine_services, range(self.config.machine_count))
        return [*(service for machine in machines for service in machine), *self.ingresses]

    async def add_node(self) -> BackendNode:
        """Start another backend node. If it has API workers, route requests to it once it is ready."""
        index = len(self.nodes)
        node = self._create_node(index)
        self.nodes.append(node)
        await self.context.network.apply_changes()
        await node.start()
        if self.config.has_api_workers(index):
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

    def _open_context(self) -> contextlib.AbstractAsyncContextManager[ClusterContext]:
        config = self.config
        return open_context(
            config.data_directory,
            partitionable=config.partitionable,
            is_encrypted=config.is_encrypted,
            database_parameters=config.database_parameters,
        )

    def _create_ingresses(self, node_addresses: list[str], environment: dict[str, str]) -> list[Ingress]:
        return [Ingress(self.context, node_addresses, environment, self.config.ingress_worker_count)]

    async def _start_database(self) -> None:
        await self.database.start()
        if self.config.on_database_ready:
            await self.config.on_database_ready(self)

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
