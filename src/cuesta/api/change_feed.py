"""The route with which a client keeps a copy of a ranch's collars current."""

from base64 import urlsafe_b64decode, urlsafe_b64encode
from typing import Annotated

import msgspec
from fastapi import Query, Response

from cuesta.api.collar_views import encode_collars
from cuesta.api.context import Context
from cuesta.api.paging import Limit, encode_response
from cuesta.api.route_class import create_router
from cuesta.schema.base import MAX_PAGE_SIZE, RanchId
from cuesta.schema.change_feed import CollarChanges
from cuesta.storage.collars.change_feed import Position, read_changes

router = create_router("collars")

FeedCursor = Annotated[str, Query(max_length=512, description="From the previous response.")]


@router.get("/collar-changes", response_model=CollarChanges)
async def list_collar_changes(
    context: Context,
    ranch_id: RanchId,
    cursor: FeedCursor = "",
    limit: Limit = MAX_PAGE_SIZE,
) -> Response:
    """List the collars that have changed since `cursor`, or all of them if it cannot be continued."""
    async with context.read_ranch(ranch_id) as ranch:
        changes = await read_changes(ranch, decode_cursor(cursor), limit)
    return encode_response(
        {
            "is_reset": changes.is_reset,
            "items": await encode_collars(changes.collars),
            "removed": changes.removed_dev_euis,
            "has_more": changes.position.pass_start is not None,
            "cursor": encode_cursor(changes.position),
        }
    )


def encode_cursor(position: Position) -> str:
    return urlsafe_b64encode(msgspec.msgpack.encode(position)).decode()


def decode_cursor(cursor: str) -> Position:
    try:
        return msgspec.msgpack.decode(urlsafe_b64decode(cursor), type=Position)
    except ValueError:
        return Position()
