"""Runs a local cluster for synchronous fixtures."""

import asyncio
import contextlib
import itertools
import subprocess
import time

import asyncpg
from anyio.from_thread import start_blocking_portal
from pyreqwest.client import ClientBuilder

from cuesta.cluster.local import LocalCluster
from cuesta.cluster.tasks import wait_until


@contextlib.contextmanager
def run_cluster_in_thread(config):
    """Yield a started LocalCluster whose event loop is independent of the loops of the tests."""
    with (
        start_blocking_portal() as portal,
        portal.wrap_async_context_manager(LocalCluster(config)) as cluster,
    ):
        yield cluster


@contextlib.asynccontextmanager
async def connect_database(url):
    connection = await asyncpg.connect(url, server_settings={"search_path": "cuesta_2, cuesta, public"})
    try:
        yield connection
    finally:
        connection.terminate()


def execute_statement(url, statement):
    """Execute SQL from synchronous code, whether or not this thread has an event loop."""

    async def execute():
        async with connect_database(url) as connection:
            await connection.execute(statement)

    with start_blocking_portal() as portal:
        portal.call(execute)


async def find_roles(database):
    """Return the indexes of the primary, a synchronous standby and the other standby."""
    indexes = [await database.find_primary(), await database.find_replica()]
    return [*indexes, *{0, 1, 2}.difference(indexes)]


async def take_disk_image(service, image_directory):
    """Copy the directory of a running service as of one instant."""
    service.pause()
    command = ["cp", "--archive", service.directory, image_directory]
    await asyncio.to_thread(subprocess.run, command, check=True)
    service.resume()


async def restore_disk_image(service, image_directory):
    """Kill the service, and replace its directory."""
    await service.wipe()
    image_directory.rename(service.directory)


class RowWriter:
    """Inserts rows through every database node continuously, and records those that are acknowledged.

    Its connections bypass partitions, so it also writes to an isolated former primary.
    """

    def __init__(self, database):
        self._database = database
        self._row_ids = itertools.count()
        self.acknowledged_at = {}

    async def __aenter__(self):
        async with await self._connect_primary() as connection:
            await connection.execute("DROP TABLE IF EXISTS rows; CREATE TABLE rows (id bigint PRIMARY KEY)")
        self._tasks = [asyncio.create_task(self._insert_rows(node)) for node in self._database.nodes]
        await self.wait_for_commits()
        return self

    async def __aexit__(self, *_):
        for task in self._tasks:
            task.cancel()
        await asyncio.wait(self._tasks)

    async def wait_for_commits(self):
        expected_count = len(self.acknowledged_at) + 20

        async def has_committed():
            return len(self.acknowledged_at) >= expected_count

        await wait_until("20 more rows are acknowledged", has_committed)

    async def find_lost_rows(self):
        expected_ids = set(self.acknowledged_at)
        async with await self._connect_primary() as connection:
            return expected_ids - {row["id"] for row in await connection.fetch("SELECT id FROM rows")}

    async def _connect_primary(self):
        return connect_database(self._database.nodes[await self._database.find_primary()].superuser_url)

    async def _insert_rows(self, node):
        while True:
            with contextlib.suppress(
                OSError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError
            ):
                async with connect_database(node.superuser_url) as connection:
                    for row_id in self._row_ids:
                        await connection.execute(f"INSERT INTO rows VALUES ({row_id})")
                        self.acknowledged_at[row_id] = time.monotonic()
                        await asyncio.sleep(0.01)
            await asyncio.sleep(0.5)


async def send_request(url, method="GET", body=b"", headers=()):
    """Send one request on a new connection, and return its status, headers and decoded JSON body."""
    async with ClientBuilder().no_proxy().build() as client:
        response = await client.request(method, url).headers(headers).body_bytes(body).build().send()
        return response.status, response.headers, await response.json()
