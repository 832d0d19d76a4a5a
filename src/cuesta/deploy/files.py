"""Private files and directories, and the account that owns those of a service.

PostgreSQL refuses to run as root. Under root, it and the other third-party programs run as `nobody`.
"""

import io
import os
import pwd
import re
import shutil
import tempfile
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec
from dotenv.parser import parse_stream

from cuesta.deploy.errors import ClusterError

State = TypeVar("State")


class DiskSpace(NamedTuple):
    free_bytes: int
    size_bytes: int


def measure_disk_space(directory: Path) -> DiskSpace:
    """No byte counts as free if a file cannot be written, as for lack of inodes or of quota."""
    size_bytes = 0
    try:
        size_bytes, _, free_bytes = shutil.disk_usage(directory)
        with tempfile.TemporaryFile(buffering=0, dir=directory) as file:
            file.write(bytes(io.DEFAULT_BUFFER_SIZE))
    except OSError:
        return DiskSpace(0, size_bytes)
    return DiskSpace(free_bytes, size_bytes)


def get_service_account() -> pwd.struct_passwd | None:
    """Return the account that services switch to, or None if the current user is unprivileged."""
    return pwd.getpwnam("nobody") if os.geteuid() == 0 else None


def sync_directory(directory: Path) -> None:
    """Make the directory's entries durable."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_private_file(path: Path, content: str) -> None:
    """Replace `path` atomically and durably with a file of mode 0600, or 0700 if it is a script."""
    descriptor, temporary_name = tempfile.mkstemp(dir=path.parent)
    try:
        with os.fdopen(descriptor, "w", encoding="utf-8") as file:
            if content.startswith("#!"):
                os.fchmod(descriptor, 0o700)
            file.write(content)
            file.flush()
            os.fsync(descriptor)
        Path(temporary_name).replace(path)
    finally:  # A service that restarts on a full disk would otherwise leave a file each second.
        Path(temporary_name).unlink(missing_ok=True)
    sync_directory(path.parent)


def write_service_files(directory: Path, files: Mapping[str, str]) -> None:
    """Create `directory` with `files` (name to content), accessible to the service account only."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    for name, content in files.items():
        write_private_file(directory / name, content)
    if account := get_service_account():
        for name in [".", *files]:
            os.chown(directory / name, account.pw_uid, account.pw_gid, follow_symlinks=False)


def load_state(path: Path, state_type: type[State], create: Callable[[], State]) -> State:
    """Read a JSON state file, after writing the result of `create` to it if it does not exist."""
    if not path.exists():
        write_state(path, create())
    return read_state(path, state_type)


def write_state(path: Path, state: object) -> None:
    write_private_file(path, msgspec.json.format(msgspec.json.encode(state)).decode())


def read_environment(path: Path) -> dict[str, str]:
    """Read NAME=VALUE lines, with or without `export`. A missing file has no variables."""
    try:
        text = path.read_text("utf-8-sig") if path.exists() else ""
    except UnicodeDecodeError:
        raise ClusterError(f"{path} is not UTF-8") from None
    variables = {}
    for name, value, original, is_invalid in parse_stream(io.StringIO(text)):
        if name and value is not None and not re.search(r"\s(AWS|CUESTA)_\w+=", value):
            variables[name] = value
        elif name or is_invalid:
            line_number = original.line + original.string.rstrip().count("\n")
            raise ClusterError(f"line {line_number} of {path} is not a single NAME=VALUE")
    return variables


def format_environment(variables: Mapping[str, str]) -> str:
    """Return a file in which systemd and `read_environment` find the same values."""

    def quote_value(value: str) -> str:
        return (
            '"{}"'.format(re.sub(r'["\\]', r"\\\g<0>", value))
            if re.search(r"""[\s"'\\#]""", value)
            else value
        )

    return "".join(f"{name}={quote_value(value)}\n" for name, value in variables.items())


def read_state(path: Path, state_type: type[State]) -> State:
    try:
        return msgspec.json.decode(path.read_bytes(), type=state_type)
    except msgspec.DecodeError as error:
        raise ClusterError(f"{path} is corrupt: {error}") from None
