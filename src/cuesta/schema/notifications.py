"""The destinations of a ranch's notifications."""

from datetime import datetime
from typing import Annotated, Literal, get_args

from pydantic import Field, StringConstraints

from cuesta.event_types import EventType
from cuesta.schema.base import RequestModel, ResourceId, ResponseModel

Language = Literal["en", "es"]

_EventTypes = Annotated[list[EventType], Field(max_length=len(get_args(EventType)))]


class Subscription(RequestModel):
    """An omitted field keeps its value."""

    language: Language | None = None
    event_types: _EventTypes | None = None
    person_id: ResourceId | None = Field(
        default=None,
        description="The person whose access it ends with, or null for the ranch. "
        "By default, a new destination belongs to the person whom it is named after, or is unassigned.",
    )


class DestinationRequest(Subscription):
    url: Annotated[str, StringConstraints(max_length=2000, pattern=r"^[^\x00-\x1f]+$")] = Field(
        description="An Apprise URL, or the HTTP URL of a signed webhook. No response contains it."
    )
    replace: bool = Field(default=False, description="Permits changing an existing destination's URL.")


class Recipient(ResponseModel):
    label: str = Field(description="An email address, the end of any other address, or empty.")
    last_delivered_at: datetime | None
    failure_count: int
    failing_since: datetime | None
    last_error: str | None


class Destination(ResponseModel):
    id: str
    service: str
    language: Language
    event_types: list[EventType]
    person_id: str | None = Field(description="Null if it belongs to the ranch, or is unassigned.")
    person_name: str | None
    has_access: bool = Field(
        description="False once its person's access has ended. It then receives nothing."
    )
    is_unassigned: bool = Field(description="Nobody has set its `person_id`, not even to null.")
    is_withheld: bool = Field(
        description="It is unassigned and someone has lost access, so its events wait until it is assigned."
    )
    is_test_pending: bool
    last_delivered_at: datetime | None
    failure_count: int = Field(description="Consecutive failed attempts. No event is dropped meanwhile.")
    is_failing: bool = Field(description="A recipient has failed for minutes, and needs attention.")
    undelivered_count: int = Field(description="The events that a recipient has yet to get, up to 1,000.")
    recipients: list[Recipient] = Field(description="Empty for a caller who may not change the destination.")
    is_suspended: bool = Field(
        description="After a restore, events are held until the operator reinstates it."
    )


class SavedDestination(Destination):
    webhook_secret: str | None = Field(description="Verifies the signatures of a signed webhook.")
