"""``cuesta backup``, ``cuesta restore`` and the other commands that connect directly to the database."""

import asyncio
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Annotated, TypeVar

import typer

from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.cli.common.output import print_table, stderr
from cuesta.cli.common.session import parse_time
from cuesta.reconciler.airtime.ledger import LEASE_CHARGE_DURATION_S
from cuesta.server.settings import parse_key
from cuesta.storage.connection.database import Database
from cuesta.storage.connection.nodes import remove_node
from cuesta.storage.errors import BackupError, RequestError, SchemaError, StoreUnavailableError
from cuesta.storage.maintenance.backup import Manifest, restore_backup, write_backup
from cuesta.storage.maintenance.restored_airtime import backdate_airtime_loss, fetch_airtime_lost_at
from cuesta.storage.maintenance.restored_destinations import (
    SuspendedDestination,
    list_suspended_destinations,
    reinstate_destinations,
)
from cuesta.storage.maintenance.restored_tokens import SuspendedToken, list_suspended_tokens, reinstate_tokens
from cuesta.storage.maintenance.retention import PruneResult, prune_history
from cuesta.storage.maintenance.upgrade import list_outdated_nodes, migrate
from cuesta.storage.plans.versions import VERSION_INTERVAL_S

MIN_SILENCE_S = 15  # A running node renews its registration every 5 s.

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
    print(f"Wrote {file}: {_describe_contents(manifest)}.")


def restore_database(
    file: Annotated[Path, typer.Argument(help="A file from `cuesta backup`.")],
    database_url: DatabaseUrlOption,
    replace: Annotated[bool, typer.Option("--replace", help="Discard the database's current data.")] = False,
    fleet_key: Annotated[
        str | None, typer.Option(envvar="CUESTA_FLEET_KEY", help="Refuse a backup of another fleet key.")
    ] = None,
) -> None:
    """Restore a backup, and advance every version counter beyond any version issued since."""
    try:
        key = None if fleet_key is None else parse_key("CUESTA_FLEET_KEY", fleet_key)
    except ValueError as error:
        raise CommandError(str(error)) from None

    async def restore(
        database: Database,
    ) -> tuple[Manifest, list[SuspendedToken], list[SuspendedDestination]]:
        manifest = await restore_backup(database, file, replace=replace, fleet_key=key)
        await asyncio.sleep(VERSION_INTERVAL_S)  # The next restore then gets a higher ceiling.
        return manifest, await list_suspended_tokens(database), await list_suspended_destinations(database)

    manifest, suspended_tokens, suspended_destinations = _run_operation(database_url, "Restoring", restore)
    print(f"Restored {_describe_contents(manifest)} from {manifest.taken_at:%Y-%m-%d %H:%M:%S %Z}.")
    print(
        "Collars that received a later fence keep it, and are flagged unknown_version until their next edit."
    )
    if suspended_tokens:
        print(
            f"Suspended {len(suspended_tokens):,} tokens, which may have been revoked after the backup. "
            "Select the valid ones with `cuesta restore-tokens`."
        )
    if suspended_destinations:
        print(
            f"Suspended {len(suspended_destinations):,} notification destinations, which may have been "
            "removed after the backup. Select the valid ones with `cuesta restore-destinations`."
        )
    _print_airtime_wait(database_url)


def restore_airtime(
    lost_at: Annotated[
        str,
        typer.Argument(metavar="TIME", help="When the former database last served a node; local by default."),
    ],
    database_url: DatabaseUrlOption,
) -> None:
    """Shorten the wait for gateway airtime after a restore, by stating when the former database was lost."""
    time = parse_time(lost_at).astimezone()
    _run_operation(database_url, "Saving", lambda database: backdate_airtime_loss(database, time))
    if not _print_airtime_wait(database_url):
        print("No airtime is unknown. Waiting deliveries resume within a minute.")


def _print_airtime_wait(database_url: str) -> bool:
    lost_at = _run_operation(database_url, "Reading airtime", fetch_airtime_lost_at)
    if lost_at is None or (end := lost_at + timedelta(seconds=LEASE_CHARGE_DURATION_S)) < datetime.now(UTC):
        return False
    print(
        "The gateways' recent airtime is unknown. Unless the network enforces the duty cycle, no fence is "
        f"delivered until {end:%Y-%m-%d %H:%M %Z}. If the former database was lost before this restore, say "
        "when with `cuesta restore-airtime TIME`."
    )
    return True


def restore_destinations(
    database_url: DatabaseUrlOption,
    names: Annotated[
        list[str] | None, typer.Argument(help="The destinations to reinstate, as RANCH/NAME.")
    ] = None,
    reinstate_all: Annotated[bool, typer.Option("--all", help="Reinstate every suspended one.")] = False,
) -> None:
    """Reinstate notification destinations that a restore has suspended, and list the remaining ones."""

    async def reinstate(database: Database) -> list[SuspendedDestination]:
        all_ids = [each.qualified_id for each in await list_suspended_destinations(database)]
        await reinstate_destinations(database, all_ids if reinstate_all else names or [])
        return await list_suspended_destinations(database)

    if destinations := _run_operation(database_url, "Reading destinations", reinstate):
        print_table(["Suspended destination", "Service"], destinations)
    else:
        print("No destination is suspended.")


def restore_tokens(
    database_url: DatabaseUrlOption,
    token_ids: Annotated[list[str] | None, typer.Argument(help="The tokens to reinstate.")] = None,
    reinstate_all: Annotated[bool, typer.Option("--all", help="Reinstate every suspended token.")] = False,
) -> None:
    """Reinstate ranch tokens that a restore has suspended, and list those that stay suspended."""

    async def reinstate(database: Database) -> list[SuspendedToken]:
        all_ids = [token.id for token in await list_suspended_tokens(database)]
        await reinstate_tokens(database, all_ids if reinstate_all else token_ids or [])
        return await list_suspended_tokens(database)

    if tokens := _run_operation(database_url, "Reading tokens", reinstate):
        print_table(["Suspended token", "Ranch", "Name", "Role"], tokens)
    else:
        print("No token is suspended.")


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

    _run_operation(database_url, "Removing the node", forget)
    print(f"The migration no longer waits for {address}.")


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
