"""``cuesta tokens``: a ranch's tokens and invitations, one by one."""

from typing import Annotated

import typer

from cuesta.cli.common.session import Columns, Session, api_command
from cuesta.cli.people import common
from cuesta.cli.people.common import AllRanchesOption, DaysOption, DeviceOption, ExistingOption, NameArgument
from cuesta.schema.people import RanchRole, Token, TokenRequest

app = typer.Typer()

_RoleOption = Annotated[
    RanchRole | None,
    typer.Option(
        help="A viewer reads, a farmer also edits, and an owner also manages people.", show_default="farmer"
    ),
]

_COLUMNS: Columns[Token] = {
    "Id": lambda token: token.id,
    "Name": lambda token: token.name,
    "Role": lambda token: token.role,
    "Device": lambda token: token.device_name,
    "Status": lambda token: token.status,
    "Created": lambda token: token.created_at,
    "Last used": lambda token: token.last_used_at,
    "Expires": lambda token: token.expires_at,
    "Revoked": lambda token: token.revoked_at,
}


@app.command("create")
@api_command
async def create_token(
    session: Session,
    name: NameArgument,
    role: _RoleOption = None,
    day_count: DaysOption = None,
    device_name: DeviceOption = None,
    is_existing: ExistingOption = False,
) -> None:
    """Create a token for one ranch and print its secret, which cannot be shown again."""
    people = (await session.select_ranch()).people
    fields = await common.build_token_fields(people, name, is_existing, role, day_count, device_name)
    token = await people.create_token(TokenRequest.model_validate(fields))
    session.print_result(token, token.token)


@app.command("invite")
@api_command
async def create_invitation(
    session: Session,
    name: NameArgument,
    role: _RoleOption = None,
    day_count: DaysOption = None,
    is_existing: ExistingOption = False,
) -> None:
    """Print a link that signs one person in to the console. It works once, within 7 days."""
    people = (await session.select_ranch()).people
    fields = await common.build_token_fields(people, name, is_existing, role, day_count)
    common.print_invitation(session, await people.create_invitation(TokenRequest.model_validate(fields)))


@app.command("list")
@api_command
async def list_tokens(session: Session) -> None:
    """List a ranch's tokens and invitations."""
    ranch = await session.select_ranch()
    await session.print_items(ranch.list_tokens(), _COLUMNS, ranch)


@app.command("revoke")
@api_command
async def revoke_token(session: Session, token_id: str, all_ranches: AllRanchesOption = False) -> None:
    """Revoke a token or an invitation, and the tokens, open invitations and own devices that it created."""
    await common.revoke_token(session, (await session.select_ranch()).people, token_id, all_ranches)
