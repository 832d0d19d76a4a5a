"""``cuesta after-restore``, and the commands with which a script takes each of its steps."""

from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from typing import Annotated

import typer

from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.cli.common.output import print_table
from cuesta.cli.common.session import parse_time
from cuesta.cli.operations.direct_connection import DatabaseUrlOption, run_operation
from cuesta.domain.airtime import LEASE_CHARGE_DURATION_S
from cuesta.storage.connection.database import Database
from cuesta.storage.restore.lost_collars import list_lost_collars
from cuesta.storage.restore.restored_airtime import backdate_airtime_loss, fetch_airtime_lost_at
from cuesta.storage.restore.restored_destinations import (
    SuspendedDestination,
    list_stopped_destinations,
    list_suspended_destinations,
    reinstate_destinations,
    remove_suspended_destinations,
)
from cuesta.storage.restore.restored_herds import is_restore_recent, list_unsettled_herds
from cuesta.storage.restore.restored_tokens import (
    SuspendedToken,
    list_suspended_tokens,
    reinstate_tokens,
    revoke_suspended_tokens,
)

_TOKEN_COLUMNS = ["Suspended token", "Ranch", "Name", "Role", "Device"]
_DESTINATION_COLUMNS = ["Suspended destination", "Service"]


def guide_after_restore(database_url: DatabaseUrlOption) -> None:
    """Go through the steps after a restore: airtime, tokens, notifications and fences.

    Enter skips a question. The command can be repeated, and exits with status 1 while a step remains.
    """
    steps = {
        "Airtime": _review_airtime,
        "Tokens": _review_tokens,
        "Notifications": _review_notifications,
        "Fences": _review_herds,
    }
    remaining_titles = []
    for number, (title, review) in enumerate(steps.items(), start=1):
        print(f"Step {number} of {len(steps)}: {title}")
        is_complete = review(database_url)
        if not is_complete:
            remaining_titles.append(title.lower())
        print()
    if remaining_titles:
        print(f"These steps remain: {', '.join(remaining_titles)}. Repeat this command to continue.")
        raise typer.Exit(EXIT_FAILURE)
    print("The restore is complete.")


def restore_airtime(
    lost_at: Annotated[
        str,
        typer.Argument(metavar="TIME", help="When the former database last served a node; local by default."),
    ],
    database_url: DatabaseUrlOption,
) -> None:
    """Shorten the wait for gateway airtime after a restore, by stating when the former database was lost."""
    time = parse_time(lost_at).astimezone()
    run_operation(database_url, "Saving", lambda database: backdate_airtime_loss(database, time))
    _print_airtime_wait(database_url)


def restore_destinations(
    database_url: DatabaseUrlOption,
    names: Annotated[
        list[str] | None, typer.Argument(help="The destinations to reinstate, as RANCH/NAME.")
    ] = None,
    reinstate_all: Annotated[bool, typer.Option("--all", help="Reinstate every suspended one.")] = False,
) -> None:
    """Reinstate notification destinations that a restore has suspended, and list the remaining ones."""

    async def reinstate(database: Database) -> list[SuspendedDestination]:
        all_ids = [destination.qualified_id for destination in await list_suspended_destinations(database)]
        await reinstate_destinations(database, all_ids if reinstate_all else names or [])
        return await list_suspended_destinations(database)

    if destinations := run_operation(database_url, "Reading destinations", reinstate):
        print_table(_DESTINATION_COLUMNS, destinations)
    else:
        print("No destination is suspended.")
    _print_stopped_destinations(database_url)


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

    if tokens := run_operation(database_url, "Reading tokens", reinstate):
        print_table(_TOKEN_COLUMNS, tokens)
    else:
        print("No token is suspended.")


def _review_airtime(database_url: str) -> bool:
    question = "When did the former database last serve a node (such as 2027-01-08T06:30+01:00)?"
    if not _print_airtime_wait(database_url):
        return True
    while answer := typer.prompt(question, default="", show_default=False):
        try:
            restore_airtime(answer, database_url)
        except CommandError as error:
            print(error)
        else:
            return True  # The rest of the wait needs nothing from the operator.
    return False


def _review_tokens(database_url: str) -> bool:
    if not (tokens := run_operation(database_url, "Reading tokens", list_suspended_tokens)):
        print("No token is suspended.")
        return True
    print("These tokens do not work, because they may have been revoked after the backup.")
    if (valid_ids := _select_valid_ids(_TOKEN_COLUMNS, tokens)) is None:
        return False

    async def save_selection(database: Database) -> list[str]:
        await revoke_suspended_tokens(database, [token.id for token in tokens if token.id not in valid_ids])
        token_ids = [token.id for token in await list_suspended_tokens(database) if token.id in valid_ids]
        return await reinstate_tokens(database, token_ids)

    active_ids = run_operation(database_url, "Saving", save_selection)
    print(f"Reinstated {len(active_ids):,}, and revoked {len(tokens) - len(active_ids):,}.")
    if ended_tokens := [token for token in tokens if token.id in valid_ids and token.id not in active_ids]:
        print(
            "These have ended too, because an ended token created them, or because they are invitations that "
            "may have been used. Invite these people again."
        )
        print_table(["Token", *_TOKEN_COLUMNS[1:]], ended_tokens)
    return True


def _review_notifications(database_url: str) -> bool:
    is_complete = _review_destinations(database_url)
    print(
        "Only `cuesta restore --replace` keeps the people and destinations that were added after the backup."
    )
    _print_stopped_destinations(database_url)
    return is_complete


def _print_stopped_destinations(database_url: str) -> None:
    if destinations := run_operation(database_url, "Reading destinations", list_stopped_destinations):
        print("These destinations get no alerts until an owner assigns them, or their person has access.")
        reasons = {False: "Its person has no access", True: "It is unassigned, and someone has lost access"}
        rows = [(name, service, reasons[has_access]) for name, service, has_access in destinations]
        print_table(["Destination", "Service", "Reason"], rows)


def _review_destinations(database_url: str) -> bool:
    if not (destinations := run_operation(database_url, "Reading destinations", list_suspended_destinations)):
        print("No destination is suspended.")
        return True
    print("These destinations get no alerts, because they may have been removed after the backup.")
    print("A reinstated one gets the alerts that it has missed. Ending one discards them.")
    if (valid_ids := _select_valid_ids(_DESTINATION_COLUMNS, destinations)) is None:
        return False

    async def save_selection(database: Database) -> None:
        await reinstate_destinations(database, valid_ids)
        await remove_suspended_destinations(database)

    run_operation(database_url, "Saving", save_selection)
    print(f"Reinstated {len(valid_ids):,}, and removed {len(destinations) - len(valid_ids):,}.")
    return True


def _review_herds(database_url: str) -> bool:
    if herds := run_operation(database_url, "Reading herds", list_unsettled_herds):
        print_table(
            ["Ranch", "Herd", "Collars with a lost fence", "Yet to report"], [herd[:-1] for herd in herds]
        )
        print(
            "A collar keeps a fence that was saved after the backup. Ask the farmer of such a herd to save "
            "the fence where the animals are now. Collars normally report within five minutes."
        )
    else:
        print("No collar of the backup's herds has a later fence, or has yet to report.")
    print("A collar that entered service after the backup keeps its fence until it is registered again.")
    if collars := run_operation(database_url, "Reading collars", list_lost_collars):
        print_table(["Ranch", "Herd", "Collar to register again", "Ear tag"], collars)
    # A dead collar never reports, and must not keep the step open for ever.
    is_waiting = bool(herds or collars) and run_operation(database_url, "Reading herds", is_restore_recent)
    return not (is_waiting or any(herd.needs_fence for herd in herds))


def _select_valid_ids(
    columns: list[str], rows: Sequence[SuspendedToken | SuspendedDestination]
) -> list[str] | None:
    """Return the ids of the `rows` that the operator declares valid, or None if the question is skipped."""
    rows_by_number = {str(number): row for number, row in enumerate(rows, start=1)}
    print_table(["Number", *columns], [(number, *row) for number, row in rows_by_number.items()])
    question = "Enter the numbers of those to end permanently, or `none`. All others are reinstated"
    while answer := typer.prompt(question, default="", show_default=False).replace(",", " ").split():
        ended_numbers = set() if answer == ["none"] else set(answer)
        if ended_numbers <= rows_by_number.keys():
            return [row[0] for number, row in rows_by_number.items() if number not in ended_numbers]
        print(f"Expected `none`, or numbers from 1 to {len(rows)}.")
    return None


def _fetch_airtime_wait_end(database_url: str) -> datetime | None:
    lost_at = run_operation(database_url, "Reading airtime", fetch_airtime_lost_at)
    if lost_at and (end := lost_at + timedelta(seconds=LEASE_CHARGE_DURATION_S)) > datetime.now(UTC):
        return end
    return None


def _print_airtime_wait(database_url: str) -> bool:
    """Return whether deliveries wait."""
    if end := _fetch_airtime_wait_end(database_url):
        print(
            "The gateways' recent airtime is unknown. Unless the network enforces the duty cycle, each "
            "gateway delivers with the airtime that its statistics show to be free. One that reports no "
            f"statistics delivers no fence until {end:%Y-%m-%d %H:%M %Z}."
        )
    else:
        print("No airtime is unknown. Waiting deliveries resume within a minute.")
    return end is not None
