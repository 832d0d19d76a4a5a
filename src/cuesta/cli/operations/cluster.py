"""``cuesta cluster``: a complete cluster on this machine."""

import asyncio
import contextlib
import os
import signal
from pathlib import Path
from typing import Annotated

import typer

from cuesta.cli.common.errors import CommandError
from cuesta.cli.common.output import print_table, stderr, stdout
from cuesta.cluster.local import MAX_NODE_COUNT, ClusterConfig, LocalCluster
from cuesta.cluster.tasks import wait_until
from cuesta.deploy.errors import ClusterError
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import SchemaError, StoreUnavailableError
from cuesta.storage.maintenance.upgrade import migrate, remove_outdated_nodes

app = typer.Typer()


@app.command("up")
def start_cluster(
    data_directory: Annotated[
        Path, typer.Option("--data-dir", file_okay=False, help="Holds the database, secrets and logs.")
    ],
    node_count: Annotated[int, typer.Option("--nodes", min=1, max=MAX_NODE_COUNT, help="Backend nodes.")] = 3,
    database_node_count: Annotated[
        int, typer.Option("--database-nodes", help="3 for replication with failover, or 1 for neither.")
    ] = 3,
) -> None:
    """Run load balancers, backend nodes and PostgreSQL on loopback ports until SIGINT or SIGTERM.

    CUESTA_* variables configure the backend nodes, as for `cuesta serve`.
    """
    environment = {name: value for name, value in os.environ.items() if name.startswith("CUESTA_") and value}
    try:
        config = ClusterConfig(
            data_directory.resolve(),
            node_count,
            database_node_count,
            environment,
            on_database_ready=migrate_database,
        )
        asyncio.run(_run_until_signal(config))
    except ClusterError as error:
        raise CommandError(str(error)) from None


async def migrate_database(cluster: LocalCluster) -> None:
    """Migrate before the nodes start, because a large database takes longer than their readiness timeout.

    No node of the directory's previous run can block the migration, even if another program has its port.
    """

    async def has_removed_nodes() -> bool:
        with contextlib.suppress(StoreUnavailableError):
            await remove_outdated_nodes(database, lambda address: address in addresses)
            return True
        return False

    addresses = cluster.context.network.list_abandoned_addresses()
    async with Database(cluster.database.url) as database:
        await wait_until("the database accepts writes", has_removed_nodes)
        with contextlib.suppress(SchemaError, StoreUnavailableError):  # The nodes repeat or report it.
            await migrate(database)


async def _run_until_signal(config: ClusterConfig) -> None:
    """The first signal starts a graceful shutdown, and a second one cancels that too."""
    task = asyncio.create_task(_run_cluster(config))
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
    with contextlib.suppress(asyncio.CancelledError):
        await task


async def _run_cluster(config: ClusterConfig) -> None:
    cluster = LocalCluster(config)
    with stderr.status("Starting the cluster (the first run also downloads its programs)"):
        await cluster.start()
    try:
        _print_summary(cluster)
        await asyncio.Event().wait()
    finally:
        with stderr.status("Stopping the cluster"):
            await cluster.stop()


def _print_summary(cluster: LocalCluster) -> None:
    rows = sorted((service.name, service.endpoint.address, service.pid) for service in cluster.services)
    print_table(["Service", "Address", "PID"], rows)
    stdout.print(
        f"\nThe cluster is ready at {cluster.url} (console: {cluster.url}/console).\n"
        f"The admin token is in {cluster.manifest_path}. Press Ctrl+C to stop.",
        soft_wrap=True,
    )
