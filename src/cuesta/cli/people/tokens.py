"""``cuesta tokens``: a ranch's tokens and invitations, one by one."""

from contextlib import suppress
from typing import Annotated

import typer

from cuesta.cli.common.output import print_warning
from cuesta.cli.common.session import Columns, Session, api_command
from cuesta.cli.people.common import DaysOption, DeviceOption, NameArgument, compute_expiry, print_invitation
from cuesta.client.transport import ClientError
from cuesta.schema.people import RanchRole, Token, TokenRequest

app = typer.Typer()

_RoleOption = Annotated[
    RanchRole, typer.Option(help="A viewer reads, a farmer also edits, and an owner also manages people.")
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
    role: _RoleOption = "farmer",
    day_count: DaysOption = None,
    device_name: DeviceOption = None,
) -> None:
    """Create a token for one ranch and print its secret, which cannot be shown again."""
    request = TokenRequest(
        name=name, role=role, expires_at=compute_expiry(day_count), device_name=device_name
    )
    token = await (await session.select_ranch()).people.create_token(request)
    session.print_result(token, token.token)


@app.command("invite")
@api_command
async def create_invitation(
    session: Session, name: NameArgument, role: _RoleOption = "farmer", day_count: DaysOption = None
) -> None:
    """Print a link that signs one person in to the console. It works once, within 7 days."""
    ranch = await session.select_ranch()
    print_invitation(session, await ranch.create_invitation(name, role, compute_expiry(day_count)))


@app.command("list")
@api_command
async def list_tokens(session: Session) -> None:
    """List a ranch's tokens and invitations."""
    ranch = await session.select_ranch()
    await session.print_items(ranch.list_tokens(), _COLUMNS, ranch)


@app.command("revoke")
@api_command
async def revoke_token(session: Session, token_id: str) -> None:
    """Revoke a token or an invitation, and the tokens, open invitations and own devices that it created."""
    ranch = await session.select_ranch()
    await ranch.revoke_token(token_id)
    session.print_result({"revoked": token_id}, f"Revoked token {token_id}.")
    with suppress(ClientError):  # The caller can have revoked its own token.
        async for each in ranch.notifications.list_destinations():
            if not each.has_access:
                print_warning(
                    f"the notifications to {each.id} have ended with the access of {each.person_name}"
                )
            elif each.is_withheld:
                print_warning(f"the notifications to {each.id} are withheld until it is assigned")
