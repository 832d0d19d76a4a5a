"""Writes one directory per host, laid out like the host's root directory."""

import ipaddress
import re
import shutil
from collections.abc import Sequence
from importlib.metadata import version
from pathlib import Path

import msgspec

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
from cuesta.deploy.hosts.units import NODE_AUTHORITY_PATH, Deployment, Unit

# A network server takes a single webhook URL, so its host gets an ingress of its own.
NETWORK_SERVER_DIRECTORY = "network-server"
HOSTS_FILE = "hosts.json"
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


def write_deployment(hosts: Sequence[str], output_directory: Path, https_port: int | None) -> list[Path]:
    """Write a directory for each host and one for the network server's host, and return them.

    The first three of `hosts` run the database. Further ones are added to those of earlier calls.
    """
    https_port = https_port or _read_rendered_port(output_directory)
    _validate_options(hosts, https_port)
    archive_url = _read_archive_url(output_directory / ARCHIVE_FILE)
    if all((output_directory / name).exists() for name in PUBLIC_TLS_FILES):
        validate_key_pair(*(output_directory / name for name in PUBLIC_TLS_FILES))
    output_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    known_hosts = load_state(output_directory / HOSTS_FILE, list[str], lambda: list(hosts))
    all_hosts = list(dict.fromkeys([*known_hosts, *hosts]))
    initial_hosts, added_hosts = all_hosts[:REPLICATED_NODE_COUNT], all_hosts[REPLICATED_NODE_COUNT:]
    if initial_hosts != list(hosts[:REPLICATED_NODE_COUNT]):
        raise ClusterError(
            f"{output_directory} holds the certificate of hosts {' '.join(initial_hosts)}, in that order; "
            "a replacement machine has to take over the address of its predecessor"
        )
    write_state(output_directory / HOSTS_FILE, all_hosts)
    secrets, identity = load_credentials(output_directory, initial_hosts)
    settings = read_environment(output_directory / SETTINGS_FILE)
    former_recovery_keys = []
    if (fleet_key := settings.get("CUESTA_FLEET_KEY", secrets.fleet_key)) != secrets.fleet_key:
        former_recovery_keys.append(secrets.recovery_key)
        secrets = msgspec.structs.replace(secrets, fleet_key=fleet_key)
    write_private_file(output_directory / RECOVERY_KEY_FILE, f"{secrets.recovery_key}\n")
    node_identity = load_state(
        output_directory / "node-tls.json", TlsIdentity, lambda: TlsIdentity.generate(initial_hosts)
    )
    # Prometheus needs this file.
    (output_directory / NODE_AUTHORITY_PATH.name).write_text(node_identity.authority)
    deployment = Deployment(
        initial_hosts,
        added_hosts,
        secrets,
        identity,
        node_identity,
        https_port,
        archive_url,
        settings,
        former_recovery_keys,
    )
    units_by_host: list[tuple[str | None, list[Unit]]] = [
        *((host, deployment.build_host_units(index)) for index, host in enumerate(initial_hosts)),
        *((host, [deployment.build_backend_unit(host)]) for host in added_hosts),
        (None, [deployment.build_ingress_unit()]),
    ]
    return [_write_host_directory(output_directory, deployment, host, units) for host, units in units_by_host]


def remove_added_host(host: str, output_directory: Path) -> None:
    """Delete the directory of `host`, and omit the host from later renderings."""
    hosts = read_state(output_directory / HOSTS_FILE, list[str])
    if host not in (added_hosts := hosts[REPLICATED_NODE_COUNT:]):
        raise ClusterError(
            f"only a host without a database can be removed ({' '.join(added_hosts) or 'there is none'}), "
            f"not {host}"
        )
    write_state(output_directory / HOSTS_FILE, [each for each in hosts if each != host])
    shutil.rmtree(output_directory / host, ignore_errors=True)


def _read_rendered_port(output_directory: Path) -> int:
    """Return the previous rendering's public port, or 443. Earlier releases wrote it only to nginx.conf."""
    for path in output_directory.glob(f"*{layout.CONFIG_ROOT}/nginx/nginx.conf"):
        if match := re.search(r"listen (\d+) .*ssl", path.read_text()):
            return int(match[1])
    return 443


def _validate_options(hosts: Sequence[str], https_port: int) -> None:
    if not len(hosts) == len(set(hosts)) >= REPLICATED_NODE_COUNT:
        raise ClusterError(
            f"expected {REPLICATED_NODE_COUNT} distinct hosts or more, but got: {' '.join(hosts)}"
        )
    for host in hosts:
        try:
            address = ipaddress.IPv4Address(host)
        except ValueError:
            raise ClusterError(f"host {host!r} is not an IPv4 address") from None
        if address.is_global or address.is_unspecified:
            raise ClusterError(f"host {host} is not a private address; a node's metrics need no token")
    if https_port in layout.PORTS.values():
        raise ClusterError(f"HTTPS port {https_port} is the port of an internal service")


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


def _write_host_directory(
    output_directory: Path, deployment: Deployment, address: str | None, units: Sequence[Unit]
) -> Path:
    unit_accounts = {unit.name: unit.account for unit in units}
    manifest = layout.HostManifest(
        version("cuesta"),
        list(deployment.hosts),
        address,
        unit_accounts,
        list(deployment.added_hosts),
        deployment.https_port,
    )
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
    root = output_directory / (address or NETWORK_SERVER_DIRECTORY)
    _clear_deleted_files(output_directory, root)
    for host_path, content in (public_files | private_files).items():
        path = layout.rebase_path(root, host_path)
        path.parent.mkdir(parents=True, exist_ok=True)
        write_private_file(path, content)
        if host_path in public_files:
            path.chmod(0o644)
    return root
