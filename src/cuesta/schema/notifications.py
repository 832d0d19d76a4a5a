"""The destinations of a ranch's notifications."""

from datetime import datetime
from typing import Annotated, Literal, get_args

from pydantic import Field, StringConstraints

from cuesta.event_types import EventType
from cuesta.schema.base import RequestModel, ResponseModel

Language = Literal["en", "es"]

# The events about single edits are for programs: `herd_ready` tells a person the same.
_DEFAULT_EVENT_TYPES = [name for name in get_args(EventType) if not name.startswith("edit_")]
_EventTypes = Annotated[list[EventType], Field(max_length=len(get_args(EventType)))]


class DestinationRequest(RequestModel):
    url: Annotated[str, StringConstraints(max_length=2000, pattern=r"^[^\x00-\x1f]+$")] = Field(
        description="An Apprise URL, or the HTTP URL of a signed webhook. No response contains it."
    )
    language: Language = "en"
    event_types: _EventTypes = _DEFAULT_EVENT_TYPES


class Subscription(RequestModel):
    """An omitted field keeps its value."""

    language: Language | None = None
    event_types: _EventTypes | None = None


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
