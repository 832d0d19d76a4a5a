"""``cuesta devices``: the devices of the person who is logged in."""

import asyncio
import socket
from contextlib import suppress
from http import HTTPStatus
from typing import Annotated

import typer
from msgspec.structs import replace

from cuesta.cli.common.errors import EXIT_FAILURE, CommandError
from cuesta.cli.common.logins import Login, find_login, load_logins, save_login
from cuesta.cli.common.output import print_warning
from cuesta.cli.common.session import Columns, Session, api_command
from cuesta.cli.people.common import DeviceOption, print_invitation
from cuesta.cli.ranch.account import log_in
from cuesta.client.api import CuestaClient
from cuesta.client.transport import ApiError, ClientError, InvalidArgumentError, RetryPolicy, UnavailableError
from cuesta.schema.people import CreatedToken, Device, Identity

app = typer.Typer()

_LOGIN_CHECK_RETRY = RetryPolicy(timeout_s=0, attempt_timeout_s=5)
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

    default_login = find_login(None)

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


def _keep_default_ranch(former: Login, accepted: Login) -> None:
    """A script without --ranch must not start to act on another ranch because of an invitation."""
    if former.ranch_id in (None, accepted.ranch_id) or accepted.ranch_id is None:
        return
    if accepted.is_valid_for(former.ranch_id):
        other_ids = [
            each for each in (accepted.ranch_id, *accepted.other_ranch_ids) if each != former.ranch_id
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
    """Revoke one of your devices in all the ranches of this one."""
    logins = [each for each in load_logins() if each.shares_deployment(session.login)]
    if session.login not in logins:
        logins = []
    revoker, identity = session.login, await session.client.get_identity()
    try:
        await session.client.revoke_own_device(device_id)
    except ApiError as error:
        # A device has another id in each ranch.
        own_logins = [each for each in logins if each.shares_person(revoker) and each.token != revoker.token]
        if error.problem.code != "not_found" or not (found := await _try_revocation(own_logins, device_id)):
            raise
        revoker, identity = found
        session.saved_requests.append(error.attempt.request)
    identities = [identity]
    for login in logins:
        if login.token != revoker.token:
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


async def _try_revocation(logins: list[Login], device_id: str) -> tuple[Login, Identity] | None:
    """Revoke the device with the first of `logins` that has it. Return that login and its identity."""
    for login in logins:
        async with CuestaClient(login.resolve_urls(), login.token) as client:
            with suppress(ApiError):
                identity = await client.get_identity()
                await client.revoke_own_device(device_id)
                return login, identity
    return None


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
