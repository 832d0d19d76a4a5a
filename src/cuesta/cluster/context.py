"""The resources that the services of one data directory share."""

import contextlib
import fcntl
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass
from pathlib import Path

from cuesta.cluster.network.ports import LOOPBACK_HOST
from cuesta.cluster.network.topology import Network
from cuesta.deploy.credentials import Secrets, TlsIdentity, load_credentials
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.probes import Client, create_client


@dataclass(frozen=True)
class ClusterContext:
    data_directory: Path
    secrets: Secrets
    identity: TlsIdentity
    network: Network
    http_client: Client
    is_encrypted: bool


@contextlib.contextmanager
def _lock_directory(directory: Path) -> Iterator[None]:
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        lock = (directory / "cluster.lock").open("a")
    except OSError as error:
        raise ClusterError(f"cannot use {directory} as the data directory: {error.strerror}") from None
    with lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ClusterError(f"another cluster is already running on {directory}") from None
        yield


@contextlib.asynccontextmanager
async def open_context(
    directory: Path, *, partitionable: bool = False, is_encrypted: bool = False
) -> AsyncIterator[ClusterContext]:
    """Lock the data directory, and load or generate its secrets."""
    with _lock_directory(directory):
        secrets, identity = load_credentials(directory, [LOOPBACK_HOST])
        network = Network(directory, partitionable=partitionable)
        try:
            async with create_client(identity) as http_client:
                yield ClusterContext(directory, secrets, identity, network, http_client, is_encrypted)
        finally:
            await network.close()
