"""Routes for ranch tokens and invitations."""

import hmac
import json
import secrets

from fastapi import APIRouter, Request

from cuesta.schema.base import DEFAULT_PAGE_SIZE, Page, RanchId, ResourceId
from cuesta.schema.people import CreatedToken, Identity, Invitation, Token, TokenRequest
from cuesta.server.api.access import (
    OWNER_ONLY,
    TOKEN_PREFIX,
    Caller,
    UnauthorizedError,
    hash_token,
    read_bearer_token,
)
from cuesta.server.api.attempts import IdempotencyKey
from cuesta.server.api.context import ApiContext, Context
from cuesta.server.api.paging import Cursor, Limit, build_page
from cuesta.server.api.route_class import create_router
from cuesta.storage.ranches import tokens

router = create_router("tokens")
# Its caller has no token yet, and its request has no body.
invitation_router = APIRouter(prefix="/v1", tags=["tokens"])

_INVITATION_PREFIX = "invitation_"


@router.post("/tokens", status_code=201, dependencies=OWNER_ONLY)
async def create_token(
    context: Context, caller: Caller, ranch_id: RanchId, request: TokenRequest, key: IdempotencyKey = None
) -> CreatedToken:
    """Create a token that is valid for this ranch only."""
    token, secret = await _save_token(context, caller, ranch_id, request, key, TOKEN_PREFIX)
    return CreatedToken(**dict(token), token=secret)


@router.post("/invitations", status_code=201, dependencies=OWNER_ONLY)
async def create_invitation(
    context: Context, caller: Caller, ranch_id: RanchId, request: TokenRequest, key: IdempotencyKey = None
) -> Invitation:
    """Create a code that can be exchanged for a token once, within 7 days. It is revoked as a token is."""
    token, secret = await _save_token(context, caller, ranch_id, request, key, _INVITATION_PREFIX)
    return Invitation(**dict(token), code=secret)


@invitation_router.post("/invitation/accept")
async def accept_invitation(context: Context, request: Request, key: IdempotencyKey = None) -> CreatedToken:
    """Exchange an invitation's code, sent as the bearer token, for a token."""
    code = read_bearer_token(request)
    invitation = await tokens.find_invitation(context.database, hash_token(code))
    if invitation is None or invitation.status == "revoked":
        raise UnauthorizedError("the invitation is unknown or revoked")
    if invitation.status == "expired":
        raise UnauthorizedError("the invitation has expired", "invitation_expired")
    secret = _derive_secret(context, TOKEN_PREFIX, key, code)
    record = await tokens.accept_invitation(context.database, invitation.id, hash_token(secret))
    if record is None:
        raise UnauthorizedError("the invitation has already been used", "invitation_used")
    return CreatedToken(**dict(Token.model_validate(record)), token=secret)


@router.get("/tokens", dependencies=OWNER_ONLY)
async def list_tokens(
    context: Context, ranch_id: RanchId, cursor: Cursor = None, limit: Limit = DEFAULT_PAGE_SIZE
) -> Page[Token]:
    """List the ranch's tokens and invitations."""
    records = await tokens.list_tokens(context.database, ranch_id, cursor or "", limit + 1)
    return build_page([Token.model_validate(record) for record in records], limit, lambda token: token.id)


@router.delete("/tokens/{token_id}", status_code=204, dependencies=OWNER_ONLY)
async def revoke_token(context: Context, caller: Caller, ranch_id: RanchId, token_id: ResourceId) -> None:
    """Revoke a token, with the tokens and open invitations that it created."""
    await tokens.revoke_token(context.database, ranch_id, token_id, caller.token_id)


async def _save_token(
    context: ApiContext, caller: Identity, ranch_id: str, request: TokenRequest, key: str | None, prefix: str
) -> tuple[Token, str]:
    secret = _derive_secret(context, prefix, key, caller.token_id, ranch_id, request.model_dump_json())
    # An owner cannot extend their own access by creating a token.
    expires_at = min(filter(None, (request.expires_at, caller.expires_at)), default=None)
    token = tokens.NewToken(
        ranch_id, request.name, request.role, expires_at, hash_token(secret), caller.token_id
    )
    record = await tokens.save_token(context.database, token, is_invitation=prefix == _INVITATION_PREFIX)
    return Token.model_validate(record), secret


def _derive_secret(context: ApiContext, prefix: str, idempotency_key: str | None, *inputs: str | None) -> str:
    """Derivation lets a retry return the same secret although only its hash is stored."""
    message = json.dumps([prefix, idempotency_key or secrets.token_hex(), *inputs])
    return prefix + hmac.digest(context.settings.signing_key, message.encode(), "sha256").hex()
