"""Recognizes a write that waited while a machine was paused, or whose client no longer waits for it.

The client may have been refused by another node, and the farmer may have acted since.
"""

import asyncio
import time
from contextlib import suppress
from http import HTTPStatus

from starlette.types import Receive, Scope

from cuesta.server.http.asgi import HttpError
from cuesta.server.membership.paused_hosts import PausedHosts
from cuesta.storage.ranches.attempts import BACKLOG_DURATION_S, MAX_TRANSIT_TIME_S


async def refuse_stalled_write(scope: Scope, running_duration_s: float, paused_hosts: PausedHosts) -> None:
    """Check a write that was just read. `running_duration_s` is the time since the node's latest pause."""
    if scope["method"] in ("GET", "HEAD"):
        return
    headers = dict(scope["headers"])
    forwarded_at, _, load_balancer = headers.get(b"x-forwarded-at", b"0").decode("latin-1").partition(" ")
    try:
        age_s = abs(time.time() - float(headers.get(b"attempt-time", 0)))
        forwarded_age_s = abs(time.time() - float(forwarded_at))
    except ValueError:
        return  # The API refuses an invalid Attempt-Time.
    if scope["path"].endswith("/release"):
        if b"attempt-time" not in headers:  # A resumed load balancer stamps an old request as new.
            age_s = forwarded_age_s
    elif load_balancer and age_s > MAX_TRANSIT_TIME_S:
        read_at = time.monotonic()
        resumed_at = await paused_hosts.find_resumption_time(load_balancer.rpartition(":")[0])
        running_duration_s = min(running_duration_s, read_at - resumed_at)
    if running_duration_s <= BACKLOG_DURATION_S and not age_s <= running_duration_s:
        detail = "a node was paused, so this request was not saved; send it again"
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
