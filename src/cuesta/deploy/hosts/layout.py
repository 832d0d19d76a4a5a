"""The paths and ports of a production host."""

from pathlib import Path

import msgspec

BIN_DIRECTORY = Path("/opt/cuesta/bin")
PROGRAM_DIRECTORY = Path("/opt/cuesta/programs")
RELEASE_ROOT = Path("/opt/cuesta/releases")  # install.sh creates an environment in it for each release.
CONFIG_ROOT = Path("/etc/cuesta")
STATE_ROOT = Path("/var/lib/cuesta")
UNIT_DIRECTORY = Path("/etc/systemd/system")
SYSUSERS_PATH = Path("/etc/sysusers.d/cuesta.conf")
TMPFILES_PATH = Path("/etc/tmpfiles.d/cuesta.conf")

MANIFEST_PATH = CONFIG_ROOT / "host.json"
ETCD_START_PATH = CONFIG_ROOT / "etcd/rejoin.json"
DATABASE_START_PATH = CONFIG_ROOT / "database/rejoin.json"
ARCHIVE_PATH = CONFIG_ROOT / "database/archive.json"
ARCHIVE_ENVIRONMENT_PATH = CONFIG_ROOT / "database/archive.env"
BACKEND_ENVIRONMENT_PATHS = CONFIG_ROOT / "backend/generated.env", CONFIG_ROOT / "backend/settings.env"

PORTS = {
    "backend": 8000,
    "ingress": 8480,
    "postgres": 5432,
    "patroni": 8008,
    "etcd_client": 2379,
    "etcd_peer": 2380,
}


class HostManifest(msgspec.Struct, frozen=True):
    version: str
    """Of the release that rendered the host's directory."""
    hosts: list[str]
    """The three that run the database, or none."""
    address: str | None
    """None for the network server's host."""
    unit_accounts: dict[str, str]
    """The account and configuration directory of each unit, in the order of installation."""
    https_port: int = 443
    deployment_id: str = ""
    node_addresses: list[str] = []
    load_balancer_hosts: list[str] = []
    connection_count: int = 0
    """The most that the deployment can open to its database."""
    cores: int = 0
    memory_gib: float = 0
    """The size that hosts.toml declares for this host, or 0."""

    def list_units(self, *accounts: str) -> list[str]:
        return [f"cuesta-{name}" for name, account in self.unit_accounts.items() if account in accounts]


def get_node_port(index: int) -> int:
    """Return the port of a host's node. No index below 48 gives the port of another service."""
    return PORTS["backend"] + 10 * index


def rebase_path(root: Path, host_path: Path) -> Path:
    """Return the location of an absolute `host_path` below `root`."""
    return root / host_path.relative_to("/")
