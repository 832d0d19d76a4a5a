"""Routes for a ranch's events, as pages and as a resumable stream of server-sent events."""

import asyncio
import time
from collections.abc import AsyncIterator
from typing import Annotated

from fastapi import Header, Query
from fastapi.sse import EventSourceResponse, format_sse_event

from cuesta.schema.base import DEFAULT_PAGE_SIZE, Page, RanchId
from cuesta.schema.ranches import Event
from cuesta.server.api.context import ApiContext, Context
from cuesta.server.api.event_polls import EncodedEvents
from cuesta.server.api.paging import Limit, build_page
from cuesta.server.api.route_class import create_router
from cuesta.storage.connection.database import Database
from cuesta.storage.errors import StoreUnavailableError
from cuesta.storage.ranches import event_log

router = create_router("events")

_MAX_SEQUENCE = 2**63 - 1
_BATCH_SIZE = 1000
_POLL_INTERVAL_S = 1.0
_POLLS_PER_TASK = 5  # Bounds the polling after the last stream has closed.
# The client then reconnects, which checks its token again and lets a node shut down.
_STREAM_DURATION_S = 30.0

SequenceNumber = Annotated[int, Query(ge=0, le=_MAX_SEQUENCE)]


@router.get("/events")
async def list_events(
    context: Context,
    ranch_id: RanchId,
    after: SequenceNumber = 0,
    cursor: SequenceNumber = 0,
    limit: Limit = DEFAULT_PAGE_SIZE,
) -> Page[Event]:
    """List the events with a sequence number above `after`, oldest first."""
    events = await _read_events(context.database, ranch_id, max(after, cursor), limit + 1)
    return build_page(events, limit, lambda event: event.sequence)


@router.get("/events/stream", responses={200: {"content": {"text/event-stream": {}}}})
async def stream_events(
    context: Context,
    ranch_id: RanchId,
    after: SequenceNumber = 0,
    last_event_id: Annotated[int, Header(alias="Last-Event-ID", ge=0, le=_MAX_SEQUENCE)] = 0,
) -> EventSourceResponse:
    """Stream events for 30 s. Reconnect to any node with `Last-Event-ID` to continue without a gap."""
    after = max(after, last_event_id)
    # Read once before the response starts, so that a failure still has its status code.
    events = await asyncio.shield(
        context.event_polls.join_call(_read_events, context.database, ranch_id, after, _BATCH_SIZE)
    )
    messages = _generate_messages(context, ranch_id, _encode_events(events, after))
    return EventSourceResponse(messages, headers={"Cache-Control": "no-store", "X-Accel-Buffering": "no"})


async def _generate_messages(
    context: ApiContext, ranch_id: str, first: EncodedEvents
) -> AsyncIterator[bytes]:
    deadline = time.monotonic() + _STREAM_DURATION_S
    yield format_sse_event(retry=round(1000 * _POLL_INTERVAL_S)) + first.data
    after = first.last_sequence
    while (remaining_s := deadline - time.monotonic()) > 0:
        poll = context.event_polls.join_call(_poll_events, context.database, ranch_id, after)
        await asyncio.wait([poll], timeout=remaining_s)
        if not poll.done() or not (batch := poll.result()):
            return
        after = batch.last_sequence
        yield batch.data


async def _poll_events(database: Database, ranch_id: str, after: int) -> EncodedEvents | None:
    """Wait a few intervals for events. Return None if the database is unavailable."""
    try:
        for _ in range(_POLLS_PER_TASK):
            if events := await _read_events(database, ranch_id, after, _BATCH_SIZE):
                break
            await asyncio.sleep(_POLL_INTERVAL_S)
    except StoreUnavailableError:
        return None
    return _encode_events(events, after)


def _encode_events(events: list[Event], after: int) -> EncodedEvents:
    data = b"".join(
        format_sse_event(data_str=event.model_dump_json(), event=event.type, id=str(event.sequence))
        for event in events
    )
    return EncodedEvents(data, events[-1].sequence if events else after)


async def _read_events(database: Database, ranch_id: str, after: int, limit: int) -> list[Event]:
    records = await event_log.list_events(database, ranch_id, after, limit)
    return [Event.model_validate(record) for record in records]
