"""Routes for the people of one ranch."""

from cuesta.api.access import OWNER_ONLY, Caller
from cuesta.api.attempts import IdempotencyKey, KeyedAttempt
from cuesta.api.context import Context
from cuesta.api.paging import Cursor, Limit, build_page
from cuesta.api.people import tokens
from cuesta.api.people.changes import CHANGE_ROUTE, AllRanches, Reply
from cuesta.api.route_class import create_router
from cuesta.schema.base import DEFAULT_PAGE_SIZE, Page, RanchId, ResourceId
from cuesta.schema.people import (
    AccessChange,
    AccessLogEntry,
    CreatedToken,
    Invitation,
    Person,
    RoleRequest,
    Token,
    TokenRequest,
)
from cuesta.storage.people import access_changes
from cuesta.storage.people import tokens as token_records
from cuesta.storage.ranches.ranch_records import get_ranch

router = create_router("people")


@router.post("/tokens", status_code=201, dependencies=OWNER_ONLY)
async def create_token(
    context: Context, caller: Caller, ranch_id: RanchId, request: TokenRequest, key: IdempotencyKey = None
) -> CreatedToken:
    """Create a token that is valid for this ranch only."""
    return await tokens.create_token(context, caller, ranch_id, request, key)


@router.post("/invitations", status_code=201, dependencies=OWNER_ONLY)
async def create_invitation(
    context: Context, caller: Caller, ranch_id: RanchId, request: TokenRequest, key: IdempotencyKey = None
) -> Invitation:
    """Create a code that can be exchanged for a token once, within 7 days. It is revoked as a token is."""
    return await tokens.create_invitation(context, caller, ranch_id, request, key)


@router.get("/tokens", dependencies=OWNER_ONLY)
async def list_tokens(
    context: Context, ranch_id: RanchId, cursor: Cursor = None, limit: Limit = DEFAULT_PAGE_SIZE
) -> Page[Token]:
    """List the ranch's tokens and invitations, including those that have ended."""
    records = await token_records.list_tokens(context.database, ranch_id, cursor or "", limit + 1)
    return build_page([Token.model_validate(record) for record in records], limit, lambda token: token.id)


@router.delete("/tokens/{token_id}", dependencies=OWNER_ONLY, **CHANGE_ROUTE)
async def revoke_token(
    context: Context, reply: Reply, ranch_id: RanchId, token_id: ResourceId, all_ranches: AllRanches
) -> AccessChange | None:
    """Revoke a token, with the tokens and open invitations that it created and the devices it signed in."""
    return reply.select_body(
        await access_changes.revoke_token(
            context.database, ranch_id, token_id, reply.actor, all_ranches=all_ranches
        )
    )


@router.get("/people", dependencies=OWNER_ONLY)
async def list_people(context: Context, ranch_id: RanchId) -> Page[Person]:
    """List the people who have access, with their devices, in one page."""
    return await tokens.list_people(context, ranch_id)


@router.patch("/people/{person_id}", dependencies=OWNER_ONLY, **CHANGE_ROUTE)
async def set_role(
    context: Context,
    reply: Reply,
    ranch_id: RanchId,
    person_id: ResourceId,
    request: RoleRequest,
    attempt: KeyedAttempt,
) -> AccessChange | None:
    return reply.select_body(
        await access_changes.set_role(
            context.database, ranch_id, person_id, request.role, reply.actor, attempt
        )
    )


@router.delete("/people/{person_id}", dependencies=OWNER_ONLY, **CHANGE_ROUTE)
async def remove_person(
    context: Context, reply: Reply, ranch_id: RanchId, person_id: ResourceId, all_ranches: AllRanches
) -> AccessChange | None:
    """Revoke all of a person's tokens for this ranch, which also ends their notifications."""
    return reply.select_body(
        await access_changes.remove_person(
            context.database, ranch_id, person_id, reply.actor, all_ranches=all_ranches
        )
    )


@router.get("/access-log", dependencies=OWNER_ONLY)
async def list_access_log(
    context: Context, ranch_id: RanchId, cursor: Cursor = None, limit: Limit = DEFAULT_PAGE_SIZE
) -> Page[AccessLogEntry]:
    """List the changes of access, keys and destinations, newest first."""
    await get_ranch(context.database, ranch_id)
    return await tokens.list_log_entries(context, ranch_id, cursor, limit)
