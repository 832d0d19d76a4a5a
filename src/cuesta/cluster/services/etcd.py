"""A member of the etcd cluster that holds Patroni's leader lease."""

import signal
from collections.abc import Sequence

from cuesta.cluster.context import ClusterContext
from cuesta.cluster.services.service import Service
from cuesta.deploy.configuration import ETCD_ENVIRONMENT, render_template
from cuesta.deploy.files import write_service_files
from cuesta.deploy.probes import fetch_json
from cuesta.deploy.process import Command
from cuesta.deploy.programs import find_program
from cuesta.deploy.recovery.etcd_start import EtcdAddresses, EtcdStartConfig, prepare_etcd_start


class EtcdMember(Service):
    # A graceful shutdown spends seconds transferring leadership to members that are stopping too.
    stop_signal = signal.SIGKILL

    def __init__(self, name: str, context: ClusterContext) -> None:
        super().__init__(name, context.data_directory)
        self._context = context
        self.members: Sequence[EtcdMember] = ()
        # Peer addresses are stored in the replicated log.
        self.peer_endpoint = context.network.create_endpoint(self, "peer", is_fixed=True)
        self.endpoint = context.network.create_endpoint(self, "client")
        self.client_url = f"https://{self.endpoint.listen_address}"

    def build_start_config(self) -> EtcdStartConfig:
        return EtcdStartConfig(
            name=self.name,
            data_directory=str(self.directory / "data"),
            config_directory=str(self.directory),
            peer_listen_address=self.peer_endpoint.listen_address,
            members={
                member.name: EtcdAddresses(member.peer_endpoint.address, member.endpoint.address)
                for member in self.members
            },
        )

    async def prepare_command(self) -> Command:
        program = await find_program("etcd")
        write_service_files(self.directory, self._context.identity.to_files())
        start_config = self.build_start_config()
        with self.log_path.open("a") as log:
            mode = await prepare_etcd_start(start_config, log)
        config = render_template(
            "etcd.yml",
            member=start_config,
            client_listen_address=self.endpoint.listen_address,
            config_directory=".",
            data_directory="data",
            mode=mode,
        )
        write_service_files(self.directory, {"etcd.yml": config})
        return Command([program, "--config-file", "etcd.yml"], ETCD_ENVIRONMENT, self.directory)

    async def is_ready(self) -> bool:
        response = await fetch_json(self._context.http_client, f"{self.client_url}/health")
        return response.get("health") == "true"
