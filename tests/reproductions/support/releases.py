"""Installs earlier releases from the repository's history, for tests of upgrades."""

import fcntl
import subprocess
from pathlib import Path

import pytest

RELEASE_COMMITS = {
    "0.1.0": "d8b026c",
    "0.2.0": "99cc076",
    "0.3.0": "8cf9567",
    "0.4.0": "09eadc7",
    "0.4.1": "3081aa5",
    "0.4.2": "e216e44c",
}
REPOSITORY_DIRECTORY = Path(__file__).parents[3]


def install_release(version):
    """Return the path of that release's `cuesta` command."""
    command = ["git", "-C", REPOSITORY_DIRECTORY, "archive", RELEASE_COMMITS[version]]
    archive = subprocess.run(command, capture_output=True)
    if archive.returncode:
        pytest.skip(f"needs commit {RELEASE_COMMITS[version]} in the Git history")
    directory = REPOSITORY_DIRECTORY / "build" / "releases" / version
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "installation.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not (directory / ".venv" / "installed").exists():
            subprocess.run(["tar", "--extract"], input=archive.stdout, cwd=directory, check=True)
            subprocess.run(["make", ".venv/installed"], cwd=directory, check=True)
    return directory / ".venv" / "bin" / "cuesta"
