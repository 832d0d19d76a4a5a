"""Routes for the caller's own account: its ranches, its devices, and accepting an invitation."""

from typing import Annotated

from fastapi import Header, Query, Request

from cuesta.api.access import TOKEN_PREFIX, Accesses, UnauthorizedError, hash_token, read_bearer_token
from cuesta.api.attempts import IdempotencyKey
from cuesta.api.context import Context
from cuesta.api.people.tokens import INVITATION_PREFIX, derive_secret, select_secret
from cuesta.api.problems import ProblemError
from cuesta.api.route_class import InvitationRoute, create_router
from cuesta.schema.base import Name, Page, ResourceId
from cuesta.schema.people import Access, CreatedToken, Device, Identity, Invitation, Token
from cuesta.storage.people import devices, invitations, tokens

router = create_router("people", prefix="/identity")
invitation_router = create_router("people", prefix="", route_class=InvitationRoute)

_CurrentToken = Annotated[
    str | None,
    Header(alias="Current-Token", description="The device's token, whose ranches the new token takes over."),
]
_RevokedBy = Annotated[
    list[ResourceId] | None,
    Query(description="Token ids. Selects the devices that one of them has revoked in another ranch."),
]


@router.get("")
async def get_identity(accesses: Accesses) -> Identity:
    return Identity(**dict(accesses[0]), ranches=[access for access in accesses if access.ranch_id])


@router.get("/devices")
async def list_own_devices(
    context: Context, request: Request, accesses: Accesses, revoked_by: _RevokedBy = None
) -> Page[Device]:
    """List the caller's devices in the ranches of this one, in one page."""
    items = []
    token_hash = hash_token(read_bearer_token(request))
    for records in await devices.list_devices(context.database, token_hash, revoked_by):
        if valid_records := [record for record in records if record.status in ("active", "invited")]:
            items.append(_convert_device(valid_records, accesses))
    return Page(items=items, next_cursor=None)


@router.delete("/devices/{token_id}", status_code=204)
async def revoke_own_device(context: Context, request: Request, token_id: ResourceId) -> None:
    """Revoke one of the caller's devices in every ranch of this one."""
    await devices.revoke_device(context.database, hash_token(read_bearer_token(request)), token_id)


@router.post("/invitations", status_code=201)
async def invite_own_device(context: Context, accesses: Accesses, key: IdempotencyKey = None) -> Invitation:
    """Create an invitation that gives another device the ranches and roles of this one."""
    if accesses[0].token_id is None:
        raise ProblemError(403, "forbidden", "the administrator's token belongs to no person")
    code = derive_secret(context.settings.signing_key, INVITATION_PREFIX, key, accesses[0].token_id)
    for access in reversed(accesses):
        token = tokens.NewToken(
            access.ranch_id,
            access.name,
            access.role,
            access.expires_at,
            hash_token(code),
            access.token_id,
            creator_role=access.role,
        )
        record = await tokens.save_token(context.database, token, key, is_invitation=True)
    return Invitation(**dict(Token.model_validate(record)), code=code)


@invitation_router.post("/invitation/accept")
async def accept_invitation(
    context: Context,
    request: Request,
    device_name: Name | None = None,
    confirm_person_change: bool = False,
    same_name_only: bool = False,
    current_token: _CurrentToken = None,
    key: IdempotencyKey = None,
) -> CreatedToken:
    """Exchange an invitation's code, sent as the bearer token, for a token."""
    code = read_bearer_token(request)
    statuses = {
        each.status for each in await invitations.find_invitations(context.database, hash_token(code))
    }
    if statuses <= {"revoked"}:
        raise UnauthorizedError("the invitation is unknown or revoked")
    if statuses <= {"revoked", "expired"}:
        raise UnauthorizedError("the invitation has expired", "invitation_expired")
    # The code and the key suffice to request this secret again, so it need not depend on the signing key.
    secret = derive_secret(code.encode(), TOKEN_PREFIX, key)
    secret = await select_secret(
        context, secret, derive_secret(context.settings.signing_key, TOKEN_PREFIX, key, code)
    )
    current_token_hash = hash_token(current_token) if current_token else None
    record = await invitations.accept_invitation(
        context.database,
        hash_token(code),
        hash_token(secret),
        device_name,
        current_token_hash,
        confirm_person_change=confirm_person_change,
        same_name_only=same_name_only,
    )
    if record is None:
        raise UnauthorizedError("the invitation has already been used", "invitation_used")
    return CreatedToken(**dict(Token.model_validate(record)), token=secret)


def _convert_device(records: list[tokens.TokenRecord], accesses: list[Access]) -> Device:
    first = records[0]
    return Device(
        id=first.id,
        device_name=records[-1].device_name or first.device_name,
        status="active" if first.status == "active" else "invited",
        is_current=any(access.token_id == first.id for access in accesses),
        created_at=first.created_at,
        last_used_at=max(filter(None, (record.last_used_at for record in records)), default=None),
    )
