"""Routes for a ranch's events, as pages and as a stream."""

from dataclasses import dataclass

from fastapi import Request
from fastapi.sse import EventSourceResponse

from cuesta.api.context import Context
from cuesta.api.event_counters import EventCounters
from cuesta.api.event_streams import LastEventId, SequenceNumber, open_stream
from cuesta.api.paging import Limit, build_page
from cuesta.api.route_class import create_router
from cuesta.schema.base import DEFAULT_PAGE_SIZE, Page, RanchId
from cuesta.schema.ranches import Event
from cuesta.storage.connection.database import Database
from cuesta.storage.ranches import event_log

router = create_router("events")


@dataclass(frozen=True, slots=True)
class _RanchEvents:
    database: Database
    counters: EventCounters
    ranch_id: str

    async def wait_for_events(self, after: int, timeout_s: float) -> bool:
        return await self.counters.wait_for_event(self.database, self.ranch_id, after, timeout_s)

    async def read_events(self, after: int, limit: int) -> dict[int, Event]:
        records = await event_log.list_events(self.database, self.ranch_id, after, limit)
        return {record.sequence: Event.model_validate(record) for record in records}


@router.get("/events")
async def list_events(
    context: Context,
    ranch_id: RanchId,
    after: SequenceNumber = 0,
    cursor: SequenceNumber = 0,
    limit: Limit = DEFAULT_PAGE_SIZE,
) -> Page[Event]:
    """List the events with a sequence number above `after`, oldest first."""
    source = _RanchEvents(context.database, context.event_counters, ranch_id)
    events = await source.read_events(max(after, cursor), limit + 1)
    return build_page(list(events.values()), limit, lambda event: event.sequence)


@router.get("/events/stream", responses={200: {"content": {"text/event-stream": {}}}})
async def stream_events(
    context: Context,
    request: Request,
    ranch_id: RanchId,
    after: SequenceNumber = 0,
    last_event_id: LastEventId = 0,
) -> EventSourceResponse:
    """Stream events for 30 s. Reconnect to any node with `Last-Event-ID` to continue without a gap."""
    source = _RanchEvents(context.database, context.event_counters, ranch_id)
    return await open_stream(request, context.event_polls, source, max(after, last_event_id))
