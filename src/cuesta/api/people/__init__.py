"""Routes for a ranch's people, the cooperative's staff and the caller's own account."""

from fastapi import APIRouter

from cuesta.api.people import account, members, staff

router = APIRouter()
for _router in (account.router, account.secret_router, members.router, staff.router):
    router.include_router(_router)
