"""``cuesta people``."""

import typer

from cuesta.cli.common.session import Session, api_command
from cuesta.cli.people import common, tokens
from cuesta.cli.people.common import AllRanchesOption, LimitOption, PersonArgument
from cuesta.schema.people import RanchRole, RoleRequest

app = typer.Typer()
app.command("invite")(tokens.create_invitation)


@app.command("list")
@api_command
async def list_people(session: Session) -> None:
    """List the ranch's people, with their devices and the last use of each."""
    ranch = await session.select_ranch()
    await common.print_people(session, ranch.people, ranch)


@app.command("set-role")
@api_command
async def set_role(session: Session, name: PersonArgument, role: RanchRole) -> None:
    """Change a person's role on all their devices."""
    await common.set_role(session, (await session.select_ranch()).people, name, RoleRequest(role=role))


@app.command("remove")
@api_command
async def remove_person(
    session: Session, name: PersonArgument, all_ranches: AllRanchesOption = False
) -> None:
    """End a person's access and notifications. `cuesta tokens revoke` revokes one device."""
    await common.remove_person(session, (await session.select_ranch()).people, name, all_ranches)


@app.command("log")
@api_command
async def list_access_log(session: Session, limit: LimitOption = 100) -> None:
    """List who changed access, collar keys and destinations, newest first."""
    ranch = await session.select_ranch()
    await common.print_access_log(session, ranch.people, limit, ranch)
