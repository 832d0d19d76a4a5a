"""``cuesta backup``, ``cuesta restore`` and the other commands that connect directly to the database."""

import sys
import time
from contextlib import suppress
from datetime import timedelta
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.cli.operations.direct_connection import DatabaseUrlOption, run_operation
from cuesta.plurals import format_count
from cuesta.service.settings import parse_key
from cuesta.storage.backups.backup import Manifest, restore_backup, write_backup
from cuesta.storage.connection.database import Database
from cuesta.storage.connection.nodes import remove_node
from cuesta.storage.maintenance.retention import PruneResult, prune_history
from cuesta.storage.maintenance.upgrade import list_outdated_nodes, migrate
from cuesta.storage.plans.versions import VERSION_INTERVAL_S

MIN_SILENCE_S = 15  # A running node renews its registration every 5 s.


def back_up_database(
    file: Annotated[Path, typer.Argument(help="The file to create, such as cuesta.zip.age.")],
    database_url: DatabaseUrlOption,
    fleet_key: Annotated[
        str | None, typer.Option(envvar="CUESTA_FLEET_KEY", help="Default: that of the database's nodes.")
    ] = None,
) -> None:
    """Write a consistent, encrypted backup of the database, while the service runs."""
    key = _parse_fleet_key(fleet_key)
    if file.exists():
        raise CommandError(f"{file} already exists")
    if not file.parent.is_dir():
        raise CommandError(f"directory {file.parent} does not exist")
    manifest = run_operation(database_url, "Backing up", lambda database: write_backup(database, file, key))
    print(f"Wrote {file}: {_describe_contents(manifest)}.")
    print("It is encrypted. Restoring it needs CUESTA_FLEET_KEY, which is fleet_key in secrets.json.")


def restore_database(
    file: Annotated[Path, typer.Argument(help="A file from `cuesta backup`.")],
    database_url: DatabaseUrlOption,
    replace: Annotated[bool, typer.Option("--replace", help="Discard the database's current data.")] = False,
    fleet_key: Annotated[
        str | None, typer.Option(envvar="CUESTA_FLEET_KEY", help="It decrypts the backup.")
    ] = None,
) -> None:
    """Restore a backup, and advance every version counter beyond any version issued since."""
    key = _parse_fleet_key(fleet_key)
    restore = partial(restore_backup, path=file, replace=replace, fleet_key=key)
    try:
        manifest = run_operation(database_url, "Restoring", restore)
    except KeyboardInterrupt:
        message = "the restore was interrupted, and has replaced either all of the data or none; run it again"
        raise CommandError(message, EXIT_FAILURE) from None
    print(f"Restored {_describe_contents(manifest)} from {manifest.taken_at:%Y-%m-%d %H:%M:%S %Z}.")
    print("Now run `cuesta after-restore`. Tokens, notifications and deliveries can be suspended until then.")
    sys.stdout.flush()
    with suppress(KeyboardInterrupt):
        time.sleep(VERSION_INTERVAL_S)  # The next restore then gets a higher ceiling.


def prune_database(
    keep_days: Annotated[int, typer.Option(min=1, max=36_500, help="The days of history to keep.")],
    database_url: DatabaseUrlOption,
) -> None:
    """Delete old events, and old edits with their receipts. A fence enforced within the period is kept."""

    async def prune(database: Database) -> PruneResult:
        await migrate(database)
        return await prune_history(database, timedelta(days=keep_days).total_seconds())

    result = run_operation(database_url, "Pruning", prune)
    edits = format_count(result.edit_count, "edit")
    events = format_count(result.event_count, "event")
    print(f"Deleted {edits} and {events}.")


def forget_node(
    address: Annotated[str, typer.Argument(help="HOST:PORT, as in the log event waiting_to_migrate.")],
    database_url: DatabaseUrlOption,
) -> None:
    """Let the migration proceed without a node of the previous release that has crashed or lost power.

    A paused or unreachable node could deliver stale fences later, so power its machine off first.
    """

    async def forget(database: Database) -> None:
        ages_s = await list_outdated_nodes(database)
        if address not in ages_s:
            raise CommandError(f"the migration waits for {', '.join(ages_s) or 'no node'}, not for {address}")
        if ages_s[address] < MIN_SILENCE_S:
            raise CommandError(f"{address} was running {ages_s[address]:.0f} s ago; stop or upgrade it")
        await remove_node(database, address)

    run_operation(database_url, "Removing the node", forget)
    print(f"The migration no longer waits for {address}.")


def _parse_fleet_key(text: str | None) -> bytes | None:
    try:
        return None if text is None else parse_key("CUESTA_FLEET_KEY", text)
    except ValueError as error:
        raise CommandError(str(error)) from None


def _describe_contents(manifest: Manifest) -> str:
    nouns_by_table = {"ranches": "ranch", "collars": "collar", "edits": "edit", "receipts": "receipt"}
    counts = manifest.row_counts | {
        "receipts": manifest.row_counts["receipts"] + manifest.packed_receipt_count
    }
    return ", ".join(
        format_count(counts[table], noun, plural=table) for table, noun in nouns_by_table.items()
    )
