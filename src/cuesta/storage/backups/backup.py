"""Backup and restore. A backup is one snapshot: a ZIP archive of a manifest and a COPY file per table."""

import zlib
from contextlib import suppress
from datetime import datetime
from graphlib import TopologicalSorter
from pathlib import Path
from typing import BinaryIO, cast
from zipfile import BadZipFile, ZipFile

import asyncpg
import msgspec

from cuesta.storage.backups.backup_files import create_backup_file, open_backup_file
from cuesta.storage.collars.status_log import SUSPEND_STATUS_LOG
from cuesta.storage.connection.database import Connection, Database
from cuesta.storage.errors import BackupError
from cuesta.storage.escapes.incidents import record_lost_period
from cuesta.storage.maintenance.keys import find_backup_recipient
from cuesta.storage.maintenance.schema import (
    apply_migrations,
    list_applied_migration_ids,
    list_first_migration_ids,
    list_migration_ids,
    list_unknown_migration_ids,
)
from cuesta.storage.maintenance.upgrade import exclude_outdated_nodes
from cuesta.storage.restore.lost_collars import fetch_replaced_collars, record_lost_collars
from cuesta.storage.restore.replaced_state import ReplacedState
from cuesta.storage.restore.restored_airtime import mark_airtime_lost
from cuesta.storage.restore.restored_counters import (
    ReplacedCounters,
    advance_counters,
    fetch_replaced_counters,
    read_offset_files,
    write_offset_file,
)
from cuesta.storage.restore.restored_destinations import suspend_unknown_destinations
from cuesta.storage.restore.restored_tokens import suspend_unknown_tokens

_MANIFEST_NAME = "manifest.json"
# The recovery of an idle database replays no commit. Contacts and changes have times of the nodes' clocks.
_SELECT_LAST_WRITE_TIME = """
    SELECT greatest(
        pg_last_xact_replay_timestamp(), created_at, (SELECT max(seen_at) FROM nodes),
        (SELECT to_timestamp(max(seen_at)) FROM contacts WHERE to_timestamp(seen_at) <= now()),
        (SELECT to_timestamp(max(saved_at)) FROM changes WHERE to_timestamp(saved_at) <= now())
    ) FROM installation
"""


class Manifest(msgspec.Struct, frozen=True):
    schema_version: int
    taken_at: datetime
    row_counts: dict[str, int]
    migration_ids: list[str] | None = None
    """In the order of application. Releases 0.1.0 and 0.2.0 wrote only their count, `schema_version`."""
    packed_receipt_count: int = 0


async def write_backup(database: Database, path: Path, fleet_key: bytes | None = None) -> Manifest:
    """Write an encrypted backup. `fleet_key` defaults to that of the nodes that have run on the database."""
    async with database.read(timeout_s=None) as connection:
        if not (tables := await _list_tables(connection)):
            raise BackupError("the database contains no Cuesta tables")
        with create_backup_file(path, await find_backup_recipient(connection, fleet_key)) as archive:
            manifest = await _dump_tables(connection, list(tables), archive)
            archive.writestr(_MANIFEST_NAME, msgspec.json.encode(manifest))
    return manifest


async def restore_backup(
    database: Database, path: Path, *, replace: bool, fleet_key: bytes | None = None
) -> Manifest:
    """Restore in one transaction, and advance all counters beyond any value issued since the backup.

    A database that contains a ranch is overwritten only if `replace` is true. The backup must belong to
    `fleet_key`. For the unencrypted backup of an earlier release, that defaults to the database's.
    """
    try:
        with open_backup_file(path, fleet_key) as archive:
            manifest = msgspec.json.decode(archive.read(_MANIFEST_NAME), type=Manifest)
            async with database.write(timeout_s=None) as connection:
                await exclude_outdated_nodes(connection)
                await connection.execute(SUSPEND_STATUS_LOG)
                replaced_counters = await _lock_replaced_tables(connection, replace)
                replaced_state = await ReplacedState.fetch(connection)
                replaced_collars = await fetch_replaced_collars(connection)
                await _create_schema(connection, manifest)
                await _replace_tables(connection, archive)
                await apply_migrations(connection, list_migration_ids())
                offset = await advance_counters(
                    connection, manifest.taken_at, replaced_counters, read_offset_files(path.parent)
                )
                await replaced_state.apply_to_restored_data(connection, fleet_key)
                await record_lost_collars(connection, replaced_collars)
                await record_lost_period(connection, manifest.taken_at.timestamp())
                write_offset_file(path.parent, offset)
    except (
        BadZipFile,
        KeyError,
        zlib.error,
        msgspec.DecodeError,
        asyncpg.IntegrityConstraintViolationError,
    ) as error:
        raise BackupError(f"{path} is not a valid backup: {error}") from error
    return manifest


async def finish_archive_restore(
    database: Database, recorded_offset: int = 0, archived_at: datetime | None = None
) -> int:
    """Make a database safe to serve after a point-in-time recovery, and return its version offset.

    `archived_at` is the time of the archive's last upload. Any later time in the data is of a wrong clock.
    """
    async with database.write(timeout_s=None) as connection:
        await connection.execute(SUSPEND_STATUS_LOG)
        await apply_migrations(connection, list_migration_ids())
        written_at = await connection.fetchval(_SELECT_LAST_WRITE_TIME)
        written_at = min(written_at, archived_at or written_at)
        offset = await advance_counters(connection, written_at, ReplacedCounters(), recorded_offset)
        await record_lost_period(connection, written_at.timestamp())
        await suspend_unknown_tokens(connection)
        await suspend_unknown_destinations(connection)
        await mark_airtime_lost(connection)
        await connection.execute("UPDATE installation SET backed_up_at = NULL, has_uplink_orders = false")
    return offset


async def _dump_tables(connection: Connection, tables: list[str], archive: ZipFile) -> Manifest:
    row_counts = {}
    for table in tables:
        with archive.open(f"{table}.tsv", "w", force_zip64=True) as member:
            status = await connection.copy_from_table(table, output=cast(BinaryIO, member))
        row_counts[table] = int(status.removeprefix("COPY "))
    migration_ids = await list_applied_migration_ids(connection)
    taken_at = await connection.fetchval("SELECT now()")
    packed_count = 0
    if "receipt_blocks" in tables:
        query = "SELECT coalesce(sum(cardinality(tags)), 0) FROM receipt_blocks"
        packed_count = await connection.fetchval(query)
    return Manifest(len(migration_ids), taken_at, row_counts, migration_ids, packed_count)


async def _list_tables(connection: Connection) -> dict[str, list[str]]:
    """Return the tables to copy, in order of creation, each with the tables that it references."""
    rows = await connection.fetch(
        """
        SELECT relname, ARRAY(
            SELECT confrelid::regclass::text FROM pg_constraint WHERE conrelid = c.oid AND contype = 'f'
        ) FROM pg_class c
        WHERE relnamespace = to_regnamespace(current_schema()) AND relkind = 'r'
            AND relname NOT IN (
                'schema_migrations', 'nodes', 'placement', 'status_log', 'contact_log', 'ranch_overviews',
                'key_claims'
            )
        ORDER BY oid
        """
    )
    return {row[0]: row[1] for row in rows}


async def _create_schema(connection: Connection, manifest: Manifest) -> None:
    """Apply the backup's migrations in their original order, because COPY matches columns by position."""
    backup_ids = manifest.migration_ids or list_first_migration_ids(manifest.schema_version)
    if unknown_ids := list_unknown_migration_ids(backup_ids):
        raise BackupError(
            f"the backup has migrations of a later release ({', '.join(unknown_ids)}); "
            "upgrade cuesta to restore it"
        )
    applied_ids = await list_applied_migration_ids(connection)
    if applied_ids != backup_ids[: len(applied_ids)]:
        # This refuses the schema of a later release.
        await apply_migrations(connection, list_migration_ids())
        await connection.execute("DROP SCHEMA cuesta_2, cuesta CASCADE")
    await apply_migrations(connection, backup_ids)


async def _lock_replaced_tables(connection: Connection, replace: bool) -> ReplacedCounters:
    if not (tables := await _list_tables(connection)):
        return ReplacedCounters()
    for table in tables:
        await _lock_table(connection, table)
    counters = await fetch_replaced_counters(connection)
    if counters.last_version is not None and not replace:
        raise BackupError("the database already contains ranches; pass --replace to discard them")
    return counters


async def _lock_table(connection: Connection, table: str) -> None:
    """Writers lock tables in any order. The earlier locks outlast a deadlock, so the writer has to abort."""
    while True:
        with suppress(asyncpg.DeadlockDetectedError):
            await connection.execute(f"SAVEPOINT locking; LOCK {table} IN EXCLUSIVE MODE; RELEASE locking")
            return
        await connection.execute("ROLLBACK TO locking; RELEASE locking")


async def _replace_tables(connection: Connection, archive: ZipFile) -> None:
    references = await _list_tables(connection)
    tables = list(TopologicalSorter(references).static_order())
    for table in reversed(tables):
        await connection.execute(f"DELETE FROM {table}")  # TRUNCATE would empty the snapshots of readers.
    await connection.execute("SET LOCAL cuesta.is_copying_backup = on")  # Triggers then derive no rows.
    for table in tables:
        with archive.open(f"{table}.tsv") as member:
            await connection.copy_to_table(table, source=cast(BinaryIO, member))
    await connection.execute("RESET cuesta.is_copying_backup")
    await connection.execute(f"ANALYZE {', '.join(tables)}")
