import asyncio
import errno
import io
import os
import resource
import stat
import zipfile
from contextlib import suppress
from datetime import UTC, datetime
from unittest.mock import Mock

import pyrage
import pytest

from cuesta.cli.common.errors import CommandError
from cuesta.cli.operations.backup import back_up_database, prune_database, restore_database
from cuesta.cluster.tasks import wait_until
from cuesta.deploy.encryption import derive_backup_recipient, derive_recovery_key
from cuesta.domain.schedules import MAX_VERSION_LEAD, VERSION_BURST
from cuesta.protocol.fence import MAX_VERSION
from cuesta.protocol.records import ClaimResult
from cuesta.protocol.tags import ReceiptKind
from cuesta.storage.backups.backup import finish_archive_restore, restore_backup, write_backup
from cuesta.storage.backups.backup_ages import BASE_BACKUP_INTERVAL_S, fetch_backup_ages
from cuesta.storage.backups.backup_files import create_backup_file
from cuesta.storage.contacts.contacts import write_contacts
from cuesta.storage.errors import (
    BackupError,
    StoreUnavailableError,
    VersionRateError,
)
from cuesta.storage.maintenance.keys import register_keys
from cuesta.storage.maintenance.upgrade import migrate
from cuesta.storage.plans.versions import skip_versions
from cuesta.storage.progress.edit_progress import list_edits
from cuesta.storage.registration.registration import (
    update_collar,
)
from cuesta.storage.restore import restored_counters
from tests.support.storage import (
    BULL_1,
    CONSENT,
    COW_1,
    FENCE_A,
    FENCE_B,
    FENCE_C,
    FLEET_KEY,
    HOUR,
    SPARE,
    START,
    RanchDriver,
    build_contact,
)


@pytest.fixture
async def backup_path(database, ranch, tmp_path):
    await ranch.save("cows", FENCE_A)
    await ranch.acknowledge(COW_1)
    await ranch.run(update_collar, COW_1, CONSENT, animal_id="tab\t ñ \\N")
    await write_backup(database, tmp_path / "backup.zip", FLEET_KEY)
    return tmp_path / "backup.zip"


async def test_restore_outlasts_a_deadlock_with_a_writer(database, ranch, backup_path):
    async def is_restore_blocked():
        return bool(
            await database.fetch("SELECT FROM pg_locks WHERE relation = 'ranches'::regclass AND NOT granted")
        )

    await ranch.save("cows", FENCE_B)
    with suppress(StoreUnavailableError):
        async with database.write() as connection:
            await connection.execute("LOCK ranches IN ROW EXCLUSIVE MODE")
            restore = asyncio.create_task(
                restore_backup(database, backup_path, replace=True, fleet_key=FLEET_KEY)
            )
            await wait_until("the restore waits for the writer", is_restore_blocked)
            tables = await connection.fetchval(
                "SELECT string_agg(tablename, ', ') FROM pg_tables WHERE schemaname LIKE 'cuesta%'"
            )
            await connection.execute(f"LOCK {tables} IN ROW EXCLUSIVE MODE")
    await restore
    assert await ranch.list_pending(COW_1) == []


async def test_restore_into_a_new_database_reproduces_the_data(
    open_database, create_database, ranch, backup_path
):
    restored = RanchDriver(open_database(create_database()), ranch.id)
    await restore_backup(restored.database, backup_path, replace=False, fleet_key=FLEET_KEY)

    expected = (await ranch.get_collar(COW_1)).model_copy(
        update={"has_due_fence": False}
    )  # This holds until the collar reports.
    assert await restored.get_collar(COW_1) == expected
    assert await restored.read(list_edits, limit=9) == await ranch.read(list_edits, limit=9)
    assert stat.S_IMODE(backup_path.stat().st_mode) == 0o600


async def test_no_version_is_reused_however_often_a_backup_is_restored(
    open_database, create_database, ranch, backup_path
):
    issued_versions = [(await ranch.save("cows", FENCE_B)).version]
    for _ in range(2):
        url = create_database()
        await asyncio.to_thread(restore_database, backup_path, url, fleet_key=FLEET_KEY.hex())
        restored = RanchDriver(open_database(url), ranch.id)
        recreated = await RanchDriver(restored.database, "created-later").create(cows=[SPARE])
        new_versions = [(await each.save("cows", FENCE_C)).version for each in (restored, recreated)]
        assert min(new_versions) > max(issued_versions)
        issued_versions += new_versions


@pytest.mark.parametrize("uses_archive", [False, True])
async def test_second_restore_continues_above_the_versions_of_its_backup(
    open_database, create_database, ranch, tmp_path, uses_archive
):
    await finish_archive_restore(ranch.database)
    moves = [await ranch.save("cows", FENCE_A, activate_at=START + hour * HOUR) for hour in range(1, 31)]
    if uses_archive:
        await finish_archive_restore(ranch.database)
    else:
        await write_backup(ranch.database, tmp_path / "backup.zip", FLEET_KEY)
        ranch = RanchDriver(open_database(create_database()), ranch.id)
        await restore_backup(ranch.database, tmp_path / "backup.zip", replace=False, fleet_key=FLEET_KEY)
    edit = await ranch.save("bulls", FENCE_B)
    assert edit.version > moves[-1].version
    assert await ranch.list_pending(BULL_1) == [(edit.version, FENCE_B)]


WITHOUT_RECORD = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Without its record, a restore cannot know of an earlier one."
)


@pytest.mark.parametrize("loses_record", [False, pytest.param(True, marks=WITHOUT_RECORD)])
async def test_second_restore_continues_above_the_versions_of_a_lost_database(
    open_database, create_database, ranch, backup_path, loses_record
):
    await restore_backup(ranch.database, backup_path, replace=True, fleet_key=FLEET_KEY)
    # The ceiling needs 400 s to pass these versions.
    moves = [await ranch.save("cows", FENCE_C, activate_at=START + hour * HOUR) for hour in range(1, 101)]
    if loses_record:
        next(backup_path.parent.glob("cuesta-restored-*")).unlink()
    ranch = RanchDriver(open_database(create_database()), ranch.id)
    await restore_backup(ranch.database, backup_path, replace=False, fleet_key=FLEET_KEY)
    edit = await ranch.save("cows", FENCE_B)
    assert edit.version > moves[-1].version


async def test_restore_skips_the_recorded_versions_although_a_new_database_has_learned_some(
    open_database, create_database, ranch, backup_path
):
    await restore_backup(ranch.database, backup_path, replace=True, fleet_key=FLEET_KEY)
    moves = [await ranch.save("cows", FENCE_C, activate_at=START + hour * HOUR) for hour in range(1, 101)]
    await migrate(database := open_database(create_database()))
    ranch = await RanchDriver(database, ranch.id).create(cows=[COW_1])
    async with database.write() as connection:  # A collar reports this version.
        await skip_versions(Mock(connection=connection, ranch_id=ranch.id), moves[50].version)
    await restore_backup(database, backup_path, replace=True, fleet_key=FLEET_KEY)
    assert (await ranch.save("cows", FENCE_B)).version > moves[-1].version


@pytest.mark.parametrize("uses_archive", [False, True])
async def test_restore_lowers_no_event_counter(database, ranch, backup_path, uses_archive):
    async with database.write() as connection:  # A restore with a clock that is 2 h ahead leaves this value.
        sequence = await connection.fetchval(
            """UPDATE event_counters SET last_sequence = date_part('epoch', now() + '2 h') * 1e6
            RETURNING last_sequence"""
        )
    if uses_archive:
        await finish_archive_restore(database)
    else:
        await restore_backup(database, backup_path, replace=True, fleet_key=FLEET_KEY)
    [(restored_sequence,)] = await database.fetch("SELECT min(last_sequence) FROM event_counters")
    assert restored_sequence >= sequence


async def test_archive_restore_continues_above_the_versions_that_a_restored_database_has_lost(ranch):
    await finish_archive_restore(ranch.database)
    [(floor,)] = await ranch.database.fetch("SELECT version_floor FROM installation")
    await finish_archive_restore(ranch.database)
    assert (await ranch.save("cows", FENCE_B)).version > floor + VERSION_BURST


async def test_restore_skips_the_versions_up_to_the_limit_of_a_lost_database(ranch):
    offset = await finish_archive_restore(ranch.database)
    async with ranch.database.write() as connection:
        await connection.execute("UPDATE ranches SET last_version = last_version + $1", VERSION_BURST + 1000)
    with pytest.raises(VersionRateError):
        await ranch.save("cows", FENCE_A)
    lost_edit = await ranch.save("cows", FENCE_A, urgent=True)
    async with ranch.database.write(timeout_s=None) as connection:
        await connection.execute("DROP SCHEMA cuesta, cuesta_2 CASCADE")
    await finish_archive_restore(ranch.database, offset)
    recreated = await RanchDriver(ranch.database, ranch.id).create(cows=[COW_1])
    assert (await recreated.save("cows", FENCE_B)).version > lost_edit.version


async def test_repeated_restores_do_not_exhaust_the_versions(ranch):
    await finish_archive_restore(ranch.database)
    first_edit = await ranch.save("cows", FENCE_A)
    await finish_archive_restore(ranch.database, MAX_VERSION)
    assert (await ranch.save("cows", FENCE_B)).version < first_edit.version + MAX_VERSION_LEAD


async def test_backup_in_a_read_only_directory_restores(database, ranch, backup_path, monkeypatch):
    error = OSError(errno.EROFS, "Read-only file system")
    monkeypatch.setattr(restored_counters, "write_private_file", Mock(side_effect=error))
    await ranch.save("cows", FENCE_B)
    await restore_backup(database, backup_path, replace=True, fleet_key=FLEET_KEY)
    assert await ranch.list_pending(COW_1) == []


def test_backup_fails_if_only_its_last_encrypted_block_is_refused(tmp_path):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (2**16 + 1024, limits[1]))
    try:
        with (
            pytest.raises(BackupError, match="cannot write the backup"),
            create_backup_file(tmp_path / "backup.zip", derive_backup_recipient(FLEET_KEY)) as archive,
        ):
            archive.writestr("table.tsv", os.urandom(2**16 + 6500))
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert list(tmp_path.iterdir()) == []


async def test_collar_with_a_lost_version_is_flagged_and_keeps_its_fence(database, ranch, backup_path):
    await ranch.save("cows", FENCE_B)
    lost_claim = await ranch.build_claim(COW_1)
    revision = (await ranch.load_changes()).revision
    with pytest.raises(BackupError, match="--replace"):
        await restore_backup(database, backup_path, replace=False, fleet_key=FLEET_KEY)
    await restore_backup(database, backup_path, replace=True, fleet_key=FLEET_KEY)

    changes = await ranch.load_changes(revision)
    assert changes.is_complete
    assert not (await ranch.load_changes(changes.revision)).is_complete
    assert await ranch.record(lost_claim) == [ClaimResult.UNKNOWN_VERSION]
    await write_contacts(database, [build_contact(COW_1, START, reported_version=lost_claim.version)])
    assert (await ranch.get_collar(COW_1)).flags == ["unknown_version"]
    assert await ranch.list_pending(COW_1) == []


async def test_lost_version_stays_flagged_until_a_new_move_activates(database, ranch, backup_path):
    lost_edit = await ranch.save("cows", FENCE_B)
    await restore_backup(database, backup_path, replace=True, fleet_key=FLEET_KEY)
    move = await ranch.save("cows", FENCE_C, activate_at=START + HOUR)
    await ranch.acknowledge(COW_1, kind=ReceiptKind.STORED)
    versions = {"reported_version": lost_edit.version, "reported_stored_version": move.version}
    await write_contacts(database, [build_contact(COW_1, START, **versions)])
    collar = await ranch.get_collar(COW_1)
    assert (collar.status, collar.flags) == ("stored", ["unknown_version"])

    await ranch.acknowledge(COW_1, received_at=move.activate_at)
    collar = await ranch.get_collar(COW_1)
    assert (collar.status, collar.flags) == ("synced", [])


@pytest.mark.parametrize("field", ["reported_version", "reported_stored_version"])
async def test_version_that_no_restore_can_have_lost_does_not_end_synced(database, ranch, backup_path, field):
    await write_contacts(database, [build_contact(COW_1, START, **{field: 2})])
    assert (await ranch.get_collar(COW_1)).status == "synced"

    await restore_backup(database, backup_path, replace=True, fleet_key=FLEET_KEY)
    await write_contacts(database, [build_contact(COW_1, START + 1, **{field: MAX_VERSION})])
    assert (await ranch.get_collar(COW_1)).status == "synced"


async def test_archive_restore_after_a_clean_stop_loses_only_the_time_since_the_last_write(database, ranch):
    async with database.write() as connection:
        await connection.execute("UPDATE installation SET created_at = to_timestamp($1)", START)
    await write_contacts(database, [build_contact(COW_1, START + HOUR)])
    await finish_archive_restore(database)
    assert await database.fetch("SELECT lost_since FROM restores") == [(START + HOUR,)]


async def test_interrupt_after_the_commit_does_not_hide_the_restore(
    database_url, backup_path, monkeypatch, capsys
):
    monkeypatch.setattr("cuesta.cli.operations.backup.time", Mock(sleep=Mock(side_effect=KeyboardInterrupt)))
    await asyncio.to_thread(restore_database, backup_path, database_url, True, FLEET_KEY.hex())
    assert "Restored 1 ranch" in capsys.readouterr().out


def test_interrupted_restore_says_that_its_outcome_is_unknown(monkeypatch, tmp_path):
    monkeypatch.setattr("cuesta.cli.operations.backup.run_operation", Mock(side_effect=KeyboardInterrupt))
    with pytest.raises(CommandError, match="either all of the data or none"):
        restore_database(tmp_path / "backup", "", True, FLEET_KEY.hex())


async def test_damaged_backup_changes_nothing(database, ranch, backup_path):
    await ranch.save("cows", FENCE_B)
    data = bytearray(backup_path.read_bytes())
    data[len(data) // 2] ^= 0xFF
    for damaged in (data, data[:200], backup_path.read_bytes()[:-1]):
        backup_path.write_bytes(damaged)
        with pytest.raises(BackupError, match="not a valid backup"):
            await restore_backup(database, backup_path, replace=True, fleet_key=FLEET_KEY)
    assert await ranch.list_pending(COW_1) == [(2, FENCE_B)]


async def test_backup_opens_only_with_the_recovery_key(database, backup_path):
    assert not zipfile.is_zipfile(backup_path)
    for fleet_key, message in [
        (None, "is encrypted; set CUESTA_FLEET_KEY"),
        (bytes(32), "not the fleet key"),
    ]:
        with pytest.raises(BackupError, match=message):
            await restore_backup(database, backup_path, replace=True, fleet_key=fleet_key)
    plaintext = pyrage.decrypt(backup_path.read_bytes(), [derive_recovery_key(FLEET_KEY)])
    assert COW_1.encode() in zipfile.ZipFile(io.BytesIO(plaintext)).read("collars.tsv")


def test_recovery_key_of_a_fleet_key_never_changes():
    assert (
        derive_backup_recipient(FLEET_KEY) == "age1exrgpp7zrw6rl4cxz70hg90eyt6wyl39mgjjsl5nrzu2g54u2exsqzg97h"
    )


async def test_commands_report_their_results_and_errors(
    database_url, create_database, ranch, tmp_path, capsys
):
    path = tmp_path / "backup.zip"
    with pytest.raises(CommandError, match="no key to encrypt the backup with"):
        await asyncio.to_thread(back_up_database, path, database_url)
    await register_keys(ranch.database, FLEET_KEY, "public")
    await asyncio.to_thread(back_up_database, path, database_url)
    await asyncio.to_thread(restore_database, path, create_database(), fleet_key=FLEET_KEY.hex())
    await asyncio.to_thread(prune_database, 30, database_url)
    assert capsys.readouterr().out.count("5 collars") == 2
    expected_paths = set(tmp_path.iterdir())
    assert expected_paths - set(tmp_path.glob("cuesta-restored-*")) == {path}

    for arguments, message in [
        ((path, database_url), "already exists"),
        ((tmp_path / "new.zip", database_url, "ff" * 32), "not the fleet key"),
        ((tmp_path / "new.zip", "mysql://"), "must start with postgresql://"),
        ((tmp_path / "new.zip", create_database()), "no Cuesta tables"),
        ((tmp_path / "new.zip", f"{database_url}_missing"), "does not exist"),
    ]:
        with pytest.raises(CommandError, match=message):
            await asyncio.to_thread(back_up_database, *arguments)
    assert set(tmp_path.iterdir()) == expected_paths


async def test_directory_is_synced_after_the_backup_appears(database, tmp_path, monkeypatch):
    path = tmp_path / "backup.zip"
    synced = []
    monkeypatch.setattr(
        os, "fsync", lambda descriptor: synced.append((os.fstat(descriptor).st_ino, path.exists()))
    )
    await write_backup(database, path, FLEET_KEY)
    assert synced == [(path.stat().st_ino, False), (tmp_path.stat().st_ino, True)]


async def test_base_backup_is_due_after_a_clock_that_was_ahead_has_recorded_one(database):
    async with database.write() as connection:
        await connection.execute("UPDATE installation SET backed_up_at = now() + '1 year'")
    assert (await fetch_backup_ages(database)).base_backup_s > BASE_BACKUP_INTERVAL_S


async def test_archive_that_ends_with_times_of_a_wrong_clock_restores(database):
    async with database.write() as connection:
        await connection.execute("UPDATE installation SET created_at = now() + '1 day'")
    await finish_archive_restore(database, archived_at=datetime.fromtimestamp(START, UTC))
    assert await database.fetch("SELECT lost_since FROM restores") == [(START,)]
