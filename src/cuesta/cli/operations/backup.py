"""``cuesta backup``, ``cuesta restore`` and ``cuesta prune``. They connect directly to the database."""

import asyncio
from collections.abc import Awaitable, Callable
from datetime import timedelta
from pathlib import Path
from typing import Annotated, TypeVar

import typer

from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.cli.common.output import stderr
from cuesta.deploy.files import sync_directory
from cuesta.storage.connection.database import Database
from cuesta.storage.edits.versions import VERSION_INTERVAL_S
from cuesta.storage.errors import BackupError, RequestError, SchemaError, StoreUnavailableError
from cuesta.storage.maintenance.backup import Manifest, restore_backup, write_backup
from cuesta.storage.maintenance.retention import PruneResult, prune_history
from cuesta.storage.maintenance.schema import migrate

ResultT = TypeVar("ResultT")

DatabaseUrlOption = Annotated[
    str, typer.Option(envvar="CUESTA_DATABASE_URL", help="postgresql://USER:PASSWORD@HOST[,HOST...]/DATABASE")
]


def back_up_database(
    file: Annotated[Path, typer.Argument(help="The file to create. It contains collar keys.")],
    database_url: DatabaseUrlOption,
) -> None:
    """Write a consistent backup of the database, while the service runs."""
    if file.exists():
        raise CommandError(f"{file} already exists")
    if not file.parent.is_dir():
        raise CommandError(f"directory {file.parent} does not exist")
    manifest = _run_operation(database_url, "Backing up", lambda database: write_backup(database, file))
    sync_directory(file.parent)
    print(f"Wrote {file}: {_describe_contents(manifest)}.")


def restore_database(
    file: Annotated[Path, typer.Argument(help="A file from `cuesta backup`.")],
    database_url: DatabaseUrlOption,
    replace: Annotated[bool, typer.Option("--replace", help="Discard the database's current data.")] = False,
) -> None:
    """Restore a backup, and advance every version counter beyond any version issued since."""

    async def restore(database: Database) -> Manifest:
        manifest = await restore_backup(database, file, replace=replace)
        await asyncio.sleep(VERSION_INTERVAL_S)  # Until every ranch has a version for its next edit.
        return manifest

    manifest = _run_operation(database_url, "Restoring", restore)
    print(f"Restored {_describe_contents(manifest)} from {manifest.taken_at:%Y-%m-%d %H:%M:%S %Z}.")
    print(
        "Collars that received a later fence keep it, and are flagged unknown_version until their next edit."
    )
    print("Tokens that were revoked after the backup are valid again: revoke them again.")


def prune_database(
    keep_days: Annotated[int, typer.Option(min=1, max=36_500, help="The days of history to keep.")],
    database_url: DatabaseUrlOption,
) -> None:
    """Delete old events, and old edits with their receipts. A fence enforced within the period is kept."""

    async def prune(database: Database) -> PruneResult:
        await migrate(database)
        return await prune_history(database, timedelta(days=keep_days).total_seconds())

    result = _run_operation(database_url, "Pruning", prune)
    print(f"Deleted {result.edit_count:,} edits and {result.event_count:,} events.")


def _run_operation(
    url: str, description: str, operation: Callable[[Database], Awaitable[ResultT]]
) -> ResultT:
    try:
        database = Database(url)
    except ValueError as error:
        raise CommandError(str(error)) from error

    async def run_and_close() -> ResultT:
        async with database:
            return await operation(database)

    try:
        with stderr.status(description):
            return asyncio.run(run_and_close())
    except (BackupError, RequestError, SchemaError) as error:
        raise CommandError(str(error)) from error
    except StoreUnavailableError as error:
        raise CommandError(str(error), EXIT_FAILURE) from error


def _describe_contents(manifest: Manifest) -> str:
    return ", ".join(
        f"{manifest.row_counts[table]:,} {table}" for table in ("ranches", "collars", "edits", "receipts")
    )
