"""Encryption of backups and the archive, in the format of age (https://age-encryption.org).

The recovery key is derived from the fleet key, without which no node runs on restored data. An operator who
can use a backup at all therefore holds its key (journal/backup-encryption.md).
"""

import hmac
import os
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from io import BufferedIOBase, BufferedReader, BufferedWriter
from typing import IO, Any

from bech32 import bech32_encode, convertbits
from pyrage.x25519 import Identity

AGE_HEADER = b"age-encryption.org/v1\n"


def derive_recovery_key(fleet_key: bytes) -> Identity:
    secret = hmac.digest(fleet_key, b"cuesta recovery key", "sha256")
    return Identity.from_str(bech32_encode("age-secret-key-", convertbits(secret, 8, 5) or []).upper())


def derive_backup_recipient(fleet_key: bytes) -> str:
    """Return the public half of the recovery key, which can only encrypt."""
    return str(derive_recovery_key(fleet_key).to_public())


@contextmanager
def open_pipe(consume: Callable[[BufferedReader], object]) -> Iterator[BufferedWriter]:
    """Yield a stream that `consume` reads in another thread, so that no temporary file holds its data."""
    read_descriptor, write_descriptor = os.pipe()

    def read_pipe() -> None:
        with os.fdopen(read_descriptor, "rb") as reader:
            consume(reader)

    with ThreadPoolExecutor(1) as executor:
        consumer = executor.submit(read_pipe)
        try:
            with os.fdopen(write_descriptor, "wb") as writer:
                yield writer
        finally:
            consumer.result()  # Its error replaces the broken pipe that it has caused.


@contextmanager
def check_writes(output: IO[bytes]) -> Iterator[BufferedIOBase]:
    """Wrap `output` for pyrage, which ignores a failure of its last write, and raise that failure."""
    errors: list[Exception] = []

    class CheckedWriter(BufferedIOBase):
        def write(self, data: Any) -> int:
            try:
                return output.write(data)
            except Exception as error:
                errors.append(error)
                raise

    yield CheckedWriter()
    if errors:
        raise errors[0]
