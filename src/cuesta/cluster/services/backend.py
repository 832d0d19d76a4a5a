"""A backend node (`cuesta serve`) as a supervised service."""

from collections.abc import Mapping, Sequence

from cuesta.cluster.context import ClusterContext
from cuesta.cluster.services.service import Service
from cuesta.deploy.files import write_service_files
from cuesta.deploy.probes import fetch_body
from cuesta.deploy.process import Command


class BackendNode(Service):
    def __init__(
        self, name: str, context: ClusterContext, arguments: Sequence[str], environment: Mapping[str, str]
    ) -> None:
        super().__init__(name, context.data_directory)
        self._http_client = context.http_client
        self.endpoint = context.network.create_endpoint(self, "http")
        scheme = "https" if context.is_encrypted else "http"
        self.url = f"{scheme}://{self.endpoint.address}"
        self.direct_url = f"{scheme}://{self.endpoint.listen_address}"
        """Reaches the node during a partition, like a client on the node's side of it."""
        host, port = self.endpoint.listen_address.split(":")
        variables = {"CUESTA_HOST": host, "CUESTA_PORT": port, "CUESTA_NODE_ADDRESS": self.endpoint.address}
        self._tls_files = context.identity.to_files() if context.is_encrypted else {}
        if context.is_encrypted:
            variables["CUESTA_TLS_DIRECTORY"] = str(self.directory)
        self._command = Command(arguments, {**environment, **variables})

    async def prepare_command(self) -> Command:
        if self._tls_files:
            write_service_files(self.directory, self._tls_files)
        return self._command

    async def is_ready(self) -> bool:
        return await fetch_body(self._http_client, f"{self.direct_url}/readyz") is not None
