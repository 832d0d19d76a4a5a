"""Injects a scenario's faults into the cluster's real processes and connections, and into the cells."""

from collections import Counter
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any

from cuesta.cluster import faults as cluster_faults
from cuesta.cluster.local import LocalCluster
from cuesta.domain.network_ids import DEFAULT_NETWORK_ID
from cuesta.simulator.run.access import BackendAccess
from cuesta.simulator.run.probes import Probes
from cuesta.simulator.run.worker import Worker
from cuesta.simulator.run.worker_process import WorkerPool
from cuesta.simulator.scenario import Fault, Scenario
from cuesta.simulator.world.layout import CellLayout
from cuesta.simulator.world.randomness import create_stream

_Recovery = Callable[[], Coroutine[Any, Any, None]]

_DATABASE_TARGETS = ("database_primary", "database_replica", "machine")


class FaultInjector:
    """Selects the targets of faults, and applies and reverts them."""

    def __init__(
        self,
        scenario: Scenario,
        layouts: list[CellLayout],
        cluster: LocalCluster,
        workers: WorkerPool[Worker],
        probes: Probes,
    ) -> None:
        self._cluster = cluster
        self._workers = workers
        self._probes = probes
        self._ranches = [ranch for layout in layouts for ranch in layout.ranches]
        self._random_generator = create_stream(scenario.seed, "fault_targets")
        # This counts the collars by node address, with all nodes up.
        self._node_loads: Counter[str | None] = Counter()
        self._cluster_faults: list[cluster_faults.Fault] = []
        self._offline_gateway_ids: set[str] = set()
        self._network_ids = scenario.list_network_ids()
        self._network_fault_counts: Counter[tuple[str, str]] = Counter()  # By network id and action.

    @property
    def has_cluster_faults(self) -> bool:
        return bool(self._cluster_faults)

    async def inject_fault(self, fault: Fault) -> _Recovery:
        """Apply `fault` to one target, and return the function that reverts it."""
        if fault.target == "network_server":
            await self._count_network_server_faults(fault, 1)
            return partial(self._count_network_server_faults, fault, -1)
        if fault.target == "gateway":
            gateway_ids = {gateway.gateway_id for ranch in self._ranches for gateway in ranch.gateways}
            gateway_id = self._random_generator.choice(
                sorted(gateway_ids - self._offline_gateway_ids or gateway_ids)
            )
            await self._set_gateway_online(gateway_id, False)
            return partial(self._set_gateway_online, gateway_id, True)
        if not self._cluster_faults:
            await self._measure_node_loads()
        injected = await self._cluster.inject_fault(
            fault.action, fault.target, await self._select_index(fault.target)
        )
        self._cluster_faults.append(injected)
        return partial(self._recover_cluster_fault, injected)

    async def wait_for_redundancy(self) -> None:
        """Wait until every standby has caught up, unless a fault keeps a database node down."""
        if not any(fault.target in _DATABASE_TARGETS for fault in self._cluster_faults):
            await self._cluster.database.wait_until_healthy()

    async def _measure_node_loads(self) -> None:
        """Ownership changes during a run, as the backend discovers which ranches share gateways."""
        self._node_loads.clear()
        async with BackendAccess.from_cluster(self._cluster).create_client() as client:
            for ranch in self._ranches:
                detail = await client.select_ranch(ranch.ranch_id).get_ranch()
                self._node_loads[detail.owner] += detail.collar_count

    async def _select_index(self, target: cluster_faults.FaultTarget) -> int | None:
        """Return the busiest node or a target that has no fault yet, or None for the default target."""
        cluster = self._cluster
        failed_services = {service for fault in self._cluster_faults for service in fault.services}
        if target == "backend":
            ranks = [
                (node not in failed_services, self._node_loads[node.endpoint.address])
                for node in cluster.nodes
            ]
            return ranks.index(max(ranks))
        if target == "database_primary" or all(fault.target != target for fault in self._cluster_faults):
            return None
        if target == "database_replica":
            failed_services.add(cluster.database.nodes[await cluster.database.find_primary()])
        services = cluster.load_balancers if target == "machine" else cluster.database.nodes
        return next((index for index, service in enumerate(services) if service not in failed_services), None)

    async def _recover_cluster_fault(self, fault: cluster_faults.Fault) -> None:
        await self._cluster.recover_fault(fault)
        self._cluster_faults.remove(fault)

    async def _count_network_server_faults(self, fault: Fault, change: int) -> None:
        counts = self._network_fault_counts
        for network_id in [fault.network] if fault.network else self._network_ids:
            counts[network_id, fault.action] += change
            is_online, is_paused = not counts[network_id, "kill"], bool(counts[network_id, "pause"])
            if network_id == DEFAULT_NETWORK_ID:
                self._probes.is_network_server_online = is_online and not is_paused
            await self._workers.call_all(Worker.set_network_server_state, network_id, is_online, is_paused)

    async def _set_gateway_online(self, gateway_id: str, is_online: bool) -> None:
        if is_online:
            self._offline_gateway_ids.discard(gateway_id)
        else:
            self._offline_gateway_ids.add(gateway_id)
        await self._workers.call_all(Worker.set_gateway_online, gateway_id, is_online)
