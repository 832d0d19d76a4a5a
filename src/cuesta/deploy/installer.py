"""Installs the bundle whose prefix is given as the only argument.

This is a separate process because it changes the umask and blocks on a file lock. Conda packages embed
their prefix, so they cannot be staged and renamed; a marker file records completion instead.
"""

import asyncio
import fcntl
import os
import shutil
import subprocess
import sys
from pathlib import Path

import rattler

from cuesta.deploy.programs import BUNDLES, COMPLETION_MARKER, Bundle


async def _install_conda_packages(bundle: Bundle, prefix: Path) -> None:
    download_directory = prefix.parent / "downloads"
    records = await rattler.solve(
        ["conda-forge"],
        bundle.conda_packages,
        gateway=rattler.Gateway(cache_dir=download_directory / "repodata"),
        virtual_packages=rattler.VirtualPackage.detect(),
    )
    await rattler.install(records, prefix, cache_dir=download_directory / "packages", show_progress=False)


def install_bundle(bundle: Bundle, prefix: Path) -> None:
    os.umask(0o022)  # The service account has to read the programs.
    prefix.parent.mkdir(parents=True, exist_ok=True)
    with (prefix.parent / f"{bundle.name}.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if (prefix / COMPLETION_MARKER).exists():
            return
        shutil.rmtree(prefix, ignore_errors=True)
        asyncio.run(_install_conda_packages(bundle, prefix))
        if bundle.pypi_packages:
            pip = [str(prefix / "bin" / "python"), "-I", "-m", "pip"]
            subprocess.run([*pip, "install", "--quiet", *bundle.pypi_packages], check=True)
        (prefix / COMPLETION_MARKER).touch()


def main() -> None:
    prefix = Path(sys.argv[1])
    try:
        install_bundle(next(bundle for bundle in BUNDLES if bundle.name == prefix.name), prefix)
    except Exception as error:  # rattler's exceptions have no common base class.
        sys.exit(f"{type(error).__name__}: {error}")
    # Skip interpreter finalization, during which rattler's native threads can abort the process.
    os._exit(0)


if __name__ == "__main__":
    main()
