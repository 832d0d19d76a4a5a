"""PostgreSQL servers, and the one that runs without replication."""

import shutil
import signal

from cuesta.cluster.context import ClusterContext
from cuesta.cluster.services.service import Service
from cuesta.deploy.configuration import POSTGRESQL_PARAMETERS, format_database_url, render_template
from cuesta.deploy.files import sync_directory, write_service_files
from cuesta.deploy.probes import query_condition
from cuesta.deploy.process import Command, run_command
from cuesta.deploy.programs import find_program

# PostgreSQL makes its data directory absolute, but the service account may be unable to traverse the
# ancestors of that directory. This link resolves without traversing them.
WORKING_DIRECTORY_LINK = "/proc/self/cwd"

# $1 is initdb and $2 is postgres.
INITIALIZATION_SCRIPT = """
"$1" --username=postgres --pwfile=../password --auth=scram-sha-256 --encoding=UTF8 --locale=C.UTF-8 &&
"$2" --single -c exit_on_error=on postgres < ../bootstrap.sql
"""

# Without standbys a flush involves one server instead of three, so a commit waits less long for others.
_SINGLE_SERVER_PARAMETERS = {"commit_delay": "4000", "commit_siblings": "1"}


class DatabaseNode(Service):
    """A service that runs one PostgreSQL server."""

    def __init__(self, name: str, context: ClusterContext) -> None:
        super().__init__(name, context.data_directory)
        self._context = context
        self.endpoint = context.network.create_endpoint(self, "postgres")
        self.superuser_url = format_database_url(
            [self.endpoint.listen_address], "postgres", context.secrets.superuser_password
        )
        """Connects to this server only, also during a partition."""

    async def is_ready(self) -> bool:
        return await query_condition(self.superuser_url, "SELECT true")


class StandalonePostgres(DatabaseNode):
    # SIGINT requests a fast shutdown. SIGTERM would wait for clients to disconnect.
    stop_signal = signal.SIGINT

    async def prepare_command(self) -> Command:
        data_directory = self.directory / "data"
        if not data_directory.exists():
            await self._initialize_data_directory()
        # No process of this service is running, and a damaged lock file would prevent every start.
        (data_directory / "postmaster.pid").unlink(missing_ok=True)
        host, port = self.endpoint.listen_address.split(":")
        parameters = {
            **POSTGRESQL_PARAMETERS,
            **_SINGLE_SERVER_PARAMETERS,
            **self._context.database_parameters,
        }
        parameters |= {"listen_addresses": host, "port": port}
        parameters["shared_buffers"] = "256MB"  # This server is for development, with small fleets.
        options = [f"--{name}={value}" for name, value in parameters.items()]
        return Command(
            [await find_program("postgres"), *options], {"PGDATA": WORKING_DIRECTORY_LINK}, data_directory
        )

    async def _initialize_data_directory(self) -> None:
        """Create the data directory atomically, so that an interrupted first start can be repeated."""
        programs = [await find_program("initdb"), await find_program("postgres")]
        secrets = self._context.secrets
        bootstrap_sql = render_template("bootstrap.sql", secrets=secrets)
        write_service_files(
            self.directory, {"password": secrets.superuser_password, "bootstrap.sql": bootstrap_sql}
        )
        staging_directory = self.directory / "data.incomplete"
        shutil.rmtree(staging_directory, ignore_errors=True)
        write_service_files(staging_directory, {})
        command = Command(
            ["/bin/sh", "-c", INITIALIZATION_SCRIPT, "sh", *programs],
            {"PGDATA": WORKING_DIRECTORY_LINK},
            staging_directory,
        )
        await run_command("initializing PostgreSQL", command)
        staging_directory.rename(self.directory / "data")
        sync_directory(self.directory)
