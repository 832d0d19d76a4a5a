"""What the node supplies to the API."""

from dataclasses import dataclass, field
from typing import Annotated

from fastapi import Depends, Request

from cuesta.domain.clock import Clock
from cuesta.server.api.event_polls import EventPolls
from cuesta.server.overload import UploadSlots
from cuesta.server.ranches.live_view import LiveView
from cuesta.server.settings import NodeSettings
from cuesta.storage.connection.database import Database


@dataclass(frozen=True, slots=True)
class ApiContext:
    database: Database
    settings: NodeSettings
    live_view: LiveView
    clock: Clock
    upload_slots: UploadSlots = field(default_factory=UploadSlots)
    event_polls: EventPolls = field(default_factory=EventPolls)


# Dependencies are coroutines because FastAPI would run a plain function in a thread.
async def get_context(request: Request) -> ApiContext:
    context: ApiContext = request.app.state.context
    return context


Context = Annotated[ApiContext, Depends(get_context)]
