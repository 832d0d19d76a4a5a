"""The objects of an archive. The S3 client takes its endpoint and credentials from AWS_* variables.

An object is compressed with Zstandard, and then encrypted. Release 0.2.0 wrote the same layout with Barman
Cloud, but without encryption, so only an object whose name ends with ENCRYPTED_SUFFIX is decrypted.
"""

from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from email.utils import parsedate_to_datetime
from io import BufferedIOBase
from pathlib import Path
from shutil import copyfileobj
from typing import IO, cast
from urllib.parse import urlsplit
from uuid import uuid4

import boto3
import msgspec
import pyrage
from boto3.s3.transfer import TransferConfig
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from pyrage.x25519 import Identity
from zstandard import ZstdCompressor, ZstdDecompressor, ZstdError

from cuesta.deploy.encryption import check_writes, open_pipe
from cuesta.deploy.errors import ClusterError

COMPRESSED_SUFFIX = ".zst"
ENCRYPTED_SUFFIX = ".zst.age"
MAX_CONNECTION_COUNT = 16

_ENCRYPTION_THREAD_COUNT = 4
_STAGING_PREFIX = "staging/"


class Archive(msgspec.Struct, frozen=True):
    """The content of a host's archive.json."""

    url: str
    bin_directory: str
    database_password: str
    """Of the role `cuesta` in the archived database."""
    replication_password: str
    recovery_key: str
    former_recovery_keys: list[str] = []
    """Release 0.3.0 ignored a fleet key in settings.env, and encrypted with that of secrets.json."""

    @property
    def bucket_name(self) -> str:
        return urlsplit(self.url).netloc

    @property
    def key_prefix(self) -> str:
        return f"{urlsplit(self.url).path.strip('/')}/cuesta/".lstrip("/")


class Bucket:
    """The names of objects are relative to the archive's `key_prefix`. Every failure is a ClusterError."""

    def __init__(self, archive: Archive) -> None:
        self.archive = archive
        self._name = archive.bucket_name
        self._prefix = archive.key_prefix
        self._client = boto3.Session().client("s3", config=Config(max_pool_connections=MAX_CONNECTION_COUNT))

    def list_objects(self, prefix: str, start_after: str = "") -> dict[str, datetime]:
        """Return the modification time of each object whose name has `prefix`, and follows `start_after`."""
        paginator = self._client.get_paginator("list_objects_v2")
        pages = paginator.paginate(
            Bucket=self._name, Prefix=self._prefix + prefix, StartAfter=self._prefix + start_after
        )
        with self._translate_errors("list", prefix):
            return {
                item["Key"].removeprefix(self._prefix): item["LastModified"]
                for page in pages
                for item in page.get("Contents", [])
            }

    def measure_clock_skew(self) -> timedelta:
        """Return how far the bucket's clock is ahead of this host's."""
        with self._translate_errors("list", ""):
            response = self._client.list_objects_v2(Bucket=self._name, Prefix=self._prefix, MaxKeys=1)
        date = response["ResponseMetadata"]["HTTPHeaders"].get("date")
        return parsedate_to_datetime(date).replace(tzinfo=UTC) - datetime.now(UTC) if date else timedelta()

    def read_metadata(self, name: str) -> bytes:
        with self._translate_errors("read", name):
            return bytes(self._client.get_object(Bucket=self._name, Key=self._prefix + name)["Body"].read())

    def write_metadata(self, name: str, content: bytes) -> None:
        """Store `content` without encryption."""
        with self._translate_errors("write", name):
            self._client.put_object(Bucket=self._name, Key=self._prefix + name, Body=content)

    def upload_stream(self, stem: str, source: IO[bytes]) -> None:
        """Store `source` under `stem` followed by ENCRYPTED_SUFFIX."""
        with ZstdCompressor().stream_reader(source) as compressed:
            self._upload_encrypted(stem + ENCRYPTED_SUFFIX, cast(BufferedIOBase, compressed))

    def encrypt_plain_objects(self) -> None:
        """Replace each unencrypted object with an encrypted one. An interruption loses nothing."""
        names = self.list_objects("")
        self.delete_objects(name for name in names if name.startswith(_STAGING_PREFIX))
        plain_names = [name for name in names if name.endswith(COMPRESSED_SUFFIX)]
        with ThreadPoolExecutor(_ENCRYPTION_THREAD_COUNT) as executor:
            list(executor.map(self._encrypt_object, plain_names))

    def download_stream(self, name: str, output: IO[bytes]) -> None:
        with (
            self._translate_errors("read", name),
            ZstdDecompressor().stream_writer(output, closefd=False) as decompressor,
        ):
            body = self._client.get_object(Bucket=self._name, Key=self._prefix + name)["Body"]
            if name.endswith(ENCRYPTED_SUFFIX):
                keys = [self.archive.recovery_key, *self.archive.former_recovery_keys]
                with check_writes(decompressor) as plaintext:
                    pyrage.decrypt_io(
                        cast(BufferedIOBase, body), plaintext, list(map(Identity.from_str, keys))
                    )
            else:
                copyfileobj(body, decompressor)

    def delete_objects(self, names: Iterable[str]) -> None:
        for name in names:
            with self._translate_errors("delete", name):
                self._client.delete_object(Bucket=self._name, Key=self._prefix + name)

    def _upload_encrypted(self, name: str, source: BufferedIOBase) -> None:
        key = self._prefix + name
        config = TransferConfig(max_concurrency=2)
        recipient = Identity.from_str(self.archive.recovery_key).to_public()
        with (
            self._translate_errors("write", name),
            open_pipe(lambda pipe: self._client.upload_fileobj(pipe, self._name, key, Config=config)) as pipe,
            check_writes(pipe) as output,
        ):
            pyrage.encrypt_io(source, output, [recipient])

    def _encrypt_object(self, name: str) -> None:
        # A failed download leaves a truncated upload, which must not get the name that a restore prefers.
        staging_name = f"{_STAGING_PREFIX}{uuid4()}"
        encrypted_key = self._prefix + name.removesuffix(COMPRESSED_SUFFIX) + ENCRYPTED_SUFFIX
        with self._translate_errors("encrypt", name):
            body = self._client.get_object(Bucket=self._name, Key=self._prefix + name)["Body"]
            self._upload_encrypted(staging_name, cast(BufferedIOBase, body))
            self._client.copy(
                {"Bucket": self._name, "Key": self._prefix + staging_name}, self._name, encrypted_key
            )
        self.delete_objects([name, staging_name])

    @contextmanager
    def _translate_errors(self, action: str, name: str) -> Iterator[None]:
        url = f"s3://{self._name}/{self._prefix}{name}"
        try:
            yield
        except pyrage.DecryptError as error:
            raise ClusterError(
                f"cannot decrypt {url}: {error}; it is damaged, or of a deployment with another secrets.json"
            ) from error
        except (BotoCoreError, ClientError, OSError, ZstdError, pyrage.EncryptError) as error:
            raise ClusterError(f"cannot {action} {url}: {error}") from error


def read_archive(path: Path) -> Archive | None:
    archive: Archive | None = msgspec.json.decode(path.read_bytes(), type=Archive | None)
    return archive
