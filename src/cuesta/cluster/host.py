"""One host's part of a test cluster on several hosts. It needs neither systemd nor an installation."""

from contextlib import AbstractAsyncContextManager
from pathlib import Path

from cuesta.cluster.context import ClusterContext, open_host_context
from cuesta.cluster.services.ingress import Ingress
from cuesta.cluster.services.service import Service
from cuesta.cluster.spec import ClusterSpec
from cuesta.cluster.supervisor import ClusterConfig, Supervisor
from cuesta.deploy.errors import ClusterError


class HostSupervisor(Supervisor):
    """Runs the services that `spec` gives to the host at `address`. They wait for those of other hosts."""

    def __init__(self, data_directory: Path, spec: ClusterSpec, address: str) -> None:
        self._spec = spec
        self._address = address
        layout = spec.layout
        if address not in (addresses := [host.address for host in layout.hosts]):
            raise ClusterError(f"the layout has no host {address}, only {', '.join(addresses)}")
        node_count = len(layout.list_hosts("backend"))
        config = ClusterConfig(
            data_directory,
            node_count,
            environment=layout.environment,
            is_encrypted=True,
            api_node_indexes=layout.list_api_node_indexes(),
        )
        super().__init__(config, load_balancer_count=len(layout.list_hosts("nginx")))

    @property
    def services(self) -> list[Service]:
        return [*self._list_store_services(), *self.nodes, *self.load_balancers, *self.ingresses]

    async def start(self) -> None:
        await super().start()
        for ingress in self.ingresses:
            ingress.raise_priority()

    def _open_context(self) -> AbstractAsyncContextManager[ClusterContext]:
        return open_host_context(self.config.data_directory, self._spec, self.config.database_parameters)

    def _create_services(self) -> None:
        """Create the services of all hosts, so that each knows the others, and keep this host's."""
        super()._create_services()
        self.nodes = list(filter(self._is_own, self.nodes))
        self.load_balancers = list(filter(self._is_own, self.load_balancers))
        self.ingresses = list(filter(self._is_own, self.ingresses))

    def _create_ingresses(self, node_addresses: list[str], environment: dict[str, str]) -> list[Ingress]:
        return [
            Ingress(self.context, node_addresses, environment, host.ingress_workers, f"ingress-{index}")
            for index, host in enumerate(self._spec.layout.list_hosts("ingress"))
        ]

    async def _start_database(self) -> None:
        for service in self._list_store_services():
            await service.start()

    def _list_store_services(self) -> list[Service]:
        """Return the etcd member, and then the database node that needs it."""
        machines = map(self.database.list_services, range(len(self.database.nodes)))
        return [service for machine in machines for service in reversed(machine) if self._is_own(service)]

    def _is_own(self, service: Service) -> bool:
        return self._spec.layout.get_host(service.name).address == self._address
