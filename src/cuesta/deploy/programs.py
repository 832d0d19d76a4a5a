"""Locates PostgreSQL, nginx, etcd and Patroni, and installs them on first use.

CUESTA_PROGRAM_DIR names directories, separated by colons, that hold the programs; nothing is downloaded
then. Otherwise they are installed below CUESTA_CACHE_DIR.
"""

import os
import shutil
import sys
from dataclasses import dataclass
from pathlib import Path

from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import get_service_account
from cuesta.deploy.process import Command, run_command

COMPLETION_MARKER = ".installed"


@dataclass(frozen=True)
class Bundle:
    """Programs that are installed together. `name` is the cache key, so it changes with the versions."""

    name: str
    programs: tuple[str, ...]
    conda_packages: tuple[str, ...]
    pypi_packages: tuple[str, ...] = ()


# A cluster with one database node needs only the first bundle. Patroni gets its own interpreter, because
# the service account may be unable to read the one that runs cuesta.
BUNDLES = (
    Bundle(
        "postgresql-18-nginx-1",
        programs=(
            "nginx",
            "postgres",
            "initdb",
            "psql",
            "pg_dump",
            "pg_restore",
            "pg_basebackup",
            "pg_controldata",
            "pg_ctl",
            "pg_isready",
            "pg_rewind",
            "pg_waldump",
        ),
        conda_packages=("postgresql 18.*", "nginx >=1.28,<2"),
    ),
    Bundle(
        "etcd-3-patroni-4.1",
        programs=("etcd", "etcdctl", "patroni", "patronictl"),
        conda_packages=("etcd >=3.4,<3.7", "python 3.12.*", "pip"),
        pypi_packages=("patroni[etcd3,psycopg2-binary]==4.1.*",),
    ),
)


def get_cache_directory() -> Path:
    if configured := os.environ.get("CUESTA_CACHE_DIR"):
        return Path(configured).resolve()
    if get_service_account():
        return Path("/var/cache/cuesta")  # The service account cannot read root's home directory.
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache").resolve() / "cuesta"


async def find_program(name: str) -> Path:
    """Return the real path of a program of BUNDLES, after installing its bundle if necessary."""
    if sys.platform != "linux":
        raise ClusterError(f"a local cluster requires Linux or WSL 2, but the platform is {sys.platform}")
    search_path = os.environ.get("CUESTA_PROGRAM_DIR") or await _install_bundle(name)
    return _resolve_program(name, search_path)


async def link_programs(bin_directory: Path) -> None:
    """Create or update a symbolic link in `bin_directory` for each program of BUNDLES."""
    for bundle in BUNDLES:
        for name in bundle.programs:
            replace_link(bin_directory / name, await find_program(name))


def replace_link(link: Path, target: Path) -> None:
    if link.resolve() != target:
        link.parent.mkdir(parents=True, exist_ok=True)
        link.unlink(missing_ok=True)
        link.symlink_to(target)


def _resolve_program(name: str, search_path: str) -> Path:
    path = shutil.which(name, path=search_path)
    if path is None:
        raise ClusterError(f"no executable named {name} in {search_path}; check CUESTA_PROGRAM_DIR")
    return Path(path).resolve()


async def _install_bundle(program_name: str) -> str:
    """Return the search path of the bundle that holds `program_name`."""
    bundle = next(bundle for bundle in BUNDLES if program_name in bundle.programs)
    prefix = get_cache_directory() / bundle.name
    if not (prefix / COMPLETION_MARKER).exists():
        await run_command(
            f"installing {bundle.name} into {prefix} (set CUESTA_PROGRAM_DIR to use existing programs)",
            Command([sys.executable, "-P", "-m", "cuesta.deploy.installer", prefix]),
        )
    # conda-forge's bin/nginx is a wrapper script that overrides the prefix option.
    return f"{prefix / 'sbin'}:{prefix / 'bin'}"
