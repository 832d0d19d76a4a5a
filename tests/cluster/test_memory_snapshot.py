"""A primary that is rolled back together with its memory, as by a snapshot of its virtual machine."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from cuesta.cluster.services import patroni
from cuesta.cluster.tasks import wait_until
from cuesta.deploy.probes import query_condition
from cuesta.deploy.programs import find_program
from cuesta.deploy.recovery import replication_guard
from tests.support.cluster import RowWriter, connect_database, restore_disk_image, take_disk_image

pytestmark = pytest.mark.asyncio(loop_scope="module")

OBSERVATION_TIME_S = 20  # A failover would end within this time.


async def wait_until_guarded(primary):
    await wait_until(
        "replication is guarded",
        lambda: query_condition(primary.superuser_url, replication_guard.IS_REFUSING),
    )


@pytest.mark.parametrize("has_maintenance", [True, False])
async def test_standbys_reconnect_to_a_primary_that_was_not_rolled_back(store, monkeypatch, has_maintenance):
    if not has_maintenance:
        monkeypatch.setattr(replication_guard, "_verify_standbys", AsyncMock(return_value=False))
    index = await store.database.find_primary()
    primary = store.database.nodes[index]
    async with RowWriter(store.database) as writer:
        for statement in ("SELECT", "SELECT pg_switch_wal()"):
            await wait_until_guarded(primary)
            async with connect_database(primary.superuser_url) as connection:
                await connection.execute(
                    f"{statement}; SELECT pg_terminate_backend(pid) FROM pg_stat_replication"
                )
            await writer.wait_for_commits()
        await store.database.wait_until_healthy()
        assert await store.database.find_primary() == index


async def test_primary_that_resumes_from_a_snapshot_loses_no_commit(store, tmp_path, monkeypatch):
    """As after a resumed snapshot, no start check runs, and Patroni finds a running primary with old data."""
    node = store.database.nodes[await store.database.find_primary()]
    options = "-c hba_file=$directory/data/pg_hba.conf -c ident_file=/dev/null"
    start_server = f'cd / && "{await find_program("pg_ctl")}" start -D $directory/data -o "{options}"'
    monkeypatch.setattr(patroni, "LAUNCH_SCRIPT", patroni.LAUNCH_SCRIPT.replace("cd /", start_server))
    monkeypatch.setattr(patroni, "prepare_database_start", lambda *_: asyncio.sleep(0))
    async with RowWriter(store.database) as writer:
        await wait_until_guarded(node)
        await take_disk_image(node, tmp_path / "image")
        await writer.wait_for_commits()
        await restore_disk_image(node, tmp_path / "image")
        await node.start()
        await asyncio.sleep(OBSERVATION_TIME_S)
        assert not await writer.find_lost_rows()
        await writer.wait_for_commits()
        await store.database.wait_until_healthy()
    query = f"SELECT array_agg(id) @> '{set(writer.acknowledged_at)}' FROM rows"
    await wait_until("the former primary has every row", lambda: query_condition(node.superuser_url, query))
