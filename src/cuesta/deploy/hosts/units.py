"""The systemd units of a host, with configuration from the templates that local clusters use.

Each service has its own account and configuration directory, and receives only the secrets that it needs.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

import msgspec

from cuesta.deploy.archive.bucket import Archive
from cuesta.deploy.archive.wal import build_archive_parameters
from cuesta.deploy.configuration import (
    ETCD_ENVIRONMENT,
    POSTGRESQL_PARAMETERS,
    build_tls_parameters,
    format_database_url,
    render_patroni_files,
    render_template,
)
from cuesta.deploy.credentials import (
    AUTHORITY_FILE,
    CERTIFICATE_FILE,
    NODE_SERVER_NAME,
    PRIVATE_KEY_FILE,
    Secrets,
    TlsIdentity,
)
from cuesta.deploy.endpoint import Endpoint
from cuesta.deploy.files import format_environment
from cuesta.deploy.hosts import layout
from cuesta.deploy.hosts.inventory import Host, Inventory
from cuesta.deploy.hosts.layout import BIN_DIRECTORY, CONFIG_ROOT, PORTS, STATE_ROOT
from cuesta.deploy.hosts.sizing import compute_wal_retention
from cuesta.deploy.recovery.database_start import DatabaseStartConfig
from cuesta.deploy.recovery.etcd_start import EtcdAddresses, EtcdStartConfig
from cuesta.deploy.recovery.peer import Peer

DATABASE_AUTHORITY_PATH = CONFIG_ROOT / "backend/database-authority.crt"
NODE_AUTHORITY_PATH = CONFIG_ROOT / "nginx/node-authority.crt"
INGRESS_ADDRESS = f"127.0.0.1:{PORTS['ingress']}"
# An ingress needs these variables of the nodes too.
INGRESS_VARIABLES = (
    "CUESTA_WEBHOOK_TOKEN",
    "CUESTA_WEBHOOK_TOKEN_ALTERNATE",
    "CUESTA_NETWORK_SERVER",
    "CUESTA_LOG_LEVEL",
)
TLS_PARAMETERS = build_tls_parameters(f"{CONFIG_ROOT}/database")
_SEED_HOST_COUNT = 3


@dataclass(frozen=True)
class Unit:
    """The service cuesta-`name`. It runs as cuesta-`account`, whose configuration directory gets `files`."""

    name: str
    account: str
    description: str
    command: str
    files: Mapping[str, str] = field(default_factory=dict)
    directives: Sequence[str] = ()


@dataclass(frozen=True)
class Deployment:
    inventory: Inventory
    secrets: Secrets
    identity: TlsIdentity
    node_identity: TlsIdentity
    """Separate from `identity`, so that a backend node has no access to etcd and Patroni."""
    https_port: int
    archive_url: str | None
    settings: Mapping[str, str]
    """The operator's variables for the nodes."""
    former_recovery_keys: list[str]
    database_authority: str
    """The certificate that the nodes trust for the database."""

    def build_host_units(self, host: Host) -> list[Unit]:
        units: list[Unit] = []
        if host.database:
            index = self.inventory.database_addresses.index(host.address)
            maintenance = Unit("maintenance", "database", "database maintenance", "cuesta deploy maintain")
            units += self._build_etcd_unit(index), self._build_database_unit(index), maintenance
        units += (self._build_backend_unit(host, index) for index in range(host.nodes))
        if host.load_balancer:
            units += self.build_ingress_unit(host.ingress_workers), self._build_nginx_unit(host)
        return units

    def build_ingress_unit(self, worker_count: int) -> Unit:
        """A `worker_count` of 0 selects the default."""
        node_hosts = [host for host in self.inventory.hosts if host.nodes][:_SEED_HOST_COUNT]
        directory = CONFIG_ROOT / "ingress"
        node_variables = {**self.secrets.to_environment(), **self.settings}
        variables = {
            # These nodes name the others, so adding one restarts no ingress.
            "CUESTA_NODES": ",".join(host.list_node_addresses(1)[0] for host in node_hosts),
            "CUESTA_INGRESS_PORT": str(PORTS["ingress"]),
            "CUESTA_INGRESS_TOKEN_FILE": str(directory / "generated.env"),
            "CUESTA_NODE_AUTHORITY": str(directory / NODE_AUTHORITY_PATH.name),
            "CUESTA_TLS_SERVER_NAME": NODE_SERVER_NAME,
            **{name: node_variables[name] for name in INGRESS_VARIABLES if name in node_variables},
        }
        files = {
            "generated.env": format_environment(variables),
            NODE_AUTHORITY_PATH.name: self.node_identity.authority,
        }
        # Without CPU time, it cannot find the receipts in a flood.
        directives = [f"EnvironmentFile={directory}/generated.env", "CPUWeight=1000"]
        command = f"cuesta ingress --workers {worker_count}" if worker_count else "cuesta ingress"
        return Unit("ingress", "ingress", "webhook ingress", command, files, directives)

    def _build_nginx_unit(self, host: Host) -> Unit:
        config = render_template(
            "nginx.conf",
            listen_address=self.https_port,
            own_address=f"{host.address}:{self.https_port}",
            node_addresses=self.inventory.list_api_addresses(),
            worker_count=host.ingress_workers or 1,
            drained_addresses=(),
            ingress_address=INGRESS_ADDRESS,
            tls_directory=f"{CONFIG_ROOT}/nginx",
            node_authority_path=NODE_AUTHORITY_PATH,
        )
        return Unit(
            "nginx",
            "nginx",
            "load balancer",
            f"nginx -p {STATE_ROOT}/nginx -c {CONFIG_ROOT}/nginx/nginx.conf -e stderr",
            {"nginx.conf": config, NODE_AUTHORITY_PATH.name: self.node_identity.authority},
            [
                "ExecReload=/bin/kill -HUP $MAINPID",
                "AmbientCapabilities=CAP_NET_BIND_SERVICE",
            ],
        )

    def _build_etcd_unit(self, index: int) -> Unit:
        addresses = map(EtcdAddresses, self._list_addresses("etcd_peer"), self._list_addresses("etcd_client"))
        start_config = EtcdStartConfig(
            name=f"etcd-{index}",
            data_directory=f"{STATE_ROOT}/etcd/data",
            config_directory=f"{CONFIG_ROOT}/etcd",
            peer_listen_address=self._get_endpoint(index, "etcd_peer").listen_address,
            members={f"etcd-{member_index}": member for member_index, member in enumerate(addresses)},
        )
        etcdctl_variables = {
            "ETCDCTL_ENDPOINTS": ",".join(f"https://{peer}" for peer in self._list_addresses("etcd_client")),
            "ETCDCTL_CACERT": f"{CONFIG_ROOT}/etcd/{AUTHORITY_FILE}",
            "ETCDCTL_CERT": f"{CONFIG_ROOT}/etcd/{CERTIFICATE_FILE}",
            "ETCDCTL_KEY": f"{CONFIG_ROOT}/etcd/{PRIVATE_KEY_FILE}",
        }
        files = {
            layout.ETCD_START_PATH.name: msgspec.json.encode(start_config).decode(),
            "etcdctl.env": format_environment(etcdctl_variables),
            **self.identity.to_files(),
        }
        for mode in start_config.list_start_modes():
            files[mode.config_name] = render_template(
                "etcd.yml",
                member=start_config,
                client_listen_address=self._get_endpoint(index, "etcd_client").listen_address,
                config_directory=start_config.config_directory,
                data_directory=start_config.data_directory,
                mode=mode,
            )
        command = f"cuesta deploy start-etcd {layout.ETCD_START_PATH} {BIN_DIRECTORY}/etcd"
        directives = [f"Environment={name}={value}" for name, value in ETCD_ENVIRONMENT.items()]
        return Unit("etcd", "etcd", "etcd member", command, files, directives)

    def _build_database_unit(self, index: int) -> Unit:
        archive = None
        if self.archive_url:
            archive = Archive(
                url=self.archive_url,
                bin_directory=str(BIN_DIRECTORY),
                database_password=self.secrets.database_password,
                replication_password=self.secrets.replication_password,
                recovery_key=self.secrets.recovery_key,
                former_recovery_keys=self.former_recovery_keys,
            )
        patroni_files = render_patroni_files(
            name=f"database-{index}",
            api=self._get_endpoint(index, "patroni"),
            postgres=self._get_endpoint(index, "postgres"),
            etcd_addresses=self._list_addresses("etcd_client"),
            client_hosts=[each.address for each in self.inventory.hosts if each.database or each.nodes],
            parameters=POSTGRESQL_PARAMETERS
            | {"max_connections": str(self.inventory.max_connections)}
            | self._compute_wal_retention(),
            secrets=self.secrets,
            local_parameters=TLS_PARAMETERS | (build_archive_parameters(archive) if archive else {}),
            bin_directory=BIN_DIRECTORY,
            config_directory=f"{CONFIG_ROOT}/database",
            state_directory=f"{STATE_ROOT}/database",
        )
        files = {
            **patroni_files,
            layout.DATABASE_START_PATH.name: msgspec.json.encode(self._build_start_config(index)).decode(),
            layout.ARCHIVE_PATH.name: msgspec.json.encode(archive).decode(),
            **self.identity.to_files(),
        }
        command = (
            f"cuesta deploy start-database {layout.DATABASE_START_PATH} "
            f"{BIN_DIRECTORY}/patroni {CONFIG_ROOT}/database/patroni.yml"
        )
        directives = ["OOMScoreAdjust=-900"]
        return Unit("database", "database", "PostgreSQL server under Patroni", command, files, directives)

    def _build_start_config(self, index: int) -> DatabaseStartConfig:
        authority_path = CONFIG_ROOT / "database" / AUTHORITY_FILE
        peers = {
            f"database-{peer_index}": Peer(
                self._get_endpoint(peer_index, "patroni").address,
                format_database_url([address], "postgres", self.secrets.superuser_password, authority_path),
            )
            for peer_index, address in enumerate(self._list_addresses("postgres"))
        }
        return DatabaseStartConfig(
            name=f"database-{index}",
            data_directory=f"{STATE_ROOT}/database/data",
            pg_waldump=f"{BIN_DIRECTORY}/pg_waldump",
            etcd_addresses=self._list_addresses("etcd_client"),
            local_node=peers.pop(f"database-{index}"),
            peers=peers,
            identity=self.identity,
            required_parameters=TLS_PARAMETERS | self._compute_wal_retention(),
        )

    def _compute_wal_retention(self) -> dict[str, str]:
        return compute_wal_retention(len(self.inventory.list_node_addresses()))

    def _build_backend_unit(self, host: Host, index: int) -> Unit:
        """The nodes of a host share their files, so that adding one restarts no other."""
        addresses = self._list_addresses("postgres")
        password = self.secrets.database_password
        variables = {
            "CUESTA_HOST": host.address,
            "CUESTA_PORT": str(PORTS["backend"]),
            "CUESTA_NODE_ADDRESS": f"{host.address}:{PORTS['backend']}",
            "CUESTA_LOAD_BALANCER_URLS": ",".join(
                f"https://{address}:{self.https_port}" for address in self.inventory.load_balancer_addresses
            ),
            "CUESTA_TLS_DIRECTORY": f"{CONFIG_ROOT}/backend",
            "CUESTA_TLS_SERVER_NAME": NODE_SERVER_NAME,  # The certificate lacks the addresses of added hosts.
            **self.secrets.to_environment(),
        }
        if addresses:
            variables["CUESTA_DATABASE_URL"] = format_database_url(
                addresses, "cuesta", password, DATABASE_AUTHORITY_PATH
            )
        generated_path, settings_path = layout.BACKEND_ENVIRONMENT_PATHS
        files = {
            generated_path.name: format_environment(variables),
            DATABASE_AUTHORITY_PATH.name: self.database_authority,
            **self.node_identity.to_files(),
        }
        directives = [f"EnvironmentFile={generated_path}", f"EnvironmentFile=-{settings_path}"]
        directives.append("LimitNICE=-5")  # The worker for emergency releases raises its CPU priority.
        name, command, port = "backend", "cuesta serve", layout.get_node_port(index)
        if index:
            name = f"backend-{index + 1}"
            command += f" --port {port} --node-address {host.address}:{port}"
        if index >= host.api_nodes:
            command += " --api-workers 0 --load-balancer-urls="
        return Unit(name, "backend", "backend node", command, files, directives)

    def _list_addresses(self, port_name: str) -> list[str]:
        return [f"{host}:{PORTS[port_name]}" for host in self.inventory.database_addresses]

    def _get_endpoint(self, index: int, port_name: str) -> Endpoint:
        address = self._list_addresses(port_name)[index]
        return Endpoint(address, listen_address=address)
