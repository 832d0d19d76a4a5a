"""One notification. Its JSON form is the body of a signed webhook."""

from datetime import datetime
from typing import Any

from msgspec import Struct

from cuesta.event_types import EventType


class NotifiedEvent(Struct, frozen=True):
    sequence: int
    type: EventType
    occurred_at: datetime
    dev_eui: str | None
    animal_id: str | None
    herd_id: str | None
    edit_id: str | None
    details: dict[str, Any]


class Notification(Struct, frozen=True, omit_defaults=True):
    ranch_id: str
    ranch_name: str
    time_zone: str
    events: list[NotifiedEvent]  # A test notification has no events.
    is_withheld: bool = False  # The recipient gets no events until its destination is assigned.
