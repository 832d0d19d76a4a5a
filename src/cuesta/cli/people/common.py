"""What the commands for people, staff and devices share."""

from collections.abc import Awaitable, Callable
from datetime import UTC, datetime, timedelta
from functools import partial
from typing import Annotated, NamedTuple

import typer

from cuesta.cli.common.errors import CommandError
from cuesta.cli.common.output import print_warning
from cuesta.cli.common.session import Columns, Session, take_items
from cuesta.cli.common.warnings import has_terminal, print_warnings
from cuesta.client.people import PeopleClient
from cuesta.client.ranch import RanchClient
from cuesta.schema.people import (
    AccessChange,
    AccessLogEntry,
    Device,
    Invitation,
    Person,
    RoleRequest,
    StaffRoleRequest,
    Token,
)
from cuesta.schema.warnings import RiskWarning

NameArgument = Annotated[str, typer.Argument(help="Recorded as the author of their edits.")]
PersonArgument = Annotated[str, typer.Argument(metavar="PERSON", help="A person's name or id.")]
DeviceOption = Annotated[str | None, typer.Option("--device", help="A name for the device or program.")]
DaysOption = Annotated[
    float | None, typer.Option("--expires-in-days", min=0, max=3660, help="The default is never.")
]
LimitOption = Annotated[int, typer.Option(min=1, help="The number of entries.")]
ExistingOption = Annotated[
    bool, typer.Option("--existing", help="Add a device for the person who has this name or id.")
]
AllRanchesOption = Annotated[
    bool, typer.Option("--all-ranches", help="Also in the staff and every other ranch. Requires a manager.")
]


class _DeviceRow(NamedTuple):
    person: Person
    token: Token | None


_DEVICE_COLUMNS: Columns[_DeviceRow] = {
    "Name": lambda row: row.person.name,
    "Role": lambda row: row.person.role,
    "Device": lambda row: row.token and row.token.device_name,
    "Status": lambda row: describe_status(row.token) if row.token else "signed out",
    "Last used": lambda row: row.token and row.token.last_used_at,
    "Expires": lambda row: row.token and row.token.expires_at,
    "Token id": lambda row: row.token and row.token.id,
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


def describe_status(device: Token | Device) -> str:
    if device.status == "revoked":
        return "revoked in these ranches"
    return device.status + (", but revoked in another ranch" if device.revoked_elsewhere_at else "")


async def find_person(client: PeopleClient, name: str) -> Person:
    people = [
        person
        async for person in client.list_people()
        if name.casefold() in (person.id, person.name.casefold())
    ]
    if not people:
        raise CommandError(f"nobody with the name or id {name!r} has access")
    if len(people) > 1:
        ids = ", ".join(map(_describe_person, people))
        raise CommandError(f"{len(people)} people are named {name!r}; pass one of the ids {ids}")
    return people[0]


def _describe_person(person: Person) -> str:
    devices = (
        f"{token.device_name or token.status} of {token.created_at:%Y-%m-%d}" for token in person.devices
    )
    return f"{person.id} ({'; '.join([person.role, *devices])})"


async def build_token_fields(
    client: PeopleClient,
    name: str,
    is_existing: bool,
    role: str | None,
    day_count: float | None,
    device_name: str | None = None,
) -> dict[str, object]:
    """Return the fields of a request for a token or an invitation."""
    expires_at = None if day_count is None else datetime.now(UTC) + timedelta(days=day_count)
    fields: dict[str, object] = {"role": role, "expires_at": expires_at, "device_name": device_name}
    if is_existing:
        fields["person_id"] = (await find_person(client, name)).id
    else:
        fields["name"] = name
        if name.casefold() in [person.name.casefold() async for person in client.list_people()]:
            print_warning(f"this adds a second person named {name}; for a further device, pass --existing")
    return {field: value for field, value in fields.items() if value is not None}


async def apply_access_change(change: Callable[..., Awaitable[AccessChange]]) -> list[RiskWarning]:
    """Print the warnings of `change(dry_run=True)`, and call `change()`. A terminal confirms a danger."""
    warnings = (await change(dry_run=True)).warnings
    await print_warnings(None, warnings)
    if has_terminal() and any(warning.severity == "danger" for warning in warnings):
        typer.confirm("Continue?", abort=True)
    await change()
    return warnings


async def set_role(
    session: Session, client: PeopleClient, name: str, request: RoleRequest | StaffRoleRequest
) -> None:
    person = await find_person(client, name)
    warnings = await apply_access_change(partial(client.set_role, person.id, request))
    result = {"id": person.id, "role": request.role, "warnings": warnings}
    session.print_result(result, f"The role of {person.name} is {request.role}.")


async def remove_person(session: Session, client: PeopleClient, name: str, all_ranches: bool) -> None:
    person = await find_person(client, name)
    warnings = await apply_access_change(partial(client.remove_person, person.id, all_ranches=all_ranches))
    session.print_result({"removed": person.id, "warnings": warnings}, f"Removed {person.name}.")


async def revoke_token(session: Session, client: PeopleClient, token_id: str, all_ranches: bool) -> None:
    warnings = await apply_access_change(partial(client.revoke_token, token_id, all_ranches=all_ranches))
    extent = "everywhere" if all_ranches else "here only. Any other ranch of that device is told"
    summary = f"Revoked token {token_id} {extent}."
    session.print_result({"revoked": token_id, "warnings": warnings}, summary)


def print_invitation(session: Session, invitation: Invitation) -> None:
    base_url = session.login.resolve_urls()[0].rstrip("/")
    session.print_result(invitation, f"{base_url}/console/#invitation={invitation.code}")


async def print_people(session: Session, client: PeopleClient, ranch: RanchClient | None = None) -> None:
    """A table has a row for each device, and JSON an item for each person."""
    if session.as_json:
        await session.print_items(client.list_people(), {})
    else:
        people = [person async for person in client.list_people()]
        rows = [_DeviceRow(person, token) for person in people for token in person.devices]
        rows += [_DeviceRow(person, None) for person in people if not person.devices]
        await session.print_items(rows, _DEVICE_COLUMNS, ranch)


async def print_access_log(
    session: Session, client: PeopleClient, limit: int, ranch: RanchClient | None = None
) -> None:
    await session.print_items(take_items(client.list_access_log(), limit), _LOG_COLUMNS, ranch)
