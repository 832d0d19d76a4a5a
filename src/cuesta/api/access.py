"""Authentication, roles and ranch isolation.

The administrator's token comes from the settings. Any other is looked up by its hash on every request, so
that a revocation takes effect at once on every node. Every method but GET requires at least a farmer, so a
new route is closed to viewers by default.
"""

import hashlib
from datetime import UTC, datetime
from typing import Annotated, get_args

from fastapi import Depends, Request, params

from cuesta.api.context import get_context
from cuesta.api.problems import ProblemError
from cuesta.schema.people import Access, RanchRole, Role, StaffRole
from cuesta.service.settings import AcceptedTokens
from cuesta.storage.people import tokens

TOKEN_PREFIX = "cuesta_"

_OWN_ACCOUNT_PATH = "/v1/identity/"  # Every role manages its own devices.
_RANKS = {
    role: rank
    for roles in (get_args(RanchRole), (*get_args(StaffRole), "administrator"))
    for rank, role in enumerate(roles)
}
_ADMINISTRATOR = Access(
    name=tokens.ADMINISTRATOR_NAME,
    role="administrator",
    ranch_id=None,
    ranch_name=None,
    person_id=None,
    token_id=None,
    expires_at=None,
)


class UnauthorizedError(ProblemError):
    def __init__(self, detail: str, code: str = "unauthorized", **parameters: object) -> None:
        super().__init__(401, code, detail, {"WWW-Authenticate": "Bearer"}, parameters=parameters)


def hash_token(token: str) -> bytes:
    """A fast hash is sufficient, because a token has 256 bits of entropy."""
    return hashlib.sha256(token.encode()).digest()


def read_bearer_token(request: Request) -> str:
    match request.headers.get("Authorization", "").split(maxsplit=1):
        case [scheme, token] if scheme.lower() == "bearer":
            return token
    raise UnauthorizedError("the header 'Authorization: Bearer TOKEN' is required")


async def authorize_request(request: Request) -> None:
    """Identify the caller, and refuse a token on any path that names a ranch outside its own."""
    context = await get_context(request)
    token = read_bearer_token(request)
    settings = context.settings
    if token.encode() in AcceptedTokens(settings.admin_token, settings.admin_token_alternate, prefix=""):
        request.state.caller = _ADMINISTRATOR
        request.state.accesses = [_ADMINISTRATOR]
        request.state.tokens = []
        return
    is_stored = token.startswith(TOKEN_PREFIX)
    records = _require_active(
        await tokens.find_tokens(context.database, hash_token(token)) if is_stored else []
    )
    record = _select_record(records, request.path_params.get("ranch_id"))
    if record.last_used_at is None or datetime.now(UTC) - record.last_used_at > tokens.LAST_USE_RESOLUTION:
        context.token_uses.record_use(context.database, context.tasks, record.id)
    accesses = list(map(_convert_record, records))
    request.state.caller = accesses[records.index(record)]
    request.state.accesses = accesses
    request.state.tokens = records
    if request.method != "GET" and not request.scope["path"].startswith(_OWN_ACCOUNT_PATH):
        check_role(request.state.caller, "farmer")


def _require_active(records: list[tokens.TokenRecord]) -> list[tokens.TokenRecord]:
    if active_records := [record for record in records if record.status == "active"]:
        return active_records
    if any(record.is_suspended for record in records):
        raise UnauthorizedError(
            "a restore has suspended the token until the operator runs `cuesta after-restore`",
            "token_suspended",
        )
    for record in records:
        if record.status == "expired":
            raise UnauthorizedError(f"the token expired at {record.expires_at}", "token_expired")
    raise UnauthorizedError("the token is unknown or revoked", is_unknown=not records)


def _select_record(records: list[tokens.TokenRecord], ranch_id: str | None) -> tokens.TokenRecord:
    """A member of the staff who also belongs to the ranch acts with the higher of the two roles."""
    if ranch_id is None:
        return records[0]
    if candidates := [record for record in records if record.ranch_id in (None, ranch_id)]:
        return max(candidates, key=lambda record: _RANKS[record.role])
    ranch_ids = " and ".join(f"ranch {record.ranch_id!r}" for record in records)
    raise ProblemError(403, "forbidden", f"the token is valid only for {ranch_ids}")


def _convert_record(record: tokens.TokenRecord) -> Access:
    fields = {name: getattr(record, name) for name in Access.model_fields.keys() - {"token_id"}}
    return Access(token_id=record.id, **fields)


def has_role(caller: Access, role: Role) -> bool:
    """A role in a ranch never amounts to one in the staff."""
    is_comparable = caller.ranch_id is None or role in get_args(RanchRole)
    return is_comparable and _RANKS[caller.role] >= _RANKS[role]


def check_role(caller: Access, role: Role, action: str = "this operation") -> None:
    if not has_role(caller, role):
        detail = f"{action} requires the role {role}, but the token's role is {caller.role}"
        raise ProblemError(403, "forbidden", detail)


async def _get_caller(request: Request) -> Access:
    caller: Access = request.state.caller
    return caller


async def _get_accesses(request: Request) -> list[Access]:
    accesses: list[Access] = request.state.accesses
    return accesses


async def _get_tokens(request: Request) -> list[tokens.TokenRecord]:
    records: list[tokens.TokenRecord] = request.state.tokens
    return records


async def _get_staff_caller(request: Request) -> Access:
    return (await _get_accesses(request))[0]


# The token's access to the ranch of the request's path.
Caller = Annotated[Access, Depends(_get_caller)]
# The token's access to the cooperative if it has one, whichever ranch the path names.
StaffCaller = Annotated[Access, Depends(_get_staff_caller)]
# This lists every access of the token. The access to the cooperative comes first.
Accesses = Annotated[list[Access], Depends(_get_accesses)]
# The rows of `Accesses`. The administrator has none.
OwnTokens = Annotated[list[tokens.TokenRecord], Depends(_get_tokens)]


def _require_role(role: Role) -> list[params.Depends]:
    async def check_caller(caller: Caller, staff_caller: StaffCaller) -> None:
        check_role(caller if role in get_args(RanchRole) else staff_caller, role)

    return [Depends(check_caller)]


OWNER_ONLY = _require_role("owner")
STAFF_ONLY = _require_role("observer")
OPERATOR_ONLY = _require_role("operator")
MANAGER_ONLY = _require_role("manager")
ADMINISTRATOR_ONLY = _require_role("administrator")
