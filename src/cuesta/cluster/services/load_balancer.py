"""An nginx load balancer as a supervised service. templates/nginx.conf.j2 states the routing rules."""

import contextlib
import resource
import signal
from dataclasses import dataclass, field

import psutil

from cuesta.cluster.context import ClusterContext
from cuesta.cluster.services.service import Service
from cuesta.cluster.tasks import wait_until
from cuesta.deploy.configuration import render_template
from cuesta.deploy.credentials import AUTHORITY_FILE
from cuesta.deploy.files import write_service_files
from cuesta.deploy.process import Command
from cuesta.deploy.programs import find_program

# nginx appends "is shutting down" to the title of a worker that no longer accepts connections.
ACTIVE_WORKER_TITLE = "nginx: worker process"


@dataclass
class Upstreams:
    """The nodes and the ingress of all load balancers. A drained node gets no new requests."""

    addresses: list[str] = field(default_factory=list)
    ingress_address: str = ""
    drained_addresses: set[str] = field(default_factory=set)


class LoadBalancer(Service):
    def __init__(self, name: str, context: ClusterContext, upstreams: Upstreams) -> None:
        super().__init__(name, context.data_directory)
        self._upstreams = upstreams
        self._tls_files = {AUTHORITY_FILE: context.identity.authority} if context.is_encrypted else {}
        self.endpoint = context.network.create_endpoint(self, "http")
        self.url = f"http://{self.endpoint.address}"

    async def prepare_command(self) -> Command:
        program = await find_program("nginx")
        self._write_config()
        return Command([program, "-p", "./", "-c", "nginx.conf", "-e", "stderr"], {}, self.directory)

    async def is_ready(self) -> bool:
        return bool(self._list_active_workers())

    async def reload_upstreams(self) -> None:
        """Return once all new connections use the current upstreams."""
        old_workers = self._list_active_workers()
        self._write_config()
        self.send_signal(signal.SIGHUP)

        async def has_replaced_workers() -> bool:
            return old_workers.isdisjoint(self._list_active_workers())

        await wait_until(f"{self.name} has reloaded (see {self.log_path})", has_replaced_workers)

    def _list_active_workers(self) -> set[psutil.Process]:
        workers = set()
        for process in self.list_processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                if " ".join(process.cmdline()).strip() == ACTIVE_WORKER_TITLE:
                    workers.add(process)
        return workers

    def _write_config(self) -> None:
        config = render_template(
            "nginx.conf",
            listen_address=self.endpoint.listen_address,
            own_address=self.endpoint.address,
            node_addresses=self._upstreams.addresses,
            drained_addresses=self._upstreams.drained_addresses,
            ingress_address=self._upstreams.ingress_address,
            tls_directory=None,
            file_limit=resource.getrlimit(resource.RLIMIT_NOFILE)[1],
            node_authority_path=AUTHORITY_FILE if self._tls_files else None,
        )
        write_service_files(self.directory, {"nginx.conf": config, **self._tls_files})
