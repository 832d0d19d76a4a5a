"""``cuesta tokens``: the people of a ranch."""

from datetime import UTC, datetime, timedelta
from typing import Annotated

import typer

from cuesta.cli.common.session import Columns, Session, api_command
from cuesta.schema.people import RanchRole, Token

app = typer.Typer()

_NameArgument = Annotated[str, typer.Argument(help="Recorded as the author of its edits.")]
_RoleOption = Annotated[
    RanchRole, typer.Option(help="A viewer reads, a farmer also edits, and an owner also manages tokens.")
]
_DaysOption = Annotated[
    float | None, typer.Option("--expires-in-days", min=0, max=3660, help="The default is never.")
]

_COLUMNS: Columns[Token] = {
    "Id": lambda token: token.id,
    "Name": lambda token: token.name,
    "Role": lambda token: token.role,
    "Status": lambda token: token.status,
    "Created": lambda token: token.created_at,
    "Expires": lambda token: token.expires_at,
    "Revoked": lambda token: token.revoked_at,
}


@app.command("create")
@api_command
async def create_token(
    session: Session, name: _NameArgument, role: _RoleOption = "farmer", day_count: _DaysOption = None
) -> None:
    """Create a token for one ranch and print its secret, which cannot be shown again."""
    token = await (await session.select_ranch()).create_token(name, role, _compute_expiry(day_count))
    session.print_result(token, token.token)


@app.command("invite")
@api_command
async def create_invitation(
    session: Session, name: _NameArgument, role: _RoleOption = "farmer", day_count: _DaysOption = None
) -> None:
    """Print a link that signs one person in to the console. It works once, within 7 days."""
    ranch = await session.select_ranch()
    invitation = await ranch.create_invitation(name, role, _compute_expiry(day_count))
    base_url = session.login.resolve_urls()[0].rstrip("/")
    session.print_result(invitation, f"{base_url}/console/#invitation={invitation.code}")


@app.command("list")
@api_command
async def list_tokens(session: Session) -> None:
    """List a ranch's tokens and invitations."""
    ranch = await session.select_ranch()
    await session.print_items(ranch.list_tokens(), _COLUMNS, ranch)


@app.command("revoke")
@api_command
async def revoke_token(session: Session, token_id: str) -> None:
    """Revoke a token or an invitation, and the tokens and open invitations that it created."""
    await (await session.select_ranch()).revoke_token(token_id)
    session.print_result({"revoked": token_id}, f"Revoked token {token_id}.")


def _compute_expiry(day_count: float | None) -> datetime | None:
    return None if day_count is None else datetime.now(UTC) + timedelta(days=day_count)
