"""Recognizes the emergency release and urgent edits. The result only selects a worker."""

import re

from starlette.types import Message, Receive, Scope

from cuesta.server.http.asgi import read_body
from cuesta.server.overload import API_BODY_TIMEOUT_S, MAX_INTERACTIVE_BODY_BYTES, is_bulk_request

_RELEASE_PATH = re.compile(r"/v1/ranches/[^/]+/release(/undo)?")
_EDIT_PATH = re.compile(r"/v1/ranches/[^/]+/(edits|transit-moves)(/dry-run)?")
_URGENT_MEMBER = re.compile(rb'"urgent"\s*:\s*true')


async def detect_urgency(scope: Scope, receive: Receive) -> tuple[bool, Receive]:
    """Return whether the request is urgent, and a replacement for `receive` that has the whole body."""
    if scope["method"] != "POST":
        return False, receive
    if not _EDIT_PATH.fullmatch(scope["path"]) or is_bulk_request(scope):
        return bool(_RELEASE_PATH.fullmatch(scope["path"])), receive
    body = await read_body(receive, MAX_INTERACTIVE_BODY_BYTES, API_BODY_TIMEOUT_S)
    unread: list[Message] = [{"type": "http.request", "body": body}]

    async def receive_again() -> Message:
        return unread.pop() if unread else await receive()

    return bool(_URGENT_MEMBER.search(body)), receive_again
