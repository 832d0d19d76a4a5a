"""The webhook ingress (`cuesta ingress`) as a supervised service."""

import contextlib
import sys
from collections.abc import Mapping, Sequence
from pathlib import Path

from cuesta.cluster.context import ClusterContext
from cuesta.cluster.services.service import Service
from cuesta.deploy.credentials import AUTHORITY_FILE
from cuesta.deploy.files import write_service_files
from cuesta.deploy.probes import fetch_body
from cuesta.deploy.process import Command

NICENESS = -10  # This gives about ten times the scheduling weight of another service.


class Ingress(Service):
    """`environment` is that of the nodes. A `worker_count` of None selects the default of production."""

    def __init__(
        self,
        context: ClusterContext,
        node_addresses: Sequence[str],
        environment: Mapping[str, str],
        worker_count: int | None,
        name: str = "ingress",
    ) -> None:
        super().__init__(name, context.data_directory)
        self._http_client = context.http_client
        # No partition separates the ingress from the network server, whose host it shares, so it needs no
        # proxy.
        self.endpoint = context.network.create_endpoint(self, "http", is_proxied=False)
        self.url = f"http://{self.endpoint.address}"
        host, port = self.endpoint.listen_address.split(":")
        variables = {
            "CUESTA_INGRESS_HOST": host,
            "CUESTA_INGRESS_PORT": port,
            "CUESTA_NODES": ",".join(node_addresses),
        }
        if worker_count:
            variables["CUESTA_INGRESS_WORKERS"] = str(worker_count)
        self._tls_files = {AUTHORITY_FILE: context.identity.authority} if context.is_encrypted else {}
        if context.is_encrypted:
            variables["CUESTA_NODE_AUTHORITY"] = str(self.directory / AUTHORITY_FILE)
        self._command = Command(
            [sys.executable, "-P", "-m", "cuesta", "ingress"], {**environment, **variables}
        )

    async def prepare_command(self) -> Command:
        if self._tls_files:
            write_service_files(self.directory, self._tls_files)
        return self._command

    def raise_priority(self) -> None:
        """Give the running ingress the CPU weight of its systemd unit. Only root can."""
        with contextlib.suppress(OSError):
            Path(f"/proc/{self.pid}/autogroup").write_text(str(NICENESS))

    async def is_ready(self) -> bool:
        return await fetch_body(self._http_client, f"{self.url}/healthz") is not None
