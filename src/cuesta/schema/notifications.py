"""The destinations of a ranch's notifications."""

from datetime import datetime
from typing import Annotated, Literal, get_args

from pydantic import Field, StringConstraints

from cuesta.event_types import EventType
from cuesta.schema.base import RequestModel, ResponseModel

Language = Literal["en", "es"]

_EventTypes = Annotated[list[EventType], Field(max_length=len(get_args(EventType)))]


class Subscription(RequestModel):
    """An omitted field keeps its value."""

    language: Language | None = None
    event_types: _EventTypes | None = None


class DestinationRequest(Subscription):
    url: Annotated[str, StringConstraints(max_length=2000, pattern=r"^[^\x00-\x1f]+$")] = Field(
        description="An Apprise URL, or the HTTP URL of a signed webhook. No response contains it."
    )
    replace: bool = Field(default=False, description="Permits changing an existing destination's URL.")


class Destination(ResponseModel):
    id: str
    service: str
    language: Language
    event_types: list[EventType]
    is_test_pending: bool
    last_delivered_at: datetime | None
    failure_count: int = Field(description="Consecutive failed attempts. No event is dropped meanwhile.")
    is_suspended: bool = Field(
        description="After a restore, events are held until the operator reinstates it."
    )


class SavedDestination(Destination):
    webhook_secret: str | None = Field(description="Verifies the signatures of a signed webhook.")
