"""``cuesta notifications``."""

import asyncio
import time
from typing import Annotated, get_args

import typer

from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.cli.common.session import Columns, Session, api_command
from cuesta.cli.people.common import find_person
from cuesta.client.destinations import DestinationClient
from cuesta.client.people import PeopleClient
from cuesta.event_types import EventType
from cuesta.schema.notifications import Destination, DestinationRequest, Language, Subscription

app = typer.Typer()

_POLL_INTERVAL_S = 0.5
TEST_TIMEOUT_S = 90.0

_IdArgument = Annotated[
    str, typer.Argument(metavar="NAME", help="The destination's name, such as ana-email.")
]
_LanguageOption = Annotated[Language | None, typer.Option(help="The language of the messages.")]
_EventsOption = Annotated[
    list[str] | None, typer.Option("--event", help=f"Repeatable: {', '.join(get_args(EventType))}.")
]
_PersonOption = Annotated[
    str | None,
    typer.Option(help="The person whose access it ends with. An empty value gives it to the ranch."),
]
_StaffOption = Annotated[bool, typer.Option("--staff", help="Find --person among the cooperative's staff.")]
_CooperativeOption = Annotated[
    bool, typer.Option("--cooperative", help="Act on the destinations that get the events of all ranches.")
]

_COLUMNS: Columns[Destination] = {
    "Name": lambda destination: destination.id,
    "Belongs to": lambda destination: _describe_holder(destination),
    "Service": lambda destination: destination.service,
    "Language": lambda destination: destination.language,
    "Last delivery": lambda destination: destination.last_delivered_at,
    "Failures": lambda destination: destination.failure_count,
    "Undelivered": lambda destination: destination.undelivered_count,
    "State": lambda destination: _describe_state(destination),
    "Events": lambda destination: ", ".join(destination.event_types),
}


@app.command("add")
@api_command
async def add_destination(
    session: Session,
    destination_id: _IdArgument,
    destination_url: Annotated[
        str,
        typer.Option("--to", prompt="URL", hide_input=True, help="An Apprise URL, or a webhook's HTTP URL."),
    ],
    language: _LanguageOption = None,
    event_types: _EventsOption = None,
    person: _PersonOption = None,
    is_staff: _StaffOption = False,
    is_cooperative: _CooperativeOption = False,
    replace: Annotated[bool, typer.Option("--replace", help="Change an existing destination's URL.")] = False,
) -> None:
    """Send the ranch's events to a destination. Requires a manager."""
    notifications = await _select_destinations(session, is_cooperative)
    people = session.client.staff if is_staff or is_cooperative else (await session.select_ranch()).people
    subscription = await _build_subscription(people, language, event_types, person)
    options = subscription.model_dump(exclude_unset=True)
    saved = await notifications.put_destination(
        destination_id, DestinationRequest(url=destination_url, replace=replace, **options)
    )
    secret_text = f" Its signing secret is {saved.webhook_secret}" if saved.webhook_secret else ""
    holder = _describe_holder(saved) + ("; assign it with --person" if saved.is_unassigned else "")
    session.print_result(saved, f"Saved destination {saved.id} ({saved.service}) for {holder}.{secret_text}")


@app.command("set")
@api_command
async def update_subscription(
    session: Session,
    destination_id: _IdArgument,
    language: _LanguageOption = None,
    event_types: _EventsOption = None,
    person: _PersonOption = None,
    is_staff: _StaffOption = False,
    is_cooperative: _CooperativeOption = False,
) -> None:
    """Choose whom a destination belongs to, the events that it receives, and their language."""
    notifications = await _select_destinations(session, is_cooperative)
    people = session.client.staff if is_staff or is_cooperative else (await session.select_ranch()).people
    subscription = await _build_subscription(people, language, event_types, person)
    saved = await notifications.update_subscription(destination_id, subscription)
    session.print_result(saved, f"{saved.id} receives, in {saved.language}: {', '.join(saved.event_types)}.")


@app.command("list")
@api_command
async def list_destinations(session: Session, is_cooperative: _CooperativeOption = False) -> None:
    """List the destinations, and whether they work."""
    ranch = None if is_cooperative else await session.select_ranch()
    await session.print_items((ranch or session.client).notifications.list_destinations(), _COLUMNS, ranch)


@app.command("test")
@api_command
async def send_test_message(
    session: Session, destination_id: _IdArgument, is_cooperative: _CooperativeOption = False
) -> None:
    """Send a test message, and wait for the outcome of the next attempt."""
    notifications = await _select_destinations(session, is_cooperative)
    requested = await notifications.request_test_message(destination_id)
    if requested.is_suspended:
        raise CommandError(f"{destination_id} is suspended; see `cuesta restore-destinations`", EXIT_FAILURE)
    if not requested.has_access:
        raise CommandError(f"{destination_id} ended with the access of {requested.person_name}", EXIT_FAILURE)
    latest: Destination | None = requested
    deadline = time.monotonic() + TEST_TIMEOUT_S
    while latest and latest.is_test_pending and latest.failure_count <= requested.failure_count:
        if time.monotonic() >= deadline:
            message = f"the message to {destination_id} is still queued after {TEST_TIMEOUT_S:g} s"
            raise CommandError(message, EXIT_FAILURE)
        await asyncio.sleep(_POLL_INTERVAL_S)
        latest = {destination.id: destination async for destination in notifications.list_destinations()}.get(
            destination_id
        )
    if latest is None or latest.is_test_pending:
        reason = _describe_failures(latest) if latest else "it was removed"
        raise CommandError(f"{destination_id} did not accept the message: {reason}", EXIT_FAILURE)
    session.print_result(latest, f"{destination_id} accepted the message.")


@app.command("remove")
@api_command
async def remove_destination(
    session: Session,
    destination_id: _IdArgument,
    confirm_discard: Annotated[
        bool, typer.Option("--confirm-discard", help="Discard its undelivered events.")
    ] = False,
    is_cooperative: _CooperativeOption = False,
) -> None:
    """Remove a destination. To correct its address and keep its undelivered events, use `add --replace`."""
    notifications = await _select_destinations(session, is_cooperative)
    await notifications.delete_destination(destination_id, confirm_discard=confirm_discard)
    session.print_result({"removed": destination_id}, f"Removed destination {destination_id}.")


async def _select_destinations(session: Session, is_cooperative: bool) -> DestinationClient:
    return (session.client if is_cooperative else await session.select_ranch()).notifications


async def _build_subscription(
    people: PeopleClient, language: Language | None, event_types: list[str] | None, person: str | None
) -> Subscription:
    values: dict[str, object] = {"language": language, "event_types": event_types}
    if person is not None:
        values["person_id"] = (await find_person(people, person)).id if person else None
    return Subscription.model_validate(values)


def _describe_holder(destination: Destination) -> str:
    return "nobody yet" if destination.is_unassigned else destination.person_name or "the ranch"


def _describe_state(destination: Destination) -> str:
    if destination.is_suspended:
        return "suspended"
    if destination.is_withheld:
        return "withheld until it is assigned"
    return (_describe_failures(destination) or "active") if destination.has_access else "access ended"


def _describe_failures(destination: Destination) -> str:
    failures = (recipient for recipient in destination.recipients if recipient.last_error)
    return "; ".join(f"{failure.label}: {failure.last_error}".removeprefix(": ") for failure in failures)
