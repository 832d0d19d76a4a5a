"""Authentication, roles and ranch isolation.

The administrator's token comes from the settings. A ranch token is looked up by its hash on every request,
so that a revocation takes effect at once on every node. Every method but GET requires at least a farmer, so a
new route is closed to viewers by default.
"""

import hashlib
from typing import Annotated, get_args

from fastapi import Depends, Request, params

from cuesta.schema.people import Identity, Role
from cuesta.server.api.context import get_context
from cuesta.server.api.problems import ProblemError
from cuesta.server.settings import AcceptedTokens
from cuesta.storage.ranches.tokens import find_token

TOKEN_PREFIX = "cuesta_"

_ADMINISTRATOR = Identity(
    name="administrator", role="administrator", ranch_id=None, token_id=None, expires_at=None
)


class UnauthorizedError(ProblemError):
    def __init__(self, detail: str, code: str = "unauthorized") -> None:
        super().__init__(401, code, detail, {"WWW-Authenticate": "Bearer"})


def hash_token(token: str) -> bytes:
    """A fast hash is sufficient, because a token has 256 bits of entropy."""
    return hashlib.sha256(token.encode()).digest()


def read_bearer_token(request: Request) -> str:
    match request.headers.get("Authorization", "").split(maxsplit=1):
        case [scheme, token] if scheme.lower() == "bearer":
            return token
    raise UnauthorizedError("the header 'Authorization: Bearer TOKEN' is required")


async def authorize_request(request: Request) -> None:
    """Identify the caller, and refuse a ranch token on any path that names another ranch."""
    caller = await _authenticate(request)
    if caller.ranch_id not in (None, request.path_params.get("ranch_id", caller.ranch_id)):
        raise ProblemError(403, "forbidden", f"the token is valid only for ranch {caller.ranch_id!r}")
    if request.method != "GET":
        _check_role(caller, "farmer")
    request.state.caller = caller


async def _authenticate(request: Request) -> Identity:
    context, token = await get_context(request), read_bearer_token(request)
    settings = context.settings
    if token.encode() in AcceptedTokens(settings.admin_token, settings.admin_token_alternate, prefix=""):
        return _ADMINISTRATOR
    record = await find_token(context.database, hash_token(token)) if token.startswith(TOKEN_PREFIX) else None
    if record is None or record.status == "revoked":
        raise UnauthorizedError("the token is unknown or revoked")
    if record.status == "expired":
        raise UnauthorizedError(f"the token expired at {record.expires_at}", "token_expired")
    return Identity(
        name=record.name,
        role=record.role,
        ranch_id=record.ranch_id,
        token_id=record.id,
        expires_at=record.expires_at,
    )


def _check_role(caller: Identity, required_role: Role) -> None:
    roles = get_args(Role)
    if roles.index(caller.role) < roles.index(required_role):
        detail = f"this operation requires the role {required_role}, but the token's role is {caller.role}"
        raise ProblemError(403, "forbidden", detail)


async def _get_caller(request: Request) -> Identity:
    caller: Identity = request.state.caller
    return caller


Caller = Annotated[Identity, Depends(_get_caller)]


def _require_role(role: Role) -> list[params.Depends]:
    async def check_caller(caller: Caller) -> None:
        _check_role(caller, role)

    return [Depends(check_caller)]


OWNER_ONLY = _require_role("owner")
ADMINISTRATOR_ONLY = _require_role("administrator")
