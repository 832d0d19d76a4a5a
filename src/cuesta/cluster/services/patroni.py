"""A PostgreSQL server that Patroni manages."""

from collections.abc import Sequence
from typing import Literal

from cuesta.cluster.context import ClusterContext
from cuesta.cluster.services.postgres import DatabaseNode
from cuesta.deploy.configuration import (
    POSTGRESQL_PARAMETERS,
    build_tls_parameters,
    format_database_url,
    render_patroni_files,
)
from cuesta.deploy.files import write_service_files
from cuesta.deploy.probes import fetch_json
from cuesta.deploy.process import Command
from cuesta.deploy.programs import find_program
from cuesta.deploy.recovery.database_start import DatabaseStartConfig, prepare_database_start
from cuesta.deploy.recovery.leader_state import fetch_leader_state
from cuesta.deploy.recovery.maintenance import run_recovery_tasks
from cuesta.deploy.recovery.peer import Peer

# Patroni and its subprocesses need absolute paths, but the service account may be unable to traverse the
# ancestors of the service directory. The shell opens the directory as descriptor 9 and execs Patroni ($1),
# so /proc/PID/fd/9 names that directory for as long as Patroni runs.
DIRECTORY_PLACEHOLDER = "/proc/0/fd/9"
LAUNCH_SCRIPT = f"""
umask 077 && exec 9< . && directory=/proc/$$/fd/9 &&
sed -i "s|{DIRECTORY_PLACEHOLDER}|$directory|g" patroni.yml *.sh &&
cd / && PYTHONPATH=$directory exec "$1" "$directory/patroni.yml"
"""
# Patroni must not resolve that link back into the inaccessible path. The directory contains no other link.
SITE_CUSTOMIZATION = """
import os.path
os.path.realpath = lambda path, strict=False: os.path.abspath(path)
"""
# Patroni has its own interpreter, and libpq must not read another account's ~/.postgresql.
ISOLATED_ENVIRONMENT = {"PYTHONHOME": "", "HOME": "/nonexistent"}

Role = Literal["primary", "synchronous"]


class PatroniNode(DatabaseNode):
    def __init__(self, name: str, context: ClusterContext, etcd_addresses: Sequence[str]) -> None:
        super().__init__(name, context)
        self._etcd_addresses = etcd_addresses
        self.api_endpoint = context.network.create_endpoint(self, "api")
        self.peers: Sequence[PatroniNode] = ()

    async def prepare_command(self) -> Command:
        with self.log_path.open("a") as log:
            await prepare_database_start(await self.build_start_config(), log)
        files = {
            **await self._render_files(),
            "sitecustomize.py": SITE_CUSTOMIZATION,
            **self._context.identity.to_files(),
        }
        write_service_files(self.directory, files)
        program = await find_program("patroni")
        return Command(["/bin/sh", "-c", LAUNCH_SCRIPT, "sh", program], ISOLATED_ENVIRONMENT, self.directory)

    async def run_maintenance(self) -> None:
        await run_recovery_tasks(await self.build_start_config())

    async def build_start_config(self) -> DatabaseStartConfig:
        password = self._context.secrets.superuser_password
        peers = {
            peer.name: Peer(
                peer.api_endpoint.address, format_database_url([peer.endpoint.address], "postgres", password)
            )
            for peer in self.peers
        }
        return DatabaseStartConfig(
            name=self.name,
            data_directory=str(self.directory / "data"),
            pg_waldump=str(await find_program("pg_waldump")),
            etcd_addresses=list(self._etcd_addresses),
            local_node=Peer(self.api_endpoint.listen_address, self.superuser_url),
            peers=peers,
            identity=self._context.identity,
            required_parameters=dict(self._context.database_parameters),
        )

    async def _render_files(self) -> dict[str, str]:
        return render_patroni_files(
            name=self.name,
            api=self.api_endpoint,
            postgres=self.endpoint,
            etcd_addresses=self._etcd_addresses,
            client_hosts=self._context.client_hosts,
            parameters={**POSTGRESQL_PARAMETERS, **self._context.database_parameters},
            secrets=self._context.secrets,
            local_parameters=build_tls_parameters(DIRECTORY_PLACEHOLDER)
            if self._context.is_encrypted
            else {},
            bin_directory=(await find_program("postgres")).parent,
            config_directory=DIRECTORY_PLACEHOLDER,
            state_directory=DIRECTORY_PLACEHOLDER,
        )

    async def has_role(self, role: Role) -> bool:
        """Return whether etcd records the server in `role` and, for a standby, whether it is streaming."""
        url = f"https://{self.api_endpoint.listen_address}/{role}"
        status = await fetch_json(self._context.http_client, url)
        if not status or role == "synchronous":
            return status.get("replication_state") == "streaming"
        # A partitioned primary can claim its role for some seconds after its successor's promotion.
        state = await fetch_leader_state(self._context.http_client, list(self._etcd_addresses))
        return state is None or state.values["leader"] == self.name
