"""``cuesta devices``: the devices of the person who is logged in."""

import asyncio
import socket
from functools import partial
from http import HTTPStatus
from typing import Annotated

import typer
from msgspec.structs import replace

from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.cli.common.logins import Login, find_login, load_logins, remove_logins, save_login
from cuesta.cli.common.output import print_warning
from cuesta.cli.common.session import Columns, Session, api_command
from cuesta.cli.common.warnings import has_terminal
from cuesta.cli.people.common import DeviceOption, apply_access_change, describe_status, print_invitation
from cuesta.cli.ranch.account import log_in
from cuesta.client.api import CuestaClient
from cuesta.client.transport import ApiError, ClientError, InvalidArgumentError, RetryPolicy, UnavailableError
from cuesta.schema.people import CreatedToken, Device

app = typer.Typer()

_LOGIN_CHECK_RETRY = RetryPolicy(timeout_s=0, attempt_timeout_s=5)
_COLUMNS: Columns[Device] = {
    "Id": lambda device: device.id,
    "Device": lambda device: device.device_name,
    "Status": lambda device: "this device" if device.is_current else describe_status(device),
    "Ranches": lambda device: ", ".join(device.ranch_names),
    "Added": lambda device: device.created_at,
    "Last used": lambda device: device.last_used_at,
}


@app.command("list")
@api_command
async def list_devices(session: Session) -> None:
    """List your devices in the ranches of this login. A revoked one can still have other ranches."""
    await session.print_items(session.client.list_own_devices(include_revoked=True), _COLUMNS)


@app.command("invite")
@api_command
async def invite_device(session: Session) -> None:
    """Print a link that signs another device in to all the ranches of this one."""
    print_invitation(session, await session.client.invite_own_device())


@app.command("accept")
def accept_invitation(
    link: Annotated[str, typer.Argument(help="An invitation's link.")],
    device_name: DeviceOption = None,
    is_same_person: Annotated[
        bool | None,
        typer.Option(
            "--same-person/--other-person",
            help="Whether it is for the person who is logged in. By default a terminal is asked.",
        ),
    ] = None,
) -> None:
    """Accept an invitation on this machine, and log in with it."""
    url, _, code = link.partition("/console/#invitation=")
    if not code:
        raise CommandError("LINK must have the form https://HOST/console/#invitation=CODE")

    default_login = find_login(None)
    # A saved token never goes to another server.
    saved_token = next((login.token for login in load_logins() if _has_url(login, url)), None)

    async def exchange_code() -> tuple[CreatedToken, str | None]:
        async with CuestaClient(url, code) as client:
            current_token = await _select_current_token(client, saved_token, is_same_person)
            name = device_name or socket.gethostname()
            return await client.accept_invitation(name, current_token), current_token

    try:
        token, replaced_token = asyncio.run(exchange_code())
    except UnavailableError as error:
        outcome = " The invitation may have been used." if error.attempt.request.is_saving else ""
        raise CommandError(f"the API is unavailable ({error}).{outcome}", EXIT_FAILURE) from None
    except (ApiError, InvalidArgumentError) as error:
        raise CommandError(str(error)) from None
    # The invitation is now used up, so the token must survive a failure of the further requests.
    save_login(Login(token.token, [url], ranch_id=token.ranch_id, is_observer=token.role == "observer"))
    if replaced_token:
        remove_logins(replaced_token)
    try:
        log_in(
            as_json=False,
            url=url,
            token=token.token,
            data_directory=None,
            selected_ranch_id=token.ranch_id,
            retry_timeout_s=RetryPolicy().timeout_s,
        )
    except CommandError as error:
        message = f"the invitation was accepted and its token saved, but a later request failed: {error}"
        raise CommandError(message, EXIT_FAILURE) from None
    finally:
        if default_login:
            _keep_default_ranch(default_login, load_logins()[0])


def _has_url(login: Login, url: str) -> bool:
    try:
        return url in (saved_url.rstrip("/") for saved_url in login.resolve_urls())
    except CommandError:  # Its local cluster is stopped.
        return False


async def _select_current_token(
    client: CuestaClient, saved_token: str | None, is_same_person: bool | None
) -> str | None:
    """Return `saved_token` if the invitation is to join its person. Otherwise it becomes a further login."""
    if is_same_person is False or (saved_token is None and not is_same_person):
        return None
    details = await client.get_invitation(saved_token)
    if details.current_name is None:
        if is_same_person:
            raise CommandError("--same-person requires a person's valid login for the link's server")
        return None
    if is_same_person or details.is_same_person:
        return saved_token
    roles = " and ".join(f"{role.role} of {role.ranch_name or 'the staff'}" for role in details.roles)
    text = f"invitation is for {details.name}, {roles}, and you are logged in as {details.current_name}"
    if has_terminal():
        return saved_token if typer.confirm(f"The {text}. Is that the same person?", default=None) else None
    print_warning(f"the {text}; without --same-person, they are two people with a login each")
    return None


def _keep_default_ranch(former: Login, accepted: Login) -> None:
    """A script without --ranch must not start to act on another ranch because of an invitation."""
    if former.ranch_id in (None, accepted.ranch_id) or accepted.ranch_id is None:
        return
    if accepted.is_valid_for(former.ranch_id):
        other_ids = [
            ranch_id
            for ranch_id in (accepted.ranch_id, *accepted.other_ranch_ids)
            if ranch_id != former.ranch_id
        ]
        save_login(replace(accepted, ranch_id=former.ranch_id, other_ranch_ids=other_ids))
    elif (former.shares_server(accepted) or former.shares_deployment(accepted)) and asyncio.run(
        _may_have_access(former)
    ):
        save_login(former)
    else:
        print_warning(f"commands without --ranch now act on ranch {accepted.ranch_id}, not {former.ranch_id}")
        return
    print_warning(
        f"commands without --ranch still act on ranch {former.ranch_id}; "
        f"to change that, run `cuesta login --ranch {accepted.ranch_id}`"
    )


async def _may_have_access(login: Login) -> bool:
    """Return False only if the API says that `login` has lost its default ranch."""
    try:
        async with CuestaClient(login.resolve_urls(), login.token, retry=_LOGIN_CHECK_RETRY) as client:
            identity = await client.get_identity()
    except CommandError:  # Its local cluster is stopped.
        return True
    except ClientError as error:
        return not (error.attempt.is_api_problem and error.problem.status == HTTPStatus.UNAUTHORIZED)
    return any(access.ranch_id == login.ranch_id for access in (identity, *identity.ranches))


@app.command("revoke")
@api_command
async def revoke_device(session: Session, device_id: str) -> None:
    """Revoke one of your devices in the ranches of your logins, and ask its other ranches to revoke it."""
    warnings, refusal, is_revoked = [], None, False
    logins = load_logins()
    others = [login for login in logins if login != session.login and session.login.shares_deployment(login)]
    try:
        warnings += await apply_access_change(partial(session.client.revoke_own_device, device_id))
        is_revoked = True
    except ApiError as error:
        if error.problem.code != "not_found":
            raise
        refusal = error
    for login in others if session.login in logins else []:
        async with CuestaClient(login.resolve_urls(), login.token) as client:
            try:
                warnings += await apply_access_change(partial(client.revoke_own_device, device_id))
                is_revoked = True
            except ApiError as error:
                if error.problem.status not in (HTTPStatus.UNAUTHORIZED, HTTPStatus.NOT_FOUND):
                    raise
    if refusal and not is_revoked:
        raise refusal
    summary = f"Revoked device {device_id} in the ranches of your logins. Any other ranch of it is told."
    session.print_result({"revoked": device_id, "warnings": warnings}, summary)


@api_command
async def log_out(session: Session) -> None:
    """End this login's token, wherever else it is in use. You keep your roles and notifications."""
    warnings = []
    try:
        warnings = await apply_access_change(session.client.sign_out)
        summary = "Logged out. The token has ended."
    except ApiError as error:
        if error.problem.code != "unauthorized" or session.login not in load_logins():
            raise
        summary = f"Removed the saved login, but ended no token: {error.problem.detail}."
    remove_logins(session.login.token)
    session.print_result({"warnings": warnings}, summary)
