"""Routes for ranch tokens."""

import hmac
import json
import secrets

from cuesta.schema.base import DEFAULT_PAGE_SIZE, Page, RanchId, ResourceId
from cuesta.schema.ranches import CreatedToken, Token, TokenRequest
from cuesta.server.api.access import ADMINISTRATOR_ONLY, TOKEN_PREFIX, hash_token
from cuesta.server.api.context import Context
from cuesta.server.api.paging import Cursor, Limit, build_page
from cuesta.server.api.route_class import IdempotencyKey, create_router
from cuesta.storage.ranches import tokens

router = create_router("tokens")


@router.post("/tokens", status_code=201, dependencies=ADMINISTRATOR_ONLY)
async def create_token(
    context: Context, ranch_id: RanchId, request: TokenRequest, idempotency_key: IdempotencyKey = None
) -> CreatedToken:
    """Create a token that is valid for this ranch only."""
    # Deriving the secret lets a retry return the same token although only its hash is stored.
    message = json.dumps(["ranch token", ranch_id, request.name, idempotency_key or secrets.token_hex()])
    secret = TOKEN_PREFIX + hmac.digest(context.settings.signing_key, message.encode(), "sha256").hex()
    record = await tokens.save_token(context.database, ranch_id, request.name, hash_token(secret))
    return CreatedToken(**dict(Token.model_validate(record)), token=secret)


@router.get("/tokens", dependencies=ADMINISTRATOR_ONLY)
async def list_tokens(
    context: Context, ranch_id: RanchId, cursor: Cursor = None, limit: Limit = DEFAULT_PAGE_SIZE
) -> Page[Token]:
    records = await tokens.list_tokens(context.database, ranch_id, cursor or "", limit + 1)
    return build_page([Token.model_validate(record) for record in records], limit, lambda token: token.id)


@router.delete("/tokens/{token_id}", status_code=204, dependencies=ADMINISTRATOR_ONLY)
async def revoke_token(context: Context, ranch_id: RanchId, token_id: ResourceId) -> None:
    await tokens.revoke_token(context.database, ranch_id, token_id)
