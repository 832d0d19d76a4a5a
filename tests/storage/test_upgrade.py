"""A migration waits for the nodes of the previous release."""

import asyncio

import pytest

from cuesta.cli.common.errors import CommandError
from cuesta.cli.operations.backup import prune_database
from cuesta.storage.connection.nodes import register_node
from cuesta.storage.maintenance.schema import apply_migrations, migrate, read_migrations
from cuesta.storage.maintenance.upgrade import is_schema_current, list_outdated_nodes


async def test_only_nodes_that_run_on_an_older_schema_are_outdated(open_database, database_url):
    database = open_database(database_url)
    assert await list_outdated_nodes(database) == []
    async with database.write() as connection:
        await apply_migrations(connection, read_migrations()[:1])
        await connection.execute("INSERT INTO nodes VALUES ('failed:8000', now() - interval '1 minute')")
    await register_node(database, "running:8000")
    assert await list_outdated_nodes(database) == ["running:8000"]
    await migrate(database)
    assert await list_outdated_nodes(database) == []


async def test_prune_does_not_migrate_under_a_node_of_the_previous_release(open_database, database_url):
    database = open_database(database_url)
    async with database.write() as connection:
        await apply_migrations(connection, read_migrations()[:1])
    await register_node(database, "running:8000")
    with pytest.raises(CommandError, match="running:8000"):
        await asyncio.to_thread(prune_database, 30, database_url)
    assert not await is_schema_current(database)
