"""Keyset paging. A cursor is the key of the previous page's last item."""

from collections.abc import Callable
from typing import Annotated

import msgspec
from fastapi import Query, Response

from cuesta.schema.base import MAX_PAGE_SIZE, ItemT, Name, Page

Limit = Annotated[int, Query(ge=1, le=MAX_PAGE_SIZE)]
Cursor = Annotated[Name | None, Query(description="The `next_cursor` of the previous page.")]


def encode_response(value: object) -> Response:
    """Skip the validation of a large body, whose parts can also be `msgspec.Raw`."""
    return Response(msgspec.json.encode(value), media_type="application/json")


def build_page(items: list[ItemT], limit: int, get_key: Callable[[ItemT], object]) -> Page[ItemT]:
    """Build a page from the result of a query for ``limit + 1`` items."""
    next_cursor = str(get_key(items[limit - 1])) if len(items) > limit else None
    return Page(items=items[:limit], next_cursor=next_cursor)
