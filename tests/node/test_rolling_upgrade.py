"""A later release with a compatible migration replaces this one, node by node."""

import asyncio
import shutil
import sys
from pathlib import Path

from cuesta.storage.maintenance.schema import MIGRATION_DIRECTORY, get_schema_number
from tests.support.cluster import connect_database
from tests.support.node_harness import start_harness

WIDEN_ALL_TABLES = """
    DO $$ DECLARE name text; BEGIN
        FOR name IN SELECT tablename FROM pg_tables WHERE schemaname = current_schema() LOOP
            EXECUTE format('ALTER TABLE %I ADD %I integer DEFAULT 1', name, 'added_to_' || name);
        END LOOP;
    END $$
"""


async def test_both_releases_deliver_during_an_upgrade_and_a_rollback(tmp_path):
    directory = shutil.copytree(MIGRATION_DIRECTORY, tmp_path / "migrations")
    (directory / f"9000_widen.from-{get_schema_number():04}.sql").write_text(WIDEN_ALL_TABLES)
    command = [sys.executable, str(Path(__file__).with_name("next_release_node.py")), str(directory)]
    async with start_harness(tmp_path / "cluster", node_count=2, backend_command=command) as harness:
        await harness.wait_until_healthy()
        collars = [await harness.create_collar() for _ in range(6)]

        async def restart_node(node):
            await node.stop()
            await node.start()
            await harness.wait_until_healthy()

        async def confirm_edits():
            for collar in collars:
                for node in harness.cluster.nodes:
                    await collar.confirm_new_edit(node.url)

        await confirm_edits()
        first, second = harness.cluster.nodes
        (directory / first.endpoint.address).touch()
        async with connect_database(harness.cluster.database.url) as connection:
            async with connection.transaction():  # As a backup would, it keeps the migration waiting.
                await connection.execute("SET LOCAL idle_in_transaction_session_timeout = 0; TABLE collars")
                upgrade = asyncio.create_task(restart_node(first))
                while "waiting_to_migrate" not in first.log_path.read_text():
                    assert not upgrade.done()
                    await collars[0].save_edit()
                await collars[0].confirm_new_edit(second.url)
            await upgrade
            query = "SELECT schema_number FROM nodes ORDER BY 1"
            assert await connection.fetch(query) == [(get_schema_number(),), (9000,)]
        await confirm_edits()
        await restart_node(second)
        await confirm_edits()
        (directory / first.endpoint.address).unlink()
        await restart_node(first)
        await confirm_edits()
