"""Recognizes a write that waited while the node was paused, or whose client no longer waits for it.

The client may have been refused by another node, and the farmer may have acted since.
"""

import asyncio
import time
from contextlib import suppress
from http import HTTPStatus

from starlette.types import Receive, Scope

from cuesta.server.http.asgi import HttpError
from cuesta.storage.ranches.attempts import BACKLOG_DURATION_S


def refuse_stalled_write(scope: Scope, running_duration_s: float) -> None:
    """Check a write that was just read. `running_duration_s` is the time since the node's latest pause."""
    if running_duration_s > BACKLOG_DURATION_S or scope["method"] in ("GET", "HEAD"):
        return
    try:
        age_s = time.time() - float(dict(scope["headers"]).get(b"attempt-time", 0))
    except ValueError:
        return  # The API refuses the header.
    if not abs(age_s) <= running_duration_s:
        detail = "the node was paused, so it has not saved this request; send it again"
        raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, "node_resumed", detail)


async def find_stall(receive: Receive, age_s: float, running_duration_s: float) -> str | None:
    """Return why a write that was read `age_s` ago must not be saved. This discards its unread body."""
    if running_duration_s < age_s:
        return "the node was paused"
    with suppress(TimeoutError):
        async with asyncio.timeout(0):
            while (await receive())["type"] != "http.disconnect":
                pass
        return "its connection was closed"
    return None
