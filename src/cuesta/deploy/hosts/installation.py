"""Applies a rendered directory to this host. It can be repeated, and restarts only what has changed."""

import asyncio
import hashlib
import os
import re
import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from importlib.metadata import version
from pathlib import Path

import psutil

from cuesta.deploy.credentials import PUBLIC_TLS_FILES, TlsIdentity, validate_key_pair
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import read_environment, read_state, write_private_file
from cuesta.deploy.hosts import layout
from cuesta.deploy.hosts.checks import list_store_problems, list_untested_packages
from cuesta.deploy.hosts.inventory import NODE_MEMORY_GIB
from cuesta.deploy.hosts.layout import BIN_DIRECTORY, CONFIG_ROOT, HostManifest, rebase_path
from cuesta.deploy.hosts.sizing import add_local_parameters, compute_parameters
from cuesta.deploy.probes import create_client
from cuesta.deploy.programs import link_programs, replace_link

REDUNDANCY_TIMEOUT_S = 120  # This covers the restart of the previous host.
STARTUP_OBSERVATION_S = 5  # A service with an invalid setting exits within this time.
_MIN_USABLE_MEMORY_FRACTION = 0.85  # The kernel and the firmware reserve the rest.
DIGEST_DIRECTORY = CONFIG_ROOT / "applied"
UNIT_PROGRAMS = {
    "etcd": ["etcd"],
    "database": ["patroni", "postgres"],
    "maintenance": ["cuesta"],
    "backend": ["cuesta"],
    "ingress": ["cuesta"],
    "nginx": ["nginx"],
}
# This matches the lines of patroni.yml and nginx.conf that list the hosts. Both services apply them on
# SIGHUP.
HOST_LINE_PATTERN = re.compile(rb"^ +(- hostssl|server \d).*\n", re.MULTILINE)
# So does the ingress with these.
TOKEN_LINE_PATTERN = re.compile(rb"^CUESTA_WEBHOOK_TOKEN.*\n", re.MULTILINE)
RELOADED_UNITS = ("database", "nginx", "ingress")


def install_host(directory: Path, *, force: bool, report: Callable[[str], None]) -> None:
    """Without `force`, a running service is restarted only while the other two hosts are healthy."""
    manifest = validate_host_directory(directory, Path("/"))
    if os.geteuid() != 0:
        raise ClusterError("installation requires root")
    if untested := list_untested_packages():
        raise ClusterError(f"{'; '.join(untested)}; use install.sh, which installs the tested versions")
    os.umask(0o022)
    report("Installing programs")
    os.environ["CUESTA_CACHE_DIR"] = str(layout.PROGRAM_DIRECTORY)
    asyncio.run(link_programs(BIN_DIRECTORY))
    if (
        manifest.address in manifest.hosts
        and not force
        and any((layout.STATE_ROOT / "database/data").glob("PG_VERSION"))
    ):
        report("Checking the other hosts")
        asyncio.run(_wait_for_other_hosts(directory, manifest))
    replace_link(BIN_DIRECTORY / "cuesta", Path(sys.executable).with_name("cuesta"))
    _copy_files(directory, manifest)
    # The units are removed as late as possible. On the network server's host, the ingress takes the port of
    # an earlier nginx.
    _remove_units(_list_installed_units() - manifest.unit_accounts.keys(), report)
    for account in {"backend", "ingress", "nginx"}.difference(manifest.unit_accounts.values()):
        shutil.rmtree(CONFIG_ROOT / account, ignore_errors=True)  # It has the secrets of a former role.
    restarted_units = [
        f"cuesta-{name}"
        for name, account in manifest.unit_accounts.items()
        if _restart_if_changed(name, account, report)
    ]
    os.sync()
    if restarted_units:
        _verify_running(restarted_units)
    remove_other_releases(layout.RELEASE_ROOT, Path(sys.prefix))


def uninstall_added_host(report: Callable[[str], None]) -> None:
    """Stop this host's services, whose nodes hand over their ranches, and delete its secrets."""
    if os.geteuid() != 0 or not layout.MANIFEST_PATH.exists():
        raise ClusterError("run this command as root, on an installed host")
    manifest = read_state(layout.MANIFEST_PATH, HostManifest)
    if manifest.address in manifest.hosts:
        raise ClusterError("only a host without a database can be uninstalled")
    _remove_units(manifest.unit_accounts, report)
    layout.TMPFILES_PATH.unlink(missing_ok=True)
    shutil.rmtree(CONFIG_ROOT)


def _list_installed_units() -> set[str]:
    names = (path.stem.removeprefix("cuesta-") for path in layout.UNIT_DIRECTORY.glob("cuesta-*.service"))
    return {name for name in names if _get_unit_kind(name) in UNIT_PROGRAMS}


def _get_unit_kind(name: str) -> str:
    return re.sub(r"-\d+$", "", name)


def _remove_units(names: Iterable[str], report: Callable[[str], None]) -> None:
    for name in names:
        if (unit_path := layout.UNIT_DIRECTORY / f"cuesta-{name}.service").exists():
            report(f"Removing {unit_path.stem}")
            run_program("systemctl", "disable", "--now", unit_path.name)
            unit_path.unlink()
    run_program("systemctl", "daemon-reload")


def remove_other_releases(release_root: Path, current_environment: Path) -> None:
    """Remove the other releases, because each takes about 600 MB of the database's disk."""
    for environment in (path.parent for path in release_root.glob("*/pyvenv.cfg")):
        if not environment.samefile(current_environment):
            (environment / "installed").unlink(missing_ok=True)  # install.sh then repairs a partial removal.
            shutil.rmtree(environment)


def validate_host_directory(directory: Path, root: Path) -> HostManifest:
    """Refuse a directory that does not belong on the host whose root directory is `root`."""
    if not rebase_path(directory, layout.MANIFEST_PATH).exists():
        raise ClusterError(f"{directory} is not a host directory from `cuesta deploy render` of this release")
    manifest = read_state(rebase_path(directory, layout.MANIFEST_PATH), HostManifest)
    if manifest.version != version("cuesta"):
        raise ClusterError(f"{directory} was rendered by cuesta {manifest.version}, not {version('cuesta')}")
    rendered, installed = (
        [read_environment(rebase_path(base, path)) for path in layout.BACKEND_ENVIRONMENT_PATHS]
        for base in (directory, root)
    )
    for name in ("CUESTA_HOST", "CUESTA_FLEET_KEY"):
        if (
            installed[0]
            and rendered[0]
            and rendered[0][name] not in [each[name] for each in installed if name in each]
        ):
            raise ClusterError(f"{directory} belongs to another host or deployment: its {name} differs")
    if (installed_path := rebase_path(root, layout.MANIFEST_PATH)).exists():
        _verify_same_host(directory, manifest, read_state(installed_path, HostManifest))
    if "nginx" in manifest.unit_accounts:
        validate_key_pair(*(_find_nginx_file(name, directory, root) for name in PUBLIC_TLS_FILES))
    addresses = {entry.address for entries in psutil.net_if_addrs().values() for entry in entries}
    if manifest.address and manifest.address not in addresses:
        raise ClusterError(f"{directory} is for {manifest.address}, which is not an address of this host")
    cores, memory_gib = os.cpu_count() or 1, psutil.virtual_memory().total / 2**30
    if cores < manifest.cores or memory_gib < _MIN_USABLE_MEMORY_FRACTION * manifest.memory_gib:
        raise ClusterError(
            f"hosts.toml gives this host {manifest.cores} cores and {manifest.memory_gib:g} GiB, but it has "
            f"{cores} and {memory_gib:.1f}"
        )
    return manifest


def _verify_same_host(directory: Path, rendered: HostManifest, installed: HostManifest) -> None:
    """Releases up to 0.4.2 recorded no `deployment_id`."""
    if rendered.address != installed.address:
        raise ClusterError(
            f"{directory} is for {rendered.address or 'a network server'}, but this host is installed as "
            f"{installed.address or 'a network server'}"
        )
    if installed.deployment_id not in ("", rendered.deployment_id):
        raise ClusterError(
            f"{directory} belongs to another deployment than this host: its secrets.json differs"
        )


def _find_nginx_file(name: str, directory: Path, root: Path) -> Path:
    """Return the rendered file, or else the installed one, which the installation then keeps."""
    for base in (directory, root):
        if (path := rebase_path(base, CONFIG_ROOT / "nginx" / name)).exists():
            return path
    raise ClusterError(f"{name} is missing; add it to the output directory, and render again")


def run_program(*arguments: str | Path) -> str:
    result = subprocess.run(arguments, capture_output=True, text=True, check=False)
    if result.returncode:
        raise ClusterError(f"`{' '.join(map(str, arguments))}` failed: {result.stderr.strip()}")
    return result.stdout.strip()


async def _wait_for_other_hosts(directory: Path, manifest: HostManifest) -> None:
    other_hosts = [host for host in manifest.hosts if host != manifest.address]
    identity = TlsIdentity.from_directory(rebase_path(directory, CONFIG_ROOT / "etcd"))
    try:
        async with create_client(identity) as client, asyncio.timeout(REDUNDANCY_TIMEOUT_S):
            while problems := await list_store_problems(client, other_hosts):  # noqa: ASYNC110
                await asyncio.sleep(1)
    except TimeoutError:
        raise ClusterError(
            f"a restart would stop writes: {'; '.join(problems)}. Repair that first, or pass --force."
        ) from None


def _size_database(manifest: HostManifest) -> dict[str, str]:
    data_directory = layout.STATE_ROOT / "database"
    existing_directory = next(filter(Path.exists, [data_directory, *data_directory.parents]))
    added_node_count = max(len(manifest.list_units("backend")) - 1, 0)
    memory_bytes = psutil.virtual_memory().total - added_node_count * NODE_MEMORY_GIB * 2**30
    return compute_parameters(memory_bytes, shutil.disk_usage(existing_directory).total)


def _copy_files(directory: Path, manifest: HostManifest) -> None:
    for source in filter(Path.is_file, (directory / "etc").rglob("*")):
        target = "/" / source.relative_to(directory)
        content = source.read_text()
        if target.name == "patroni.yml":
            content = add_local_parameters(content, _size_database(manifest))
        if not target.exists() or target.read_text() != content:
            target.parent.mkdir(parents=True, exist_ok=True)
            write_private_file(target, content)
            if not target.is_relative_to(CONFIG_ROOT):
                target.chmod(0o644)
    run_program("systemd-sysusers", layout.SYSUSERS_PATH)
    run_program("systemd-tmpfiles", "--create", layout.TMPFILES_PATH)


def _restart_if_changed(name: str, account: str, report: Callable[[str], None]) -> bool:
    """The digest is recorded after the restart, so a repetition completes an interrupted installation."""
    unit = f"cuesta-{name}"
    paths = [layout.UNIT_DIRECTORY / f"{unit}.service", *sorted((CONFIG_ROOT / account).iterdir())]
    programs = [bytes((BIN_DIRECTORY / program).resolve()) for program in UNIT_PROGRAMS[_get_unit_kind(name)]]
    content = b"\0".join([*programs, *map(Path.read_bytes, paths)])
    reloaded_lines = TOKEN_LINE_PATTERN if name == "ingress" else HOST_LINE_PATTERN
    digest, restart_digest = (
        hashlib.sha256(data).hexdigest() for data in (content, reloaded_lines.sub(b"", content))
    )
    digest_path = DIGEST_DIRECTORY / name
    applied_digests = digest_path.read_text().split() if digest_path.exists() else []
    is_changed = digest not in applied_digests and restart_digest not in applied_digests
    must_reload = not is_changed and digest not in applied_digests and name in RELOADED_UNITS
    report(f"{'Restarting' if is_changed else 'Reloading' if must_reload else 'Unchanged:'} {unit}")
    run_program("systemctl", "enable", unit)
    run_program("systemctl", "restart" if is_changed else "start", unit)
    if must_reload:
        run_program("systemctl", "kill", "--kill-who=main", "--signal=HUP", unit)
    DIGEST_DIRECTORY.mkdir(exist_ok=True)
    write_private_file(digest_path, f"{digest} {restart_digest}")
    return is_changed


def list_stopped_units(manifest: HostManifest) -> list[str]:
    problems = []
    for name in manifest.unit_accounts:
        try:
            run_program("systemctl", "is-active", f"cuesta-{name}")
        except ClusterError:
            problems.append(f"cuesta-{name} is not running on this host; see journalctl -u cuesta-{name}")
    return problems


def _verify_running(units: list[str]) -> None:
    time.sleep(STARTUP_OBSERVATION_S)
    for unit in units:
        state = run_program("systemctl", "show", "--property=NRestarts,SubState", unit).split()
        if set(state) != {"NRestarts=0", "SubState=running"}:
            log_tail = run_program("journalctl", f"--unit={unit}", "--lines=10", "--output=cat")
            raise ClusterError(f"{unit} exited after its start. Its log ends with:\n{log_tail}")
