"""Recognizes the emergency release and urgent edits. The result only admits and routes a request."""

import re
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

from starlette.types import Message, Receive, Scope

from cuesta.service import overload
from cuesta.service.http.asgi import read_body

_RELEASE_PATH = re.compile(r"/v1/ranches/[^/]+/release(/undo)?|/v1/releases(/[^/]+/(extend|undo))?")
# Such an undo can save a release again, which only the database shows. So no overload may refuse it.
_NAMED_UNDO_PATH = re.compile(r"/v1/ranches/[^/]+/(edits|changes)/[^/]+/undo")
_EDIT_PATH = re.compile(r"/v1/ranches/[^/]+/(edits|transit-moves)(/dry-run)?")
_URGENT_MEMBER = re.compile(rb'"urgent"\s*:\s*true')


async def detect_urgency(scope: Scope, receive: Receive) -> tuple[bool, Receive]:
    """Return whether the request is urgent, and a replacement for `receive` that has the whole body."""
    if scope["method"] != "POST":
        return False, receive
    if not _EDIT_PATH.fullmatch(scope["path"]) or overload.is_bulk_request(scope):
        return any(pattern.fullmatch(scope["path"]) for pattern in (_RELEASE_PATH, _NAMED_UNDO_PATH)), receive
    body = await read_body(receive, overload.MAX_INTERACTIVE_BODY_BYTES, overload.API_BODY_TIMEOUT_S)
    unread: list[Message] = [{"type": "http.request", "body": body}]

    async def receive_again() -> Message:
        return unread.pop() if unread else await receive()

    return bool(_URGENT_MEMBER.search(body)), receive_again


class UrgentSlots:
    """Shares the urgent worker, so that no ranch's requests can queue ahead of another's release."""

    def __init__(self) -> None:
        self._edit_counts: Counter[str] = Counter()  # The keys are ranch ids.
        self._release_counts: Counter[str] = Counter()

    @contextmanager
    def try_acquire(self, ranch_id: str, scope: Scope) -> Iterator[bool]:
        """Yield whether the urgent request may use that worker."""
        if scope["path"].endswith("/release"):
            counts = self._release_counts
            has_slot = counts[ranch_id] < overload.MAX_RELEASES_PER_RANCH
        else:
            counts = self._edit_counts
            has_slot = (
                counts[ranch_id] < overload.MAX_URGENT_EDITS_PER_RANCH
                and counts.total() < overload.MAX_URGENT_EDITS
                and not _NAMED_UNDO_PATH.fullmatch(scope["path"])  # It can also restore a long plan.
            )
        slot = Counter({ranch_id: int(has_slot)})
        counts += slot
        try:
            yield has_slot
        finally:
            counts -= slot
