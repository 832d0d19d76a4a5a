"""A backup file is a ZIP archive that is encrypted with age. Releases 0.1.0 and 0.2.0 did not encrypt it."""

import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from io import BufferedReader
from pathlib import Path
from typing import IO
from zipfile import ZIP_DEFLATED, ZipFile

import pyrage
from pyrage.x25519 import Recipient

from cuesta.deploy.encryption import AGE_HEADER, check_writes, derive_recovery_key, open_pipe
from cuesta.deploy.files import sync_directory
from cuesta.storage.errors import BackupError


@contextmanager
def create_backup_file(path: Path, recipient: str) -> Iterator[ZipFile]:
    """Yield an archive to fill. `path` appears, with mode 0600, only when it is complete and on disk."""

    def write_encrypted(plaintext: BufferedReader) -> None:
        try:
            with partial_path.open("wb") as file:
                with check_writes(file) as output:
                    pyrage.encrypt_io(plaintext, output, [Recipient.from_str(recipient)])
                file.flush()
                os.fsync(file.fileno())
        except (OSError, pyrage.EncryptError) as error:
            raise BackupError(f"cannot write the backup: {error}") from error

    with tempfile.TemporaryDirectory(dir=path.parent, prefix=f".{path.name}.") as directory:
        partial_path = Path(directory) / path.name
        partial_path.touch(mode=0o600)
        with open_pipe(write_encrypted) as pipe, ZipFile(pipe, "w", ZIP_DEFLATED, compresslevel=1) as archive:
            yield archive
        partial_path.replace(path)
    sync_directory(path.parent)


@contextmanager
def open_backup_file(path: Path, fleet_key: bytes | None) -> Iterator[ZipFile]:
    """ZIP needs random access, so the backup is decrypted into a temporary file, which has no name."""
    with path.open("rb") as file, tempfile.TemporaryFile() as plaintext:
        if is_encrypted := file.peek().startswith(AGE_HEADER):
            _decrypt_file(file, plaintext, fleet_key)
        with ZipFile(plaintext if is_encrypted else file) as archive:
            yield archive


def _decrypt_file(file: BufferedReader, plaintext: IO[bytes], fleet_key: bytes | None) -> None:
    if fleet_key is None:
        raise BackupError(
            f"{file.name} is encrypted; set CUESTA_FLEET_KEY to the key of the deployment that wrote it "
            "(fleet_key in its secrets.json)"
        )
    try:
        with check_writes(plaintext) as output:
            pyrage.decrypt_io(file, output, [derive_recovery_key(fleet_key)])
        plaintext.flush()
    except pyrage.DecryptError as error:
        raise BackupError(
            f"CUESTA_FLEET_KEY is not the fleet key of {file.name}, or that is not a valid backup: {error}"
        ) from error
    except OSError as error:
        raise BackupError(
            f"{file.name} is not a valid backup, or {tempfile.gettempdir()} has no space for it: {error}"
        ) from error
