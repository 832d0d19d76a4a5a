"""Migrations are identified by their ids, not by their positions."""

import json
import shutil
import zipfile
from contextlib import nullcontext

import pytest

from cuesta.storage.backups.backup import restore_backup, write_backup
from cuesta.storage.backups.backup_files import open_backup_file
from cuesta.storage.connection import primary
from cuesta.storage.connection.nodes import list_nodes, register_node
from cuesta.storage.errors import BackupError, SchemaError
from cuesta.storage.maintenance import schema
from cuesta.storage.maintenance.upgrade import (
    OutdatedNodesError,
    is_schema_current,
    migrate,
    remove_outdated_nodes,
    verify_schema,
)
from tests.support.storage import FLEET_KEY


@pytest.fixture
def migration_directory(tmp_path, monkeypatch):
    directory = shutil.copytree(schema.MIGRATION_DIRECTORY, tmp_path / "migrations")
    monkeypatch.setattr(schema, "MIGRATION_DIRECTORY", directory)
    return directory


def add_column_migration(migration_directory, migration_id):
    column = migration_id.partition("_")[2]
    path = migration_directory / f"{migration_id}.sql"
    path.write_text(f"ALTER TABLE installation ADD {column} text DEFAULT '{column}'")
    return path


async def test_a_migration_with_a_lower_prefix_is_applied_later(migration_directory, database):
    add_column_migration(migration_directory, "0008_late")
    assert not await is_schema_current(database)
    await migrate(database)
    assert await is_schema_current(database)
    assert await database.fetch("SELECT late FROM installation") == [("late",)]


async def test_a_migration_waits_only_for_the_nodes_that_it_would_break(migration_directory, database):
    number = schema.get_schema_number()
    await register_node(database, "previous:8000", number)
    await register_node(database, "older:8000", number - 1)
    (migration_directory / f"9000_new.from-{number:04}.sql").write_text("CREATE TABLE new_table ()")
    with pytest.raises(OutdatedNodesError, match="on older:8000;"):
        await migrate(database)
    await remove_outdated_nodes(database, lambda address: True)
    await migrate(database)
    assert list(await list_nodes(database)) == ["previous:8000"]
    (migration_directory / "9001_breaking.sql").write_text("DROP TABLE new_table")
    with pytest.raises(OutdatedNodesError, match="on previous:8000;"):
        await migrate(database)


@pytest.mark.parametrize(
    ("suffix", "is_supported"), [(".from-0001", True), (".from-8999", False), ("", False)]
)
async def test_a_release_starts_only_on_a_later_schema_that_supports_it(
    migration_directory, database, tmp_path, suffix, is_supported
):
    await write_backup(database, tmp_path / "backup.zip", FLEET_KEY)
    digest = schema.compute_compatibility_digest()
    (path := migration_directory / f"9000_new{suffix}.sql").write_text("CREATE TABLE new_table ()")
    await migrate(database)
    assert (schema.compute_compatibility_digest() == digest) == bool(suffix)
    path.unlink()
    assert await is_schema_current(database) == is_supported
    for start in migrate, verify_schema:
        with nullcontext() if is_supported else pytest.raises(SchemaError, match="9000_new"):
            await start(database)
    with pytest.raises(SchemaError, match="9000_new"):
        await restore_backup(database, tmp_path / "backup.zip", replace=True, fleet_key=FLEET_KEY)


@pytest.mark.parametrize("schema_version", [1, 10])
async def test_a_released_database_without_ids_is_upgraded(
    migration_directory, open_database, database_url, schema_version
):
    database = open_database(database_url)
    async with database.write() as connection:
        await schema.apply_migrations(connection, schema.NUMBERED_MIGRATION_IDS[:schema_version])
        await connection.execute("ALTER TABLE schema_migrations DROP id")
    add_column_migration(migration_directory, "0008_late")
    await migrate(database)
    assert await is_schema_current(database)
    assert await database.fetch("SELECT late FROM installation") == [("late",)]


async def test_a_restore_keeps_the_column_order_of_the_backup(
    migration_directory, database, open_database, create_database, tmp_path
):
    for migration_id in ("0009_first", "0008_second"):
        migration_path = add_column_migration(migration_directory, migration_id)
        await migrate(database)
    await write_backup(database, tmp_path / "backup.zip", FLEET_KEY)

    target = open_database(create_database())
    await migrate(target)
    await restore_backup(target, tmp_path / "backup.zip", replace=False, fleet_key=FLEET_KEY)
    assert await target.fetch("SELECT first, second FROM installation") == [("first", "second")]

    migration_path.unlink()
    with pytest.raises(BackupError, match="0008_second"):
        await restore_backup(
            open_database(create_database()), tmp_path / "backup.zip", replace=False, fleet_key=FLEET_KEY
        )


async def test_only_an_idle_migration_times_out(
    migration_directory, open_database, database_url, monkeypatch
):
    await migrate(open_database(database_url))
    monkeypatch.setitem(primary._SERVER_SETTINGS, "statement_timeout", "1s")
    (migration_directory / "0008_slow.sql").write_text(
        """CREATE TABLE timeouts AS SELECT name FROM pg_settings, pg_sleep(1.5)
        WHERE name ~ '^(statement|transaction|idle_in_transaction_session)_timeout' AND setting <> '0'"""
    )
    await migrate(database := open_database(database_url))
    assert await database.fetch("TABLE timeouts") == [("idle_in_transaction_session_timeout",)]


async def test_a_backup_that_release_0_2_wrote_of_a_later_schema_restores(database, ranch, tmp_path):
    async def restore_with_manifest(**fields):
        with (
            open_backup_file(tmp_path / "backup.zip", FLEET_KEY) as source,
            zipfile.ZipFile(tmp_path / "old.zip", "w") as archive,
        ):
            for name in set(source.namelist()) - {"manifest.json"}:
                archive.writestr(name, source.read(name))
            archive.writestr("manifest.json", json.dumps(json.loads(source.read("manifest.json")) | fields))
        await restore_backup(database, tmp_path / "old.zip", replace=True, fleet_key=FLEET_KEY)

    manifest = await write_backup(database, tmp_path / "backup.zip", FLEET_KEY)
    await restore_with_manifest(migration_ids=None)
    assert len(await ranch.list_collars()) == 5
    with pytest.raises(BackupError, match="migrations of a later release"):
        await restore_with_manifest(migration_ids=None, schema_version=manifest.schema_version + 1)
