"""``cuesta staff``. Each command requires a manager or the administrator."""

from typing import Annotated

import typer

from cuesta.cli.common.session import Session, api_command
from cuesta.cli.people import common
from cuesta.cli.people.common import DaysOption, DeviceOption, LimitOption, NameArgument, PersonArgument
from cuesta.schema.people import StaffRole, StaffRoleRequest, StaffTokenRequest

app = typer.Typer()

_RoleOption = Annotated[
    StaffRole,
    typer.Option(
        help="An observer reads all ranches, an operator also edits, and a manager also adds people."
    ),
]


@app.command("invite")
@api_command
async def create_invitation(
    session: Session, name: NameArgument, role: _RoleOption = "operator", day_count: DaysOption = None
) -> None:
    """Print a link that signs one member of the staff in to the console. It works once, within 7 days."""
    request = StaffTokenRequest(name=name, role=role, expires_at=common.compute_expiry(day_count))
    common.print_invitation(session, await session.client.staff.create_invitation(request))


@app.command("create-token")
@api_command
async def create_token(
    session: Session,
    name: NameArgument,
    role: _RoleOption = "operator",
    day_count: DaysOption = None,
    device_name: DeviceOption = None,
) -> None:
    """Create a token for all ranches and print its secret, which cannot be shown again."""
    expires_at = common.compute_expiry(day_count)
    request = StaffTokenRequest(name=name, role=role, expires_at=expires_at, device_name=device_name)
    token = await session.client.staff.create_token(request)
    session.print_result(token, token.token)


@app.command("list")
@api_command
async def list_staff(session: Session) -> None:
    """List the staff, with their devices and the last use of each."""
    await common.print_people(session, session.client.staff)


@app.command("set-role")
@api_command
async def set_role(session: Session, name: PersonArgument, role: StaffRole) -> None:
    """Change a person's role on all their devices."""
    person = await common.find_person(session.client.staff, name)
    await session.client.staff.set_role(person.id, StaffRoleRequest(role=role))
    session.print_result({"id": person.id, "role": role}, f"The role of {person.name} is {role}.")


@app.command("revoke-token")
@api_command
async def revoke_token(session: Session, token_id: str) -> None:
    """Revoke one device or invitation, and the tokens, open invitations and own devices that it created."""
    await session.client.staff.revoke_token(token_id)
    session.print_result({"revoked": token_id}, f"Revoked token {token_id}.")


@app.command("remove")
@api_command
async def remove_person(session: Session, name: PersonArgument) -> None:
    """End a person's access on all their devices."""
    person = await common.find_person(session.client.staff, name)
    await session.client.staff.remove_person(person.id)
    session.print_result({"removed": person.id}, f"Removed {person.name}.")


@app.command("log")
@api_command
async def list_access_log(session: Session, limit: LimitOption = 100) -> None:
    """List who changed access, collar keys and destinations, in the staff and all ranches, newest first."""
    await common.print_access_log(session, session.client.staff, limit)
