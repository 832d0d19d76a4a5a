"""Routes for the cooperative's staff."""

from cuesta.api.access import MANAGER_ONLY, Caller
from cuesta.api.attempts import IdempotencyKey, KeyedAttempt
from cuesta.api.context import Context
from cuesta.api.paging import Cursor, Limit
from cuesta.api.people import tokens
from cuesta.api.people.changes import CHANGE_ROUTE, AllRanches, Reply
from cuesta.api.route_class import create_router
from cuesta.schema.base import DEFAULT_PAGE_SIZE, Page, ResourceId
from cuesta.schema.people import (
    AccessChange,
    AccessLogEntry,
    CreatedToken,
    Invitation,
    Person,
    StaffRoleRequest,
    StaffTokenRequest,
)
from cuesta.storage.people import access_changes

router = create_router("people", prefix="")


@router.post("/staff/tokens", status_code=201, dependencies=MANAGER_ONLY)
async def create_staff_token(
    context: Context, caller: Caller, request: StaffTokenRequest, key: IdempotencyKey = None
) -> CreatedToken:
    """Create a token that is valid for every ranch. No staff role reads collar keys."""
    return await tokens.create_token(context, caller, None, request, key)


@router.post("/staff/invitations", status_code=201, dependencies=MANAGER_ONLY)
async def create_staff_invitation(
    context: Context, caller: Caller, request: StaffTokenRequest, key: IdempotencyKey = None
) -> Invitation:
    return await tokens.create_invitation(context, caller, None, request, key)


@router.delete("/staff/tokens/{token_id}", dependencies=MANAGER_ONLY, **CHANGE_ROUTE)
async def revoke_staff_token(
    context: Context, reply: Reply, token_id: ResourceId, all_ranches: AllRanches
) -> AccessChange | None:
    return reply.select_body(
        await access_changes.revoke_token(
            context.database, None, token_id, reply.actor, all_ranches=all_ranches
        )
    )


@router.get("/staff/people", dependencies=MANAGER_ONLY)
async def list_staff(context: Context) -> Page[Person]:
    return await tokens.list_people(context, None)


@router.patch("/staff/people/{person_id}", dependencies=MANAGER_ONLY, **CHANGE_ROUTE)
async def set_staff_role(
    context: Context, reply: Reply, person_id: ResourceId, request: StaffRoleRequest, attempt: KeyedAttempt
) -> AccessChange | None:
    return reply.select_body(
        await access_changes.set_role(context.database, None, person_id, request.role, reply.actor, attempt)
    )


@router.delete("/staff/people/{person_id}", dependencies=MANAGER_ONLY, **CHANGE_ROUTE)
async def remove_staff_member(
    context: Context, reply: Reply, person_id: ResourceId, all_ranches: AllRanches
) -> AccessChange | None:
    return reply.select_body(
        await access_changes.remove_person(
            context.database, None, person_id, reply.actor, all_ranches=all_ranches
        )
    )


@router.get("/access-log", dependencies=MANAGER_ONLY)
async def list_cooperative_access_log(
    context: Context, cursor: Cursor = None, limit: Limit = DEFAULT_PAGE_SIZE
) -> Page[AccessLogEntry]:
    """List the access log of the staff and of every ranch, newest first."""
    return await tokens.list_log_entries(context, None, cursor, limit)
