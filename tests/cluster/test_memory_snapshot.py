"""A primary that is rolled back together with its memory, as by a snapshot of its virtual machine."""

import asyncio

import pytest

from cuesta.cluster.services import patroni
from cuesta.deploy.programs import find_program
from tests.support.cluster import RowWriter, restore_disk_image, take_disk_image

pytestmark = pytest.mark.asyncio(loop_scope="module")

OBSERVATION_TIME_S = 20  # A failover would end within this time.


@pytest.mark.xfail(
    raises=AssertionError,
    strict=False,
    reason="a rollback within the lease's renewal timeout is not detected",
)
async def test_primary_that_resumes_from_a_snapshot_loses_no_commit(store, tmp_path, monkeypatch):
    """As after a resumed snapshot, no start check runs, and Patroni finds a running primary with old data."""
    node = store.database.nodes[await store.database.find_primary()]
    options = "-c hba_file=$directory/data/pg_hba.conf -c ident_file=/dev/null"
    start_server = f'cd / && "{await find_program("pg_ctl")}" start -D $directory/data -o "{options}"'
    monkeypatch.setattr(patroni, "LAUNCH_SCRIPT", patroni.LAUNCH_SCRIPT.replace("cd /", start_server))
    monkeypatch.setattr(patroni, "prepare_database_start", lambda *_: asyncio.sleep(0))
    async with RowWriter(store.database) as writer:
        await take_disk_image(node, tmp_path / "image")
        await writer.wait_for_commits()
        await restore_disk_image(node, tmp_path / "image")
        await node.start()
        await asyncio.sleep(OBSERVATION_TIME_S)
        assert not await writer.find_lost_rows()
