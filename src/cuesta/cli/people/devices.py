"""``cuesta devices``: the devices of the person who is logged in."""

import asyncio
import socket
from http import HTTPStatus
from typing import Annotated

import typer

from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.cli.common.logins import Login, load_logins, save_login
from cuesta.cli.common.session import Columns, Session, api_command
from cuesta.cli.people.common import DeviceOption, print_invitation
from cuesta.cli.ranch.account import log_in
from cuesta.client.api import CuestaClient
from cuesta.client.transport import ApiError, InvalidArgumentError, RetryPolicy, UnavailableError
from cuesta.schema.people import CreatedToken, Device, Identity

app = typer.Typer()

_COLUMNS: Columns[Device] = {
    "Id": lambda device: device.id,
    "Device": lambda device: device.device_name,
    "Status": lambda device: "this device" if device.is_current else device.status,
    "Added": lambda device: device.created_at,
    "Last used": lambda device: device.last_used_at,
}


@app.command("list")
@api_command
async def list_devices(session: Session) -> None:
    """List your devices, with the last use of each."""
    await session.print_items(session.client.list_own_devices(), _COLUMNS)


@app.command("invite")
@api_command
async def invite_device(session: Session) -> None:
    """Print a link that signs another device in to all the ranches of this one."""
    print_invitation(session, await session.client.invite_own_device())


@app.command("accept")
def accept_invitation(
    link: Annotated[str, typer.Argument(help="An invitation's link.")], device_name: DeviceOption = None
) -> None:
    """Accept an invitation on this machine, and log in with it."""
    url, _, code = link.partition("/console/#invitation=")
    if not code:
        raise CommandError("LINK must have the form https://HOST/console/#invitation=CODE")

    async def exchange_code() -> CreatedToken:
        async with CuestaClient(url, code) as client:
            return await client.accept_invitation(device_name or socket.gethostname())

    try:
        token = asyncio.run(exchange_code())
    except UnavailableError as error:
        message = f"the API is unavailable ({error}). The invitation may have been used."
        raise CommandError(message, EXIT_FAILURE) from None
    except (ApiError, InvalidArgumentError) as error:
        raise CommandError(str(error)) from None
    # The invitation is now used up, so the token must survive a failure of the further requests.
    save_login(Login(token.token, [url], ranch_id=token.ranch_id, is_observer=token.role == "observer"))
    log_in(
        as_json=False,
        url=url,
        token=token.token,
        data_directory=None,
        selected_ranch_id=token.ranch_id,
        retry_timeout_s=RetryPolicy().timeout_s,
    )


@app.command("revoke")
@api_command
async def revoke_device(session: Session, device_id: str) -> None:
    """Revoke one of your devices in all the ranches of this one."""
    identity = await session.client.get_identity()
    await session.client.revoke_own_device(device_id)
    identities = [identity]
    logins = load_logins()
    for login in logins if session.login in logins else ():
        if login.token != session.login.token and login.shares_deployment(session.login):
            identities += await _repeat_revocations(login, identity)
    scopes = {
        f"ranch {access.ranch_id}" if access.ranch_id else "the staff"
        for each in identities
        for access in (each, *each.ranches)
    }
    summary = (
        f"Revoked device {device_id} in {' and '.join(sorted(scopes))}. "
        "If it has access to another ranch, ask an owner of that ranch to revoke it there."
    )
    session.print_result({"revoked": device_id}, summary)


async def _repeat_revocations(login: Login, revoker: Identity) -> list[Identity]:
    """Revoke with `login` what `revoker` has revoked. Return its identity, unless its access has ended."""
    token_ids = [access.token_id for access in (revoker, *revoker.ranches) if access.token_id]
    async with CuestaClient(login.resolve_urls(), login.token) as client:
        try:
            identity = await client.get_identity()
        except ApiError as error:
            if error.problem.status == HTTPStatus.UNAUTHORIZED:
                return []
            raise
        async for device in client.list_own_devices(token_ids):
            await client.revoke_own_device(device.id)
    return [identity]
