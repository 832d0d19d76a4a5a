"""A restore whose time is later than the database's clock."""

import time

import pytest

from cuesta.storage.backups.backup import finish_archive_restore
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.plans.change_records import list_changes
from tests.support.storage import COW_1, FENCE_A, FENCE_B, FENCE_C, HOUR, build_contact


@pytest.fixture
async def confirmed_version(ranch):
    """After this, the restore is dated 2 h ahead of the clock. Either time can be the wrong one."""
    edit = await ranch.save("cows", FENCE_A)
    await ranch.acknowledge(COW_1)
    await finish_archive_restore(ranch.database)
    async with ranch.database.write() as connection:
        await connection.execute(
            "UPDATE installation SET counter_floor = counter_floor + $1", 2 * HOUR * 10**6
        )
        await connection.execute("UPDATE ranches SET revision = counter_floor + 1 FROM installation")
    return edit.version


async def report_version(ranch, version):
    """Return whether the collar then counts as having its due fence."""
    now = time.time()
    contact = build_contact(COW_1, now, reported_version=version, reported_stored_version=0, reported_at=now)
    await write_contacts(ranch.database, [contact])
    return (await ranch.get_collar(COW_1)).has_due_fence


async def list_change_headers(ranch):
    return [each.header for each in await ranch.read(list_changes, herd_id=None, after=None, limit=99)]


WAITS_FOR_THE_RESTORE_TIME = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A report with an earlier time can precede the restore."
)


@pytest.mark.parametrize("is_clock_behind", [True, pytest.param(False, marks=WAITS_FOR_THE_RESTORE_TIME)])
async def test_report_counts_only_if_it_follows_the_restore(ranch, confirmed_version, is_clock_behind):
    """If the clock is now behind, the report is a late one from before the restore. Both rows are equal."""
    assert await report_version(ranch, confirmed_version) is not is_clock_behind


async def test_confirmed_edit_ends_the_wait(ranch, confirmed_version):
    edit = await ranch.save("cows", FENCE_B)
    await ranch.acknowledge(COW_1)
    assert await report_version(ranch, edit.version)


async def test_second_restore_ends_the_wait_and_keeps_the_order_of_revisions(ranch, confirmed_version):
    await ranch.save("bulls", FENCE_B)
    await ranch.save("bulls", FENCE_C)
    expected_headers = await list_change_headers(ranch)
    revision = (await ranch.load_changes()).revision
    await finish_archive_restore(ranch.database)

    changes = await ranch.load_changes(revision)
    assert changes.is_complete
    assert not (await ranch.load_changes(changes.revision)).collars
    assert await report_version(ranch, confirmed_version)
    await ranch.save("bulls", FENCE_A)
    assert (await list_change_headers(ranch))[1:] == expected_headers
