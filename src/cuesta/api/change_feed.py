"""The route with which a client keeps a copy of a ranch's collars current."""

import asyncio
from base64 import urlsafe_b64decode, urlsafe_b64encode
from typing import Annotated

import msgspec
from fastapi import Query

from cuesta.api.collar_views import convert_collar
from cuesta.api.context import Context
from cuesta.api.paging import Limit
from cuesta.api.route_class import create_router
from cuesta.schema.base import MAX_PAGE_SIZE, RanchId
from cuesta.schema.change_feed import CollarChanges
from cuesta.storage.collars.change_feed import Position, read_changes

router = create_router("collars")

FeedCursor = Annotated[str, Query(max_length=512, description="From the previous response.")]


@router.get("/collar-changes")
async def list_collar_changes(
    context: Context,
    ranch_id: RanchId,
    cursor: FeedCursor = "",
    limit: Limit = MAX_PAGE_SIZE,
) -> CollarChanges:
    """List the collars that have changed since `cursor`, or all of them if it cannot be continued."""
    async with context.read_ranch(ranch_id) as ranch:
        changes = await read_changes(ranch, decode_cursor(cursor), limit)
    return CollarChanges(
        is_reset=changes.is_reset,
        items=await asyncio.to_thread(lambda: list(map(convert_collar, changes.collars))),
        removed=changes.removed_dev_euis,
        has_more=changes.position.pass_start is not None,
        cursor=encode_cursor(changes.position),
    )


def encode_cursor(position: Position) -> str:
    return urlsafe_b64encode(msgspec.msgpack.encode(position)).decode()


def decode_cursor(cursor: str) -> Position:
    try:
        return msgspec.msgpack.decode(urlsafe_b64decode(cursor), type=Position)
    except ValueError:
        return Position()
