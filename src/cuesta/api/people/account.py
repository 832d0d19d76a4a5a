"""Routes for the caller's own account: its ranches, its devices, signing out and accepting an invitation."""

from typing import Annotated

from fastapi import Header, Query, Request, Response

from cuesta.api.access import (
    TOKEN_PREFIX,
    Accesses,
    OwnTokens,
    UnauthorizedError,
    hash_token,
    read_bearer_token,
)
from cuesta.api.attempts import IdempotencyKey
from cuesta.api.context import ApiContext, Context
from cuesta.api.operations import DryRun
from cuesta.api.people.changes import CHANGE_ROUTE, Reply, select_change_body
from cuesta.api.people.tokens import INVITATION_PREFIX, derive_secret, select_secret
from cuesta.api.problems import ProblemError
from cuesta.api.route_class import SecretRoute, create_router
from cuesta.schema.base import Name, Page, ResourceId
from cuesta.schema.people import (
    AccessChange,
    CreatedToken,
    Device,
    Identity,
    Invitation,
    InvitationDetails,
    InvitedRole,
    Token,
)
from cuesta.storage.people import devices, invitations, tokens

router = create_router("people", prefix="/identity")
secret_router = create_router("people", prefix="", route_class=SecretRoute)

_CurrentToken = Annotated[
    str | None, Header(alias="Current-Token", description="The token with which the device is signed in.")
]
_IncludeRevoked = Annotated[bool, Query(description="Also list the devices that the person has revoked.")]
_SamePerson = Annotated[
    bool, Query(description="The invitation is for the person of `Current-Token`, who keeps their ranches.")
]
_PersonChange = Annotated[
    bool, Query(description="The invitation is for another person, so `Current-Token` is signed out.")
]


@router.get("")
async def get_identity(accesses: Accesses) -> Identity:
    return Identity(**dict(accesses[0]), ranches=[access for access in accesses if access.ranch_id])


@router.get("/devices")
async def list_own_devices(
    context: Context, request: Request, own_tokens: OwnTokens, include_revoked: _IncludeRevoked = False
) -> Page[Device]:
    """List the caller's devices in the ranches of this one, in one page."""
    token_hash = hash_token(read_bearer_token(request))
    own_devices = await devices.list_devices(context.database, token_hash, include_revoked=include_revoked)
    return Page(items=[_convert_device(records, own_tokens) for records in own_devices], next_cursor=None)


@router.delete("/devices/{token_id}", **CHANGE_ROUTE)
async def revoke_own_device(
    context: Context, request: Request, reply: Reply, token_id: ResourceId
) -> AccessChange | None:
    """Revoke one of the caller's devices in the caller's ranches, by its id or that of one of its tokens.

    It keeps any other ranch or staff role, whose owners or managers are told, until one of them revokes it
    or admits the calling device as that person. `dry_run` names the ranches in which it ends.
    """
    token_hash = hash_token(read_bearer_token(request))
    return reply.select_body(await devices.revoke_device(context.database, token_hash, token_id, reply.actor))


@router.post("/invitations", status_code=201)
async def invite_own_device(
    context: Context, own_tokens: OwnTokens, key: IdempotencyKey = None
) -> Invitation:
    """Create an invitation that gives another device the ranches and roles of this one."""
    if not own_tokens:
        raise ProblemError(403, "forbidden", "the administrator's token belongs to no person")
    code = derive_secret(context.settings.signing_key, INVITATION_PREFIX, key, own_tokens[0].id)
    record = await devices.invite_device(context.database, own_tokens, hash_token(code), key)
    return Invitation(**dict(Token.model_validate(record)), code=code)


@secret_router.post("/identity/sign-out", **CHANGE_ROUTE)
async def sign_out(
    context: Context, request: Request, response: Response, dry_run: DryRun = False
) -> AccessChange | None:
    """End the caller's token. The person keeps their roles and notifications. A repetition succeeds."""
    token_hash = hash_token(read_bearer_token(request))
    if (consequences := await devices.sign_out(context.database, token_hash, dry_run)) is None:
        raise UnauthorizedError("the token is unknown, or is the administrator's", is_unknown=True)
    return select_change_body(response, consequences, dry_run)


@secret_router.get("/invitation")
async def get_invitation(
    context: Context, request: Request, current_token: _CurrentToken = None
) -> InvitationDetails:
    """Describe the invitation whose code is the bearer token. It stays unused."""
    state = await _find_invitation(context, read_bearer_token(request), current_token)
    if not (invited := [record for record in state.invited if record.status == "invited"]):
        raise _create_used_error()
    return InvitationDetails(
        name=invited[0].name,
        roles=list(map(InvitedRole.model_validate, invited)),
        current_name=state.current[0].name if state.current else None,
        is_same_person=state.is_same_person,
    )


@secret_router.post("/invitation/accept")
async def accept_invitation(
    context: Context,
    request: Request,
    device_name: Name | None = None,
    confirm_same_person: _SamePerson = False,
    confirm_person_change: _PersonChange = False,
    current_token: _CurrentToken = None,
    key: IdempotencyKey = None,
) -> CreatedToken:
    """Exchange an invitation's code, sent as the bearer token, for a token."""
    code = read_bearer_token(request)
    await _find_invitation(context, code, None)
    if confirm_same_person and confirm_person_change:
        raise ProblemError(422, "invalid_request", "confirm_same_person excludes confirm_person_change")
    # The code and the key suffice to request this secret again, so it need not depend on the signing key.
    secret = derive_secret(code.encode(), TOKEN_PREFIX, key)
    secret = await select_secret(
        context, secret, derive_secret(context.settings.signing_key, TOKEN_PREFIX, key, code)
    )
    record = await invitations.accept_invitation(
        context.database,
        hash_token(code),
        hash_token(secret),
        device_name,
        hash_token(current_token) if current_token else None,
        "same_person" if confirm_same_person else "other_person" if confirm_person_change else None,
    )
    if record is None:
        raise _create_used_error()
    return CreatedToken(**dict(Token.model_validate(record)), token=secret)


async def _find_invitation(
    context: ApiContext, code: str, current_token: str | None
) -> invitations.InvitationState:
    current_hash = hash_token(current_token) if current_token else None
    state = await invitations.find_invitation(context.database, hash_token(code), current_hash)
    statuses = {record.status for record in state.invited}
    if statuses <= {"revoked"}:
        raise UnauthorizedError("the invitation is unknown or revoked")
    if statuses <= {"revoked", "expired"}:
        raise UnauthorizedError("the invitation has expired", "invitation_expired")
    return state


def _create_used_error() -> UnauthorizedError:
    return UnauthorizedError("the invitation has already been used", "invitation_used")


def _convert_device(records: list[tokens.TokenRecord], own_tokens: list[tokens.TokenRecord]) -> Device:
    first = records[0]
    return Device(
        id=first.device_id,
        device_name=records[-1].device_name or first.device_name,
        status=first.status if first.status in ("active", "invited") else "revoked",
        is_current=first.device_id == own_tokens[0].device_id,
        created_at=first.created_at,
        last_used_at=max(filter(None, (record.last_used_at for record in records)), default=None),
        ranch_names=list(
            {record.ranch_id: record.ranch_name for record in records if record.ranch_name}.values()
        ),
        revoked_elsewhere_at=max(
            filter(None, (record.revoked_elsewhere_at for record in records)), default=None
        ),
    )
