"""What the commands for people, staff and devices share."""

from datetime import UTC, datetime, timedelta
from typing import Annotated

import typer

from cuesta.cli.common.errors import CommandError
from cuesta.cli.common.session import Columns, Session, take_items
from cuesta.client.people import PeopleClient
from cuesta.client.ranch import RanchClient
from cuesta.schema.people import AccessLogEntry, Invitation, Person, Token

NameArgument = Annotated[str, typer.Argument(help="Recorded as the author of their edits.")]
PersonArgument = Annotated[str, typer.Argument(metavar="PERSON", help="A person's name or id.")]
DeviceOption = Annotated[str | None, typer.Option("--device", help="A name for the device or program.")]
DaysOption = Annotated[
    float | None, typer.Option("--expires-in-days", min=0, max=3660, help="The default is never.")
]
LimitOption = Annotated[int, typer.Option(min=1, help="The number of entries.")]

_DEVICE_COLUMNS: Columns[Token] = {
    "Name": lambda token: token.name,
    "Role": lambda token: token.role,
    "Device": lambda token: token.device_name,
    "Status": lambda token: token.status,
    "Last used": lambda token: token.last_used_at,
    "Expires": lambda token: token.expires_at,
    "Token id": lambda token: token.id,
}
_LOG_COLUMNS: Columns[AccessLogEntry] = {
    "Time": lambda entry: entry.occurred_at,
    "Ranch": lambda entry: entry.ranch_id,
    "Author": lambda entry: entry.author,
    "Action": lambda entry: entry.action,
    "Subject": lambda entry: entry.subject,
    "Role": lambda entry: entry.details.get("role"),
    "Device": lambda entry: entry.details.get("device_name"),
}


def compute_expiry(day_count: float | None) -> datetime | None:
    return None if day_count is None else datetime.now(UTC) + timedelta(days=day_count)


async def find_person(client: PeopleClient, name: str) -> Person:
    people = [
        each async for each in client.list_people() if name.casefold() in (each.id, each.name.casefold())
    ]
    if not people:
        raise CommandError(f"nobody with the name or id {name!r} has access")
    if len(people) > 1:
        ids = ", ".join(f"{person.id} ({person.role})" for person in people)
        raise CommandError(f"{len(people)} people are named {name!r}; pass one of the ids {ids}")
    return people[0]


def print_invitation(session: Session, invitation: Invitation) -> None:
    base_url = session.login.resolve_urls()[0].rstrip("/")
    session.print_result(invitation, f"{base_url}/console/#invitation={invitation.code}")


async def print_people(session: Session, client: PeopleClient, ranch: RanchClient | None = None) -> None:
    """A table has a row for each device, and JSON an item for each person."""
    if session.as_json:
        await session.print_items(client.list_people(), {})
    else:
        devices = (device async for person in client.list_people() for device in person.devices)
        await session.print_items(devices, _DEVICE_COLUMNS, ranch)


async def print_access_log(
    session: Session, client: PeopleClient, limit: int, ranch: RanchClient | None = None
) -> None:
    await session.print_items(take_items(client.list_access_log(), limit), _LOG_COLUMNS, ranch)
