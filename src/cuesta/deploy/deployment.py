"""Renders the files of three production hosts from the templates that local clusters use.

The output has one directory per host, laid out like the host's root directory. Each service has its own
account and configuration directory, and receives only the secrets that it needs.
"""

import ipaddress
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from cuesta.deploy.configuration import (
    POSTGRESQL_PARAMETERS,
    REPLICATED_NODE_COUNT,
    format_database_url,
    render_template,
)
from cuesta.deploy.credentials import Secrets, TlsIdentity, load_credentials
from cuesta.deploy.endpoint import Endpoint
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import load_state, write_private_file
from cuesta.deploy.rejoin import RejoinConfig
from cuesta.deploy.wal_position import Peer

BIN_DIRECTORY = Path("/opt/cuesta/bin")
CONFIG_ROOT = "/etc/cuesta"
STATE_ROOT = "/var/lib/cuesta"
PORTS = {"backend": 8000, "postgres": 5432, "patroni": 8008, "etcd_client": 2379, "etcd_peer": 2380}

# A network server takes a single webhook URL, so its host gets a load balancer of its own.
NETWORK_SERVER_DIRECTORY = "network-server"
NETWORK_SERVER_LISTEN_ADDRESS = "127.0.0.1:8480"


@dataclass(frozen=True)
class Unit:
    """The systemd service cuesta-`name`, with the files of its configuration directory."""

    name: str
    description: str
    command: str
    files: Mapping[str, str]
    directives: Sequence[str] = ()


@dataclass(frozen=True)
class Deployment:
    hosts: Sequence[str]
    secrets: Secrets
    identity: TlsIdentity
    https_port: int

    def build_host_units(self, index: int) -> list[Unit]:
        return [
            self._build_etcd_unit(index),
            self._build_database_unit(index),
            self._build_backend_unit(index),
            self.build_nginx_unit(str(self.https_port), f"{CONFIG_ROOT}/nginx", len(self.hosts)),
        ]

    def build_nginx_unit(
        self, listen_address: str, tls_directory: str | None, load_balancer_count: int
    ) -> Unit:
        config = render_template(
            "nginx.conf",
            listen_address=listen_address,
            node_addresses=self._list_addresses("backend"),
            drained_addresses=(),
            worker_count=1,
            load_balancer_count=load_balancer_count,
            tls_directory=tls_directory,
        )
        return Unit(
            "nginx",
            "load balancer",
            f"nginx -p {STATE_ROOT}/nginx -c {CONFIG_ROOT}/nginx/nginx.conf -e stderr",
            {"nginx.conf": config},
            [
                "ExecReload=/bin/kill -HUP $MAINPID",
                "KillSignal=SIGQUIT",
                "AmbientCapabilities=CAP_NET_BIND_SERVICE",
            ],
        )

    def _build_etcd_unit(self, index: int) -> Unit:
        peer_addresses = enumerate(self._list_addresses("etcd_peer"))
        config = render_template(
            "etcd.yml",
            name=f"etcd-{index}",
            peer_addresses={f"etcd-{peer_index}": address for peer_index, address in peer_addresses},
            peer=self._get_endpoint(index, "etcd_peer"),
            client=self._get_endpoint(index, "etcd_client"),
            config_directory=f"{CONFIG_ROOT}/etcd",
            data_directory=f"{STATE_ROOT}/etcd/data",
            is_new_cluster=True,
        )
        etcdctl_variables = {
            "ETCDCTL_ENDPOINTS": ",".join(f"https://{peer}" for peer in self._list_addresses("etcd_client")),
            "ETCDCTL_CACERT": f"{CONFIG_ROOT}/etcd/authority.crt",
            "ETCDCTL_CERT": f"{CONFIG_ROOT}/etcd/member.crt",
            "ETCDCTL_KEY": f"{CONFIG_ROOT}/etcd/member.key",
        }
        files = {
            "etcd.yml": config,
            "etcdctl.env": _format_environment(etcdctl_variables),
            **self.identity.to_files(),
        }
        return Unit("etcd", "etcd member", f"etcd --config-file {CONFIG_ROOT}/etcd/etcd.yml", files)

    def _build_database_unit(self, index: int) -> Unit:
        config = render_template(
            "patroni.yml",
            name=f"database-{index}",
            api=self._get_endpoint(index, "patroni"),
            postgres=self._get_endpoint(index, "postgres"),
            etcd_addresses=self._list_addresses("etcd_client"),
            client_hosts=self.hosts,
            secrets=self.secrets,
            parameters=POSTGRESQL_PARAMETERS,
            bin_directory=BIN_DIRECTORY,
            config_directory=f"{CONFIG_ROOT}/database",
            state_directory=f"{STATE_ROOT}/database",
        )
        files = {
            "patroni.yml": config,
            "rejoin.json": msgspec.json.encode(self._build_rejoin_config(index)).decode(),
            "postgres.sh": render_template("postgres.sh", bin_directory=BIN_DIRECTORY),
            "bootstrap.sql": render_template("bootstrap.sql", secrets=self.secrets),
            **self.identity.to_files(),
        }
        command = (
            f"cuesta deploy start-database {CONFIG_ROOT}/database/rejoin.json "
            f"{BIN_DIRECTORY}/patroni {CONFIG_ROOT}/database/patroni.yml"
        )
        return Unit("database", "PostgreSQL server under Patroni", command, files, ["OOMScoreAdjust=-900"])

    def _build_rejoin_config(self, index: int) -> RejoinConfig:
        peers = {
            f"database-{peer_index}": Peer(
                self._get_endpoint(peer_index, "patroni").address,
                format_database_url([address], "postgres", self.secrets.superuser_password),
            )
            for peer_index, address in enumerate(self._list_addresses("postgres"))
            if peer_index != index
        }
        return RejoinConfig(
            name=f"database-{index}",
            data_directory=f"{STATE_ROOT}/database/data",
            pg_waldump=f"{BIN_DIRECTORY}/pg_waldump",
            etcd_addresses=self._list_addresses("etcd_client"),
            peers=peers,
            identity=self.identity,
        )

    def _build_backend_unit(self, index: int) -> Unit:
        database_addresses = self._list_addresses("postgres")
        variables = {
            "CUESTA_HOST": self.hosts[index],
            "CUESTA_PORT": str(PORTS["backend"]),
            "CUESTA_NODE_ADDRESS": self._get_endpoint(index, "backend").address,
            "CUESTA_DATABASE_URL": format_database_url(
                database_addresses, "cuesta", self.secrets.database_password
            ),
            **self.secrets.to_environment(),
        }
        # settings.env belongs to the operator, so it is optional and never rendered.
        directives = [
            f"EnvironmentFile={CONFIG_ROOT}/backend/generated.env",
            f"EnvironmentFile=-{CONFIG_ROOT}/backend/settings.env",
        ]
        files = {"generated.env": _format_environment(variables)}
        return Unit("backend", "backend node", "cuesta serve", files, directives)

    def _list_addresses(self, port_name: str) -> list[str]:
        return [f"{host}:{PORTS[port_name]}" for host in self.hosts]

    def _get_endpoint(self, index: int, port_name: str) -> Endpoint:
        address = self._list_addresses(port_name)[index]
        return Endpoint(address, listen_address=address)


def _format_environment(variables: Mapping[str, str]) -> str:
    return "".join(f"{name}={value}\n" for name, value in variables.items())


def _validate_options(hosts: Sequence[str], https_port: int) -> None:
    if not len(hosts) == len(set(hosts)) == REPLICATED_NODE_COUNT:
        raise ClusterError(f"expected {REPLICATED_NODE_COUNT} distinct hosts, but got: {' '.join(hosts)}")
    for host in hosts:
        try:
            address = ipaddress.IPv4Address(host)
        except ValueError:
            raise ClusterError(f"host {host!r} is not an IPv4 address") from None
        if address.is_global or address.is_unspecified:
            raise ClusterError(
                f"host {host} is not a private address; backend and database traffic is not encrypted"
            )
    if https_port in PORTS.values():
        raise ClusterError(f"HTTPS port {https_port} is the port of an internal service")


def _write_host_directory(root: Path, units: Sequence[Unit]) -> Path:
    public_files = {
        "/etc/sysusers.d/cuesta.conf": render_template("sysusers.conf", units=units),
        "/etc/tmpfiles.d/cuesta.conf": render_template("tmpfiles.conf", units=units, config_root=CONFIG_ROOT),
    }
    private_files: dict[str, str] = {}
    for unit in units:
        public_files[f"/etc/systemd/system/cuesta-{unit.name}.service"] = render_template(
            "systemd.service", unit=unit, bin_directory=BIN_DIRECTORY, state_root=STATE_ROOT
        )
        private_files |= {f"{CONFIG_ROOT}/{unit.name}/{name}": text for name, text in unit.files.items()}
    for host_path, content in (public_files | private_files).items():
        path = root / host_path.removeprefix("/")
        path.parent.mkdir(parents=True, exist_ok=True)
        write_private_file(path, content)
        if host_path in public_files:
            path.chmod(0o644)
    return root


def write_deployment(hosts: Sequence[str], output_directory: Path, https_port: int) -> list[Path]:
    """Write a directory for each host and one for the network server's host, and return them."""
    _validate_options(hosts, https_port)
    output_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    initial_hosts = load_state(output_directory / "hosts.json", list[str], lambda: list(hosts))
    if initial_hosts != list(hosts):
        raise ClusterError(
            f"{output_directory} holds the certificate of hosts {' '.join(initial_hosts)}, in that order; "
            "a replacement machine has to take over the address of its predecessor"
        )
    deployment = Deployment(hosts, *load_credentials(output_directory, hosts), https_port)
    units_by_host = {host: deployment.build_host_units(index) for index, host in enumerate(hosts)}
    units_by_host[NETWORK_SERVER_DIRECTORY] = [
        deployment.build_nginx_unit(NETWORK_SERVER_LISTEN_ADDRESS, tls_directory=None, load_balancer_count=1)
    ]
    return [_write_host_directory(output_directory / host, units) for host, units in units_by_host.items()]
