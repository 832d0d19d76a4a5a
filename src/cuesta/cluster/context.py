"""The resources that the services of one data directory share."""

import contextlib
import fcntl
from collections.abc import AsyncIterator, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

from cuesta.cluster.network.ports import LOOPBACK_HOST
from cuesta.cluster.network.topology import LayoutNetwork, Network
from cuesta.cluster.spec import ClusterSpec
from cuesta.deploy.credentials import SECRETS_FILE, Secrets, TlsIdentity, load_credentials
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import load_state
from cuesta.deploy.probes import Client, create_client


@dataclass(frozen=True)
class ClusterContext:
    data_directory: Path
    secrets: Secrets
    identity: TlsIdentity
    network: Network
    http_client: Client
    is_encrypted: bool
    database_parameters: Mapping[str, str]
    """They replace the defaults of PostgreSQL's parameters."""
    client_hosts: list[str]
    """The addresses from which PostgreSQL accepts connections."""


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
    directory: Path,
    *,
    partitionable: bool = False,
    is_encrypted: bool = False,
    database_parameters: Mapping[str, str] | None = None,
) -> AsyncIterator[ClusterContext]:
    """Lock the data directory, and load or generate its secrets."""
    with _lock_directory(directory):
        secrets, identity = load_credentials(directory, [LOOPBACK_HOST])
        network = Network(directory, partitionable=partitionable)
        try:
            async with create_client(identity) as client:
                parameters = database_parameters or {}
                yield ClusterContext(
                    directory, secrets, identity, network, client, is_encrypted, parameters, [LOOPBACK_HOST]
                )
        finally:
            await network.close()


@contextlib.asynccontextmanager
async def open_host_context(
    directory: Path, spec: ClusterSpec, database_parameters: Mapping[str, str]
) -> AsyncIterator[ClusterContext]:
    """Lock the data directory, which belongs to `spec` from its first use on."""
    layout = spec.layout
    with _lock_directory(directory):
        if load_state(directory / SECRETS_FILE, Secrets, lambda: spec.secrets) != spec.secrets:
            raise ClusterError(f"{directory} belongs to another cluster; choose an empty directory")
        async with create_client(spec.identity) as client:
            yield ClusterContext(
                directory,
                spec.secrets,
                spec.identity,
                LayoutNetwork(directory, layout),
                client,
                is_encrypted=True,
                database_parameters={**database_parameters, **layout.database_parameters},
                client_hosts=layout.list_client_hosts(),
            )
