"""A database node that is killed in any phase of its own recovery rejoins, and delays no election."""

import asyncio
import shutil

import pytest

from cuesta.cluster.tasks import run_concurrently, wait_until
from cuesta.deploy.configuration import render_template
from cuesta.deploy.files import write_private_file
from cuesta.deploy.probes import query_condition, query_value
from cuesta.deploy.programs import find_program
from tests.support.cluster import RowWriter, find_roles, restore_disk_image, take_disk_image
from tests.support.database_faults import (
    BALLAST_ROW_COUNT,
    CREATE_BALLAST,
    execute_statements,
    kill_after_unreplicated_commit,
    start_and_kill_during,
)

pytestmark = pytest.mark.asyncio(loop_scope="module")


async def wait_until_promoted(successor):
    await wait_until(
        "the successor is promoted",
        lambda: query_condition(successor.superuser_url, "SELECT NOT pg_is_in_recovery()"),
    )


async def assert_ballast_is_whole(store, node):
    await store.database.wait_until_healthy()
    count_query = "SELECT count(*) FROM ballast WHERE text LIKE 'x%'"
    row_count = await wait_until("the table is read", lambda: query_value(node.superuser_url, count_query))
    assert row_count == BALLAST_ROW_COUNT


@pytest.mark.parametrize("written_bytes", [10_000, 30_000_000])
async def test_interrupted_copy_is_repeated(store, written_bytes):
    primary, standby, _ = (store.database.nodes[index] for index in await find_roles(store.database))
    await execute_statements(primary, CREATE_BALLAST)
    async with RowWriter(store.database) as writer:
        await standby.wipe()
        await start_and_kill_during(standby, "pg_basebackup", written_bytes)
        await standby.start()
        await assert_ballast_is_whole(store, standby)
        assert not await writer.find_lost_rows()


async def test_partial_copy_that_an_earlier_release_left_is_replaced(store):
    primary, standby, _ = (store.database.nodes[index] for index in await find_roles(store.database))
    await execute_statements(primary, CREATE_BALLAST)
    await standby.kill()
    (standby.directory / "data/global/pg_control").unlink()
    await standby.start()
    await assert_ballast_is_whole(store, standby)


@pytest.mark.parametrize("written_bytes", [1_000_000, 30_000_000])
async def test_interrupted_rewind_leaves_no_mixed_data(store, written_bytes):
    node = store.database.nodes[await store.database.find_primary()]
    await execute_statements(node, CREATE_BALLAST)
    async with RowWriter(store.database) as writer:
        await kill_after_unreplicated_commit(node, "UPDATE ballast SET text = repeat('y', 1000)")
        await start_and_kill_during(node, "pg_rewind", written_bytes)
        await node.start()
        await assert_ballast_is_whole(store, node)
        assert not await writer.find_lost_rows()


async def test_a_standby_is_promoted_although_it_lacks_much_unconfirmed_wal(store):
    database = store.database
    primary, successor, other = (database.nodes[index] for index in await find_roles(database))
    async with RowWriter(database) as writer:
        await other.kill()  # Two standbys would replace the primary without Patroni's election.
        await writer.wait_for_commits()
        # Patroni publishes the primary's WAL position every second.
        await kill_after_unreplicated_commit(primary, CREATE_BALLAST, delay_s=3)
        await wait_until_promoted(successor)
        await run_concurrently(node.start() for node in (primary, other))
        await writer.wait_for_commits()
        assert not await writer.find_lost_rows()


@pytest.mark.parametrize("disk", ["current", "old"])
async def test_power_loss_before_a_former_primary_is_rewound(store, tmp_path, disk):
    database = store.database
    former, successor, lagging = (database.nodes[index] for index in await find_roles(database))
    async with RowWriter(database) as writer:
        await take_disk_image(successor, tmp_path / "image")
        await lagging.kill()
        await writer.wait_for_commits()
        await kill_after_unreplicated_commit(former, f"{CREATE_BALLAST}; CHECKPOINT")
        await wait_until_promoted(successor)
        await successor.kill()
        # A standby fetches this file when it connects, before Patroni finds that it has diverged.
        history_path = max(successor.directory.glob("data/pg_wal/*.history"))
        (former.directory / "data/pg_wal" / history_path.name).write_bytes(history_path.read_bytes())
        if disk == "old":
            await restore_disk_image(successor, tmp_path / "image")

        await run_concurrently(node.start() for node in database.nodes)
        await writer.wait_for_commits()
        await database.wait_until_healthy()
        assert not await writer.find_lost_rows()


async def test_power_loss_before_a_standby_is_consistent(store):
    """Like a node that was just rewound, it cannot finish starting without WAL from a primary."""
    database = store.database
    primary, standby, lagging = (database.nodes[index] for index in await find_roles(database))
    async with RowWriter(database) as writer:
        await lagging.kill()
        await execute_statements(primary, "SELECT pg_switch_wal()", "CREATE VIEW latest AS SELECT true")
        segment = await query_value(primary.superuser_url, "SELECT pg_walfile_name(pg_current_wal_lsn())")
        await wait_until("it is replayed", lambda: query_condition(standby.superuser_url, "TABLE latest"))
        await standby.stop()
        await primary.kill()
        (standby.directory / "data/pg_wal" / segment).unlink()

        await run_concurrently(node.start() for node in database.nodes)
        await writer.wait_for_commits()
        assert not await writer.find_lost_rows()


@pytest.mark.parametrize(("command", "is_kept"), [("true", True), ("echo new > data.partial/table", False)])
async def test_failed_rewind_keeps_the_data_unless_it_has_changed_a_file(tmp_path, command, is_kept):
    (tmp_path / "data").mkdir()
    (tmp_path / "data/table").write_text("previous")
    write_private_file(tmp_path / "pg_rewind", f"#!/bin/sh\n{command}\nexit 1")
    script = render_template("pg_rewind.sh", bin_directory=tmp_path, state_directory=tmp_path)
    process = await asyncio.create_subprocess_exec("sh", "-c", script, cwd=tmp_path)
    assert await process.wait() == 1
    assert (tmp_path / "data/table").exists() == is_kept


@pytest.mark.parametrize(("offset", "expected_status"), [(0, 0), (-8, 1)])
async def test_rewind_fails_unless_the_wal_has_its_checkpoint(store, tmp_path, offset, expected_status):
    """A primary that was rolled back can have written a checkpoint where the source has other records."""
    primary = store.database.nodes[await store.database.find_primary()]
    await execute_statements(primary, "SELECT pg_switch_wal()", "CHECKPOINT")
    lsn, segment = await query_value(
        primary.superuser_url,
        f"SELECT ((checkpoint_lsn + {offset})::text, pg_walfile_name(checkpoint_lsn)) "
        "FROM pg_control_checkpoint()",
    )
    (tmp_path / "data/pg_wal").mkdir(parents=True)
    shutil.copy(primary.directory / "data/pg_wal" / segment, tmp_path / "data/pg_wal")
    (tmp_path / "data/backup_label").write_text(f"CHECKPOINT LOCATION: {lsn}\n")
    (tmp_path / "pg_waldump").symlink_to(await find_program("pg_waldump"))
    write_private_file(tmp_path / "pg_rewind", "#!/bin/sh\nexit 0")
    script = render_template("pg_rewind.sh", bin_directory=tmp_path, state_directory=tmp_path)
    process = await asyncio.create_subprocess_exec("sh", "-c", script, cwd=tmp_path)
    assert await process.wait() == expected_status
    assert (tmp_path / "data").exists() == (expected_status == 0)
