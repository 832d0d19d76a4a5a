"""Writes one directory per host, laid out like the host's root directory."""

import re
import shutil
from collections.abc import Mapping, Sequence
from hashlib import sha256
from importlib.metadata import version
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import msgspec
from msgspec import structs

from cuesta.deploy.configuration import REPLICATED_NODE_COUNT, render_template
from cuesta.deploy.credentials import PUBLIC_TLS_FILES, TlsIdentity, load_credentials, validate_key_pair
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import (
    format_environment,
    load_state,
    read_environment,
    read_state,
    write_private_file,
    write_state,
)
from cuesta.deploy.hosts import layout
from cuesta.deploy.hosts.inventory import INVENTORY_FILE, Inventory, build_inventory, read_inventory
from cuesta.deploy.hosts.units import DATABASE_AUTHORITY_PATH, NODE_AUTHORITY_PATH, Deployment, Unit

# A network server takes a single webhook URL, so its host gets an ingress of its own.
NETWORK_SERVER_DIRECTORY = "network-server"
HOSTS_FILE = "hosts.json"  # The addresses of the database hosts, and then those that arguments have added
_DIRECTORIES_FILE = "host-directories.json"
# This file is for the `age` program. The hosts get the key in archive.json.
RECOVERY_KEY_FILE = "recovery-key.txt"
SETTINGS_FILE = layout.BACKEND_ENVIRONMENT_PATHS[1].name
ARCHIVE_FILE = layout.ARCHIVE_ENVIRONMENT_PATH.name
# The operator writes these into the output directory. Each is copied to the service that reads it.
OPERATOR_FILES = {
    SETTINGS_FILE: "backend",
    ARCHIVE_FILE: "database",
    **dict.fromkeys(PUBLIC_TLS_FILES, "nginx"),
}


def write_deployment(addresses: Sequence[str], output_directory: Path, https_port: int | None) -> list[Path]:
    """Write a directory for each host and one for the network server's host, and return them.

    The hosts are those of hosts.toml. Without that file, the first three of `addresses` run the database, and
    further ones are added to those of earlier calls.
    """
    https_port = https_port or _read_rendered_port(output_directory)
    inventory = _load_inventory(addresses, output_directory)
    database_addresses = inventory.database_addresses
    settings = read_environment(output_directory / SETTINGS_FILE)
    archive_url = _read_archive_url(output_directory / ARCHIVE_FILE)
    _validate_options(inventory, https_port, settings, archive_url)
    if all((output_directory / name).exists() for name in PUBLIC_TLS_FILES):
        validate_key_pair(*(output_directory / name for name in PUBLIC_TLS_FILES))
    output_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    has_file = (output_directory / INVENTORY_FILE).exists()
    write_state(
        output_directory / HOSTS_FILE,
        database_addresses if has_file else [host.address for host in inventory.hosts],
    )
    secrets, identity = load_credentials(output_directory, database_addresses)
    former_recovery_keys = []
    if (fleet_key := settings.get("CUESTA_FLEET_KEY", secrets.fleet_key)) != secrets.fleet_key:
        former_recovery_keys.append(secrets.recovery_key)
        secrets = structs.replace(secrets, fleet_key=fleet_key)
    write_private_file(output_directory / RECOVERY_KEY_FILE, f"{secrets.recovery_key}\n")
    node_hosts = [host.address for host in inventory.hosts if host.nodes]
    node_identity = load_state(
        output_directory / "node-tls.json", TlsIdentity, lambda: TlsIdentity.generate(node_hosts)
    )
    # Prometheus needs this file.
    (output_directory / NODE_AUTHORITY_PATH.name).write_text(node_identity.authority)
    authority_path = output_directory / DATABASE_AUTHORITY_PATH.name
    has_own_authority = authority_path.exists() and not database_addresses
    deployment = Deployment(
        inventory,
        secrets,
        identity,
        node_identity,
        https_port,
        archive_url,
        settings,
        former_recovery_keys,
        _read_operator_file(authority_path) if has_own_authority else identity.authority,
    )
    manifest = layout.HostManifest(
        version("cuesta"),
        database_addresses,
        None,
        {},
        https_port,
        sha256(f"cuesta deployment {secrets.database_password}".encode()).hexdigest()[:16],
        inventory.list_node_addresses(),
        inventory.load_balancer_addresses,
        inventory.count_connections(),
    )
    directories = []
    for host in inventory.hosts:
        size = {"cores": host.cores, "memory_gib": host.memory_gib} if has_file else {}
        directories.append(root := output_directory / host.name)
        own_manifest = structs.replace(manifest, address=host.address, **size)
        _write_host_directory(root, own_manifest, deployment.build_host_units(host))
    directories.append(root := output_directory / NETWORK_SERVER_DIRECTORY)
    ingress = deployment.build_ingress_unit(inventory.network_server_ingress_workers)
    _write_host_directory(root, manifest, [ingress])
    _remove_former_hosts(output_directory, directories)
    return directories


def remove_added_host(host: str, output_directory: Path) -> None:
    """Delete the directory of `host`, and omit the host from later renderings."""
    if (output_directory / INVENTORY_FILE).exists():
        raise ClusterError(
            f"delete {host} from {output_directory / INVENTORY_FILE} instead, and render again"
        )
    hosts = read_state(output_directory / HOSTS_FILE, list[str])
    if host not in (added_hosts := hosts[REPLICATED_NODE_COUNT:]):
        raise ClusterError(
            f"only a host without a database can be removed ({' '.join(added_hosts) or 'there is none'}), "
            f"not {host}"
        )
    write_state(output_directory / HOSTS_FILE, [other_host for other_host in hosts if other_host != host])
    shutil.rmtree(output_directory / host, ignore_errors=True)


def _load_inventory(addresses: Sequence[str], output_directory: Path) -> Inventory:
    hosts_path, path = output_directory / HOSTS_FILE, output_directory / INVENTORY_FILE
    known_addresses = read_state(hosts_path, list[str]) if hosts_path.exists() else None
    if path.exists() and addresses:
        raise ClusterError(f"{path} lists the hosts, so give none as arguments")
    inventory = read_inventory(path) if path.exists() else build_inventory(addresses)
    if known_addresses is None:
        return inventory
    if inventory.database_addresses and not known_addresses:
        raise ClusterError(f"{output_directory} uses your own PostgreSQL, so no host can have a database")
    if (certified := known_addresses[:REPLICATED_NODE_COUNT]) != inventory.database_addresses:
        raise ClusterError(
            f"{output_directory} holds the certificate of hosts {' '.join(certified)}, in that order; "
            "a replacement machine has to take over the address of its predecessor"
        )
    return (
        inventory if path.exists() else build_inventory(list(dict.fromkeys([*known_addresses, *addresses])))
    )


def _remove_former_hosts(output_directory: Path, directories: Sequence[Path]) -> None:
    """A copy of a host's directory under another name is the operator's, and stays."""
    names_path = output_directory / _DIRECTORIES_FILE
    names = [directory.name for directory in directories]
    for name in set(load_state(names_path, list[str], list)).difference(names):
        shutil.rmtree(output_directory / name, ignore_errors=True)
    write_state(names_path, names)


def _read_rendered_port(output_directory: Path) -> int:
    """Return the previous rendering's public port, or 443. Earlier releases wrote it only to nginx.conf."""
    for path in output_directory.glob(f"*{layout.CONFIG_ROOT}/nginx/nginx.conf"):
        if match := re.search(r"listen (\d+) .*ssl", path.read_text()):
            return int(match[1])
    return 443


def _validate_options(
    inventory: Inventory, https_port: int, settings: Mapping[str, str], archive_url: str | None
) -> None:
    node_ports = map(layout.get_node_port, range(max(host.nodes for host in inventory.hosts)))
    if https_port in (*layout.PORTS.values(), *node_ports):
        raise ClusterError(f"HTTPS port {https_port} is the port of an internal service")
    if any(host.name == NETWORK_SERVER_DIRECTORY for host in inventory.hosts):
        raise ClusterError(
            f"no host can be named {NETWORK_SERVER_DIRECTORY}, which is its ingress's directory"
        )
    if inventory.database_addresses:
        return
    if not (url := settings.get("CUESTA_DATABASE_URL")):
        raise ClusterError(f"no host has a database, so {SETTINGS_FILE} must set CUESTA_DATABASE_URL")
    if parse_qs(urlsplit(url).query).get("sslmode") not in (["verify-full"], ["verify-ca"]):
        raise ClusterError("CUESTA_DATABASE_URL must have sslmode=verify-full or sslmode=verify-ca")
    if archive_url:
        raise ClusterError(
            f"{ARCHIVE_FILE} has no effect on your own PostgreSQL; delete it, and back that up"
        )


def _read_archive_url(path: Path) -> str | None:
    if not path.exists():
        return None
    url = read_environment(path).get("CUESTA_ARCHIVE_URL", "")
    if not url.startswith("s3://") or "%" in url:
        raise ClusterError(f"{path} must set CUESTA_ARCHIVE_URL to s3://BUCKET/PATH, not {url!r}")
    return url


def _read_operator_file(path: Path) -> str:
    """systemd ignores a line that starts with `export`, and takes a trailing comment as part of the value."""
    return (
        format_environment(read_environment(path)) if path.suffix == ".env" else path.read_text("utf-8-sig")
    )


def _clear_deleted_files(output_directory: Path, root: Path) -> None:
    """Clear each copy below `root` of a file that the operator has deleted from `output_directory`.

    An installation deletes nothing, because release 0.1.0 had operators write these files on the hosts. An
    empty file therefore removes the host's variables, and the host keeps its certificate.
    """
    for name, account in OPERATOR_FILES.items():
        path = layout.rebase_path(root, layout.CONFIG_ROOT / account / name)
        if path.exists() and not (output_directory / name).exists():
            if name in PUBLIC_TLS_FILES:
                path.unlink()
            else:
                write_private_file(path, "")


def _remove_former_units(root: Path, units: Sequence[Unit]) -> None:
    """Remove the files of the services that an earlier rendering gave the host, with their secrets."""
    for path in layout.rebase_path(root, layout.UNIT_DIRECTORY).glob("cuesta-*.service"):
        if path.stem.removeprefix("cuesta-") not in {unit.name for unit in units}:
            path.unlink()
    for path in layout.rebase_path(root, layout.CONFIG_ROOT).glob("*/"):
        if path.name not in {unit.account for unit in units}:
            shutil.rmtree(path)


def _write_host_directory(root: Path, manifest: layout.HostManifest, units: Sequence[Unit]) -> None:
    output_directory = root.parent
    unit_accounts = {unit.name: unit.account for unit in units}
    manifest = structs.replace(manifest, unit_accounts=unit_accounts)
    owners = [unit for unit in units if unit.name == unit.account]
    public_files = {
        layout.MANIFEST_PATH: msgspec.json.encode(manifest).decode(),
        layout.SYSUSERS_PATH: render_template("sysusers.conf", units=owners),
        layout.TMPFILES_PATH: render_template("tmpfiles.conf", units=owners, config_root=layout.CONFIG_ROOT),
    }
    private_files = {
        layout.CONFIG_ROOT / account / name: _read_operator_file(output_directory / name)
        for name, account in OPERATOR_FILES.items()
        if account in unit_accounts.values() and (output_directory / name).exists()
    }
    for unit in units:
        unit_path = layout.UNIT_DIRECTORY / f"cuesta-{unit.name}.service"
        public_files[unit_path] = render_template("systemd.service", unit=unit, layout=layout)
        private_files |= {layout.CONFIG_ROOT / unit.account / name: text for name, text in unit.files.items()}
    _remove_former_units(root, units)
    _clear_deleted_files(output_directory, root)
    for host_path, content in (public_files | private_files).items():
        path = layout.rebase_path(root, host_path)
        path.parent.mkdir(parents=True, exist_ok=True)
        write_private_file(path, content)
        if host_path in public_files:
            path.chmod(0o644)
