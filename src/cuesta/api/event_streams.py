"""Serves any source of numbered events as a resumable stream of server-sent events."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable, Hashable
from typing import Annotated, Protocol

from fastapi import Header, Request
from fastapi.sse import EventSourceResponse, format_sse_event
from pydantic import Field
from starlette.types import Receive, Scope, Send

from cuesta.api.access import authorize_request
from cuesta.api.event_counters import POLL_INTERVAL_S
from cuesta.api.event_polls import EncodedEvents, EventPolls
from cuesta.api.problems import ProblemError
from cuesta.schema.ranches import Event
from cuesta.storage.errors import StoreUnavailableError

_MAX_SEQUENCE = 2**63 - 1
_BATCH_SIZE = 1000
_HEARTBEAT_INTERVAL_S = 5.0
# The client then reconnects, which lets a node shut down.
_STREAM_DURATION_S = 30.0
# A proxy cuts a response that stays silent for its read timeout.
HEARTBEAT = format_sse_event(comment="")

SequenceNumber = Annotated[int, Field(ge=0, le=_MAX_SEQUENCE)]
LastEventId = Annotated[int, Header(alias="Last-Event-ID", ge=0, le=_MAX_SEQUENCE)]


class EventSource(Hashable, Protocol):
    """Streams of equal sources share their reads."""

    async def read_events(self, after: int, limit: int) -> dict[int, Event]:
        """Return the next events by their numbers, in order."""

    async def wait_for_events(self, after: int, timeout_s: float) -> bool:
        """Return within `timeout_s` whether there may be events above `after`."""


class StreamResponse(EventSourceResponse):
    """Calls `on_close` when the response has ended, for whatever reason."""

    def __init__(self, messages: AsyncIterator[bytes], on_close: Callable[[], None] = lambda: None) -> None:
        super().__init__(messages, headers={"Cache-Control": "no-store", "X-Accel-Buffering": "no"})
        self._on_close = on_close

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        try:
            await super().__call__(scope, receive, send)
        finally:
            self._on_close()


async def open_stream(
    request: Request, polls: EventPolls, source: EventSource, after: int
) -> EventSourceResponse:
    # Read once before the response starts, so that a failure still has its status code.
    first = await asyncio.shield(polls.join_call(_read_batch, source, after))
    return StreamResponse(_generate_messages(request, polls, source, first))


async def _generate_messages(
    request: Request, polls: EventPolls, source: EventSource, first: EncodedEvents
) -> AsyncIterator[bytes]:
    deadline = time.monotonic() + _STREAM_DURATION_S
    yield format_sse_event(retry=round(1000 * POLL_INTERVAL_S)) + first.data
    batch, sent_at = first, time.monotonic()
    while (now := time.monotonic()) < deadline:
        after, heartbeat_at = batch.last_sequence, sent_at + _HEARTBEAT_INTERVAL_S
        if batch.has_more or await source.wait_for_events(after, min(deadline, heartbeat_at) - now):
            try:
                batch = await asyncio.shield(polls.join_call(_read_batch, source, after))
            except StoreUnavailableError:
                return
        has_events = batch.last_sequence > after
        if has_events and not await _has_same_access(request):
            return
        if has_events or time.monotonic() >= heartbeat_at:
            sent_at = time.monotonic()
            yield batch.data if has_events else HEARTBEAT


async def _has_same_access(request: Request) -> bool:
    accesses = request.state.accesses
    try:
        await authorize_request(request)
    except (ProblemError, StoreUnavailableError):
        return False
    return bool(request.state.accesses == accesses)


async def _read_batch(source: EventSource, after: int) -> EncodedEvents:
    events = await source.read_events(after, _BATCH_SIZE)
    data = b"".join(
        format_sse_event(data_str=event.model_dump_json(), event=event.type, id=str(number))
        for number, event in events.items()
    )
    return EncodedEvents(data, max(events, default=after), len(events) == _BATCH_SIZE)
