"""``cuesta people``."""

import typer

from cuesta.cli.common.session import Session, api_command
from cuesta.cli.people import tokens
from cuesta.cli.people.common import LimitOption, PersonArgument, find_person, print_access_log, print_people
from cuesta.schema.people import RanchRole, RoleRequest

app = typer.Typer()
app.command("invite")(tokens.create_invitation)


@app.command("list")
@api_command
async def list_people(session: Session) -> None:
    """List the ranch's people, with their devices and the last use of each."""
    ranch = await session.select_ranch()
    await print_people(session, ranch.people, ranch)


@app.command("set-role")
@api_command
async def set_role(session: Session, name: PersonArgument, role: RanchRole) -> None:
    """Change a person's role on all their devices."""
    people = (await session.select_ranch()).people
    person = await find_person(people, name)
    await people.set_role(person.id, RoleRequest(role=role))
    session.print_result({"id": person.id, "role": role}, f"The role of {person.name} is {role}.")


@app.command("remove")
@api_command
async def remove_person(session: Session, name: PersonArgument) -> None:
    """End a person's access and notifications. `cuesta tokens revoke` revokes one device."""
    ranch = await session.select_ranch()
    person = await find_person(ranch.people, name)
    shared = [each async for each in ranch.notifications.list_destinations() if not each.person_id]
    await ranch.people.remove_person(person.id)
    note = ""
    if continuing_ids := [each.id for each in shared if not each.is_unassigned]:
        note += f" These destinations belong to the ranch and continue: {', '.join(continuing_ids)}."
    if unassigned_ids := [each.id for each in shared if each.is_unassigned]:
        note += (
            f" The alerts of these destinations are now withheld: {', '.join(unassigned_ids)}."
            " Assign each with `cuesta notifications set NAME --person PERSON`."
        )
    session.print_result({"removed": person.id}, f"Removed {person.name}.{note}")


@app.command("log")
@api_command
async def list_access_log(session: Session, limit: LimitOption = 100) -> None:
    """List who changed access, collar keys and destinations, newest first."""
    ranch = await session.select_ranch()
    await print_access_log(session, ranch.people, limit, ranch)
