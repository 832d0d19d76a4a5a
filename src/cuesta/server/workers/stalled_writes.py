"""Refuses a write that can have waited in a socket while the node was paused.

Its client may have given up, or been refused by another node, and the farmer may have acted since.
"""

import time
from http import HTTPStatus

from starlette.types import Scope

from cuesta.server.http.asgi import HttpError

_BACKLOG_DURATION_S = 1.0  # A resumed node reads all waiting requests within this time.


def refuse_stalled_write(scope: Scope, running_duration_s: float) -> None:
    """`running_duration_s` is the time since the end of the node's latest pause."""
    if running_duration_s > _BACKLOG_DURATION_S or scope["method"] in ("GET", "HEAD"):
        return
    try:
        age_s = time.time() - float(dict(scope["headers"]).get(b"attempt-time", 0))
    except ValueError:
        return  # The API refuses the header.
    if not abs(age_s) <= running_duration_s:
        detail = "the node was paused, so it has not saved this request; send it again"
        raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, "node_resumed", detail)
