"""``cuesta staff``. Each command requires a manager or the administrator."""

from typing import Annotated

import typer

from cuesta.cli.common.session import Session, api_command
from cuesta.cli.people import common
from cuesta.cli.people.common import (
    AllRanchesOption,
    DaysOption,
    DeviceOption,
    ExistingOption,
    LimitOption,
    NameArgument,
    PersonArgument,
)
from cuesta.schema.people import StaffRole, StaffRoleRequest, StaffTokenRequest

app = typer.Typer()

_RoleOption = Annotated[
    StaffRole | None,
    typer.Option(
        help="An observer reads all ranches, an operator also edits, and a manager also adds people.",
        show_default="operator",
    ),
]


@app.command("invite")
@api_command
async def create_invitation(
    session: Session,
    name: NameArgument,
    role: _RoleOption = None,
    day_count: DaysOption = None,
    is_existing: ExistingOption = False,
) -> None:
    """Print a link that signs one member of the staff in to the console. It works once, within 7 days."""
    staff = session.client.staff
    fields = await common.build_token_fields(staff, name, is_existing, role, day_count)
    common.print_invitation(session, await staff.create_invitation(StaffTokenRequest.model_validate(fields)))


@app.command("create-token")
@api_command
async def create_token(
    session: Session,
    name: NameArgument,
    role: _RoleOption = None,
    day_count: DaysOption = None,
    device_name: DeviceOption = None,
    is_existing: ExistingOption = False,
) -> None:
    """Create a token for all ranches and print its secret, which cannot be shown again."""
    staff = session.client.staff
    fields = await common.build_token_fields(staff, name, is_existing, role, day_count, device_name)
    token = await staff.create_token(StaffTokenRequest.model_validate(fields))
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
    await common.set_role(session, session.client.staff, name, StaffRoleRequest(role=role))


@app.command("revoke-token")
@api_command
async def revoke_token(session: Session, token_id: str, all_ranches: AllRanchesOption = False) -> None:
    """Revoke one device or invitation, and the tokens, open invitations and own devices that it created."""
    await common.revoke_token(session, session.client.staff, token_id, all_ranches)


@app.command("remove")
@api_command
async def remove_person(
    session: Session, name: PersonArgument, all_ranches: AllRanchesOption = False
) -> None:
    """End a person's role in the staff, on all their devices."""
    await common.remove_person(session, session.client.staff, name, all_ranches)


@app.command("log")
@api_command
async def list_access_log(session: Session, limit: LimitOption = 100) -> None:
    """List who changed access, collar keys and destinations, in the staff and all ranches, newest first."""
    await common.print_access_log(session, session.client.staff, limit)
