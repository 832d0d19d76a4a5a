"""Serves any source of numbered events as a resumable stream of server-sent events."""

import asyncio
import time
from collections.abc import AsyncIterator, Hashable
from typing import Annotated, Protocol

from fastapi import Header, Request
from fastapi.sse import EventSourceResponse, format_sse_event
from pydantic import Field

from cuesta.api.access import authorize_request
from cuesta.api.event_polls import EncodedEvents, EventPolls
from cuesta.api.problems import ProblemError
from cuesta.schema.ranches import Event
from cuesta.storage.errors import StoreUnavailableError

_MAX_SEQUENCE = 2**63 - 1
_BATCH_SIZE = 1000
_POLL_INTERVAL_S = 1.0
_POLLS_PER_TASK = 5  # This bounds the polling after the last stream has closed.
# The client then reconnects, which lets a node shut down.
_STREAM_DURATION_S = 30.0
# This follows each poll without an event. A proxy cuts a response that stays silent for its read timeout.
_HEARTBEAT = format_sse_event(comment="")

SequenceNumber = Annotated[int, Field(ge=0, le=_MAX_SEQUENCE)]
LastEventId = Annotated[int, Header(alias="Last-Event-ID", ge=0, le=_MAX_SEQUENCE)]


class EventSource(Hashable, Protocol):
    """Streams of equal sources share their reads."""

    async def read_events(self, after: int, limit: int) -> dict[int, Event]:
        """Return the next events by their numbers, in order."""


async def open_stream(
    request: Request, polls: EventPolls, source: EventSource, after: int
) -> EventSourceResponse:
    # Read once before the response starts, so that a failure still has its status code.
    first = await asyncio.shield(polls.join_call(_read_batch, source, after))
    messages = _generate_messages(request, polls, source, first)
    return EventSourceResponse(messages, headers={"Cache-Control": "no-store", "X-Accel-Buffering": "no"})


async def _generate_messages(
    request: Request, polls: EventPolls, source: EventSource, first: EncodedEvents
) -> AsyncIterator[bytes]:
    deadline = time.monotonic() + _STREAM_DURATION_S
    yield format_sse_event(retry=round(1000 * _POLL_INTERVAL_S)) + first.data
    after = first.last_sequence
    while (remaining_s := deadline - time.monotonic()) > 0:
        poll = polls.join_call(_poll_events, source, after)
        await asyncio.wait([poll], timeout=remaining_s)
        if not poll.done() or not (batch := poll.result()):
            return
        if batch.data and not await _has_same_access(request):
            return
        after = batch.last_sequence
        yield batch.data or _HEARTBEAT


async def _has_same_access(request: Request) -> bool:
    accesses = request.state.accesses
    try:
        await authorize_request(request)
    except (ProblemError, StoreUnavailableError):
        return False
    return bool(request.state.accesses == accesses)


async def _poll_events(source: EventSource, after: int) -> EncodedEvents | None:
    """Wait a few intervals for events. Return None if the database is unavailable."""
    try:
        for _ in range(_POLLS_PER_TASK):
            if (batch := await _read_batch(source, after)).data:
                break
            await asyncio.sleep(_POLL_INTERVAL_S)
    except StoreUnavailableError:
        return None
    return batch


async def _read_batch(source: EventSource, after: int) -> EncodedEvents:
    events = await source.read_events(after, _BATCH_SIZE)
    data = b"".join(
        format_sse_event(data_str=event.model_dump_json(), event=event.type, id=str(number))
        for number, event in events.items()
    )
    return EncodedEvents(data, max(events, default=after))
