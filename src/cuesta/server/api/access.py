"""Authentication and ranch isolation.

The administrator's token comes from the settings. A ranch token is looked up by its hash on every request,
so that a revocation takes effect at once on every node.
"""

import hashlib
import hmac
from typing import Annotated

from fastapi import Depends, Request

from cuesta.schema.ranches import Identity
from cuesta.server.api.context import get_context
from cuesta.server.api.problems import ProblemError
from cuesta.storage.ranches.tokens import find_valid_token

TOKEN_PREFIX = "cuesta_"

_ADMINISTRATOR = Identity(name="administrator", ranch_id=None)


def hash_token(token: str) -> bytes:
    """A fast hash is sufficient, because a token has 256 bits of entropy."""
    return hashlib.sha256(token.encode()).digest()


async def authorize_request(request: Request) -> None:
    """Identify the caller, and refuse a ranch token on any path that names another ranch."""
    caller = await _authenticate(request)
    if caller.ranch_id not in (None, request.path_params.get("ranch_id", caller.ranch_id)):
        raise ProblemError(403, "forbidden", f"the token is valid only for ranch {caller.ranch_id!r}")
    request.state.caller = caller


async def _authenticate(request: Request) -> Identity:
    context = await get_context(request)
    match request.headers.get("Authorization", "").split(maxsplit=1):
        case [scheme, token] if scheme.lower() == "bearer":
            if hmac.compare_digest(token.encode(), context.settings.admin_token.encode()):
                return _ADMINISTRATOR
            if token.startswith(TOKEN_PREFIX) and (
                record := await find_valid_token(context.database, hash_token(token))
            ):
                return Identity(name=record.name, ranch_id=record.ranch_id)
            detail = "the token is unknown or revoked"
        case _:
            detail = "the header 'Authorization: Bearer TOKEN' is required"
    raise ProblemError(401, "unauthorized", detail, {"WWW-Authenticate": "Bearer"})


async def _get_caller(request: Request) -> Identity:
    caller: Identity = request.state.caller
    return caller


Caller = Annotated[Identity, Depends(_get_caller)]


async def _require_administrator(caller: Caller) -> None:
    if caller.ranch_id is not None:
        raise ProblemError(403, "forbidden", "this operation requires the administrator's token")


ADMINISTRATOR_ONLY = [Depends(_require_administrator)]
