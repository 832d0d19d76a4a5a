"""Routes with which the staff search all ranches' collars and follow their events."""

import asyncio
import time
from dataclasses import dataclass
from typing import Annotated, Literal

from fastapi import Query, Request
from fastapi.sse import EventSourceResponse
from pydantic import Field

from cuesta.api.access import STAFF_ONLY
from cuesta.api.context import Context
from cuesta.api.event_counters import POLL_INTERVAL_S
from cuesta.api.event_streams import LastEventId, SequenceNumber, open_stream
from cuesta.api.inventory import InventoryQuery, fetch_inventory_page
from cuesta.api.paging import build_page
from cuesta.api.problems import ProblemError
from cuesta.api.route_class import create_router
from cuesta.schema.base import DEFAULT_PAGE_SIZE, MAX_PAGE_SIZE, Name, Page
from cuesta.schema.cooperative import CollarMatches, CooperativeEvent, EventSelection
from cuesta.schema.ranches import Event
from cuesta.storage.connection.database import Database
from cuesta.storage.cooperative import event_stream
from cuesta.storage.cooperative import search as collar_search
from cuesta.storage.cooperative.event_stream import EventFilter
from cuesta.storage.ranches.ranch_records import get_ranch

router = create_router("cooperative", prefix="")


class _StreamQuery(EventSelection):
    after: SequenceNumber = Field(default=0, description="The last `stream_sequence` that the caller has.")


class _PageQuery(_StreamQuery):
    order: Literal["oldest", "newest"] = "oldest"
    cursor: SequenceNumber | None = None
    limit: int = Field(default=DEFAULT_PAGE_SIZE, ge=1, le=MAX_PAGE_SIZE)


class _CollarQuery(InventoryQuery):
    search: Name | None = Field(default=None, description="Part of an ear tag or a DevEUI, in any case.")


@dataclass(frozen=True, slots=True)
class _SelectedEvents:
    database: Database
    selection: EventFilter

    async def wait_for_events(self, after: int, timeout_s: float) -> bool:
        await asyncio.sleep(min(timeout_s, POLL_INTERVAL_S - time.monotonic() % POLL_INTERVAL_S))
        return True

    async def read_events(self, after: int, limit: int) -> dict[int, Event]:
        rows = await event_stream.list_events(self.database, self.selection, after, limit)
        return {row["stream_sequence"]: CooperativeEvent.model_validate(row) for row in rows}


@router.get("/collars", dependencies=STAFF_ONLY)
async def search_collars(context: Context, query: Annotated[_CollarQuery, Query()]) -> CollarMatches:
    """List all ranches' collars in service that pass the filters, or `search` the active and retired ones."""
    if query.search is None:
        page = await fetch_inventory_page(context, None, query)
        return CollarMatches.model_validate({**dict(page), "has_more": page.next_cursor is not None})
    if names := query.model_dump(exclude_none=True, exclude={"search", "limit"}):
        raise ProblemError(422, "invalid_request", f"search cannot be combined with {', '.join(names)}")
    rows = await collar_search.search_collars(context.database, query.search, query.limit + 1)
    return CollarMatches.model_validate({"items": rows[: query.limit], "has_more": len(rows) > query.limit})


@router.get("/events", dependencies=STAFF_ONLY)
async def list_cooperative_events(
    context: Context, query: Annotated[_PageQuery, Query()]
) -> Page[CooperativeEvent]:
    """List the events of all ranches."""
    is_newest_first = query.order == "newest"
    rows = await event_stream.list_events(
        context.database,
        await _convert_selection(context.database, query),
        query.after if is_newest_first else max(query.after, query.cursor or 0),
        query.limit + 1,
        before=query.cursor if is_newest_first else None,
        is_newest_first=is_newest_first,
    )
    events = [CooperativeEvent.model_validate(row) for row in rows]
    return build_page(events, query.limit, lambda event: event.stream_sequence)


@router.get(
    "/events/stream", responses={200: {"content": {"text/event-stream": {}}}}, dependencies=STAFF_ONLY
)
async def stream_cooperative_events(
    context: Context,
    request: Request,
    query: Annotated[_StreamQuery, Query()],
    last_event_id: LastEventId = 0,
) -> EventSourceResponse:
    """Stream all ranches' events for 30 s. Reconnect with `Last-Event-ID` to continue without a gap."""
    source = _SelectedEvents(context.database, await _convert_selection(context.database, query))
    return await open_stream(request, context.event_polls, source, max(query.after, last_event_id))


async def _convert_selection(database: Database, selection: EventSelection) -> EventFilter:
    if selection.ranch_id:  # For a misspelled ranch, an empty list would read as "nothing happened".
        await get_ranch(database, selection.ranch_id)
    return EventFilter(
        tuple(selection.type),
        selection.ranch_id,
        selection.animal,
        selection.since.timestamp() if selection.since else None,
        selection.until.timestamp() if selection.until else None,
        selection.search,
    )
