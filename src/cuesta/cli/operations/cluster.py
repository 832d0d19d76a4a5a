"""``cuesta cluster``: a complete cluster on this machine, or this host's part of a test cluster."""

import asyncio
import contextlib
import os
import secrets
import signal
from pathlib import Path
from typing import Annotated

import typer
from msgspec import structs

from cuesta.bench.node_settings import build_node_environment, list_broker_urls
from cuesta.bench.plan import Traffic
from cuesta.cli.common.errors import CommandError
from cuesta.cli.common.output import print_table, stderr, stdout
from cuesta.cluster.host import HostSupervisor
from cuesta.cluster.local import ClusterConfig, LocalCluster
from cuesta.cluster.spec import MAX_NODE_COUNT, ClusterSpec, Layout
from cuesta.cluster.supervisor import Supervisor
from cuesta.cluster.tasks import wait_until
from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import read_state, write_state
from cuesta.integrations.dialect import Dialect
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import SchemaError, StoreUnavailableError
from cuesta.storage.maintenance.upgrade import migrate, remove_outdated_nodes

app = typer.Typer()


@app.command("up")
def start_cluster(
    data_directory: Annotated[
        Path, typer.Option("--data-dir", file_okay=False, help="Holds the database, secrets and logs.")
    ],
    node_count: Annotated[
        int | None, typer.Option("--nodes", min=1, max=MAX_NODE_COUNT, help="Backend nodes. Default: 3.")
    ] = None,
    database_node_count: Annotated[
        int | None, typer.Option("--database-nodes", help="3 for replication with failover (default), or 1.")
    ] = None,
    spec: Annotated[
        Path | None,
        typer.Option(dir_okay=False, help="Run one host of the cluster of `cuesta cluster prepare`."),
    ] = None,
    host: Annotated[str | None, typer.Option(help="With --spec: this host's address in the layout.")] = None,
) -> None:
    """Run load balancers, backend nodes and PostgreSQL on loopback ports until SIGINT or SIGTERM.

    CUESTA_* variables configure the backend nodes, as for `cuesta serve`. With --spec, its layout does.
    """
    if (spec is None) != (host is None):
        raise CommandError("--spec and --host require each other")
    if spec and (node_count, database_node_count) != (None, None):
        raise CommandError("with --spec, the layout sets --nodes and --database-nodes")
    try:
        cluster = (
            HostSupervisor(data_directory.resolve(), load_spec(spec), host)
            if spec and host is not None
            else _create_local_cluster(data_directory.resolve(), node_count, database_node_count)
        )
        asyncio.run(_run_until_signal(cluster))
    except ClusterError as error:
        raise CommandError(str(error)) from None


@app.command("prepare")
def prepare_cluster(
    layout_path: Annotated[
        Path, typer.Argument(metavar="LAYOUT", dir_okay=False, help="A TOML file of the hosts.")
    ],
    output: Annotated[
        Path, typer.Option(dir_okay=False, help="The file to write, and to copy to every host.")
    ],
    dialect: Annotated[Dialect, typer.Option(help="As for `cuesta bench`.")] = Traffic.dialect,
    max_downlinks_per_minute: Annotated[
        int, typer.Option(min=0, help="As for `cuesta bench`.")
    ] = Traffic.max_downlinks_per_minute,
) -> None:
    """Generate the secrets and settings of a test cluster on several hosts, for `cuesta bench`."""
    if output.exists():
        raise CommandError(
            f"{output} exists, and has the secrets of a cluster; delete it or choose another --output"
        )
    try:
        layout = Layout.load_file(layout_path)
    except ClusterError as error:
        raise CommandError(str(error)) from None
    traffic = Traffic(dialect=dialect, max_downlinks_per_minute=max_downlinks_per_minute)
    key, queue_urls = secrets.token_hex(), layout.list_queue_urls()
    broker_urls = list_broker_urls(queue_urls, key) if traffic.needs_broker else []
    environment = build_node_environment(traffic, key, queue_urls, broker_urls) | layout.environment
    write_state(output, ClusterSpec.generate(structs.replace(layout, environment=environment)))


def load_spec(path: Path) -> ClusterSpec:
    try:
        return read_state(path, ClusterSpec)
    except ClusterError as error:
        raise CommandError(str(error)) from None


def _create_local_cluster(
    directory: Path, node_count: int | None, database_node_count: int | None
) -> LocalCluster:
    environment = {name: value for name, value in os.environ.items() if name.startswith("CUESTA_") and value}
    config = ClusterConfig(
        directory,
        node_count or ClusterConfig.node_count,
        ClusterConfig.database_node_count if database_node_count is None else database_node_count,
        environment,
        on_database_ready=migrate_database,
    )
    return LocalCluster(config)


async def migrate_database(cluster: Supervisor) -> None:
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


async def _run_until_signal(cluster: Supervisor) -> None:
    """The first signal starts a graceful shutdown, and a second one cancels that too."""
    task = asyncio.create_task(_run_cluster(cluster))
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
    with contextlib.suppress(asyncio.CancelledError):
        await task


async def _run_cluster(cluster: Supervisor) -> None:
    with stderr.status("Starting the cluster (the first run also downloads its programs)"):
        await cluster.start()
    try:
        _print_summary(cluster)
        await asyncio.Event().wait()
    finally:
        with stderr.status("Stopping the cluster"):
            await cluster.stop()


def _print_summary(cluster: Supervisor) -> None:
    rows = sorted((service.name, service.endpoint.address, service.pid) for service in cluster.services)
    print_table(["Service", "Address", "PID"], rows)
    status = (
        f"The cluster is ready at {cluster.url} (console: {cluster.url}/console)."
        if cluster.load_balancers
        else "The services of this host are ready."
    )
    stdout.print(
        f"\n{status}\nThe admin token is in {cluster.manifest_path}. Press Ctrl+C to stop.",
        soft_wrap=True,
    )
