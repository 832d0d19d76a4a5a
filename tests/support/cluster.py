"""Runs a local cluster for synchronous fixtures."""

import contextlib

import asyncpg
from anyio.from_thread import start_blocking_portal

from cuesta.cluster.local import LocalCluster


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
    connection = await asyncpg.connect(url)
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
