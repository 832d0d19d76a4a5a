"""Routes that import a file atomically. The request body is the file."""

from fastapi import APIRouter

from cuesta.api.imports import collars, maps

router = APIRouter()
router.include_router(collars.router)
router.include_router(maps.router)
