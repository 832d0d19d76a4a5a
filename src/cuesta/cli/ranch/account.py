"""``cuesta init`` and ``cuesta login``."""

import os
from typing import Annotated

import typer
from msgspec.structs import replace

from cuesta.cli.common.errors import CommandError
from cuesta.cli.common.logins import get_logins_path, load_logins, save_login
from cuesta.cli.common.output import print_warning
from cuesta.cli.common.session import Session, api_command
from cuesta.cli.ranch.settings import RanchNameOption, TimeZoneOption
from cuesta.schema.ranches import RanchRequest


@api_command
async def initialize_ranch(
    session: Session,
    ranch_id: Annotated[str, typer.Argument(help="Letters, digits, '.', '_' and '-'.")],
    name: RanchNameOption = None,
    time_zone: TimeZoneOption = None,
    author: Annotated[str, typer.Option(help="The name of the new token, recorded in its edits.")] = "farmer",
) -> None:
    """Create a ranch and a token for it, and log in with that token. Requires a manager.

    A manager who is logged in keeps that login, and gets no token.
    """
    if ranch_id in {ranch.id async for ranch in session.client.list_ranches()}:
        raise CommandError(
            f"ranch {ranch_id} already exists: choose another id, or get a token with `cuesta tokens create`"
        )
    ranch = session.client.select_ranch(ranch_id)
    request = RanchRequest(name=name, time_zone=time_zone)
    result = await ranch.put_ranch(request)
    identity = await session.client.get_identity()
    if identity.role == "manager" and session.login in load_logins():
        # A farmer's login would take precedence, and the manager's invitation cannot be accepted again.
        summary = f"Created ranch {ranch_id} ({result.time_zone}). Select it with --ranch {ranch_id}."
        session.print_result(result, summary)
        return
    await _save_session(session, (await ranch.create_token(author)).token, author, ranch_id, [])
    session.print_result(result, f"Logged in to ranch {ranch_id} ({result.time_zone}) as {author}.")


@api_command
async def log_in(session: Session) -> None:
    """Check a token, and save it for later commands together with the deployment's proof key.

    With a token for several ranches, --ranch selects the one that later commands act on.
    """
    identity = await session.client.get_identity()
    ranch_id = identity.ranch_id and (await (await session.select_ranch()).get_ranch()).id
    other_ids = [
        ranch.ranch_id for ranch in identity.ranches if ranch.ranch_id and ranch.ranch_id != ranch_id
    ]
    await _save_session(
        session,
        session.login.token,
        identity.name,
        ranch_id,
        other_ids,
        is_observer=identity.role == "observer",
    )
    scope = f"ranch {ranch_id}" if ranch_id else "all ranches"
    session.print_result(identity, f"Logged in to {scope} as {identity.name}. Saved in {get_logins_path()}.")


async def _save_session(
    session: Session,
    token: str,
    person_name: str,
    ranch_id: str | None,
    other_ranch_ids: list[str],
    *,
    is_observer: bool = False,
) -> None:
    keys = await session.client.get_public_keys()
    save_login(
        replace(
            session.login,
            token=token,
            person_name=person_name,
            ranch_id=ranch_id,
            other_ranch_ids=other_ranch_ids,
            is_observer=is_observer,
            **keys.model_dump(),
        )
    )
    if token != session.login.token and os.environ.keys() & {"CUESTA_URL", "CUESTA_TOKEN", "CUESTA_DATA_DIR"}:
        print_warning("to use this login, unset CUESTA_URL, CUESTA_TOKEN and CUESTA_DATA_DIR")
