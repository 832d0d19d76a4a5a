"""``cuesta notifications``."""

import asyncio
from typing import Annotated, get_args

import typer

from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.cli.common.session import Columns, Session, api_command
from cuesta.event_types import EventType
from cuesta.schema.notifications import Destination, DestinationRequest, Language, Subscription

app = typer.Typer()

_POLL_INTERVAL_S = 0.5

_IdArgument = Annotated[
    str, typer.Argument(metavar="NAME", help="The destination's name, such as ana-email.")
]
_LanguageOption = Annotated[Language | None, typer.Option(help="The language of the messages.")]
_EventsOption = Annotated[
    list[str] | None, typer.Option("--event", help=f"Repeatable: {', '.join(get_args(EventType))}.")
]

_COLUMNS: Columns[Destination] = {
    "Name": lambda destination: destination.id,
    "Service": lambda destination: destination.service,
    "Language": lambda destination: destination.language,
    "Last delivery": lambda destination: destination.last_delivered_at,
    "Failures": lambda destination: destination.failure_count,
    "State": lambda destination: "suspended" if destination.is_suspended else "active",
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
    replace: Annotated[bool, typer.Option("--replace", help="Change an existing destination's URL.")] = False,
) -> None:
    """Send the ranch's events to a destination. Requires the administrator."""
    options = _build_subscription(language, event_types).model_dump(exclude_none=True)
    notifications = (await session.select_ranch()).notifications
    saved = await notifications.put_destination(
        destination_id, DestinationRequest(url=destination_url, replace=replace, **options)
    )
    secret_text = f" Its signing secret is {saved.webhook_secret}" if saved.webhook_secret else ""
    session.print_result(saved, f"Saved destination {saved.id} ({saved.service}).{secret_text}")


@app.command("set")
@api_command
async def update_subscription(
    session: Session,
    destination_id: _IdArgument,
    language: _LanguageOption = None,
    event_types: _EventsOption = None,
) -> None:
    """Choose the events that a destination receives, and their language."""
    notifications = (await session.select_ranch()).notifications
    saved = await notifications.update_subscription(
        destination_id, _build_subscription(language, event_types)
    )
    session.print_result(saved, f"{saved.id} receives, in {saved.language}: {', '.join(saved.event_types)}.")


@app.command("list")
@api_command
async def list_destinations(session: Session) -> None:
    """List the destinations, and whether they work."""
    ranch = await session.select_ranch()
    await session.print_items(ranch.notifications.list_destinations(), _COLUMNS, ranch)


@app.command("test")
@api_command
async def send_test_message(session: Session, destination_id: _IdArgument) -> None:
    """Send a test message, and wait for the outcome of the next attempt."""
    notifications = (await session.select_ranch()).notifications
    requested = await notifications.request_test_message(destination_id)
    if requested.is_suspended:
        raise CommandError(f"{destination_id} is suspended; see `cuesta restore-destinations`", EXIT_FAILURE)
    latest: Destination | None = requested
    while latest and latest.is_test_pending and latest.failure_count <= requested.failure_count:
        await asyncio.sleep(_POLL_INTERVAL_S)
        latest = {each.id: each async for each in notifications.list_destinations()}.get(destination_id)
    if latest is None or latest.is_test_pending:
        raise CommandError(
            f"{destination_id} did not accept the message; the nodes log the cause as notification_failed",
            EXIT_FAILURE,
        )
    session.print_result(latest, f"{destination_id} accepted the message.")


@app.command("remove")
@api_command
async def remove_destination(session: Session, destination_id: _IdArgument) -> None:
    """Remove a destination. Requires the administrator."""
    await (await session.select_ranch()).notifications.delete_destination(destination_id)
    session.print_result({"removed": destination_id}, f"Removed destination {destination_id}.")


def _build_subscription(language: Language | None, event_types: list[str] | None) -> Subscription:
    return Subscription.model_validate({"language": language, "event_types": event_types})
