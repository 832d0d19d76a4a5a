"""One notification. Its JSON form is the body of a signed webhook."""

from datetime import datetime
from typing import Any

from msgspec import Struct

from cuesta.event_types import EventType


class NotifiedEvent(Struct, frozen=True, omit_defaults=True):
    sequence: int
    type: EventType
    occurred_at: datetime
    dev_eui: str | None
    animal_id: str | None
    herd_id: str | None
    edit_id: str | None
    details: dict[str, Any]
    # Only a notification of the whole cooperative has these.
    ranch_id: str | None = None
    ranch_name: str | None = None
    time_zone: str | None = None


class Notification(Struct, frozen=True, omit_defaults=True):
    ranch_id: str | None  # None for the whole cooperative, whose `ranch_name` is empty.
    ranch_name: str
    time_zone: str
    events: list[NotifiedEvent]  # A test notification has no events.
    is_withheld: bool = False  # The recipient gets no events until its destination is assigned.
